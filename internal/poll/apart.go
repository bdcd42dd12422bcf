package poll

import "time"

// In a busy pool of three or more, the driver stands apart: it serves the links and takes steps, and
// leaves clients to the others. Every request waits for several steps, so those then come sooner. They
// also cost less, since the kernel's work on sockets no longer empties that CPU's cache between them.
// journal/driver-apart.md has the measurements.

const (
	// apartFrom is the load, in cores, from which it pays. Below that, more steps only mean that more of them meet a stall.
	apartFrom = 2.5
	// Once sockets have waited for longer than helpAfter without a break, the driver gives them
	// one part in helpShare of the excess in each turn.
	helpAfter = time.Millisecond
	helpShare = 16
)

// driveApart takes such a driver's turn and its rest, and reports false if w is none now.
func (p *pool) driveApart(w *Worker) bool {
	w.now = time.Now()
	began := w.now.Sub(p.started)
	help, apart := p.standsApart(w, began)
	if !apart {
		return false
	}
	w.look()
	w.serve(inputs, help)
	help -= w.now.Sub(p.started) - began
	more := p.woken.Load() && p.step(w, began)
	w.serve(outputs, help)

	ended := w.now.Sub(p.started)
	if next, _, _ := p.plan(w, began, ended, more); next-ended > wakeCost {
		sleep(next - ended)
	}
	return true
}

// standsApart reports whether w does, and for how long it then serves clients in this turn.
func (p *pool) standsApart(w *Worker, now time.Duration) (help time.Duration, apart bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return min(max(now-p.spareAt-helpAfter, 0)/helpShare, timeSlice), p.driver == w && p.apart()
}

// apart needs mu.
func (p *pool) apart() bool { return p.mayStandApart() && p.load >= apartFrom }

func (p *pool) mayStandApart() bool { return p.size > 2 }
