package poll

import (
	"sync"
	"sync/atomic"
	"time"
)

// A turn costs a packet for each link that has mail, however little. Where many nodes share too few CPUs, those
// packets take most of the time, and keep every node waiting for a CPU. Fewer turns then shorten the waits. So a pool that
// writes to many links, and mostly wakes late, is sparing: one worker takes one turn in each gap. See journal/sparing.md.

const (
	// manyLinks is more than a node of a cluster of five has.
	manyLinks = 6
	// Until it is sparing, a pool takes a nap after every stepsPerNap steps for so many links, to see how late it wakes.
	stepsPerNap = 8
	// A waking is late after gapStep. The gap shrinks by as much at each that is not. It grows by as
	// much at a late nap, and by twice that at a late turn, so it settles where a third are late.
	gapStep = 250 * time.Microsecond
	// The pool is sparing from the first of these gaps on.
	leastSparingGap, longestSparingGap = 6 * gapStep, 8 * time.Millisecond
)

type sparing struct {
	// fannedOut counts the steps for many links since the last nap.
	fannedOut atomic.Int32
	// spell is nil unless the pool is sparing, and is closed when that ends.
	spell atomic.Pointer[chan struct{}]
	// alone is held by the worker that naps or works sparingly, and guards gap.
	alone sync.Mutex
	gap   time.Duration
}

func (s *sparing) noteStep(links int) {
	if links >= manyLinks {
		s.fannedOut.Add(1)
	}
}

func (s *sparing) adjust(late bool, rise time.Duration) {
	if !late {
		rise = -gapStep
	}
	s.gap = min(max(s.gap+rise, 0), longestSparingGap)
}

// oversleeps rests, and reports whether the worker then had to wait for a CPU.
func oversleeps(d time.Duration) bool {
	began := time.Now()
	sleep(d)
	return time.Since(began)-d > gapStep
}

// spare returns at once, or else when the pool has ceased to be sparing, which it reports.
func (p *pool) spare(w *Worker) (spared bool) {
	s := &p.sparing
	if spell := s.spell.Load(); spell != nil {
		p.stopDriving(w)
		<-*spell
		return true
	}
	if s.fannedOut.Load() < stepsPerNap || !s.alone.TryLock() {
		return false
	}
	defer s.alone.Unlock()
	s.fannedOut.Store(0)
	if s.adjust(p.oversleeps(wakeCost), gapStep); s.gap < leastSparingGap {
		return false
	}
	spell, done := make(chan struct{}), make(chan struct{})
	s.spell.Store(&spell)
	go func() { // The worker's own thread may be tied to a CPU that other nodes want too.
		defer close(done)
		p.workSparingly(w)
	}()
	p.awaitUnlessBlocked(done)
	s.spell.Store(nil)
	close(spell)
	p.stopDriving(w)
	p.Wake()
	<-done
	p.stopDriving(w) // It may have taken more steps, once it was no longer blocked.
	p.Wake()
	return true
}

func (p *pool) awaitUnlessBlocked(done <-chan struct{}) {
	for look := time.Tick(standInAfter); !p.blocked(); {
		select {
		case <-done:
			return
		case <-look:
		}
	}
}

func (p *pool) workSparingly(w *Worker) {
	for s := &p.sparing; s.spell.Load() != nil && s.gap >= leastSparingGap && !p.stopped.Load(); {
		began := time.Now()
		finished := p.takeWholeTurn(w)
		took := time.Since(began)
		p.busy.Add(int64(took))
		fanned := s.fannedOut.Swap(0) > 0
		s.adjust(finished && p.oversleeps(max(s.gap-took, wakeCost)) && fanned, 2*gapStep)
	}
}

// takeWholeTurn reads all that has come before it steps. It reports false if there is too much for that.
func (p *pool) takeWholeTurn(w *Worker) (finished bool) {
	const mostSlices, mostSteps = int(longestSparingGap / 2 / timeSlice), 3
	w.look()
	for i := 0; i < mostSlices && w.Behind(); i++ {
		w.serve(foreground, timeSlice)
	}
	more := true
	for i := 0; i < mostSteps && more; i++ {
		w.now = time.Now()
		more = p.step(w, w.now.Sub(p.started))
	}
	for i := 0; i < mostSlices && w.Behind(); i++ {
		w.serve(foreground, timeSlice)
		w.serveBackground()
	}
	return !more && !w.Behind()
}
