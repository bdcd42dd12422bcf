package front

import (
	"context"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

// job is a command that takes too long for a loop, and so runs on a goroutine of
// its own. It starts when the connection's earlier commands have their replies, so
// that it sees what they did.
type job struct {
	work   work
	call   *call
	cancel context.CancelFunc // nil until it starts
}

// work returns an encoded reply, or an error whose text is the error reply. It
// must not touch the session.
type work func(ctx context.Context) ([]byte, error)

// refusal is the text of an error reply, prefix included.
type refusal string

func (r refusal) Error() string { return string(r) }

// replyLater answers the current command with the outcome of w.
func (s *session) replyLater(w work) {
	s.job = &job{work: w, call: s.loop.newCall()}
	s.enqueue(s.job.call, awaitingJob)
}

func (s *session) startJob() {
	j := s.job
	if j.cancel != nil || s.inFlight > 0 {
		return
	}
	var ctx context.Context
	ctx, j.cancel = context.WithCancel(context.Background())
	go func() {
		reply, err := j.work(ctx)
		if err != nil {
			reply = resp.AppendError(nil, err.Error())
		}
		s.loop.do(func() {
			s.cancelJob()
			j.call.request.Reply = reply
			s.answer(j.call, encodedReply)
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
