// Package lane keeps large messages from holding up small ones on a link.
//
// If a step has much for a peer in one slot, all that it has for that slot becomes a parcel. Parcels leave in
// bursts of pieces, each about as much as the link carries in a millisecond and a round trip. The next burst
// leaves when the start of the last has arrived. So the queue is here, and not in the network, and other frames pass it.
//
// A slot's later messages follow its parcels. So a link keeps the order within each slot, and only that slot waits.
// Requests and their replies have an order of their own in each slot.
package lane

import (
	"math"
	"time"

	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/link/pacing"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/scratch"
)

const (
	// MostBacklog bounds the bytes that may wait for one peer, beside the newest. A peer that falls further behind loses its link.
	MostBacklog = 64 << 20
	// JamBacklog is where large operations are held back.
	JamBacklog = 256 << 10
)

// Set has a lane for each direct link. It is not safe for concurrent use.
type Set struct {
	// Limit takes the place of MostBacklog.
	Limit int

	outbox *frame.Outbox
	pacer  *pacing.Pacer
	clock  *timing.Clock
	limits *limit.Limits
	lanes  dense.Map[lane]
	// parcels counts those that have been made, and jams the lanes that are jammed.
	parcels uint64
	jams    int
	// lent has the frames that have been returned since LetGo.
	lent []scratch.Buffer
	// message is scratch space.
	message []byte
}

type lane struct {
	sending
	window
	receiving
	// in and out are those of the bursts from the peer, and to it.
	in, out width
	jammed  bool
}

// NewSet returns a set of empty lanes.
func NewSet(outbox *frame.Outbox, pacer *pacing.Pacer, clock *timing.Clock, limits *limit.Limits) *Set {
	return &Set{Limit: MostBacklog, outbox: outbox, pacer: pacer, clock: clock, limits: limits}
}

func (s *Set) of(p *quorum.Peer) *lane { return s.lanes.At(p.Index) }

// Close is for a link that has ended. Its parcels are lost.
func (s *Set) Close(p *quorum.Peer) {
	l := s.of(p)
	for len(l.order) > 0 {
		l.dropFirst()
	}
	for id := range l.partial {
		l.abandon(id)
	}
	s.noteJam(l)
	*l = lane{}
}

func (s *Set) noteJam(l *lane) {
	if l.jammed {
		s.jams--
	}
	if l.jammed = l.queued >= JamBacklog+l.burst; l.jammed {
		s.jams++
	}
}

// Jams returns how many lanes are Jammed.
func (s *Set) Jams() int { return s.jams }

// Jammed reports whether large operations should wait for the peer's lane.
func (s *Set) Jammed(p *quorum.Peer) bool { return s.of(p).jammed }

// Answered is pacing.Pacer.Answered, but allows for the questions and answers that wait in either end's lane.
func (s *Set) Answered(p *quorum.Peer) time.Duration {
	l, answered := s.of(p), s.pacer.Answered(p)
	l.forgetDepartures(answered)
	if l.departures.Len() > 0 {
		answered = min(answered, l.departures.Nth(0).oldest)
	}
	if l.queued > 0 {
		answered = min(answered, l.oldest)
	}
	if l.more || l.missing > 0 {
		answered = min(answered, l.theirOldest)
	}
	return answered
}

func micros(d time.Duration) uint32 { return uint32(min(d.Microseconds(), math.MaxUint32)) }

func duration(micros uint32) time.Duration { return time.Duration(micros) * time.Microsecond }
