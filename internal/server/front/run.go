package front

import (
	"bytes"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/bar"
)

// This file makes one request of a connection's consecutive writes to one key; see
// forward.Request.Join. Only writes that were read together are joined, so none waits for it.

// maxRun keeps a run's work at the owner to some tens of microseconds.
const maxRun = 64

// joinRun adds a write to the request just before it, if that has not left the worker.
func (s *session) joinRun(parsed *command.Parsed, role bar.Role) bool {
	w, last := s.worker, s.calls.last
	if !parsed.Joinable || last == nil || len(w.batch) == 0 || w.batch[len(w.batch)-1] != &last.request {
		return false
	}
	req := &last.request
	if !last.joinable || last.refusals > 0 || req.Joined == maxRun-1 || !bytes.Equal(req.Key[1:], parsed.Key) {
		return false
	}
	if u := &s.unread; role.Has(bar.Destroys) && (u.tellers.Count > 0 || u.bars != nil) || u.lines != nil {
		return false
	}
	before := last.bytes()
	s.count(last, -1)
	w.count(last, -1)
	req.Join(parsed.Op)
	last.role |= role
	s.count(last, 1)
	w.count(last, 1)
	w.admission.Start(last.bytes() - before)
	return true
}

// commands is how many a call stands for.
func (c *call) commands() int { return 1 + c.request.Joined }

// encodeRun appends a reply for each write of a run.
func (s *session) encodeRun(out []byte, c *call) []byte {
	req, replies := &c.request, c.request.Reply
	for i := range c.commands() {
		start := len(out)
		switch status := req.StatusOf(i); {
		case status != engine.OK:
			out = resp.AppendError(out, failure(status, req.Kind))
		case s.awaitsFinish(replies):
			out, replies = resp.AppendError(out, errAwaitsFinish), replies[1:]
		default:
			out, replies = command.AppendNextRESP(out, replies, c.resp3)
		}
		out = s.finishReply(out, start, c)
	}
	return out
}
