package front

import (
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file runs the blocking pops. Each is one operation, which is tried at once and then whenever its turn comes at
// the feed of a key. The owner knows nothing of those who wait, so a failover loses none.

// popPatience is for how long a waiting pop's keys may be unreadable. It outlasts a failover.
const popPatience = 3 * time.Second

func (s *session) startPop(c *call, parsed *command.Parsed) {
	if s.callerHasGone() {
		s.refuseParsed(c, parsed, errWaitCutShort)
		return
	}
	s.beginWait(&wait{call: c, awaits: parsed.Awaits, isPop: true}, parsed.Timeout)
	op.SetTentative(parsed.Op, true)
	s.launch(c, parsed, s.arrivals.waited(s.worker.now))
}

// callerHasGone asks the kernel too, since the end of the input may lie behind commands that have to wait.
func (s *session) callerHasGone() bool { return s.inputEnded || s.socket.HasHungUp() }

// goesOn takes a pop's request back, and reports whether that found nothing. Otherwise the wait is over.
func (s *session) goesOn(w *wait) bool {
	req := &w.call.request
	if req.Status != engine.OK || !op.IsFault(req.Reply, op.NothingYet) {
		s.endWait()
		return false
	}
	w.call.state, req.Reply = awaitingJob, req.Reply[:0]
	if w.watchers == nil {
		s.joinFeeds(w, req.Key[1:], req.Op, popPatience)
	} else {
		s.server.feeds.Requeue(w.watchers)
	}
	return true
}

func (s *session) continuePop(w *wait) {
	c := w.call
	if c.state == submitted {
		return
	}
	switch _, hasTurn, failed := w.outlook(); {
	case s.isClosing() || (hasTurn || w.timeUp) && s.callerHasGone():
		s.failWait(w, errWaitCutShort)
	case w.timeUp && c.request.Kind == engine.WriteOnce: // Its receipt keeps a late duplicate from taking anything.
		op.SetTentative(c.request.Op, false)
		s.tryAgain(w)
	case w.timeUp:
		c.request.Reply = op.AppendNilArray(c.request.Reply)
		s.answer(c, compactReply)
		s.endWait()
	case hasTurn:
		s.tryAgain(w)
	case failed != nil:
		s.passOn(w, failed)
	}
}

// tryAgain needs no admission, since each push causes few tries.
func (s *session) tryAgain(w *wait) {
	c := w.call
	for _, watcher := range w.watchers {
		watcher.UseTurn()
	}
	c.state, c.started, c.heldBack, c.request.Queued = submitted, s.worker.now, 0, 0
	s.count(c, 1)
	s.start(c)
}
