package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/transport"
)

// A batch takes a few milliseconds at most, so that heartbeats, peers' frames and
// finished commits never wait long behind clients.
const (
	maxBatchRequests = 2048
	maxBatchBytes    = 4 << 20
)

var errStopped = errors.New("the node has stopped")

// driver runs the engine in steps: feed it what is waiting, flush it, and queue the I/O
// that results. Every worker ends its turn with a step. One that finds the engine taken
// does not wait, but leaves its input for the next step and goes on with sockets.
type driver struct {
	core   *engine.Node
	peers  *transport.Transport
	poller *poll.Poller
	// complete takes clients' finished requests.
	complete func([]*engine.Request)
	started  time.Time

	// commits has room for the one commit that the engine may have out. The committer
	// sleeps in diskPoller, which has no sockets, but wakes it sooner than a channel.
	commits    chan engine.Commit
	diskPoller *poll.Poller
	// live is the size of the engine's states as of that commit.
	live atomic.Int64

	// mu guards the input that waits for a step. The front's budget bounds requests.
	// Those who add calls wait for them, or add few.
	mu       sync.Mutex
	requests fifo.Queue[arrival]
	calls    []call
	closed   bool
	stored   atomic.Bool

	// stepping is held while the engine runs. No system call is made under it.
	stepping sync.Mutex
	// missed says that a worker has found it held.
	missed  atomic.Bool
	steps   atomic.Uint64
	scratch [poll.MaxWorkers]step
	stopped chan struct{}
}

type arrival struct {
	request *engine.Request
	at      time.Duration
}

// call is a function that needs the engine. done, unless it is nil, is closed afterwards.
type call struct {
	f    func(*engine.Node)
	done chan struct{}
}

// step is the input of one step, and what is left to do once the engine is free again.
type step struct {
	calls    []call
	requests []*engine.Request

	committing bool
	done       []*engine.Request
	dial       []engine.NodeID
	// due is when the next step must run. It is zero if that is at once.
	due time.Time
}

func newDriver(core *engine.Node) (*driver, error) {
	poller, err := poll.New()
	if err != nil {
		return nil, err
	}
	diskPoller, err := poll.New()
	if err != nil {
		poller.Close()
		return nil, err
	}
	return &driver{
		core:       core,
		poller:     poller,
		commits:    make(chan engine.Commit, 1),
		diskPoller: diskPoller,
		started:    time.Now(),
		stopped:    make(chan struct{}),
	}, nil
}

// run keeps the workers going until ctx ends.
func (d *driver) run(ctx context.Context, workers int) {
	d.poller.Wake()
	d.poller.Run(ctx, workers, d.step)
}

// stop ends the steps for good, and refuses the requests that wait. The workers go on
// serving sockets.
func (d *driver) stop() {
	d.stepping.Lock()
	close(d.stopped)
	d.mu.Lock()
	d.closed = true
	var left []*engine.Request
	for d.requests.Len() > 0 {
		left = append(left, d.requests.Pop().request)
	}
	d.mu.Unlock()
	d.refuse(left)
	d.poller.Wake()
}

// close follows the end of run, of the committer and of the links.
func (d *driver) close() {
	d.poller.Close()
	d.diskPoller.Close()
}

func (d *driver) step(w *poll.Worker) {
	d.missed.Store(true)
	if !d.stepping.TryLock() {
		return
	}
	d.missed.Store(false)
	s := &d.scratch[w.Index()]
	d.runEngine(s)
	d.stepping.Unlock()

	if s.committing {
		d.diskPoller.Wake()
	}
	if s.due.IsZero() || d.missed.Load() {
		d.poller.Wake()
	} else {
		d.poller.WakeAt(s.due)
	}
	d.finish(s)
}

func (d *driver) runEngine(s *step) {
	stored := d.stored.Swap(false)
	moreFrames := d.peers.Take()
	moreRequests := d.take(s)

	// The clocks are read after the inputs are taken, so that none seems to have
	// arrived earlier than it did. A lease counts on that.
	wall := time.Now()
	d.core.Advance(wall.Sub(d.started), wall)

	// Work that is under way comes before new work.
	if stored {
		d.core.Stored()
	}
	d.core.SetJams(d.peers.Jams())
	d.peers.Deliver(d.core)
	for _, c := range s.calls {
		c.f(d.core)
	}
	d.core.SubmitAll(s.requests)
	ready := d.core.Flush()
	d.steps.Add(1)

	d.copyOut(ready, s)
	s.due = wall.Add(ready.Wake)
	if moreFrames || moreRequests || ready.Wake <= 0 {
		s.due = time.Time{}
	}
}

// take fills s with the calls and a batch of requests, and reports whether any remain.
func (d *driver) take(s *step) (more bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	s.calls, d.calls = d.calls, nil
	now := time.Since(d.started)
	for size := 0; d.requests.Len() > 0 && len(s.requests) < maxBatchRequests && size < maxBatchBytes; {
		a := d.requests.Pop()
		a.request.Queued += now - a.at
		s.requests = append(s.requests, a.request)
		size += len(a.request.Op)
	}
	return d.requests.Len() > 0
}

// copyOut takes all from ready, which lasts only until the next step.
func (d *driver) copyOut(ready *engine.Ready, s *step) {
	s.committing = ready.Commit != nil
	if s.committing {
		d.live.Store(d.core.Stats().LiveBytes)
		d.commits <- *ready.Commit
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

// finish passes on the results of a step, and empties s.
func (d *driver) finish(s *step) {
	clients := s.done[:0]
	for _, r := range s.done {
		if own, ok := r.Context.(ownRequest); ok {
			close(own)
		} else {
			clients = append(clients, r)
		}
	}
	d.complete(clients)
	for _, c := range s.calls {
		if c.done != nil {
			close(c.done)
		}
	}
	for _, id := range s.dial {
		d.peers.Dial(id)
	}
	clear(s.requests)
	clear(s.done)
	*s = step{requests: s.requests[:0], done: s.done[:0], dial: s.dial[:0]}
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
		d.requests.Push(arrival{r, now})
	}
	d.mu.Unlock()
}

func (d *driver) refuse(requests []*engine.Request) {
	for _, r := range requests {
		r.Status, r.Reply = engine.Unavailable, r.Reply[:0]
	}
	d.complete(requests)
}

// waiting returns the number of requests that no step has taken yet.
func (d *driver) waiting() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.requests.Len()
}

// post has f run in the next step.
func (d *driver) post(f func(*engine.Node)) { d.add(call{f: f}) }

func (d *driver) add(c call) {
	d.mu.Lock()
	d.calls = append(d.calls, c)
	d.mu.Unlock()
	d.poller.Wake()
}

// Do runs f with the engine to itself, and waits. Once the driver has stopped it
// returns without running f. It is not for workers.
func (d *driver) Do(f func(*engine.Node)) {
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
	d.post(func(core *engine.Node) { core.Submit(own) })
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
