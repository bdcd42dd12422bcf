package shard

import (
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// This file spreads a running node's slots from the first shard over all, in the order of their numbers.
//
// For a slot that moves it is as if the node had restarted: see paxos.Slot.Yield. So no answer
// depends on when nodes move it. But members that have it in different shards cannot hear each
// other. So each node tells its peers how far it has come, ahead of the frames that follow from
// that, and they keep up with the furthest. The slot then waits for one takeover.
//
// A node goes on by itself only once the slots that it moved last are served again. So a busy
// cluster takes longer, and never has more than a few slots waiting.

const (
	// Channels is the number of channels that a link must keep apart: one for each shard, and one for notices.
	Channels      = Most + 1
	noticeChannel = Most

	// A move takes the slots of moveStripes, until it has copied moveBytes. A node that is behind
	// its peers makes up to hurriedMoves at a time.
	moveStripes  = 2
	moveBytes    = 1 << 20
	hurriedMoves = 2
	// For closingTime before a move, requests for its slots are held, so that it interrupts few.
	closingTime = 3 * time.Millisecond
	// After longestWait the next move does not wait for the last. It may have had no slot that is held here.
	longestWait = 250 * time.Millisecond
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

// spreading is how far the slots are spread. Only steps of the first shard change it.
type spreading struct {
	// The slots below spread are in their own shards. wanted is where that is going, and
	// furthest the most that a peer has named.
	spread, wanted, furthest int
	// The last move, at movedAt, began with the slot moved. If closing, the next is at moveAt.
	moved           int
	movedAt, moveAt time.Duration
	closing         bool
	// held are the requests for the slots that are closing.
	held []heldRequest
	// sorted is scratch space.
	sorted [Most][]*engine.Request

	// linked has the peers with links, and untold those that are due a notice.
	linked map[engine.NodeID]bool
	untold []engine.NodeID
	// These are the clocks of AdvanceTogether.
	mono time.Duration
	wall time.Time
}

type heldRequest struct {
	*engine.Request
	since time.Duration
}

// Spread starts to give every shard its slots. It must wait until no node of the previous release is left.
func (s *Set) Spread() {
	if s.wanted == 0 {
		s.wanted, s.closing, s.moveAt = engine.Slots, true, s.mono+closingTime
	}
}

// Spreading reports whether slots are about to move.
func (s *Set) Spreading() bool { return s.spread < s.wanted }

// IsSpread reports whether every slot is in its own shard, for good.
func (s *Set) IsSpread() bool { return s.spread == engine.Slots }

func (s *Set) noteLink(id engine.NodeID) {
	s.linked[id] = true
	if s.spread > 0 {
		s.untold = append(s.untold, id)
	}
}

func (s *Set) onNotice(frame []byte) error {
	if len(frame) != 2 || binary.LittleEndian.Uint16(frame) > engine.Slots {
		return errNotice
	}
	s.furthest = max(s.furthest, int(binary.LittleEndian.Uint16(frame)))
	if s.wanted == 0 { // The peer has heard what this node's cluster agent soon will.
		s.Spread()
		for i := 1; i < len(s.engines); i++ {
			s.Advance(i, s.mono, s.wall)
		}
	}
	if s.furthest > s.spread {
		s.move()
	}
	return nil
}

// untilNextMove is how long the first shard may wait for its next step.
func (s *Set) untilNextMove() time.Duration {
	switch {
	case s.furthest > s.spread:
		return 0
	case s.closing:
		return max(s.moveAt-s.mono, 0)
	}
	return closingTime
}

// dispatch gives each request to the shard that has its slot now.
func (s *Set) dispatch(requests []*engine.Request) {
	for _, r := range requests {
		if slot := int(r.Slot); s.closing && slot >= s.spread && slot < s.moveEnd() {
			s.held = append(s.held, heldRequest{r, s.mono})
		} else {
			s.sorted[s.Of(r.Slot)] = append(s.sorted[s.Of(r.Slot)], r)
		}
	}
	for i, e := range s.engines {
		e.SubmitAll(s.sorted[i])
		clear(s.sorted[i])
		s.sorted[i] = s.sorted[i][:0]
	}
}

// spreadMore moves the slots that are due, and returns the notices that are.
func (s *Set) spreadMore() (notices []Notice) {
	switch {
	case !s.Spreading():
	case s.untilNextMove() == 0:
		s.move()
	case !s.closing && (s.mono >= s.movedAt+longestWait || s.servedAgain()):
		s.closing, s.moveAt = true, s.mono+closingTime
	}
	for _, id := range s.untold {
		frame := engine.Frame{To: id, Data: binary.LittleEndian.AppendUint16(nil, uint16(s.spread))}
		notices = append(notices, Notice{frame, noticeChannel})
	}
	s.untold = nil
	return notices
}

// servedAgain reports whether some slots of the last move are held here, and all of those are served.
func (s *Set) servedAgain() (served bool) {
	for slot := uint16(s.moved); int(slot) < s.spread; slot++ {
		if e := s.engineOf(slot); e.Holds(slot) {
			if e.Owner(slot) == 0 {
				return false
			}
			served = true
		}
	}
	return served
}

// moveEnd returns the first slot beyond the next move. The last takes all that are not in use.
func (s *Set) moveEnd() int {
	if end := (s.spread>>s.layout.StripeBits + moveStripes) << s.layout.StripeBits; end < s.layout.Slots {
		return end
	}
	return engine.Slots
}

func (s *Set) move() {
	end, budget := s.moveEnd(), moveBytes
	if s.furthest > s.spread {
		end, budget = s.furthest, hurriedMoves*moveBytes
	}
	s.moved, s.movedAt, s.closing = s.spread, s.mono, false
	for s.spread < end && budget > 0 {
		slot := uint16(s.spread)
		s.spread++
		if to := s.layout.Of(slot); to != 0 && int(slot) < s.layout.Slots {
			budget -= s.engines[0].Yield(slot, s.engines[to])
		}
	}
	s.untold = slices.Sorted(maps.Keys(s.linked))
	for _, h := range s.held {
		h.Queued += s.mono - h.since
		s.engineOf(h.Slot).Submit(h.Request)
	}
	s.held = nil
}
