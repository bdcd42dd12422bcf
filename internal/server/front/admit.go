package front

import (
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/admission"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// This file is where every request of a client is admitted. Package admission has the rule.

const errOverRate = builtin.ErrOverRate

// startsRequest reports whether a command would, if it is sound. spec is nil unless it names a register.
// A connection has one REG.WAIT at a time, so that counts only toward its user's rate.
func (s *session) startsRequest(spec *command.Spec, args [][]byte) bool {
	switch {
	case s.user == nil:
		return false
	case s.transaction.IsOpen():
		return command.Is(args[0], "exec") || command.IsOnceExec(args)
	}
	return spec != nil && spec != waitSpec || command.Is(args[0], "watch")
}

var waitSpec = command.Lookup([]byte("reg.wait"))

// admit judges the current command, or one of its keys, and returns the error with which to refuse it, if any.
// If it reports that it waits, the command must be tried again.
func (s *session) admit(cmd admission.Command) (refusal string, waits bool) {
	cmd.Following, cmd.Cramped = s.arrivals.rest, cmd.IsLarge() && s.server.heldQuota().halfSpent()
	verdict := s.worker.admission.Admit(cmd)
	return refusalFor(verdict), verdict == admission.Wait
}

// refusalFor is empty for a command that runs or waits.
func refusalFor(verdict admission.Verdict) string {
	switch verdict {
	case admission.Shed:
		return errRefusedEarly
	case admission.Refuse:
		return errOverloaded
	case admission.OverRate:
		return errOverRate
	}
	return ""
}

// become makes the session's further commands those of a user.
func (s *session) become(user *acl.User) {
	if s.setUser(user); user != nil {
		s.worker.admission.Become(user.Name(), user.Rate())
		s.socket.Join(s.standing.User().Index)
	}
}

// admissionHost is an admission.Host, to which the owner of a connection is its socket.
type admissionHost struct {
	*Server
	reminding atomic.Bool
}

func (h *admissionHost) Distance() time.Duration { return h.backend.Distance() }

func (h *admissionHost) Busy() time.Duration {
	return h.poller.Busy() / time.Duration(max(h.config.Workers, 1))
}

func (h *admissionHost) Wake(owners []any) {
	for _, socket := range owners {
		h.poller.Schedule(socket.(*poll.Socket))
	}
	h.poller.Wake()
}

func (h *admissionHost) Remind() {
	if !h.reminding.Swap(true) {
		time.AfterFunc(admission.Interval, func() {
			h.reminding.Store(false)
			h.eachWorker(func(*worker) {})
			if port := h.datagrams.Load(); port != nil {
				h.Wake([]any{port.reminder})
			}
		})
	}
}

// eachWorker has each worker report its load, and calls f while it serves no connection. It is not for workers.
func (s *Server) eachWorker(f func(*worker)) {
	for _, w := range s.workers {
		w.mu.Lock()
		w.admission.Report(s.clock(time.Now()))
		f(w)
		w.mu.Unlock()
	}
}

// Crowded reports whether clients' commands have queued for a while.
func (s *Server) Crowded() bool { return s.admission.Crowded() }
