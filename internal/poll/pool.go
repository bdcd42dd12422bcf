package poll

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// MaxWorkers bounds a pool.
	MaxWorkers = 16
	// poolReadSize is the most that a pool's worker reads from an ordinary socket at a time.
	poolReadSize = 64 << 10
)

// A turn has fixed costs, in system calls and in frames to peers, that a larger batch
// spreads. So each worker aims to work for one part in dutyCycle of the time, and rests for
// the others while input gathers. The turns of all workers still begin at most longestGap
// apart. With little to do, a turn is so short that no rest follows, and each event is
// served as it comes.
var (
	dutyCycle  = time.Duration(xenv("X_DUTY", 3))
	longestGap = time.Duration(xenv("X_GAP", 250)) * time.Microsecond
)

// pool staggers the turns of its workers.
type pool struct {
	*Poller
	size int
	step func(*Worker) (more bool)
	// lastTurn is the latest time, since started, for which a worker has planned its turn.
	lastTurn atomic.Int64
	// usualTurn is a moving average of the time that turns take.
	usualTurn atomic.Int64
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
		running.Go(func() { pool.work(w) })
	}
	<-ctx.Done()
	p.stopped.Store(true)
	p.rouse()
	running.Wait()
}

func (p *pool) work(w *Worker) {
	defer p.rouse() // so that the next one stops too
	xpin(w.index)
	for w.Wait(); !p.stopped.Load(); w.Wait() {
		began := w.now
		w.Turn()
		more := p.step(w)
		w.serve(scheduled)
		if more || p.queues.length.Load() > 0 {
			continue
		}
		// A sleep that is shorter than a waking is left out, and lengthens a later one.
		if rest := p.planTurn(began.Sub(p.started), w.now.Sub(began)) - w.now.Sub(p.started); rest > wakeCost {
			sleep(rest)
		}
	}
}

// planTurn returns when a worker's next turn is to begin, given its last.
func (p *pool) planTurn(began, took time.Duration) time.Duration {
	// Longer turns than this would all lead to the same gap, and one that a pause has
	// stretched should not count for more.
	took = min(took, longestGap*time.Duration(p.size))
	usual := time.Duration(p.usualTurn.Load())
	usual += (took - usual) / 8
	p.usualTurn.Store(int64(usual)) // It may overwrite another's, which is as good.
	gap := min(dutyCycle*usual/time.Duration(p.size), longestGap)
	for {
		last := p.lastTurn.Load()
		next := max(time.Duration(last), began) + gap
		if p.lastTurn.CompareAndSwap(last, int64(next)) {
			return next
		}
	}
}
