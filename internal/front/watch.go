package front

import (
	"time"

	"github.com/regrid/regrid/internal/command"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/paxos"
)

const errWaitAbandoned = "TRYAGAIN the wait was given up, because the connection is closing"

// watch is a REG.WAIT. It is a series of short requests, so that no node holds
// one for long after its client has gone.
type watch struct{ timeout time.Duration }

func (s *session) startWatch(c *call, parsed command.Parsed) {
	s.prepare(c, parsed)
	s.watch = &watch{timeout: parsed.Timeout}
	s.poll(c)
}

func (s *session) timeLeft(c *call) time.Duration {
	return s.watch.timeout - (s.loop.now - c.started)
}

func (s *session) poll(c *call) {
	c.request.Hold = min(max(s.timeLeft(c), 0), paxos.MaxHold)
	s.loop.add(c)
}

func (s *session) continueWatch(c *call) {
	switch req := &c.request; {
	case req.Status != paxos.OK || s.timeLeft(c) <= 0 || changed(req):
		s.answerRequest(c)
	case s.closed || s.inputEnded || s.loop.phase >= draining:
		s.answerError(c, errWaitAbandoned)
	default:
		s.poll(c)
		return
	}
	s.watch = nil
}

// changed reports whether a watch's reply is anything but [version, value] with the
// version that its operation names.
func changed(req *paxos.Request) bool {
	var asked op.Op
	list, rest, _ := op.NextToken(req.Reply)
	version, _, _ := op.NextToken(rest)
	return !asked.Decode(req.Op) || list.Kind != op.Array || uint64(version.Int) != asked.Version
}
