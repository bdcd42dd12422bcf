package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/transport"
)

// A step feeds the engine requests, a chunk at a time, for requestTime at most. So heartbeats,
// frames and finished commits never wait long behind clients, here or at the peers that
// get the accepts.
const (
	requestTime   = 500 * time.Microsecond
	chunkRequests = 128
	chunkBytes    = 1 << 20
)

var errStopped = errors.New("the node has stopped")

// driver is the engine as a poll.Machine. A step feeds it what is waiting, flushes it, and
// queues the I/O that results. It makes no system call, and no worker waits for it.
type driver struct {
	core   *shard.Set
	peers  *transport.Transport
	poller *poll.Poller
	// complete takes clients' finished requests.
	complete func([]*engine.Request)
	started  time.Time

	committer *committer

	// mu guards the input that waits for a step. The front's budget bounds requests.
	// Those who add calls wait for them, or add few.
	mu       sync.Mutex
	arrivals []arrival
	calls    []call
	closed   bool

	stopping atomic.Bool
	stopped  chan struct{}
	steps    atomic.Uint64
	// waiting counts the arrivals and the taken.
	waiting atomic.Int64

	// The rest belongs to the steps.
	// taken is the requests that a step has taken, and had no time for.
	taken   fifo.Queue[arrival]
	spare   []arrival
	chunk   []*engine.Request
	halted  bool
	scratch [poll.MaxWorkers]step
}

type arrival struct {
	request *engine.Request
	at      time.Duration
}

// call is a function that needs the engine. done, unless it is nil, is closed afterwards.
type call struct {
	f    func(*shard.Set)
	done chan struct{}
}

// step is what is left to do after a step, once the engine is free again.
type step struct {
	calls []call
	// commit is to be started if committing is set. live is the size of the states as of it.
	committing bool
	commit     engine.Commit
	live       int64
	done       []*engine.Request
	dial       []engine.NodeID
}

func newDriver(core *shard.Set, disk disk, log *slog.Logger, observe func(time.Duration)) (*driver, error) {
	poller, err := poll.New()
	if err != nil {
		return nil, err
	}
	d := &driver{core: core, poller: poller, started: time.Now(), stopped: make(chan struct{})}
	onLimit := func(live int64) { d.post(func(core *shard.Set) { core.SetDiskLimit(live) }) }
	if d.committer, err = newCommitter(disk, poller, log, observe, onLimit); err != nil {
		poller.Close()
		return nil, err
	}
	return d, nil
}

// run keeps the workers going until ctx ends.
func (d *driver) run(ctx context.Context, workers int) {
	d.poller.Wake()
	d.poller.Run(ctx, workers, d)
}

// stop ends the steps for good, and refuses the requests that wait. The workers go on
// serving sockets.
func (d *driver) stop() {
	d.stopping.Store(true)
	d.poller.Wake()
	<-d.stopped
}

func (d *driver) halt() {
	d.mu.Lock()
	d.closed = true
	d.mu.Unlock()
	d.take()
	var left []*engine.Request
	for d.taken.Len() > 0 {
		left = append(left, d.taken.Pop().request)
	}
	d.refuse(left)
	d.halted = true
	close(d.stopped)
}

// close follows the end of run, of the committer and of the links.
func (d *driver) close() {
	d.poller.Close()
	d.committer.close()
}

func (d *driver) Step(w *poll.Worker) (due time.Time) {
	if d.stopping.Load() {
		if !d.halted {
			d.halt()
		}
		return time.Now().Add(time.Hour)
	}
	s := &d.scratch[w.Index()]
	stored := d.committer.ended()
	moreFrames := d.peers.Take()
	s.calls = d.take()

	// The clocks are read after the inputs are taken, so that none seems to have
	// arrived earlier than it did. A lease counts on that.
	wall := time.Now()
	d.core.Advance(kernelClock(), wall)

	// Work that is under way comes before new work.
	if stored {
		d.core.Stored()
	}
	d.core.SetJams(d.peers.Jams())
	d.peers.Deliver(d.core)
	for _, c := range s.calls {
		c.f(d.core)
	}
	d.submit(wall.Sub(d.started))
	ready := d.core.Flush()
	d.steps.Add(1)

	d.copyOut(ready, s)
	if moreFrames || d.taken.Len() > 0 || ready.Wake <= 0 {
		return time.Time{}
	}
	return wall.Add(ready.Wake)
}

