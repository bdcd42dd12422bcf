package link

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
)

// This file keeps a saturated network from stopping the cluster. Where links show a
// queue, a node sends fewer and larger frames, and waits longer for answers.

const (
	// widestGap bounds what pacing adds to each hop.
	widestGap = 100 * time.Millisecond
	// shortPath is a round trip between processes of one machine.
	shortPath = 250 * time.Microsecond
	// A paced link may save up for burstFrames, and never holds back fullFrame bytes.
	burstFrames = 2
	fullFrame   = 32 << 10

	// A node is crowded for crowdLasts after one crowdWindow has brought it crowdFrames,
	// on crowdLinks to nodes other than neighbours. Those then send it a frame only
	// every crowdedGap, so its packets follow the number of its links and not the load.
	crowdFrames = 400
	crowdLinks  = 8
	crowdWindow = timing.IdleTick
	crowdLasts  = time.Second
	crowdedGap  = 2 * time.Millisecond
)

// congestion is what most of a node's neighbours show. It stands in for links that
// are too new or too lossy to show it themselves.
type congestion struct {
	// queue is as of judgedAt. recent follows it up at once, and down within a second or two.
	queue, recent, judgedAt time.Duration
	queues                  []time.Duration

	// frames and links count those from beyond the neighbours, until windowEnd.
	frames, links           int
	windowEnd, crowdedUntil time.Duration
}

func (s *Set) judgeCongestion() {
	c := &s.congestion
	if s.clock.Awake < c.judgedAt+timing.IdleTick {
		return
	}
	c.queues, c.judgedAt = c.queues[:0], s.clock.Awake
	for _, l := range s.listed {
		if l.neighbour && l.Alive {
			c.queues = append(c.queues, l.delay.queue())
		}
	}
	c.queue /= 2
	slices.Sort(c.queues)
	if len(c.queues) > 0 {
		c.queue = max(c.queue, c.queues[(len(c.queues)-1)/2])
	}
	c.recent = max(c.recent-c.recent/16, c.queue)
}

func (s *Set) countStranger(l *link) {
	c := &s.congestion
	if s.clock.Awake >= c.windowEnd {
		c.frames, c.links, c.windowEnd = 0, 0, s.clock.Awake+crowdWindow
	}
	if l.usedAt < c.windowEnd-crowdWindow {
		c.links++
	}
	c.frames++
	if c.frames >= crowdFrames && c.links >= crowdLinks {
		c.crowdedUntil = s.clock.Awake + crowdLasts
	}
}

// gap is the time that should lie between two frames on a link.
func (s *Set) gap(l *link) time.Duration {
	gap := max(l.delay.queue(), s.congestion.queue) - harmlessQueue
	// Queues that come and go leave no standing one. Pacing for them may cost only
	// in proportion to the path's length, so a short path is left alone.
	if d := &l.delay; d.shortest >= shortPath && !d.onTrial() {
		gap = max(gap, min(2*(d.usual-d.base), 5*d.base))
	}
	if l.says(flagCrowded) && !l.neighbour {
		gap = max(gap, crowdedGap)
	}
	return min(gap, widestGap)
}

// admitFrame returns for how long a link's mail must wait. If not at all, it counts as sent.
func (s *Set) admitFrame(l *link) (wait time.Duration) {
	d, gap := &l.delay, s.gap(l)
	d.demand++
	if gap <= 0 || len(l.out) >= fullFrame {
		return 0
	}
	wait = min(d.nextFrame, l.sentAt+gap) - s.clock.Awake
	if wait <= 0 {
		d.nextFrame = max(d.nextFrame, s.clock.Awake-(burstFrames-1)*gap) + gap
	}
	return wait
}
