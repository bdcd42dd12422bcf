package front

import (
	"context"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// job is a command that takes too long for a worker, and so runs on a goroutine of
// its own. It starts when the connection's earlier commands have their replies, so
// that it sees what they did.
type job struct {
	work   work
	call   *call
	cancel context.CancelFunc // nil until it starts
	// shared is set if the reply is one that many clients get, and that never changes.
	// Such a job reads no register, so it starts at once.
	shared bool
	// slow is set if it may take any time. The commands behind it then wait without a deadline.
	slow bool
	// command is the date of its command, and its end in the input.
	command arrival
}

// waitingSince is the key under which the context of a job that is not slow has the time from which its deadline counts.
type waitingSince struct{}

// work returns an encoded reply, or an error whose text is the error reply. It
// must not touch the session.
type work func(ctx context.Context) ([]byte, error)

// refusal is the text of an error reply, prefix included.
type refusal string

func (r refusal) Error() string { return string(r) }

// replyLater answers the current command with the outcome of w.
func (s *session) replyLater(w work) {
	s.job = &job{work: w, call: s.worker.calls.take(), command: arrival{s.arrivals.position(), s.arrivals.arrivedAt(s.worker.now)}}
	s.enqueue(s.job.call, awaitingJob)
}

// replySlowly is replyLater for work that has no deadline.
func (s *session) replySlowly(w work) {
	s.replyLater(w)
	s.job.slow = true
}

// replyShared is replyLater for a large reply that is not to be copied.
func (s *session) replyShared(w work) {
	s.replyLater(w)
	s.job.shared = true
}

func (s *session) startJob() {
	j := s.job
	if j.cancel != nil || s.inFlight > 0 && !j.shared {
		return
	}
	var ctx context.Context
	ctx, j.cancel = context.WithCancel(context.Background())
	if !j.slow {
		s.arrivals.lookAhead(s.input, &s.worker.parser, s.worker.now)
		ctx = context.WithValue(ctx, waitingSince{}, s.arrivals.since(j.command))
	}
	go func() {
		reply, err := j.work(ctx)
		if err != nil {
			reply = resp.AppendError(nil, err.Error())
		}
		s.socket.Do(func() {
			s.cancelJob()
			if err == nil {
				s.arrivals.served(len(reply), s.server.clock(time.Now()))
			}
			if j.shared && err == nil {
				j.call.shared = reply
				s.answer(j.call, sharedReply)
			} else {
				j.call.request.Reply = reply
				s.answer(j.call, encodedReply)
			}
		})
	}()
}

func (s *session) cancelJob() {
	if s.job != nil && s.job.cancel != nil {
		s.job.cancel()
	}
	s.job = nil
}

// limited makes w take its turn among the jobs that load the cluster.
func (s *Server) limited(w work) work {
	return func(ctx context.Context) ([]byte, error) {
		select {
		case s.jobs <- struct{}{}:
			defer func() { <-s.jobs }()
			return w(ctx)
		case <-time.After(jobWait):
			return nil, refusal(errOverloaded)
		}
	}
}
