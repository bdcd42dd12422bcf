package admission

import "time"

// This file keeps the window from being the cause of a backlog, which no refusal would relieve. Where requests wait for a slow
// node or disk however few they are, a window that follows the delay shrinks until it serves next to nothing. See journal/slow-peers.md.

const (
	// That shows as a rate under sunkRate of the mean over usualMemory, on cores that are less than idleBusy.
	sunkRate, idleBusy = 0.875, 0.8
	usualMemory        = 2 * time.Second
	// So does a queue at another node whose capacity has fallen, which a wider window only lengthens. So no more is excused on that evidence.
	longestExcused = 100 * time.Millisecond
)

// excuse is the part of the delay that a smaller window would not shorten.
type excuse struct {
	wait time.Duration
	// usual is in finished bytes a second.
	usual float64
	// suspected is the last round's wait for others, if the window seemed too small for that.
	suspected time.Duration
	round     round
}

// round sums samples up until it has lasted as long as its requests. A slow node's answers come in bursts, so less would say nothing.
type round struct {
	load
	elapsed, busy time.Duration
}

// add takes a sample, in which the workers have been busy for some time.
func (e *excuse) add(l *load, elapsed, busy time.Duration, p *pacer) {
	r := &e.round
	r.add(l)
	r.elapsed, r.busy = r.elapsed+elapsed, r.busy+busy
	if l.finished > 0 && r.elapsed >= max(mean(r.delay, r.finished), standsAfter) {
		e.judge(r, p)
		*r = round{}
	}
}

func (e *excuse) judge(r *round, p *pacer) {
	rate, target := float64(r.finished)/r.elapsed.Seconds(), p.target()
	delay, forStep := mean(r.delay, r.finished), mean(r.queued, r.finished)
	forOthers, before := max(delay-forStep-p.distance, 0), e.suspected
	sunk := rate < sunkRate*e.usual && r.busy.Seconds() < idleBusy*r.elapsed.Seconds() && e.wait < longestExcused
	least := rate*target.Seconds() <= minWindow
	e.usual += (rate - e.usual) * min(r.elapsed.Seconds()/usualMemory.Seconds(), 1)
	e.suspected = 0
	switch {
	case r.denied == 0:
		e.wait -= max(e.wait-forOthers, 0) / 8
	case delay < target*3/4: // The rate is growing.
	case delay < target || forStep > longWait/2 || !sunk && !least:
		if e.wait > max(p.base, targetDelay) { // The wider window has filled, so this is all that can be served.
			e.usual = min(e.usual, rate)
		}
		e.wait /= 2
	case least:
		e.suspected = forOthers
	default:
		e.suspected = min(forOthers, longestExcused)
	}
	if rate < e.usual/4 { // It may have been one stall.
		e.wait = max(e.wait, min(before, e.suspected))
	} else {
		e.wait = max(e.wait, e.suspected)
	}
}
