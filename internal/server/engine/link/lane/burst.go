package lane

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/scratch"
)

// This file sends bursts, and finds their size. The receiver times each from its first frame to its last, which gives
// the link's rate. A round trip would not: a peer that waits for a CPU has long ones too, and needs larger bursts.

const (
	// A burst may take its link for a round trip and some slack. That is one part in slackShare of the usual
	// round trip, so that the lane keeps a share of a link or a CPU that others keep busy.
	leastSlack, mostSlack = time.Millisecond, 10 * time.Millisecond
	slackShare            = 8
	// firstRate is the bytes a second that a new link is taken to carry.
	firstRate = 1 << 20
	// leastBurst is a few packets. Of fewer, the first would be too large a part for the rest to show the rate.
	leastBurst = 4 << 10
)

// window says how much may leave.
type window struct {
	// burst is the most bytes whose start the peer may have yet to see, or zero on a new link.
	burst int
	// through counts the large bytes that have left or are in the outbox. Of those, announced are
	// in a Burst, prompted in one that asked for an answer, and seen in one that has had it.
	through, announced, prompted, seen uint64
	// departures are the bursts that may still be on their way.
	departures fifo.Queue[departure]
}

// departure is when a burst left, and when the oldest parcel had been made, by Clock.Awake.
type departure struct{ at, oldest time.Duration }

func (w *window) forgetDepartures(answered time.Duration) {
	for w.departures.Len() > 0 && w.departures.Nth(0).at < answered {
		w.departures.Pop()
	}
}

func (s *Set) room(p *quorum.Peer) int {
	l := s.of(p)
	if l.burst == 0 {
		l.burst = s.bounded(int((s.pacer.RoundTrip(p) + leastSlack).Seconds() * firstRate))
	}
	return l.burst - int(l.through-l.seen)
}

func (s *Set) bounded(burst int) int { return min(max(burst, leastBurst), s.limits.BurstBytes) }

// allowed returns for how long a burst may take its link.
func (s *Set) allowed(p *quorum.Peer) time.Duration {
	return s.pacer.RoundTrip(p) + min(max(s.pacer.Usual(p)/slackShare, leastSlack), mostSlack)
}

// Takes returns about how long a message of some size would wait for its last burst.
func (s *Set) Takes(p *quorum.Peer, size int) time.Duration {
	beyond := max(s.of(p).queued+size-s.room(p), 0)
	return s.allowed(p) * time.Duration(beyond/s.of(p).burst)
}

// sendable returns how many bytes of parcels may leave now. It waits for room for half a burst.
func (s *Set) sendable(p *quorum.Peer) int {
	if l := s.of(p); l.queued > 0 && s.room(p) >= min(l.queued, l.burst/2) {
		return min(l.queued, s.room(p))
	}
	return 0
}

// Due reports whether the peer's next frame is to be part of a Burst.
func (s *Set) Due(p *quorum.Peer) bool {
	l := s.of(p)
	return l.through > l.announced || l.queued > 0 && l.through > l.prompted || s.sendable(p) > 0
}

// Burst returns the frames that are to leave just before and after the peer's next, which has the given size.
// They lack their prefixes, and last until LetGo. The second may be nil.
func (s *Set) Burst(to *quorum.Peer, between int) (head, pieces []byte) {
	l, m := s.of(to), msg.Burst{}
	if l.queued > 0 {
		m.Micros = micros(s.clock.Awake - l.oldest)
	}
	if size := s.sendable(to); size > 0 {
		l.forgetDepartures(s.pacer.Answered(to))
		l.departures.Push(departure{s.clock.Awake, l.oldest})
		pieces = s.cut(l, size)
		s.noteJam(l)
	}
	m.Through, m.Bytes, m.More = l.through, uint32(between+len(pieces)), l.queued > 0
	if m.Prompt = m.More || s.room(to) < l.burst/2; m.Prompt {
		l.prompted = l.through
	}
	l.announced = l.through
	out := newFrame(0)
	s.message = m.Append(msg.Envelope{Kind: msg.KindBurst}.Append(s.message[:0]))
	appendMessage(&out, s.message, nil)
	s.lent = append(s.lent, out)
	return out.Bytes, pieces
}

// cut returns a frame with the next so many bytes of parcels.
func (s *Set) cut(l *lane, size int) []byte {
	out := newFrame(size)
	for l.through += uint64(size); size > 0; {
		line := l.order[0]
		p := line.Nth(0)
		data := p.Bytes[p.sent:min(p.sent+size, len(p.Bytes))]
		m := msg.Piece{Parcel: p.number, Size: uint32(len(p.Bytes)), Offset: uint32(p.sent), Micros: micros(s.clock.Now - p.madeAt), Requests: line.requests}
		s.message = m.Append(msg.Envelope{Kind: msg.KindPiece, Slot: line.slot}.Append(s.message[:0]))
		appendMessage(&out, s.message, data)
		p.sent, l.queued, size = p.sent+len(data), l.queued-len(data), size-len(data)
		if p.sent == len(p.Bytes) {
			l.dropFirst()
		}
	}
	l.oldest = timing.Never
	for _, line := range l.order {
		l.oldest = min(l.oldest, line.Nth(0).before)
	}
	s.lent = append(s.lent, out)
	return out.Bytes
}

// newFrame returns an empty one, with room for a few messages of so many bytes in all.
func newFrame(size int) (out scratch.Buffer) {
	const headers = 256
	out.Reserve(frame.PrefixSize + headers + size)
	out.Bytes = out.Bytes[:frame.PrefixSize]
	return out
}

func appendMessage(out *scratch.Buffer, start, rest []byte) {
	var length [binary.MaxVarintLen64]byte
	out.Append(binary.AppendUvarint(length[:0], uint64(len(start)+len(rest))), start, rest)
}

// LetGo ends the life of the frames that Burst has returned.
func (s *Set) LetGo() {
	for i := range s.lent {
		s.lent[i].Release()
	}
	s.lent = s.lent[:0]
}

// OnBurstSeen makes room for the next burst. One timing can at most double its size, or quarter it.
func (s *Set) OnBurstSeen(from *quorum.Peer, m *msg.BurstSeen) {
	l := s.of(from)
	l.seen = min(max(l.seen, m.Through), l.announced)
	if m.Bytes > 0 && l.burst > 0 {
		l.out.add(int(m.Bytes), duration(m.Micros))
		allowed := s.allowed(from)
		fits := int(min(int64(m.Bytes)*allowed.Microseconds()/max(int64(m.Micros), 1), int64(s.limits.BurstBytes)))
		if duration(m.Micros) > allowed {
			l.burst = s.bounded(max(min(l.burst, fits), l.burst/4))
		} else {
			l.burst = max(l.burst, min(fits, l.burst+min(l.burst, int(m.Bytes))))
		}
	}
	if s.Due(from) {
		s.outbox.Touch(from)
	}
}
