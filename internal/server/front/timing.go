package front

import (
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// slowGap is the least time between a worker's entries in the slow log. Under overload every command is slow.
const slowGap = time.Millisecond

// observe counts the wait of a request that the backend has handed back.
func (w *worker) observe(c *call) {
	took := w.now - c.started
	w.counters.Observe(c.request.Kind, took, c.commands())
	if c.request.Status != engine.Overloaded {
		u := w.counters.ByUser.Of(c.user.Index)
		u.Waits.Observe(c.heldBack+took, c.commands())
		u.RequestBytes += uint64(len(c.request.Key) + len(c.request.Op))
		u.ReplyBytes += uint64(c.replySize())
	}
	if w.observed++; w.observed%stats.StageEvery == 0 {
		w.observeStages(c)
	}
}

func (w *worker) observeStages(c *call) {
	req, round := &c.request, stats.Writing
	switch {
	case req.Status != engine.OK || req.Kind != engine.Read && !req.Kind.Writes():
		return
	case req.Forwarded:
		round = stats.Forwarded
	case req.Kind == engine.Read:
		round = stats.Reading
	}
	note := func(stage stats.Stage, took time.Duration) { w.counters.ByStage[stage].Observe(max(took, 0), 1) }
	queued := req.Queued - c.heldBack
	note(stats.Unread, c.heldBack)
	note(stats.Queued, queued)
	note(round, c.finishedAt-c.started-queued)
	note(stats.Replying, w.now-c.finishedAt)
}

// timed notes how long so many commands on a key have waited for their replies, and reports whether the slow log should get them.
func (w *worker) timed(name acl.Command, took time.Duration, commands int) (slow bool) {
	w.counters.ByCommand[name].Time += took * time.Duration(commands)
	if slow = took >= stats.SlowAfter && w.now >= w.nextSlow; slow {
		w.nextSlow = w.now + slowGap
	}
	return slow
}

func (s *Server) logSlow(name acl.Command, key []byte, took time.Duration, client, clientName string) {
	s.slowLog.Add(stats.Slow{At: time.Now(), Took: took, Words: []string{name.String(), string(key)}, Client: client, ClientName: clientName})
}

func (s *session) timed(name acl.Command, key []byte, took time.Duration, commands int) {
	if s.worker.timed(name, took, commands) {
		s.server.logSlow(name, key, took, s.addr.String(), s.profile.Name)
	}
}
