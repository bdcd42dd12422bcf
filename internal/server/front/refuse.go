package front

import (
	"bytes"
	"slices"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// This file frees memory by putting errors in place of replies that wait in a connection's line, and of commands that have
// yet to run. That is better than to close the connection, after which a stock client sends its writes again. budget.go says when.

const (
	errNoRoomForRead  = "TRYAGAIN the node has no room for the reply to this read: send shorter pipelines"
	errNoRoomForReply = "UNKNOWN the command may have taken effect, but the node has no room for its reply: send shorter pipelines"
	errNoRoomToSend   = "TRYAGAIN the node has no room for this command, so it did not take effect"
)

// worthReplacing is the length from which a reply is clearly longer than its error.
const worthReplacing = 256

// refuseReads frees so many bytes if it can, and returns how many it did. It leaves a read
// alone if a later write of its slot has started, since that may have removed what it read.
func (s *session) refuseReads(bytes int64) (freed int64) {
	written := map[uint16]bool{}
	for _, c := range slices.Backward(s.calls.list()) {
		if freed >= bytes {
			break
		}
		switch req := &c.request; {
		case req.Kind != engine.Read:
			written[req.Slot] = true
		case written[req.Slot]:
		case c.partOf != nil && len(written) > 0: // The error would stand for its command's other slots too.
		case c.isReplaceable():
			freed += s.replaceReply(c, errNoRoomForRead)
		}
	}
	return freed
}

// dropReplies is refuseReads for any command. It loses what the end of the connection would lose too.
func (s *session) dropReplies(bytes int64) (freed int64) {
	for _, c := range slices.Backward(s.calls.list()) {
		if freed >= bytes {
			break
		}
		if c.isReplaceable() {
			freed += s.replaceReply(c, errNoRoomForReply)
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
		s.keep(s.input[used:])
		s.need = 0
		s.block(deferred{func() { refuse(errNoRoomToSend) }, refuse})
		s.server.poller.Nudge(s.socket)
	}
}

func (c *call) isReplaceable() bool {
	return c.state == compactReply && c.request.Joined == 0 && c.replySize() >= worthReplacing
}

func (s *session) replaceReply(c *call, text string) (freed int64) {
	before := s.unsent
	s.unsent -= c.replySize()
	c.endLoan()
	c.request.Reply, c.request.Shared = nil, nil
	s.answerError(c, text)
	return int64(before - s.unsent)
}
