package front

import (
	"context"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// job is a command that takes too long for a worker, and so runs on a goroutine of
// its own. It starts when the connection's earlier commands have their replies, so
// that it sees what they did.
type job struct {
	work   builtin.Work
	call   *call
	cancel context.CancelFunc // nil until it starts
	// shared is set if the reply is one that many clients get, and that never changes.
	// Such a job reads no register, so it starts at once.
	shared bool
	// slow is set if it may take any time. The commands behind it then wait without a deadline.
	slow bool
	// flushes is set if it destroys the data of all keys.
	flushes bool
	// command is the date of its command, and its end in the input.
	command arrival
}

// waitingSince is the key under which the context of a job that is not slow has the time from which its deadline counts.
type waitingSince struct{}

// replyLater answers the current command with the outcome of w.
func (s *session) replyLater(w builtin.Work) *job {
	j := &job{work: w, call: s.worker.calls.take(), command: arrival{s.arrivals.position(), s.arrivals.arrivedAt(s.worker.now)}}
	s.enqueue(j.call, awaitingJob)
	s.block(j)
	return j
}

func (s *session) startJob(j *job) {
	if j.cancel != nil || s.inFlight > 0 && !j.shared {
		return
	}
	if j.flushes && s.unread.bars != nil {
		s.cancelJob()
		s.answerError(j.call, errBarred)
		s.server.poller.Nudge(s.socket)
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
			} else {
				s.transaction.Doom()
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
	if j, ok := unblock[*job](s); ok && j.cancel != nil {
		j.cancel()
	}
}

// execute runs a job's requests at once, and returns how many of the first ones
// succeeded. The backend answers each within a second, so there is no timeout.
func (s *Server) execute(ctx context.Context, reqs []*engine.Request) (succeeded int, err error) {
	if err := ctx.Err(); err != nil {
		return 0, err // the client has gone
	}
	var waited time.Duration
	if since, ok := ctx.Value(waitingSince{}).(time.Duration); ok {
		waited = s.clock(time.Now()) - since
	}
	s.await(reqs, waited)
	for i, req := range reqs {
		if req.Status != engine.OK {
			return i, builtin.Refusal(failure(req.Status, req.Kind))
		}
	}
	return len(reqs), nil
}

// await submits requests that have waited for so long, and returns once all have come back.
func (s *Server) await(reqs []*engine.Request, waited time.Duration) {
	var pending sync.WaitGroup
	pending.Add(len(reqs))
	for _, req := range reqs {
		req.Context, req.Queued = &pending, waited
	}
	s.backend.Submit(reqs)
	s.poller.Wake()
	pending.Wait()
}