// take moves the arrivals to taken, and returns the calls.
func (d *driver) take() (calls []call) {
	d.mu.Lock()
	d.arrivals, d.spare = d.spare, d.arrivals
	calls, d.calls = d.calls, nil
	d.mu.Unlock()
	for _, a := range d.spare {
		d.taken.Push(a)
	}
	clear(d.spare)
	d.spare = d.spare[:0]
	return calls
}

// submit feeds the engine as many requests as it has time for. now is the engine's clock.
func (d *driver) submit(now time.Duration) {
	for began := time.Now(); d.taken.Len() > 0; {
		for size := 0; d.taken.Len() > 0 && len(d.chunk) < chunkRequests && size < chunkBytes; {
			a := d.taken.Pop()
			a.request.Queued += now - a.at
			d.chunk = append(d.chunk, a.request)
			size += len(a.request.Op)
		}
		d.core.SubmitAll(d.chunk)
		d.waiting.Add(-int64(len(d.chunk)))
		clear(d.chunk)
		d.chunk = d.chunk[:0]
		if time.Since(began) >= requestTime {
			return
		}
	}
}

// copyOut takes all from ready, which lasts only until the next step.
func (d *driver) copyOut(ready *engine.Ready, s *step) {
	s.committing = ready.Commit != nil
	if s.committing {
		s.commit, s.live = *ready.Commit, d.core.Stats().LiveBytes
	}
	for _, frame := range ready.Frames {
		d.peers.Send(frame.To, frame.Data)
	}
	for _, id := range ready.HangUp {
		d.peers.HangUp(id)
	}
	s.done, s.dial = append(s.done, ready.Done...), append(s.dial, ready.Dial...)
}

// ownRequest is the Context of a request from Execute, closed when it is done.
type ownRequest chan struct{}

// Finish passes on the results of a step.
func (d *driver) Finish(w *poll.Worker) {
	s := &d.scratch[w.Index()]
	clients := s.done[:0]
	for _, r := range s.done {
		if own, ok := r.Context.(ownRequest); ok {
			close(own)
		} else {
			clients = append(clients, r)
		}
	}
	d.complete(clients)
	if s.committing {
		d.committer.start(s.commit.Payload, s.commit.KeepFrom, s.live)
	}
	for _, c := range s.calls {
		if c.done != nil {
			close(c.done)
		}
	}
	for _, id := range s.dial {
		d.peers.Dial(id)
	}
	clear(s.done)
	*s = step{done: s.done[:0], dial: s.dial[:0]}
}

// Submit leaves clients' requests for the next step.
func (d *driver) Submit(requests []*engine.Request) {
	now := time.Since(d.started)
	d.mu.Lock()
	if d.closed {
		d.mu.Unlock()
		d.refuse(requests)
		return
	}
	for _, r := range requests {
		d.arrivals = append(d.arrivals, arrival{r, now})
	}
	d.waiting.Add(int64(len(requests)))
	d.mu.Unlock()
}

func (d *driver) refuse(requests []*engine.Request) {
	for _, r := range requests {
		r.Status, r.Reply = engine.Unavailable, r.Reply[:0]
	}
	d.complete(requests)
}

// post has f run in the next step.
func (d *driver) post(f func(*shard.Set)) { d.add(call{f: f}) }

func (d *driver) add(c call) {
	d.mu.Lock()
	d.calls = append(d.calls, c)
	d.mu.Unlock()
	d.poller.Wake()
}

// Do runs f with the engine to itself, and waits. Once the driver has stopped it
// returns without running f. It is not for workers.
func (d *driver) Do(f func(*shard.Set)) {
	done := make(chan struct{})
	d.add(call{f, done})
	select {
	case <-done:
	case <-d.stopped:
	}
}

// Execute runs one of the node's own requests, ahead of clients'.
func (d *driver) Execute(ctx context.Context, r *engine.Request) error {
	// The engine gets a copy, because it may hold it for longer than ctx lasts.
	done := make(ownRequest)
	own := &engine.Request{
		Slot: r.Slot, Kind: r.Kind, Key: slices.Clone(r.Key), Op: slices.Clone(r.Op),
		Session: r.Session, Hold: r.Hold, Context: done,
	}
	d.post(func(core *shard.Set) { core.Submit(own) })
	select {
	case <-done:
		r.Status, r.Reply = own.Status, own.Reply
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-d.stopped:
		return errStopped
	}
}
