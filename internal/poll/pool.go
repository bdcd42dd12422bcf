package poll

import (
	"context"
	"math"
	"sync"
	"time"
)

const (
	// MaxWorkers bounds a pool.
	MaxWorkers = 16
	// poolReadSize is the most that a pool's worker reads from an ordinary socket at a time.
	poolReadSize = 64 << 10
)

// A turn has fixed costs, in system calls and in frames to peers, that a larger batch
// spreads. So the pool leaves a gap between the starts of its turns, in which input gathers.
// The gap grows with the square of the part of their time for which the workers are busy, up
// to longestGap. So spare cores go to shorter waits, and at a light load the gap is too short
// to sleep for: each event is then served as it comes.
var longestGap = time.Duration(xenv("X_GAP", 400)) * time.Microsecond

var xstay = xenv("X_STAY", 1) == 1

// loadMemory is about the time over which the load is averaged.
const loadMemory = 10 * time.Millisecond

// pool staggers the turns of its workers.
type pool struct {
	*Poller
	size int
	step func(*Worker) (more bool)

	mu sync.Mutex
	// lastTurn is the latest time for which a worker has planned its turn.
	lastTurn time.Duration
	// load is the number of cores that turns have lately kept busy, as of loadAt.
	load   float64
	loadAt time.Duration
}

// Run serves the sockets with a pool of identical workers, until ctx ends. In each turn a
// worker serves sockets, calls step, and serves those that step has scheduled. Several
// may be in step at once. A worker does not rest while sockets wait, or if step has more to do.
//
// A worker keeps its Go processor while it rests, so GOMAXPROCS should exceed workers.
func (p *Poller) Run(ctx context.Context, workers int, step func(*Worker) (more bool)) {
	pool := &pool{Poller: p, size: min(max(workers, 1), MaxWorkers), step: step}
	var running sync.WaitGroup
	for i := range pool.size {
		w := p.NewWorker(poolReadSize)
		w.index = i
		running.Go(func() {
			pin(i, pool.size)
			pool.work(w)
		})
	}
	<-ctx.Done()
	p.stopped.Store(true)
	p.rouse()
	running.Wait()
}

func (p *pool) work(w *Worker) {
	defer p.rouse() // so that the next one stops too
	for w.Wait(); !p.stopped.Load(); w.Wait() {
		began := w.now
		w.Turn()
		more := p.step(w)
		// While step is behind, the worker that has its memory in the cache stays with it.
		for more && p.size > 1 && !p.stopped.Load() && xstay {
			w.serve(urgent)
			p.rouse()
			w.yield()
			more = p.step(w)
		}
		w.serve(scheduled)
		ended := time.Since(p.started)
		next := p.planTurn(began.Sub(p.started), ended, more || p.queues.length.Load() > 0)
		// A sleep that is shorter than a waking is left out, and lengthens a later one.
		if next-ended > wakeCost {
			sleep(next - ended)
		}
	}
}

// planTurn returns when a worker's next turn is to begin, given its last.
func (p *pool) planTurn(began, ended time.Duration, workWaits bool) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if ended > p.loadAt {
		p.load *= math.Exp(-float64(ended-p.loadAt) / float64(loadMemory))
		p.loadAt = ended
	}
	p.load += float64(ended-began) / float64(loadMemory)
	if workWaits {
		return ended
	}
	busy := min(p.load/float64(p.size), 1)
	p.lastTurn = max(p.lastTurn, began) + time.Duration(busy*busy*float64(longestGap))
	return p.lastTurn
}
