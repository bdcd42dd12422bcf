package pacing

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// wire is a pacer and its link to one neighbour.
type wire struct {
	*Pacer
	peer *quorum.Peer
}

// newWire returns one whose first frame has shown the path's round trip.
func newWire(path time.Duration) wire {
	w := wire{New(&timing.Clock{Now: time.Second, Awake: time.Second}, &limit.Limits{Delay: time.Second}), &quorum.Peer{}}
	w.exchange(time.Millisecond, path)
	return w
}

// exchange lets some time pass, offers a frame, and has one arrive with the given round trip.
func (w wire) exchange(after, trip time.Duration) {
	w.clock.Now, w.clock.Awake = w.clock.Now+after, w.clock.Awake+after
	if w.Admit(w.peer, true, 0) <= 0 {
		w.Write(w.peer, &frame.Prefix{})
	}
	w.Read(w.peer, &frame.Prefix{Echo: timestamp(w.clock) - uint32(trip.Microseconds())})
}

func (w wire) gap() time.Duration { return w.Gap(w.peer, true) }

// Busy peers make frames wait as a network's queue does. Only the path's length tells the two apart.
func TestQueuesThatComeAndGoPaceOnlyARealNetwork(t *testing.T) {
	for path, paced := range map[time.Duration]bool{60 * time.Microsecond: false, 2 * time.Millisecond: true} {
		w := newWire(path)
		for i := range 10_000 {
			w.exchange(time.Millisecond, path+time.Duration(1+i%4)*300*time.Microsecond)
		}
		if gap := w.gap(); gap > 0 != paced {
			t.Errorf("a path of %v has a gap of %v", path, gap)
		}
	}
}

func TestAShortPathIsNotPacedAfterABusyNodeHasLinkedAgain(t *testing.T) {
	w := newWire(60 * time.Microsecond)
	w.Reset(w.peer)
	for i := range 10_000 {
		w.exchange(time.Millisecond, time.Duration(1+i%4)*300*time.Microsecond)
	}
	if gap := w.gap(); gap > 0 {
		t.Errorf("it has a gap of %v", gap)
	}
}

// A request waits for half a gap on its way to a member, and for as long on the way back.
func TestPacingForJitterAddsLittleToARoundTrip(t *testing.T) {
	for _, path := range []time.Duration{300 * time.Microsecond, 1400 * time.Microsecond, 60 * time.Millisecond} {
		w := newWire(path)
		for i := range 10_000 {
			w.exchange(time.Millisecond, path+time.Duration(i%5)*path/2)
		}
		if gap, mean := w.gap(), 2*path; gap <= 0 || gap > mean*2/5 {
			t.Errorf("round trips of about %v have a gap of %v", mean, gap)
		}
	}
}

func TestAFullFrameIsNotHeldBack(t *testing.T) {
	w := newWire(time.Millisecond)
	for range 250 {
		w.exchange(time.Millisecond, 50*time.Millisecond)
	}
	if small, full := w.Admit(w.peer, true, 100), w.Admit(w.peer, true, fullFrame); small <= 0 || full > 0 {
		t.Errorf("a small frame waits for %v, and a full one for %v", small, full)
	}
}

// A request often needs two frames on one link, one just after the other.
func TestAPacedLinkThatHasRestedSendsTwoFramesAtOnce(t *testing.T) {
	w := newWire(time.Millisecond)
	for range 250 {
		w.exchange(time.Millisecond, 20*time.Millisecond)
	}
	w.clock.Awake += 2 * w.gap()
	sent := 0
	for ; sent < 10 && w.Admit(w.peer, true, 0) <= 0; sent++ {
		w.Write(w.peer, &frame.Prefix{})
	}
	if sent != 2 {
		t.Errorf("%d frames left at once", sent)
	}
}

// The queue is level while the link is paced, and grows while it is not.
func TestAQueueThatFailsItsTrialsIsMostlyPaced(t *testing.T) {
	const steps = 60_000
	w, unpaced := newWire(time.Millisecond), 0
	const level = 40 * time.Millisecond
	trip := level
	for range steps {
		if w.gap() > 0 {
			trip = max(trip-time.Millisecond, level)
		} else {
			trip += 100 * time.Microsecond
			unpaced++
		}
		w.exchange(time.Millisecond, trip)
	}
	if unpaced > steps/20 {
		t.Errorf("it was unpaced for %d ms of %d", unpaced, steps)
	}
}

func TestABusyLinkLearnsThatItsPathIsLonger(t *testing.T) {
	const longer = 30 * time.Millisecond
	w := newWire(time.Millisecond)
	for range 5000 {
		w.exchange(time.Millisecond, longer)
	}
	if trip := w.RoundTrip(w.peer); trip != longer {
		t.Errorf("the round trip is taken to be %v", trip)
	}
}

// Other links keep the queue full.
func TestALinkAtRestBehindALongQueueStillShowsIt(t *testing.T) {
	w := newWire(time.Millisecond)
	for range 100 {
		w.exchange(timing.IdleTick, 400*time.Millisecond)
	}
	if gap, allowed := w.gap(), w.Allowance(w.peer, true); gap <= 0 || allowed <= 0 {
		t.Errorf("the gap is %v, and %v of silence is allowed for", gap, allowed)
	}
}

func TestAFewBusyStrangersAreNoCrowd(t *testing.T) {
	for links, crowded := range map[int]bool{2: false, 20: true} {
		w := newWire(time.Millisecond)
		for i := range 1000 {
			from := &quorum.Peer{Index: 1 + i%links}
			w.CountStranger(from)
			w.Read(from, &frame.Prefix{})
		}
		var prefix frame.Prefix
		if w.Write(w.peer, &prefix); prefix.Flags.Has(frame.Crowded) != crowded {
			t.Errorf("with frames on %d links, it is crowded: %t", links, !crowded)
		}
	}
}
