package admission

import "time"

const (
	// targetDelay is the queueing that the window allows, beyond twice the base delay.
	targetDelay = 20 * time.Millisecond
	// A queue's delay is steady. One that jumps from sample to sample comes from stalls, which a smaller window would
	// not shorten. So the window allows at least swingsAllowed times the mean jump, over about swingSamples.
	swingsAllowed, swingSamples = 5, 32
	// longWait is more than a request waits for a worker and a step, on average, at a node that keeps up.
	longWait = 15 * time.Millisecond
	// standsAfter is how long a queue must last to be more than a burst. Stalls do not count.
	standsAfter = 3 * Interval
	// calmAfter is how long it must then be gone.
	calmAfter = 4 * standsAfter

	// The window is at least calmWindow, or minWindow at a crowded node. The first bounds the queue
	// that a flood can build before its delay is known, so a node of one core has half.
	calmWindow = 8192 * Overhead
	minWindow  = 512 * Overhead

	// The base delay is measured with at most lightLoad in flight. It rises
	// by baseStep an interval at most, so that the start of a flood hardly moves it.
	lightLoad = calmWindow / 3
	baseStep  = Interval / 200
)

// pacer sizes the window. It goes by the time from request to reply, which takes in every queue on the way, on any node.
type pacer struct {
	// calm is the node's part of calmWindow.
	calm int
	// maxWait is how long a command may be held back. A backlog that takes longer to work off is hopeless.
	maxWait time.Duration
	// pressure grows while work queues, and falls while none does. The node is crowded from standsAfter, until it is zero.
	pressure time.Duration
	crowded  bool
	// rate is in finished bytes a second.
	rate float64
	// base is the delay without queues, less the distance.
	base, distance time.Duration
	// delay is that of the last sample, and swing how far it usually is from the one before.
	delay, swing time.Duration
	excuse       excuse
}

func (p *pacer) update(l *load, elapsed, busy time.Duration, overloaded bool) {
	queued := overloaded || p.crowded && l.denied > 0
	full := l.denied > 0 || l.inFlight >= p.window()
	p.excuse.add(l, elapsed, busy, p)
	if l.finished > 0 || p.crowded { // A failover's stall says nothing of how much the cluster can carry.
		p.rate = smooth(p.rate, l.finished, elapsed)
	}
	delay, forStep := mean(l.delay, l.finished), mean(l.queued, l.finished)
	if l.finished > 0 {
		p.learnSwing(delay)
		p.learnBase(max(delay-p.distance-forStep, 0), forStep, l.inFlight)
		queued = queued || full && delay > p.target() || forStep+mean(l.unread, l.asked) > longWait
	}
	// A sample is late only if no worker was busy.
	p.pressure = max(p.pressure-elapsed, 0)
	if queued {
		p.pressure = min(p.pressure+min(elapsed, 2*Interval)+Interval, calmAfter)
	}
	p.crowded = overloaded || p.pressure > standsAfter+Interval/2 || p.crowded && p.pressure > 0
}

func (p *pacer) learnBase(delay, forStep time.Duration, inFlight int) {
	switch {
	case forStep > longWait/2:
		p.base -= p.base / 8 // A smaller window would keep the node as busy.
	case !p.crowded && inFlight <= lightLoad:
		p.base += baseStep
	}
	p.base = min(p.base, delay)
}

// learnSwing counts one long stall, such as a failover, for no more than a short one.
func (p *pacer) learnSwing(delay time.Duration) {
	p.swing += (min((delay-p.delay).Abs(), 2*targetDelay) - p.swing) / swingSamples
	p.delay = delay
}

func (p *pacer) target() time.Duration {
	return max(targetDelay, swingsAllowed*p.swing) + 2*(max(p.base, p.excuse.wait)+p.distance)
}

// window is what, by Little's law, takes the target time.
func (p *pacer) window() int {
	least := p.calmWindow()
	if p.crowded {
		least = minWindow
	}
	return max(int(p.rate*p.target().Seconds()), least)
}

// calmWindow adds the requests that would only be on the path. When the nearest majority
// is suddenly far away, the same load has many more in flight, and no more queued.
func (p *pacer) calmWindow() int { return p.calm + p.calm*int(p.distance)/int(Interval) }

func mean(weightedSum float64, bytes int) time.Duration {
	return time.Duration(weightedSum / float64(max(bytes, 1)))
}

// smooth moves a rate toward that of a sample.
func smooth(rate float64, bytes int, elapsed time.Duration) float64 {
	return rate + (float64(bytes)/elapsed.Seconds()-rate)/4
}
