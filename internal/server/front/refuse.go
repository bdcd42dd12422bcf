package front

import (
	"bytes"
	"slices"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/bar"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// This file frees memory by putting errors in place of replies that wait in a connection's line, and of commands that have
// yet to run. That is better than to close the connection, after which a stock client sends its writes again. budget.go says when.

const (
	errNoRoomForRead = "TRYAGAIN the node has no room for the reply to this read: send shorter pipelines"
	errNoRoomToSend  = "TRYAGAIN the node has no room for this command, so it did not take effect"
)

// worthReplacing is the length from which a reply is clearly longer than its error.
const worthReplacing = 256

// refuseReads frees so many bytes if it can, and returns how many it did. It leaves a read
// alone if a later write has started that may have removed what it read.
func (s *session) refuseReads(bytes int64) (freed int64) {
	var written bar.Set
	var claim bar.Claim
	for _, c := range slices.Backward(s.calls.list()) {
		if freed >= bytes {
			break
		}
		switch isOwn := s.origin == builtin.Own; {
		case c.request.Kind != engine.Read && (isOwn || c.role.Has(bar.Destroys) && c.begun):
			c.describe(&claim)
			claim.Like, claim.Place, claim.Roams = 0, 0, claim.Roams || isOwn
			written.Add(&claim)
		case c.request.Kind != engine.Read || !c.isReplaceable():
		case c.partOf != nil && !written.Empty(): // The error would stand for its command's other keys too.
		default:
			if c.describe(&claim); !written.Meets(&claim) {
				freed += s.replaceReply(c)
			}
		}
	}
	return freed
}

// refuseUnfinished gives up a stock client's half-sent command and the steps of its open transaction, and returns what
// that has freed. It needs no worker.
func (s *session) refuseUnfinished() (freed int64) {
	if s.origin == builtin.Own {
		return 0
	}
	before := cap(s.input) + s.transaction.Held()
	if s.transaction.HasSteps() {
		s.transaction.Doom()
	}
	if s.mayRefuseHalfSent() {
		s.refuseHalfSent()
	}
	return int64(before - cap(s.input) - s.transaction.Held())
}

// mayRefuseHalfSent reports whether a long command is arriving, whose reply would be the next.
func (s *session) mayRefuseHalfSent() bool {
	if len(s.input) < keptInputBytes || s.hasCommand() || s.isStranger() {
		return false
	}
	return s.blocker == nil && !s.subscribing() && !s.jam.pending() && !s.skipper.Active()
}

func (s *session) refuseHalfSent() {
	_, args, _ := bytes.Cut(s.input, []byte("\n"))
	mayBe := func(names ...string) bool {
		return slices.ContainsFunc(names, func(name string) bool { return resp.MayBeNamed(args, name) })
	}
	refuse := s.replyError
	switch {
	case mayBe("subscribe", "ssubscribe", "psubscribe"):
		return // Libraries subscribe again only after a close.
	case s.transaction.IsOpen() && mayBe("exec", "once"):
		return // It may end the transaction, or not.
	case mayBe("watch"):
		refuse = s.refuseWatch
	}
	if used := s.skipper.Drop(s.input); used > 0 {
		s.barAll(nameAt(args))
		s.keep(s.input[used:])
		s.need = 0
		s.block(deferred{func() { refuse(errNoRoomToSend) }, refuse})
		s.server.poller.Nudge(s.socket)
	}
}

func (c *call) isReplaceable() bool {
	return c.state == compactReply && c.request.Joined == 0 && c.replySize() >= worthReplacing
}

func (s *session) replaceReply(c *call) (freed int64) {
	before := s.unsent
	s.unsent -= c.replySize()
	c.endLoan()
	c.request.Reply, c.request.Shared = nil, nil
	s.answerError(c, errNoRoomForRead)
	s.noteRefusal(c)
	return int64(before - s.unsent)
}
