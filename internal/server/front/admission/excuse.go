package admission

import (
	"slices"
	"time"
)

// This file keeps the window from being the cause of a backlog, which no refusal would relieve. Where requests wait for a slow
// node or disk however few they are, a window that follows the delay shrinks until it serves next to nothing. See journal/slow-peers.md.

const (
	// That shows as a rate under sunkRate of the mean over usualMemory, on cores that are less than idleBusy.
	sunkRate, idleBusy = 0.875, 0.8
	usualMemory        = 2 * time.Second
	// So does a queue at another node whose capacity has fallen, which a wider window only lengthens. So no more is excused on that evidence.
	longestExcused = 100 * time.Millisecond
	// So many rounds in a row must show it if one stall could explain them, or if the cores are full. A flood's rate dips for a round or two.
	roundsAfterStall, roundsOnFullCores = 2, 4
)

// excuse is the part of the delay that a smaller window would not shorten.
type excuse struct {
	wait time.Duration
	// usual is in finished bytes a second.
	usual float64
	// suspected has what the last rounds would have excused, the latest last.
	suspected [roundsOnFullCores]time.Duration
	round     round
}

// round sums samples up until it has lasted as long as its requests. A slow node's answers come in bursts, so less would say nothing.
type round struct {
	load
	elapsed, busy time.Duration
}

func (r *round) rate() float64 { return float64(r.finished) / r.elapsed.Seconds() }

func (r *round) isIdle() bool { return r.busy.Seconds() < idleBusy*r.elapsed.Seconds() }

// add takes a sample, in which the workers have been busy for some time.
func (e *excuse) add(l *load, elapsed, busy time.Duration, p *pacer) {
	r := &e.round
	r.add(l)
	r.elapsed, r.busy = r.elapsed+elapsed, r.busy+busy
	if l.finished == 0 || r.elapsed < max(mean(r.delay, r.finished), standsAfter) {
		return
	}
	copy(e.suspected[:], e.suspected[1:])
	e.suspected[len(e.suspected)-1] = e.judge(r, p)
	e.wait = max(e.wait, slices.Min(e.suspected[len(e.suspected)-e.roundsNeeded(r):]))
	*r = round{}
}

// judge returns a round's wait for others, if the window seems too small for that. Otherwise it lets the excuse fade.
func (e *excuse) judge(r *round, p *pacer) (suspected time.Duration) {
	rate, target := r.rate(), p.target()
	delay, forStep := mean(r.delay, r.finished), mean(r.queued, r.finished)
	forOthers := max(delay-forStep-p.distance, 0)
	outlasts := delay >= target && forStep <= longWait/2
	sunk := rate < sunkRate*e.usual && r.isIdle() && e.wait < longestExcused
	e.usual += (rate - e.usual) * min(r.elapsed.Seconds()/usualMemory.Seconds(), 1)
	switch {
	case r.denied == 0:
		e.wait -= max(e.wait-forOthers, 0) / 8
	case delay < target*3/4: // The rate is growing.
	case outlasts && rate*target.Seconds() <= minWindow:
		return forOthers
	case outlasts && sunk:
		return min(forOthers, longestExcused)
	default:
		if e.wait > max(p.base, targetDelay) { // The wider window has filled, so this is all that can be served.
			e.usual = min(e.usual, rate)
		}
		e.wait /= 2
	}
	return 0
}

func (e *excuse) roundsNeeded(r *round) int {
	switch {
	case !r.isIdle():
		return roundsOnFullCores
	case r.rate() < e.usual/4:
		return roundsAfterStall
	}
	return 1
}
