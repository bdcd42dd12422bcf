package paxos

import (
	"encoding/binary"
	"slices"
	"time"
)

// This file keeps a saturated network from stopping the cluster. Frames carry
// stamps, which give each link's round trip. Where that shows a standing queue, a
// node sends fewer and larger frames, and gives its peers more time to answer.

const (
	// delayWindow is how long a delay must last to count. A shorter one is a hiccup.
	delayWindow = 100 * time.Millisecond
	// harmlessQueue is the standing queue that a busy but sound link may have.
	harmlessQueue = 5 * time.Millisecond
	// shortPath is a round trip between processes of one machine.
	shortPath = 250 * time.Microsecond
	// A link's path may have become longer. If it has had at most restingFrames to send
	// in a window, any delay counts as that. Otherwise its base rises by baseCreep. A
	// queue that never drains must not become the norm, hence longestBase.
	restingFrames = 4
	baseCreep     = 10 * time.Microsecond
	longestBase   = 100 * time.Millisecond
	// A peer that sent briskFrames in its last window was not waiting for a timer.
	briskFrames = 16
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

// stamps is the size of a frame's two stamps: the sender's clock, and the last that
// it had from the receiver plus the time since. Both wrap around, and 0 is none.
const stamps = 4 + 4

// delay is what a link's stamps have shown.
type delay struct {
	// theirs is the peer's last stamp less the time at which it came.
	theirs  uint32
	stamped bool
	// least is the least round trip of the window that ends at windowEnd, and
	// standing that of the two before it, or of this one if that is less.
	least, previous, standing time.Duration
	windowEnd                 time.Duration
	// usual is a moving average of the round trips.
	usual time.Duration
	// base is the round trip without a queue, or 0 until one is known.
	base time.Duration
	// demand counts the batches in this window that had mail for the peer.
	demand int
	// heard counts its frames, and brisk says that the last window had many.
	heard int
	brisk bool
	// nextFrame is when a paced link may send again.
	nextFrame time.Duration
}

func (n *Node) stamp() uint32 { return uint32(n.now.Microseconds()) }

func (n *Node) putStamps(dst []byte, d *delay) {
	var echo uint32
	if d.stamped {
		echo = d.theirs + n.stamp()
	}
	binary.LittleEndian.PutUint32(dst, n.stamp())
	binary.LittleEndian.PutUint32(dst[4:], echo)
}

func (n *Node) readStamps(src []byte, d *delay) {
	d.theirs, d.stamped = binary.LittleEndian.Uint32(src)-n.stamp(), true
	echo := binary.LittleEndian.Uint32(src[4:])
	if echo == 0 {
		return
	}
	trip := time.Duration(max(int32(n.stamp()-echo), 1)) * time.Microsecond
	if n.awake >= d.windowEnd {
		if d.demand <= restingFrames {
			d.base = d.standing
		} else if d.base != 0 {
			d.base += baseCreep
		}
		d.previous, d.least, d.windowEnd = d.least, trip, n.awake+delayWindow
		d.brisk, d.heard, d.demand = d.heard >= briskFrames, 0, 0
	}
	d.heard++
	d.least = min(d.least, trip)
	d.usual += (min(trip, n.limits.Delay) - d.usual) / 16
	d.standing = min(d.previous, d.least, n.limits.Delay)
	if d.base == 0 || trip < d.base {
		d.base = trip
	}
}

func (d *delay) queue() time.Duration { return max(d.standing-min(d.base, longestBase), 0) }

// congestion is what most of a node's neighbours show. It stands in for links that
// are too new or too lossy to show it themselves.
type congestion struct {
	queue, judgedAt time.Duration
	queues          []time.Duration

	// frames and links count those from beyond the neighbours, until windowEnd.
	frames, links           int
	windowEnd, crowdedUntil time.Duration
}

// judgeCongestion follows a rise at once, and a fall within about a second.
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
	c.queue -= c.queue / 16
	if slices.Sort(c.queues); len(c.queues) > 0 {
		c.queue = max(c.queue, c.queues[(len(c.queues)-1)/2])
	}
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

// slowed lengthens a wait that is meant to outlast a round trip or two.
func (n *Node) slowed(wait time.Duration) time.Duration { return wait + 2*n.congestion.queue }

// gap is the time that should lie between two frames to p.
func (n *Node) gap(p *peer) time.Duration {
	gap := max(p.delay.queue(), n.congestion.queue) - harmlessQueue
	// Queues that come and go leave no standing one. Pacing for them may cost only
	// in proportion to the path's length, so a short path is left alone.
	if d := &p.delay; d.base >= shortPath {
		gap = max(gap, min(2*(d.usual-d.base), 5*d.base))
	}
	if p.crowded && !p.neighbour {
		return max(gap, crowdedGap)
	}
	return gap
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
