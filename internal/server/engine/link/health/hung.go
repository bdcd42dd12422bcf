package health

import (
	"time"

	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file tells a disk that hangs from one that has just stalled. A write may outwait a stall. If it waits
// for a hung disk, it only holds up the replies behind it.

// stall is what the ticks have seen of one node's disk.
type stall struct {
	stalled, hung bool
	since         time.Duration
}

// NoteHung is for each tick. A disk hangs once it has been stalled for as long as ends a tenure.
func (b *Board) NoteHung(now time.Duration, neighbours []*quorum.Peer) {
	b.anyHung = false
	note := func(p *quorum.Peer, stalled bool) {
		s := b.stalls.At(p.Index)
		if stalled != s.stalled {
			s.stalled, s.since = stalled, now
		}
		s.hung = stalled && now-s.since >= timing.GiveUpAfter
		b.anyHung = b.anyHung || s.hung
	}
	note(b.self, b.Own.Stalled)
	for _, p := range neighbours {
		note(p, p.Alive && b.says(p, frame.Stalled))
	}
}

// AnyHung is false if Hung is for this node and all its neighbours.
func (b *Board) AnyHung() bool { return b.anyHung }

// Hung reports whether a node's disk hangs.
func (b *Board) Hung(p *quorum.Peer) bool { return b.stalls.At(p.Index).hung }
