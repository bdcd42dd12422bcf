package front

import (
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
)

// watch is a REG.WAIT. It is a series of short requests, so that no node holds
// one for long after its client has gone.
type watch struct{ timeout time.Duration }

func (s *session) startWatch(c *call, parsed command.Parsed) {
	s.prepare(c, parsed)
	s.watch = &watch{timeout: parsed.Timeout}
	s.poll(c)
}

func (s *session) timeLeft(c *call) time.Duration {
	return s.watch.timeout - (s.worker.now - c.started)
}

func (s *session) poll(c *call) {
	c.request.Hold, c.request.Queued = min(max(s.timeLeft(c), 0), engine.MaxHold), 0
	s.submit(c)
}

// continueWatch ends a wait on a connection that is closing as if its time were up.
func (s *session) continueWatch(c *call) {
	req, ending := &c.request, s.closed || s.inputEnded || s.server.phase() >= draining
	if req.Status == engine.OK && s.timeLeft(c) > 0 && !changed(req) && !ending {
		s.poll(c)
		return
	}
	s.answerRequest(c)
	s.watch = nil
}

// changed reports whether a watch's reply is anything but [version, value] with the
// version that its operation names.
func changed(req *engine.Request) bool {
	var asked op.Op
	list, rest, _ := op.NextToken(req.Reply)
	version, _, _ := op.NextToken(rest)
	return !asked.Decode(req.Op) || list.Kind != op.Array || uint64(version.Int) != asked.Version
}
