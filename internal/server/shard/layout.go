package shard

import (
	"math/bits"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/hub"
	"github.com/regrid/regrid/internal/x"
)

// Most bounds a node's shards.
const Most = hub.MostShards

// stripeBits makes a stripe a page of the shards' tables of slots.
const stripeBits = 6

// LayoutFor returns that of a node with so many workers. It has a shard for each, and at least as many as
// peers of release 5 need. On one core four cost no more than one (journal/links.md).
func LayoutFor(workers int) engine.Layout {
	if n := x.Int("X_SHARDS"); n > 0 {
		return engine.Layout{Shards: n, StripeBits: stripeBits}
	}
	return engine.Layout{Shards: min(1<<bits.Len(uint(max(workers, hub.OldChannels)-1)), Most), StripeBits: stripeBits}
}
