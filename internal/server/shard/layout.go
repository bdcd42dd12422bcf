package shard

import "github.com/regrid/regrid/internal/server/engine"

// Most is the number of shards of a node that has more than one. More would cost a light load
// more than they gain a heavy one on four cores (journal/shards.md).
const Most = 4

// Layout says which shard has each slot, once they are spread. All nodes of a cluster have the same.
type Layout struct {
	// Shards is 1, 2 or Most.
	Shards int
	// The slots go to the shards in stripes of 1 << StripeBits.
	StripeBits uint8
	// Slots is how many are in use. Only a simulation has fewer than all.
	Slots int
}

// Standard is the layout of every real cluster, and so part of the peer protocol. A stripe is a
// page of the engines' tables of slots.
var Standard = Layout{Shards: Most, StripeBits: 6, Slots: engine.Slots}

// Of returns a slot's shard. The first stripe is not the first shard's, so that even a
// simulation with one slot has it move when the slots are spread.
func (l Layout) Of(slot uint16) int { return (int(slot)>>l.StripeBits + 1) & (l.Shards - 1) }
