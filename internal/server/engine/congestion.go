package engine

import (
	"cmp"
	"slices"
	"time"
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
	crowdWindow = idleTick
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

func (n *Node) judgeCongestion() {
	c := &n.congestion
	if n.awake < c.judgedAt+idleTick {
		return
	}
	c.queues, c.judgedAt = c.queues[:0], n.awake
	for _, p := range n.peerList {
		if p.neighbour && p.alive {
			c.queues = append(c.queues, p.delay.queue())
		}
	}
	c.queue /= 2
	if slices.Sort(c.queues); len(c.queues) > 0 {
		c.queue = max(c.queue, c.queues[(len(c.queues)-1)/2])
	}
	c.recent = max(c.recent-c.recent/16, c.queue)
}

func (n *Node) countStranger(p *peer) {
	c := &n.congestion
	if n.awake >= c.windowEnd {
		c.frames, c.links, c.windowEnd = 0, 0, n.awake+crowdWindow
	}
	if p.usedAt < c.windowEnd-crowdWindow {
		c.links++
	}
	if c.frames++; c.frames >= crowdFrames && c.links >= crowdLinks {
		c.crowdedUntil = n.awake + crowdLasts
	}
}

// SetJams names the peers whose links cannot take what they have been sent, until it is
// called again. Large operations wait for them, so that the rest is not stuck behind.
func (n *Node) SetJams(ids []NodeID) {
	if len(n.jams) > 0 {
		n.stirRoutes()
	}
	n.jams = append(n.jams[:0], ids...)
}

func (n *Node) jammed(p *peer) bool {
	return slices.Contains(n.jams, cmp.Or(p.via, p).id)
}

// slowed lengthens a wait that is meant to outlast a round trip or two.
func (n *Node) slowed(wait time.Duration) time.Duration { return wait + 2*n.congestion.queue }

// gap is the time that should lie between two frames to p.
func (n *Node) gap(p *peer) time.Duration {
	gap := max(p.delay.queue(), n.congestion.queue) - harmlessQueue
	// Queues that come and go leave no standing one. Pacing for them may cost only
	// in proportion to the path's length, so a short path is left alone.
	if d := &p.delay; d.base >= shortPath && !d.onTrial() {
		gap = max(gap, min(2*(d.usual-d.base), 5*d.base))
	}
	if p.crowded && !p.neighbour {
		gap = max(gap, crowdedGap)
	}
	return min(gap, widestGap)
}

// admitFrame returns for how long p's mail must wait. If not at all, it counts as sent.
func (n *Node) admitFrame(p *peer) (wait time.Duration) {
	d, gap := &p.delay, n.gap(p)
	if d.demand++; gap <= 0 || len(p.out) >= fullFrame {
		return 0
	}
	if wait = min(d.nextFrame, p.sentAt+gap) - n.awake; wait <= 0 {
		d.nextFrame = max(d.nextFrame, n.awake-(burstFrames-1)*gap) + gap
	}
	return wait
}
