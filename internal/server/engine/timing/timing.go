// Package timing has the engine's view of time, and the timers that its parts share.
// Timers affect only how soon things happen, never what is answered.
package timing

import "time"

const (
	// BusyTick and IdleTick are how often timers are looked at.
	BusyTick = 5 * time.Millisecond
	IdleTick = 50 * time.Millisecond
	// RestTick takes the place of IdleTick while no link has carried a message of late.
	RestTick = 4 * IdleTick
	// CutOffAfter is the time without a majority after which requests fail at once.
	CutOffAfter = 500 * time.Millisecond
	// AnswerWithin leaves a fifth of the promised second for the way in and out.
	AnswerWithin = 800 * time.Millisecond
	// GiveUpAfter ends a campaign, tenure or catch-up that makes no progress.
	GiveUpAfter = time.Second
	// Never is later than any timer.
	Never = time.Duration(1 << 62)

	longestIdleTick = IdleTick + BusyTick
	// A pause counts for longestPause at most, and for half as much after each pauseHalfLife.
	longestPause, pauseHalfLife = 150 * time.Millisecond, 500 * time.Millisecond
	// pausesInTrip is how often a round trip may wait for a CPU: to be sent and to be read, each way.
	pausesInTrip = 4
	// oversleep is how much later than it asked a node may wake, and count all of the time.
	oversleep = 2 * BusyTick
)

// Clock is the time of the batch under way.
type Clock struct {
	// Now is the monotonic clock. Awake is the same without the node's own pauses, so that
	// it does not blame them on its peers. Timers run on it.
	Now, Awake time.Duration
	// These are in Unix microseconds. OwnWall is this machine's wall clock. The true time is
	// between Earliest and Latest if most neighbours' clocks are right, and Wall is the best guess.
	OwnWall, Wall, Earliest, Latest int64
	// NextTick is when, by Awake, timers are next looked at.
	NextTick time.Duration
	// Resting says that a RestTick will do. Rouse clears it.
	Resting bool

	started   bool
	startedAt time.Duration
	// pause is the longest of late and nextLongest the second, as of pausedAt by Now.
	pause, nextLongest, pausedAt time.Duration
}

// Advance sets the clocks.
func (c *Clock) Advance(mono time.Duration, wall time.Time) {
	if c.started {
		if mono-c.Now > c.NextTick-c.Awake+IdleTick { // The pause may have begun early in a rest.
			c.TickBy(c.Awake + longestIdleTick)
		}
		awake := min(max(mono-c.Now, 0), max(c.NextTick-c.Awake, 0)+oversleep)
		if c.Awake += awake; mono-c.Now > awake {
			before, last := c.faded(c.pause), min(mono-c.Now-awake, longestPause)
			c.pause, c.nextLongest, c.pausedAt = max(before, last), max(c.faded(c.nextLongest), min(before, last)), mono
		}
	} else {
		c.started, c.startedAt = true, mono
	}
	c.Now, c.OwnWall = mono, wall.UnixMicro()
	c.Wall, c.Earliest, c.Latest = c.OwnWall, c.OwnWall, c.OwnWall
}

// Follow sets the clocks to those of another, and keeps its own timers.
func (c *Clock) Follow(other *Clock) {
	next := c.NextTick
	*c = *other
	if c.NextTick = next; !c.Resting {
		c.Rouse()
	}
}

// Rouse ends a rest.
func (c *Clock) Rouse() {
	c.Resting = false
	c.TickBy(c.Awake + longestIdleTick)
}

// Starved returns what waits for a CPU may add to a round trip, if the peers are kept from running as this node has lately been.
func (c *Clock) Starved() time.Duration { return pausesInTrip * c.faded(c.pause) }

// Crowded is Starved without the longest pause. So it is zero after a single freeze, and tells of a lasting lack of CPU.
func (c *Clock) Crowded() time.Duration { return pausesInTrip * c.faded(c.nextLongest) }

func (c *Clock) faded(pause time.Duration) time.Duration {
	return (pause >> (max(c.Now-c.pausedAt, 0) / pauseHalfLife)).Truncate(time.Millisecond)
}

// Uptime is the time since the first Advance, pauses included.
func (c *Clock) Uptime() time.Duration { return c.Now - c.startedAt }

// TickBy has the timers looked at no later than the given time, by Awake.
func (c *Clock) TickBy(at time.Duration) { c.NextTick = min(c.NextTick, at) }

// PlanIdleTick sets the next tick for the next multiple of IdleTick or RestTick on the wall clock. Idle
// nodes thus send their heartbeats together, and one waking serves several.
func (c *Clock) PlanIdleTick() {
	beat := IdleTick
	if c.Resting {
		beat = RestTick
	}
	wait := beat + BusyTick - c.sinceBeat(beat)
	c.NextTick = c.Awake + wait
}

// BeatSince reports whether a multiple of RestTick has come since a time by Awake.
func (c *Clock) BeatSince(at time.Duration) bool { return c.Awake-at > c.sinceBeat(RestTick) }

// sinceBeat counts from a BusyTick before the last multiple, so that a tick which comes a little early stands for it.
func (c *Clock) sinceBeat(beat time.Duration) time.Duration {
	return (time.Duration((c.OwnWall+BusyTick.Microseconds())%beat.Microseconds()) * time.Microsecond).Abs()
}
