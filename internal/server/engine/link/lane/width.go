package lane

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file compares links, by the bursts that they have carried.

// muchWider leaves room for the scatter of timings on a full link.
const muchWider = 3

// width sums up the latest timed bursts of one direction of a link.
type width struct {
	bytes int
	took  time.Duration
}

func (w *width) add(bytes int, took time.Duration) {
	if w.bytes >= 4*JamBacklog {
		w.bytes, w.took = w.bytes/2, w.took/2
	}
	w.bytes, w.took = w.bytes+bytes, w.took+took
}

// beats needs more than a few packets, which a narrow link may pass at once after a rest.
func (w width) beats(other width) bool {
	return w.bytes >= JamBacklog/2 && float64(w.bytes)*other.took.Seconds() > muchWider*float64(other.bytes)*w.took.Seconds()
}

// Narrower reports whether another neighbour's link has been seen to be much faster than the peer's, each in either direction.
func (s *Set) Narrower(p *quorum.Peer, neighbours []*quorum.Peer) bool {
	return slices.ContainsFunc(neighbours, func(other *quorum.Peer) bool {
		slow, l := s.of(p), s.of(other)
		return other != p && (l.in.beats(slow.in) || l.out.beats(slow.in) || l.in.beats(slow.out) || l.out.beats(slow.out))
	})
}
