package lane

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/scratch"
)

// This file times a peer's bursts, and puts its parcels together.

// mostPartial bounds the parcels that one peer has begun. It is as much as one frame may have.
const mostPartial = 512 << 20

var errPartial = errors.New("the peer has begun too many parcels")

type receiving struct {
	partial      map[lineID]*Assembly
	partialBytes int
	// answer is for the peer's next frame, if owed.
	answer msg.BurstSeen
	owed   bool
	// The last burst began at beganAt, by Clock.Now. It has size bytes, of which missing have yet to come.
	beganAt       time.Duration
	size, missing int
	// more says that the peer has parcels beyond that burst. They answer nothing that left here before theirOldest, by Clock.Awake.
	more        bool
	theirOldest time.Duration
}

// Assembly is a parcel that has come in pieces. Its memory is used again after the last Release.
type Assembly struct {
	buffer  scratch.Buffer
	number  uint64
	size    int
	holders atomic.Int32
}

// Keep adds a holder.
func (a *Assembly) Keep() { a.holders.Add(1) }

// Release takes one away. It is safe for concurrent use.
func (a *Assembly) Release() {
	if a.holders.Add(-1) == 0 {
		a.buffer.Release()
	}
}

// Messages returns those of the parcel.
func (a *Assembly) Messages() []byte { return a.buffer.Bytes }

// OnBurst starts to time the frames that follow.
func (s *Set) OnBurst(in *frame.Inbound, m *msg.Burst) {
	l := s.of(in.From)
	l.answer.Through, l.owed = m.Through, true
	l.beganAt, l.size, l.missing = s.clock.Now, int(m.Bytes), int(m.Bytes)
	l.more, l.theirOldest = m.More, s.clock.Awake-duration(m.Micros)-s.pacer.RoundTrip(in.From)-in.Delay
	if m.Prompt {
		s.outbox.Touch(in.From)
	}
}

// Arrived is for each frame on a direct link, before its messages.
func (s *Set) Arrived(from *quorum.Peer, size int) {
	if l := s.of(from); l.missing > 0 {
		if l.missing -= size; l.missing <= 0 {
			l.in.add(l.size, s.clock.Now-l.beganAt)
			l.answer.Bytes, l.answer.Micros, l.owed = uint32(l.size), micros(s.clock.Now-l.beganAt), true
		}
	}
}

// Answer precedes each frame to the peer.
func (s *Set) Answer(to *quorum.Peer) {
	if l := s.of(to); l.owed {
		s.outbox.Send(to, 0, 0, &l.answer)
		l.answer.Bytes, l.answer.Micros, l.owed = 0, 0, false
	}
}

// OnPiece returns the parcel that a piece makes whole, if any, which the caller holds. One that lacks a piece is lost, as a frame may be.
func (s *Set) OnPiece(from *quorum.Peer, slot uint16, m *msg.Piece) (*Assembly, error) {
	r, id := &s.of(from).receiving, lineID{slot, m.Requests}
	if m.Offset == 0 {
		r.abandon(id)
		if r.partialBytes+int(m.Size) > mostPartial {
			return nil, errPartial
		}
		r.begin(id, m)
	}
	a := r.partial[id]
	if a == nil || a.number != m.Parcel || a.size != int(m.Size) || len(a.buffer.Bytes) != int(m.Offset) {
		r.abandon(id)
		return nil, nil
	}
	if a.buffer.Append(m.Data); len(a.buffer.Bytes) < a.size {
		return nil, nil
	}
	a.Keep()
	r.abandon(id)
	return a, nil
}

func (r *receiving) begin(id lineID, m *msg.Piece) {
	if r.partial == nil {
		r.partial = map[lineID]*Assembly{}
	}
	a := &Assembly{number: m.Parcel, size: int(m.Size)}
	a.Keep()
	a.buffer.Reserve(min(a.size, frame.Large))
	r.partial[id], r.partialBytes = a, r.partialBytes+a.size
}

// abandon lets go of a line's parcel, if one has begun.
func (r *receiving) abandon(id lineID) {
	if a := r.partial[id]; a != nil {
		r.partialBytes -= a.size
		delete(r.partial, id)
		a.Release()
	}
}
