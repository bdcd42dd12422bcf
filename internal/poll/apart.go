package poll

import "time"

// In a busy pool of three or more, the driver stands apart: it takes steps, and leaves every system call to the others.
// A request waits for several steps, here and at other nodes, so its wait is a multiple of the driver's turn. Steps
// also cost less, since the kernel's work no longer empties that CPU's cache between them.
// journal/driver-apart.md and journal/short-turns.md have the measurements.

const (
	// apartFrom is the load, in cores, from which it pays. Below that, more steps only mean that more of them meet a stall.
	apartFrom = 2.0
	// shortestTurn is the least time between such a driver's steps. Any less costs more in frames than it saves.
	// A pool that is nearly full needs its cores more than short turns, and has its usual gap.
	shortestTurn = 200 * time.Microsecond
	// lookEvery is how often the others meanwhile ask the kernel for news, so that a frame does not wait behind clients.
	lookEvery = 60 * time.Microsecond
	// Once sockets have waited for longer than helpAfter without a break, the driver gives them
	// one part in helpShare of the excess in each turn.
	helpAfter = time.Millisecond
	helpShare = 16
)

// driveApart takes such a driver's turn and its rest, and reports false if w is none now.
func (p *pool) driveApart(w *Worker) bool {
	w.now = time.Now()
	began := w.now.Sub(p.started)
	turn, help, apart := p.standsApart(w, began)
	if !apart {
		return false
	}
	if w.yield(); help > 0 || !p.woken.Load() { // The others may all have lost their CPUs.
		p.watcher.gather(w, false)
		w.serve(inputs, help)
		help -= w.now.Sub(p.started) - began
	}
	w.apart, w.turn = true, turn
	more := p.woken.Load() && p.step(w, began)
	w.apart = false
	if help > 0 {
		w.serve(outputs, help)
	}
	// Replies are the one thing that it can do for less than the cost of a sleep.
	for w.now = time.Now(); !more && w.now.Sub(p.started)-began < turn && w.serveOne(outputs); {
		w.now = time.Now()
	}

	ended := w.now.Sub(p.started)
	p.plan(w, began, ended, more)
	if rest := began + turn - ended; !more && rest > wakeCost {
		sleep(rest)
	}
	return true
}

// Apart reports whether the worker is a driver that stands apart, in its step. It should then pass its results on
// as they come, and leave even its links and its disk to Tasks.
func (w *Worker) Apart() bool { return w.apart }

// ShortTurn is about the most time for which such a driver should keep its results.
func (w *Worker) ShortTurn() time.Duration { return w.turn }

// standsApart reports whether w does, the least length of its turn, and for how long it serves clients in that.
func (p *pool) standsApart(w *Worker, now time.Duration) (turn, help time.Duration, apart bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return max(shortestTurn, p.gap()), min(max(now-p.spareAt-helpAfter, 0)/helpShare, timeSlice), p.driver == w && p.apart()
}

// apart needs mu.
func (p *pool) apart() bool { return p.mayStandApart() && p.load >= apartFrom }

func (p *pool) mayStandApart() bool { return p.size > 2 }

// lookBetweenHands is for a worker that serves sockets beside such a driver, or between its own steps of a wide machine.
func (w *Worker) lookBetweenHands() {
	if w.looksOften && w.now.Sub(w.looked) >= lookEvery {
		w.looked = w.now
		w.poller.watcher.gather(w, false)
	}
}
