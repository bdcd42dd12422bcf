package pacing

import (
	"cmp"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
)

// This file measures the path to a peer. Frames carry timestamps, which give the round trip, and that tells
// how much of it is a queue.

const (
	// delayWindow is how long a delay must last to count. A shorter one is a hiccup.
	delayWindow = 100 * time.Millisecond
	// harmlessQueue is the standing queue that a busy but sound link may have.
	harmlessQueue = 5 * time.Millisecond
	// A link that has had at most restingFrames to send in a window adds to no queue, so its
	// delay is taken for the path's own. That is wrong if other traffic keeps a queue full, so
	// no more than longestBase of any delay is put down to the path.
	restingFrames = 4
	longestBase   = 100 * time.Millisecond
	// A delay that has been steady for fewestSteady windows may be a longer path, and the
	// pacing is lifted to find out. If it then rises, the next trial waits twice as long.
	// If it holds for provenSteady more, it is the new base.
	fewestSteady = 2
	mostSteady   = 128
	provenSteady = 30
	// A delay that no frame has beaten in two spans of pathSpan is the path's length.
	pathSpan = 5 * time.Second
)

// path is what a link's timestamps have shown.
type path struct {
	// theirs is the peer's last timestamp less the time at which it came.
	theirs    uint32
	hasTheirs bool
	// echoed is the same as frames give it. It changes just if one has been read since the last was written, which unechoed says.
	echoed   uint32
	unechoed bool
	// lateness bounds how much longer than usual the last frame took, if hasLateness.
	lateness    time.Duration
	hasLateness bool
	// least is the least round trip of the window that ends at windowEnd, and
	// standing that of the two before it, or of this one if that is less.
	least, previous, standing time.Duration
	windowEnd                 time.Duration
	// usual is a moving average of the round trips.
	usual time.Duration
	// base is the round trip without a queue, or 0 until one is known.
	base time.Duration
	// lately has the least round trips of the span that ends at spanEnd, and of the one before.
	lately  [2]time.Duration
	spanEnd time.Duration
	// level is where the least round trip has stayed for steady windows. extraSteady is
	// what failed trials have added to the wait for the next.
	level               time.Duration
	steady, extraSteady int
	// demand counts the batches in this window that had mail for the peer.
	demand int
}

func timestamp(clock *timing.Clock) uint32 { return uint32(clock.Now.Microseconds()) }

// write sets the timestamps of a frame that is about to leave.
func (d *path) write(prefix *frame.Prefix, clock *timing.Clock) {
	prefix.Timestamp = timestamp(clock)
	if d.unechoed && d.echoed == d.theirs {
		d.echoed--
	} else if d.unechoed {
		d.echoed = d.theirs
	}
	if d.unechoed = false; d.hasTheirs {
		prefix.Echo = d.echoed + timestamp(clock)
	}
}

// read takes in a frame's timestamps, and returns its round trip, or zero if they do not
// tell. Toward the averages it counts up to longest.
func (d *path) read(prefix *frame.Prefix, clock *timing.Clock, longest time.Duration) time.Duration {
	theirs := prefix.Timestamp - timestamp(clock)
	d.lateness += time.Duration(int32(d.theirs-theirs)) * time.Microsecond
	d.theirs, d.hasTheirs, d.unechoed = theirs, true, true
	if prefix.Echo == 0 {
		return 0
	}
	trip := time.Duration(max(int32(timestamp(clock)-prefix.Echo), 1)) * time.Microsecond
	if clock.Awake >= d.windowEnd {
		d.endWindow()
		d.previous, d.least, d.windowEnd, d.demand = d.least, trip, clock.Awake+delayWindow, 0
	}
	d.least = min(d.least, trip)
	d.usual += (min(trip, longest) - d.usual) / 16
	d.standing = min(d.previous, d.least, longest)
	if d.base == 0 || trip < d.base {
		d.base = trip
	}
	if clock.Awake >= d.spanEnd {
		d.lately, d.spanEnd = [2]time.Duration{trip, cmp.Or(d.lately[0], trip)}, clock.Awake+pathSpan
	}
	d.lately[0] = min(d.lately[0], trip)
	d.boundLateness(trip - d.base)
	return trip
}

// boundLateness takes the lesser of two bounds: the excess of the round trip, and the last frame's
// lateness plus how much longer this one took. The first alone would blame a frame for the wait
// of the one that it echoes, which on an idle link may be long past.
func (d *path) boundLateness(excess time.Duration) {
	if d.hasLateness {
		excess = min(excess, max(d.lateness, 0))
	}
	d.lateness, d.hasLateness = excess, true
}

// endWindow tells a longer path from a queue: the delay of a queue varies,
// and grows when more is sent, while that of a path does neither.
func (d *path) endWindow() {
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

func (d *path) onTrial() bool {
	return d.steady >= fewestSteady+d.extraSteady && d.level > d.base+harmlessQueue
}

func (d *path) queue() time.Duration {
	if d.onTrial() {
		return 0
	}
	return max(d.standing-min(d.base, longestBase), 0)
}
