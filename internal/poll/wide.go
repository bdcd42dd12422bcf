package poll

import "time"

// WideMachine is a Machine in parts, which can have more work than one driver could do.
type WideMachine interface {
	Machine
	// Wide reports whether every worker should step some parts, in place of one driver. Only
	// the workers' turns change that.
	Wide() bool
	// StepParts steps those that fall to one of so many workers, and reports whether they have
	// left input. All workers call it at once, and often, whether there is input or not. Finish follows.
	StepParts(w *Worker, workers int) (more bool)
	// StandIn steps those that are free while another worker is stalled in Step. Any number may call it at once. Finish follows.
	StandIn(w *Worker)
}

// WideFor returns the time for which the machine has been wide, in all.
func (p *Poller) WideFor() time.Duration { return time.Duration(p.wideFor.Load()) }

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
		w.look()
		began := time.Now()
		w.serveInput(slice)
		stepAt := w.now
		more := m.StepParts(w, p.size)
		m.Finish(w)
		slice = timeSlice
		if more { // The others may have time for the sockets.
			slice = 2 * wakeCost
		}
		w.serve(outputs, slice)
		w.makeUp(stepAt)
		w.serveBackground()
		p.mu.Lock()
		p.noteTurn(began.Sub(p.started), w.now.Sub(p.started), more)
		p.mu.Unlock()
		if rest := longestGap - w.now.Sub(began); rest > wakeCost && !more && p.queues.length.Load() == 0 {
			sleep(rest)
		}
		p.wideFor.Add(int64(time.Since(began)) / int64(p.size))
	}
	p.Wake() // There is no driver now.
}
