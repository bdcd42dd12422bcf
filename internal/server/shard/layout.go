package shard

import (
	"math/bits"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/hub"
)

// Most bounds a node's shards.
const Most = hub.MostShards

// stripeBits makes a stripe a page of the shards' tables of slots.
const stripeBits = 6

// LayoutFor returns that of a node with so many workers. It has a shard for each, and no more than it must,
// since each adds to the cost of a round.
func LayoutFor(workers int) engine.Layout {
	return engine.Layout{Shards: min(1<<bits.Len(uint(workers-1)), Most), StripeBits: stripeBits}
}
