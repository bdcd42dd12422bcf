package poll

import (
	"time"

	"github.com/regrid/regrid/internal/trial"
)

// WideMachine is a Machine in parts, which can have more work than one driver could do.
type WideMachine interface {
	Machine
	// Wide reports whether every worker should step some parts, in place of one driver. Only
	// steps change that.
	Wide() bool
	// StepParts steps those that fall to one of so many workers, and reports whether they have
	// left input. All workers call it at once, and often, whether there is input or not. Finish follows.
	StepParts(w *Worker, workers int) (more bool)
	// StandIn steps those that are free while another worker is stalled in Step. Any number may call it at once. Finish follows.
	StandIn(w *Worker)
}

// stepBeside is for a worker that finds the driver stalled in a step. So a driver that has lost its CPU holds up only one part.
func (p *pool) stepBeside(w *Worker, m WideMachine) {
	m.StandIn(w)
	m.Finish(w)
	p.Wake() // The driver may have passed over the parts that w held.
}

// workWide takes turns for as long as the machine is wide. No worker blocks meanwhile, so there
// is no alarm to set, and none to wake but those that blocked before.
func (p *pool) workWide(w *Worker, m WideMachine) {
	p.stopDriving(w)
	w.looksOften = true
	for slice := timeSlice; m.Wide() && !p.stopped.Load(); {
		p.rouse()
		if period := trial.US(trial.K().Period, 0); period > 0 {
			p.beatWide(w, m.(Beating), period)
			continue
		}
		w.look()
		began := time.Now()
		w.serveInput(slice)
		more := m.StepParts(w, p.size)
		m.Finish(w)
		slice = timeSlice
		if more { // The others may have time for the sockets.
			slice = 2 * wakeCost
		}
		w.serve(outputs, slice)
		w.makeUp(began)
		w.serveBackground()
		p.busy.Add(int64(w.now.Sub(began)))
		if rest := longestGap - w.now.Sub(began); rest > wakeCost && !more && p.queues.length.Load() == 0 {
			sleep(rest)
		}
	}
	p.Wake() // There is no driver now.
}

// Beating is a trial.
type Beating interface {
	WideMachine
	StepBeat(w *Worker, workers int, beat int64) (more bool)
	Tend(w *Worker)
}

// beat returns the number of the present one, and when the next begins.
func (p *pool) beat(now, period time.Duration) (number int64, next time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.queues.length.Load() == 0 {
		p.spareAt = now
	}
	if now >= p.nextBeat {
		p.beats++
		p.nextBeat = now + min(period+max(now-p.spareAt-helpAfter, 0)/8, 2*timeSlice)
	}
	return p.beats, p.nextBeat
}

func (p *pool) beatWide(w *Worker, m Beating, period time.Duration) {
	w.look()
	began := time.Now()
	w.now = began
	beat, next := p.beat(began.Sub(p.started), period)
	left := func() time.Duration { return max(next-time.Since(p.started), 0) }
	w.serveLinks()
	more := m.StepBeat(w, p.size, beat)
	if more {
		w.serve(inputs, timeSlice/2)
		w.serve(outputs, 2*wakeCost)
	} else {
		w.serve(outputs, max(left()/2, wakeCost))
		w.serve(inputs, max(min(left(), 2*wakeCost), wakeCost))
	}
	w.makeUp(began)
	w.serveBackground()
	lead := trial.US(trial.K().Lead, 100*time.Microsecond)
	for !more && left() > 0 {
		m.Tend(w)
		w.look()
		switch rest := left(); {
		case p.queues.length.Load() == 0 && rest > lead+wakeCost:
			p.mu.Lock()
			p.spareAt = time.Since(p.started)
			p.mu.Unlock()
			sleep(rest - lead)
		case p.queues.length.Load() == 0 && lead < wakeCost && rest > wakeCost/2:
			sleep(rest)
		case p.queues.length.Load() == 0:
			p.mu.Lock()
			p.spareAt = time.Since(p.started)
			p.mu.Unlock()
		default:
			w.serve(inputs, min(rest, 2*wakeCost))
			w.serve(outputs, min(left(), 2*wakeCost))
		}
	}
	p.busy.Add(int64(w.now.Sub(began)))
}
