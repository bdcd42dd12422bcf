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

// This node's clock is right, and that of the one neighbour that it still hears becomes an hour fast.
func TestAnAbsentClockKeepsItsVoteOnlyIfItWasRight(t *testing.T) {
	for _, c := range []struct {
		skew             time.Duration
		returns, outvote bool
	}{{0, false, true}, {0, true, false}, {time.Hour, false, false}} {
		var peers quorum.Directory
		var clock timing.Clock
		v, heard, absent := NewVote(&clock), peers.Peer(2), peers.Peer(3)
		heard.Alive, absent.Alive = true, true
		for second := 1; second <= 6; second++ {
			now, skew := time.Unix(1_800_000_000+int64(second), 0), time.Duration(0)
			clock.Advance(time.Duration(second)*time.Second, now)
			v.SetClock()
			if absent.Alive = second <= 3; absent.Alive {
				v.Read(absent, now.Add(c.skew).UnixMicro(), time.Millisecond)
			} else if skew = time.Hour; c.returns {
				v.VoterJoined()
			}
			v.Read(heard, now.Add(skew).UnixMicro(), time.Millisecond)
			v.Count([]*quorum.Peer{heard, absent})
		}
		if v.SetClock(); clock.Earliest > clock.OwnWall || c.outvote != (clock.Latest-clock.Earliest < closeMicros) {
			t.Errorf("%+v: the time is from %d to %d µs ahead", c, clock.Earliest-clock.OwnWall, clock.Latest-clock.OwnWall)
		}
	}
}
