package liveness

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file says which neighbours are a majority. Each counts by the slots that it shares with this node, and so could take from it.
// Otherwise a crowd of newcomers with nothing to do would find all the nodes late that are busy filling them.

// share counts the slots that a peer is a member of, in each of this node's shards and in all.
type share struct {
	inShard [msg.Series]uint16
	slots   int
}

// Share notes of how many of a shard's slots a node is a member. It may be this one.
func (d *Detector) Share(p *quorum.Peer, shard, slots int) {
	c := d.of(p)
	c.slots, c.inShard[shard] = c.slots+slots-int(c.inShard[shard]), uint16(slots)
}

func (d *Detector) weight(p *quorum.Peer) int {
	if p.Decommissioned {
		return 0
	}
	return max(d.of(p).slots, 1)
}

type sample struct {
	lag    time.Duration
	weight int
}

// ofMajority returns the least lag within which this node and some of the neighbours that count are a majority, or timing.Never.
func (d *Detector) ofMajority(neighbours []*quorum.Peer, lagOf func(*quorum.Peer) (lag time.Duration, counts bool)) time.Duration {
	margin := -d.weight(d.self)
	d.samples = append(d.samples[:0], sample{0, d.weight(d.self)})
	for _, p := range neighbours {
		margin -= d.weight(p)
		if lag, counts := lagOf(p); counts {
			d.samples = append(d.samples, sample{lag, d.weight(p)})
		}
	}
	slices.SortFunc(d.samples, func(a, b sample) int { return cmp.Compare(a.lag, b.lag) })
	for _, s := range d.samples {
		if margin += 2 * s.weight; margin > 0 {
			return s.lag
		}
	}
	return timing.Never
}
