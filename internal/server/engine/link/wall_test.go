package link

import (
	"encoding/binary"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

func TestANodeWithoutNeighboursDoesNotVouchForItsOwnClock(t *testing.T) {
	var peers quorum.Directory
	var clock timing.Clock
	now := time.Unix(1_800_000_000, 0)
	clock.Advance(time.Second, now.Add(time.Hour))
	s := New(peers.Peer(1), 1, &peers, &clock, &limit.Limits{}, rand.New(rand.NewPCG(1, 1)))
	s.AgreeOnTime()
	owner := peers.Peer(2)
	if past, known := s.Past(owner); known {
		t.Errorf("it vouches for %d before it has heard another clock", past)
	}
	s.readWall(s.of(owner), binary.LittleEndian.AppendUint64(nil, uint64(now.UnixMicro())), time.Millisecond)
	if past, known := s.Past(owner); !known || past != now.UnixMicro() {
		t.Errorf("got %d, %t, want the owner's %d", past, known, now.UnixMicro())
	}
}

func TestAFastClockIsOutvotedFromTheFirstCount(t *testing.T) {
	var peers quorum.Directory
	var clock timing.Clock
	now := time.Unix(1_800_000_000, 0)
	clock.Advance(time.Second, now.Add(24*time.Hour))
	s := New(peers.Peer(1), 1, &peers, &clock, &limit.Limits{}, rand.New(rand.NewPCG(1, 1)))
	s.AgreeOnTime()
	owner := peers.Peer(2)
	s.Befriend(&quorum.Header{Members: []quorum.Member{{Peer: owner}, {Peer: peers.Peer(3)}}})
	s.Up(owner.ID, 1, 1)
	s.readWall(s.of(owner), binary.LittleEndian.AppendUint64(nil, uint64(now.UnixMicro())), time.Millisecond)
	s.Tick() // It counts in the middle of a step, whose clock was set before.
	if past, known := s.Past(owner); known && past > now.UnixMicro() {
		t.Errorf("it vouches for a time that is %v ahead", time.Duration(past-now.UnixMicro())*time.Microsecond)
	}
}
