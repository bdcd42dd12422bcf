package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/seat"
	"github.com/regrid/regrid/internal/server/transport"
)

// The core counts as busy for busySteps after a step with more than fewRequests coming
// or going. It is then better not to hand it from thread to thread.
const (
	fewRequests = 2
	busySteps   = 16
)

var errStopped = errors.New("the node has stopped")

// loop drives the core in steps: take what is waiting, feed it in, and start the
// I/O that results. Inputs that arrive during a step make up the next batch, so
// batches grow with the load and no timer delays anything.
//
// Any goroutine may run a step, but only one at a time. One that brings an input
// to an idle core runs the step itself (assist), which spares waking another
// thread. A busy core is driven by the goroutine in run.
type loop struct {
	core  *engine.Node
	peers *transport.Transport
	// poller watches the peers' sockets. The goroutine in run sleeps in it.
	poller *poll.Poller
	// complete takes clients' finished requests.
	complete func([]*engine.Request)
	// commits has room for the one commit that the core may have out. The committer
	// sleeps in diskPoller, which has no sockets, but wakes it sooner than a channel.
	commits    chan engine.Commit
	diskPoller *poll.Poller
	started    time.Time
	// live is the size of the core's states as of that commit.
	live atomic.Int64

	inbox     inbox
	stored    atomic.Bool
	steps     atomic.Uint64
	busyUntil atomic.Uint64

	mu    sync.Mutex
	calls []func(*engine.Node)

	stopped chan struct{}

	// driver is held for each step, and guards the rest.
	driver sync.Mutex
	// alarm is when the goroutine in run wakes at the latest, or is about to.
	alarm          time.Time
	batch          []arrival
	requests, done []*engine.Request
}

func newLoop(core *engine.Node) (*loop, error) {
	poller, err := poll.New(transport.ReadSize)
	if err != nil {
		return nil, err
	}
	diskPoller, err := poll.New(0)
	if err != nil {
		poller.Close()
		return nil, err
	}
	return &loop{
		core:       core,
		poller:     poller,
		commits:    make(chan engine.Commit, 1),
		diskPoller: diskPoller,
		started:    time.Now(),
		stopped:    make(chan struct{}),
	}, nil
}

// close follows the end of run, of the committer and of the links.
func (l *loop) close() {
	l.poller.Close()
	l.diskPoller.Close()
}

// run drives the core until ctx ends. No step runs after it returns, since it keeps the lock.
func (l *loop) run(ctx context.Context, seat *seat.Seat) {
	defer context.AfterFunc(ctx, l.poller.Wake)()
	for l.driver.Lock(); ctx.Err() == nil; l.driver.Lock() {
		alarm := l.step()
		l.alarm = alarm
		l.driver.Unlock()
		seat.Keep()
		l.poller.Sleep(alarm)
	}
	close(l.stopped)
	l.complete(l.inbox.close())
}

// assist deals with a new input at once if the core is idle. It runs one step at
// most, because its caller has a socket or the disk to get back to.
func (l *loop) assist() {
	if l.steps.Load() < l.busyUntil.Load() || !l.driver.TryLock() {
		l.poller.Wake()
		return
	}
	late := l.step().Before(l.alarm)
	l.driver.Unlock()
	if late {
		l.poller.Wake()
	}
}

// step returns the time at which the next is due, if no input comes before.
func (l *loop) step() (due time.Time) {
	stored, calls := l.stored.Swap(false), l.takeCalls()
	l.peers.Take()
	batch, more := l.inbox.take(l.batch[:0])

	// The clocks are read after the inputs are taken, so that none seems to have
	// arrived earlier than it did. A lease counts on that.
	wall := time.Now()
	now := wall.Sub(l.started)
	l.core.Advance(now, wall)

	// Work that is under way comes before new work.
	if stored {
		l.core.Stored()
	}
	l.core.SetJams(l.peers.Jams())
	l.peers.Deliver(l.core)
	for _, call := range calls {
		call(l.core)
	}
	for _, a := range batch {
		a.request.Queued = now - a.at
		l.requests = append(l.requests, a.request)
	}
	l.core.SubmitAll(l.requests)
	clear(batch)
	clear(l.requests)
	l.batch, l.requests = batch, l.requests[:0]
	ready := l.core.Flush()
	l.perform(ready)
	if step := l.steps.Add(1); len(batch)+len(ready.Done) > fewRequests {
		l.busyUntil.Store(step + busySteps)
	}
	if more || ready.Wake <= 0 {
		l.poller.Wake()
	}
	return wall.Add(ready.Wake)
}

// perform starts the slowest I/O first.
func (l *loop) perform(ready *engine.Ready) {
	if ready.Commit != nil {
		l.live.Store(l.core.Stats().LiveBytes)
		l.commits <- *ready.Commit
		l.diskPoller.Wake()
	}
	for _, frame := range ready.Frames {
		l.peers.Send(frame.To, frame.Data)
	}
	l.finish(ready.Done)
	for _, id := range ready.HangUp {
		l.peers.HangUp(id)
	}
	for _, id := range ready.Dial {
		l.peers.Dial(id)
	}
}

// ownRequest is the Context of a request from Execute, closed when it is done.
type ownRequest chan struct{}

func (l *loop) finish(requests []*engine.Request) {
	for _, r := range requests {
		if own, ok := r.Context.(ownRequest); ok {
			close(own)
		} else {
			l.done = append(l.done, r)
		}
	}
	if len(l.done) > 0 {
		l.complete(l.done)
		clear(l.done)
		l.done = l.done[:0]
	}
}

// Submit queues clients' requests, or refuses them at once.
func (l *loop) Submit(requests []*engine.Request) {
	if refused := l.inbox.put(requests, time.Since(l.started)); len(refused) > 0 {
		l.complete(refused)
	}
	// A caller with one request has time to spare. One with more is busy, and does
	// better to go on reading while another thread drives the core.
	if len(requests) == 1 {
		l.assist()
	} else {
		l.poller.Wake()
	}
}

// post has f run in the next step. Callers wait for the outcome, or post rarely,
// which is what bounds this queue.
func (l *loop) post(f func(*engine.Node)) {
	l.mu.Lock()
	l.calls = append(l.calls, f)
	l.mu.Unlock()
	l.poller.Wake()
}

func (l *loop) takeCalls() []func(*engine.Node) {
	l.mu.Lock()
	defer l.mu.Unlock()
	calls := l.calls
	l.calls = nil
	return calls
}

// Do runs f with the core to itself, and waits. Once the loop has stopped it
// returns without running f.
func (l *loop) Do(f func(*engine.Node)) {
	done := make(chan struct{})
	l.post(func(core *engine.Node) {
		f(core)
		close(done)
	})
	select {
	case <-done:
	case <-l.stopped:
	}
}

// Execute runs one of the node's own requests, ahead of clients'.
func (l *loop) Execute(ctx context.Context, r *engine.Request) error {
	// The core gets a copy, because it may hold it for longer than ctx lasts.
	done := make(ownRequest)
	own := &engine.Request{
		Slot: r.Slot, Kind: r.Kind, Key: slices.Clone(r.Key), Op: slices.Clone(r.Op),
		Session: r.Session, Hold: r.Hold, Context: done,
	}
	l.post(func(core *engine.Node) { core.Submit(own) })
	select {
	case <-done:
		r.Status, r.Reply = own.Status, own.Reply
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-l.stopped:
		return errStopped
	}
}
