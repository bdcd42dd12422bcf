package timeofday

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

func TestANodeWithoutNeighboursDoesNotVouchForItsOwnClock(t *testing.T) {
	var peers quorum.Directory
	var clock timing.Clock
	now := time.Unix(1_800_000_000, 0)
	clock.Advance(time.Second, now.Add(time.Hour))
	v := NewVote(&clock)
	v.SetClock()
	owner := peers.Peer(2)
	if past, known := v.Past(owner); known {
		t.Errorf("it vouches for %d before it has heard another clock", past)
	}
	v.Read(owner, now.UnixMicro(), time.Millisecond)
	if past, known := v.Past(owner); !known || past != now.UnixMicro() {
		t.Errorf("got %d, %t, want the owner's %d", past, known, now.UnixMicro())
	}
}

func TestAFastClockIsOutvotedFromTheFirstCount(t *testing.T) {
	var peers quorum.Directory
	var clock timing.Clock
	now := time.Unix(1_800_000_000, 0)
	clock.Advance(time.Second, now.Add(24*time.Hour))
	v := NewVote(&clock)
	v.SetClock()
	owner := peers.Peer(2)
	owner.Alive = true
	v.Read(owner, now.UnixMicro(), time.Millisecond)
	v.Count([]*quorum.Peer{owner, peers.Peer(3)}) // It counts in the middle of a step, whose clock was set before.
	if past, known := v.Past(owner); known && past > now.UnixMicro() {
		t.Errorf("it vouches for a time that is %v ahead", time.Duration(past-now.UnixMicro())*time.Microsecond)
	}
}
