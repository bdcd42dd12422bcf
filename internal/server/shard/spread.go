package shard

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// This file spreads a running node's slots from the first shard over all, in one move.
//
// A slot that moves only loses some messages: see paxos.Slot.Yield. So no answer depends on when
// nodes move. But members that have it in different shards cannot hear each other, and a slot
// whose owner awaits answers needs a takeover. So the nodes hold new requests back, let those under
// way end, and then move together. Each tells its peers its stage, ahead of the frames that follow from it.

const (
	// Channels is the number of channels that a link must keep apart: one for each shard, and one for notices.
	Channels      = Most + 1
	noticeChannel = Most

	// After longestDrain, beyond a few round trips, a node moves although requests are under way.
	longestDrain = 100 * time.Millisecond
	// longestHold ends that wait however slow the links are. A held request has no other deadline,
	// and must still have the time to start.
	longestHold = engine.LongestQueued * 3 / 4
)

// stage is how far a node has come. A notice is that one byte.
type stage byte

const (
	gathered stage = iota
	// draining: it holds new requests back.
	draining
	// drained: its own requests have ended, or it has waited long enough for that.
	drained
	spread
)

var (
	errChannel = errors.New("the frame is for a shard that does not exist")
	errNotice  = errors.New("malformed notice")
)

// Reader returns the shard in whose steps the frames of a channel are received.
func Reader(channel int) int {
	if channel == noticeChannel {
		return 0
	}
	return channel
}

// Notice is a frame of the set's own.
type Notice struct {
	engine.Frame
	Channel int
}

// spreading is changed only by steps of the first shard.
type spreading struct {
	stage stage
	// drainingAt is when requests were first held back, and distance is that of the first shard's last Ready.
	drainingAt, distance time.Duration
	held                 []heldRequest

	// linked has the stage of each peer with a link, and untold those that are due a notice.
	linked map[engine.NodeID]stage
	untold []engine.NodeID
	// These are the clocks of AdvanceTogether.
	mono time.Duration
	wall time.Time
}

type heldRequest struct {
	*engine.Request
	since time.Duration
}

// Spread starts to give every shard its slots.
func (s *Set) Spread() {
	if s.stage == gathered {
		s.drainingAt = s.mono
		s.reach(draining)
		s.engines[0].PrepareToYield()
	}
}

// Spreading reports whether slots are about to move.
func (s *Set) Spreading() bool { return s.stage == draining || s.stage == drained }

// IsSpread reports whether every slot is in its own shard, for good.
func (s *Set) IsSpread() bool { return s.stage == spread }

func (s *Set) reach(next stage) { s.stage, s.untold = next, slices.Sorted(maps.Keys(s.linked)) }

func (s *Set) noteLink(id engine.NodeID) {
	s.linked[id] = gathered
	if s.stage != gathered {
		s.untold = append(s.untold, id)
	}
}

func (s *Set) onNotice(from engine.NodeID, frame []byte) error {
	if len(frame) != 1 || stage(frame[0]) == gathered || stage(frame[0]) > spread {
		return errNotice
	}
	theirs := stage(frame[0])
	if known, linked := s.linked[from]; linked {
		s.linked[from] = max(known, theirs)
	}
	if s.stage == gathered { // The peer has heard what this node's cluster agent soon will.
		s.Spread()
		for i := 1; i < len(s.engines); i++ {
			s.Advance(i, s.mono, s.wall)
		}
	}
	if theirs == spread && s.Spreading() {
		s.move()
	}
	return nil
}

// untilNextStage is how long the node waits for that, if nothing else happens.
func (s *Set) untilNextStage() time.Duration {
	if s.stage == draining && s.engines[0].Drained() || s.allDrained() {
		return 0
	}
	return max(s.drainingAt+min(longestDrain+4*s.distance, longestHold)-s.mono, 0)
}

// spreadMore takes the next stage if it is due, and returns the notices that are. It takes one in a
// step, so that the last node to drain says so before its move, and the others move at the same time.
func (s *Set) spreadMore() (notices []Notice) {
	if s.Spreading() && s.untilNextStage() == 0 {
		if s.stage == draining {
			s.reach(drained)
		} else {
			s.move()
		}
	}
	for _, id := range s.untold {
		notices = append(notices, Notice{engine.Frame{To: id, Data: []byte{byte(s.stage)}}, noticeChannel})
	}
	s.untold = nil
	return notices
}

func (s *Set) allDrained() bool {
	for _, theirs := range s.linked {
		if theirs < drained {
			return false
		}
	}
	return s.stage == drained
}

func (s *Set) move() {
	s.reach(spread)
	s.engines[0].Yield(s.engines, s.layout.Slots)
	for i, e := range s.engines {
		s.uses[i] = e.Use()
	}
	for i := range s.engines {
		s.share(i)
	}
	for _, h := range s.held {
		h.Queued += s.mono - h.since
		s.engineOf(h.Slot).Submit(h.Request)
	}
	s.held = nil
}
