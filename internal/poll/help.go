package poll

import "time"

// This file divides a pool's work by kind. A request that is read on the driver's CPU is in its
// cache for the step, and each CPU runs less code. So while the driver keeps up, it alone reads,
// and the other workers are helpers: they write the replies, which is most of the work.
// journal/rush.md has the measurements.

// repliesPerHelper take about twice as long to write as it takes to wake a helper.
const repliesPerHelper = 8

// reader is the worker that took the last step. Until some time, it alone reads.
type reader struct {
	worker *Worker
	until  time.Duration
}

// note takes a step that has just ended. The worker keeps up if that has left no input, and if
// its turn so far has fitted in a time slice. note reports whether it has just ceased to.
func (r *reader) note(w *Worker, began, now time.Duration, more bool) (fellBehind bool) {
	keptUp := now < r.until
	if more || now-began >= timeSlice {
		*r = reader{}
		return keptUp
	}
	*r = reader{w, now + absentAfter}
	return false
}

// helpsFor returns for how much longer w is to leave the input alone.
func (r *reader) helpsFor(w *Worker, now time.Duration) time.Duration {
	if w == r.worker {
		return 0
	}
	return max(r.until-now, 0)
}

// help takes a helper's turn and its rest, and reports false if w is no helper.
func (p *pool) help(w *Worker) bool {
	now := time.Now()
	began := now.Sub(p.started)
	p.mu.Lock()
	helps := p.reader.helpsFor(w, began) > 0
	p.mu.Unlock()
	if !helps {
		return false
	}
	w.now = now
	w.yield()
	w.serve(replies, timeSlice)
	w.serveBackground()

	ended := w.now.Sub(p.started)
	p.mu.Lock()
	p.addLoad(began, ended)
	rest := p.reader.helpsFor(w, ended)
	p.mu.Unlock()
	if rest > 0 {
		p.restUnlessNeeded(rest)
	}
	return true
}

// restUnlessNeeded is the rest of a worker that does not drive.
func (p *pool) restUnlessNeeded(d time.Duration) {
	p.bell.rest(d, func() bool { return p.queues.lengthOf(scheduled)+p.queues.lengthOf(background) > 0 })
}

// callHelpers ends as many rests as a step's replies are worth, or all if there is input to share.
func (p *pool) callHelpers(all bool) {
	if all {
		p.bell.ring(p.size)
	} else {
		p.bell.ring((p.queues.lengthOf(scheduled) + repliesPerHelper/2) / repliesPerHelper)
	}
}
