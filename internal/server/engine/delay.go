package engine

import (
	"encoding/binary"
	"time"
)

// This file measures links. Frames carry stamps, which give the round trip, and that
// tells how much of it is a queue.

const (
	// delayWindow is how long a delay must last to count. A shorter one is a hiccup.
	delayWindow = 100 * time.Millisecond
	// harmlessQueue is the standing queue that a busy but sound link may have.
	harmlessQueue = 5 * time.Millisecond
	// A link that has had at most restingFrames to send in a window adds to no queue,
	// so any delay counts as its path. One that never drains must not become the norm,
	// hence longestBase.
	restingFrames = 4
	longestBase   = 100 * time.Millisecond
	// A delay that has been steady for fewestSteady windows may be a longer path, and the
	// pacing is lifted to find out. If it then rises, the next trial waits twice as long.
	// If it holds for provenSteady more, it is the new base.
	fewestSteady = 2
	mostSteady   = 128
	provenSteady = 30
	// A peer that sent briskFrames in its last window was not waiting for a timer.
	briskFrames = 16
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
	// level is where the least round trip has stayed for steady windows. extraSteady is
	// what failed trials have added to the wait for the next.
	level               time.Duration
	steady, extraSteady int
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
		d.judgePath()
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

// judgePath ends a window, and tells a longer path from a queue. A queue moves, and
// grows when it is fed, and a path does neither.
func (d *delay) judgePath() {
	slack := d.level/8 + time.Millisecond
	if (d.least-d.level).Abs() <= slack && d.usual <= d.level+4*slack {
		d.steady++
	} else {
		if d.onTrial() && d.least > d.level {
			d.extraSteady = min(2*d.extraSteady+fewestSteady, mostSteady)
		}
		d.level, d.steady = d.least, 0
	}
	if proven := d.steady >= fewestSteady+d.extraSteady+provenSteady; proven || d.demand <= restingFrames {
		d.base = d.standing
		if proven {
			d.extraSteady = 0
		}
	}
}

func (d *delay) onTrial() bool {
	return d.steady >= fewestSteady+d.extraSteady && d.level > d.base+harmlessQueue
}

func (d *delay) queue() time.Duration {
	if d.onTrial() {
		return 0
	}
	return max(d.standing-min(d.base, longestBase), 0)
}
