package shard

import (
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/hub"
)

// Most bounds a node's shards.
const Most = hub.MostShards

// stripeBits makes a stripe a page of the shards' tables of slots.
const stripeBits = 6

// LayoutFor returns that of a node with so many workers. It has one shard for each. A further
// one would add to the cost of a round, and give some worker twice the work of the others.
func LayoutFor(workers int) engine.Layout {
	return engine.Layout{Shards: min(workers, Most), StripeBits: stripeBits}
}
