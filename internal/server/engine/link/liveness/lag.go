package liveness

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file measures a neighbour's *lag*: how much longer than it should a frame waits until one comes back that
// echoes it. A request would have waited as long, whether for a CPU, for a lost packet or behind other bytes.

const (
	// A link keeps the worst lag of each of its last lagWindows windows.
	lagWindow  = 100 * time.Millisecond
	lagWindows = 16
	// mostUnechoed bounds the departures that a link remembers.
	mostUnechoed = 4096
	// longestPath bounds the round trip that is put down to distance. A forwarded request could hardly wait for two longer ones.
	longestPath = 300 * time.Millisecond
)

// lags are those of one link. Their times are by Clock.Uptime, so a pause of this node shows on all its links.
type lags struct {
	// unechoed are the frames that await an echo, oldest first.
	unechoed fifo.Queue[departure]
	// They have been measured from since on. A link that begins before keptUntil inherits them,
	// or a peer whose links keep ending would never be late.
	since, keptUntil time.Duration
	// shift is the peer's last echo less its timestamp. That changes only when it has read another frame.
	shift uint32
	// windows is a ring, in which Detector.window is the open one. It includes the path, whose length may be learned late.
	// sorted has the lags without that, as of the last window that was closed.
	windows, sorted [lagWindows]time.Duration
}

// departure stands for the frames that left within a millisecond from a time. Eager says that the peer was then prompt,
// and resting that they let it rest.
type departure struct {
	at time.Duration
	// awakeAt leaves out this node's pauses, during which the frame may not have left.
	awakeAt        time.Duration
	eager, resting bool
}

// usual is the lag that half of the windows have had, occasional that of a quarter, and worst that of any.
func (l *lags) usual() time.Duration      { return l.sorted[lagWindows/2] }
func (l *lags) occasional() time.Duration { return l.sorted[lagWindows*3/4] }
func (l *lags) worst() time.Duration      { return l.sorted[lagWindows-1] }

// stalls counts the times that the lag has risen above a height, given the oldest window.
func (l *lags) stalls(oldest int, height time.Duration) (count int) {
	for i := oldest; i < oldest+lagWindows-1; i++ {
		if l.windows[i%lagWindows] <= height && l.windows[(i+1)%lagWindows] > height {
			count++
		}
	}
	return count
}

// ask is for each frame that leaves.
func (d *Detector) ask(c *contact) {
	q, now := &c.unechoed, d.clock.Uptime()
	if c.neighbour && q.Len() < mostUnechoed && (q.Len() == 0 || now-q.Nth(q.Len()-1).at >= time.Millisecond) {
		q.Push(departure{now, d.clock.Awake, d.prompt(c), d.mayRest(c)})
	}
}

// prompt reports whether the peer's frames follow each other closely. One that is sent many messages has as many to answer.
func (d *Detector) prompt(c *contact) bool {
	return c.flags.Has(frame.Brisk) || c.busy(d.clock.Awake)
}

// Echoed precedes Read for a frame whose round trip is known.
func (d *Detector) Echoed(from *quorum.Peer, prefix *frame.Prefix, trip time.Duration) {
	c, now, shift := d.of(from), d.clock.Uptime(), prefix.Echo-prefix.Timestamp
	if shift == c.shift {
		return
	}
	d.noteWait(from)
	d.NoteLag(from, trip-longestPath)                      // The wait for a heartbeat is no part of a round trip, and excuses none.
	if c.unechoed.Len() > 0 && c.unechoed.Nth(0).resting { // The wait for so rare a heartbeat would hide nearly any lag.
		d.NoteLag(from, trip-briskHeartbeat-d.path(from))
	}
	c.shift = shift
	const rounding = 5 * time.Microsecond
	for c.unechoed.Len() > 0 && c.unechoed.Nth(0).at <= now-trip+rounding {
		c.unechoed.Pop()
	}
}

// unanswered returns for how long a frame has awaited a peer's echo.
func (d *Detector) unanswered(p *quorum.Peer) time.Duration {
	if c := d.of(p); c.unechoed.Len() > 0 && c.neighbour && p.Alive {
		return d.clock.Uptime() - c.unechoed.Nth(0).at
	}
	return 0
}

// noteWait counts that toward the open window, less the path's length and the wait for the peer's next heartbeat.
func (d *Detector) noteWait(p *quorum.Peer) {
	c, wait := d.of(p), d.unanswered(p)
	heartbeat := heartbeatAfter + timing.IdleTick
	if wait > 0 && c.unechoed.Nth(0).resting {
		heartbeat += restSlack
	} else if wait > 0 && c.unechoed.Nth(0).eager && d.prompt(c) {
		heartbeat = briskHeartbeat + timing.BusyTick
	}
	d.NoteLag(p, wait-heartbeat-d.path(p))
}

func (d *Detector) path(p *quorum.Peer) time.Duration { return min(d.pacer.Shortest(p), longestPath) }

// NoteLag counts one toward a peer's open window.
func (d *Detector) NoteLag(p *quorum.Peer, lag time.Duration) {
	open := &d.of(p).windows[d.window]
	*open = max(*open, lag+d.path(p))
}

// JudgeLags is for each tick. It closes the window if that is due.
func (d *Detector) JudgeLags(neighbours []*quorum.Peer) {
	d.findExcuse(neighbours)
	now := d.clock.Uptime()
	if now < d.windowEnd {
		return
	}
	next := (d.window + 1) % lagWindows
	for _, p := range neighbours {
		c := d.of(p)
		d.noteWait(p)
		for i, wait := range c.windows {
			c.sorted[i] = max(wait-d.path(p), 0)
		}
		c.windows[next] = 0
		slices.Sort(c.sorted[:])
	}
	d.window, d.windowEnd = next, now-now%lagWindow+lagWindow
	d.findLate(neighbours)
	d.heedComplaints(neighbours)
}
