package poll

import "time"

// A pool of two divides its work by kind, since reading and stepping are about half of it, and
// writing replies is the other half. The driver reads, so that requests are in its cache for the
// step, and the other worker is its helper, and writes. In a larger pool the driver would have
// more than its share, and steps would come too seldom. journal/pair.md has the measurements.

// worthRinging is the fewest replies for which the helper's rest is ended. The driver can write
// fewer in the time that it takes to wake.
const worthRinging = 4

// pair says when the helper leaves the input to the driver. Times are on the Poller's clock.
type pair struct {
	// driver took the last step, which ended at steppedAt.
	driver    *Worker
	steppedAt time.Duration
	// behind says that the step left input, or that its turn had taken a time slice by then.
	behind bool
}

// noteStep takes a step that has just ended, in a turn that began at the given time.
func (p *pair) noteStep(w *Worker, began, now time.Duration, more bool) {
	*p = pair{driver: w, steppedAt: now, behind: more || now-began >= timeSlice}
}

// helpsFor returns for how much longer w only writes replies, or zero. It reads too once the
// driver is absent, or if that is behind and no reply waits.
func (p *pair) helpsFor(w *Worker, now time.Duration, repliesWait bool) time.Duration {
	if p.driver == nil || p.driver == w || p.behind && !repliesWait {
		return 0
	}
	return max(p.steppedAt+absentAfter-now, 0)
}

func (p *pool) paired() bool { return p.size == 2 }

// help takes a helper's turn and its rest, and reports false if w is no helper now.
func (p *pool) help(w *Worker) bool {
	now := time.Now()
	began := now.Sub(p.started)
	if p.helpsFor(w, began) == 0 {
		return false
	}
	w.now = now
	w.yield()
	w.serve(replies, timeSlice)
	w.serveBackground()

	ended := w.now.Sub(p.started)
	p.mu.Lock()
	p.addLoad(began, ended)
	p.mu.Unlock()
	if rest := p.helpsFor(w, ended); rest > 0 {
		p.restAtBell(rest)
	}
	return true
}

func (p *pool) helpsFor(w *Worker, now time.Duration) time.Duration {
	repliesWait := p.queues.lengthOf(scheduled) > 0
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pair.helpsFor(w, now, repliesWait)
}

// restAtBell is the helper's rest. It has none while there is something to write.
func (p *pool) restAtBell(d time.Duration) {
	p.bell.rest(d, func() bool { return p.queues.lengthOf(scheduled)+p.queues.lengthOf(background) > 0 })
}

// CallHelper ends a helper's rest, if it has enough to write.
func (w *Worker) CallHelper() {
	if w.poller.queues.lengthOf(scheduled) >= worthRinging {
		w.poller.bell.ring()
	}
}
