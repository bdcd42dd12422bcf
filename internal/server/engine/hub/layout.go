package hub

import (
	"math/bits"

	"github.com/regrid/regrid/internal/server/paxos/msg"
)

// MostShards bounds a node's shards.
const MostShards = msg.Series

// Layout says which of a node's shards has each slot. Peers need not know it.
type Layout struct {
	// Shards is from one to MostShards.
	Shards int
	// The slots go to the shards in stripes of 1 << StripeBits.
	StripeBits uint8
}

// Of returns a slot's shard.
func (l Layout) Of(slot uint16) int { return int((uint32(slot)>>l.StripeBits + 1) % uint32(l.Shards)) }

// ofSeries returns the shard that drew a number which has come back in an answer.
func (l Layout) ofSeries(number uint64) int { return int(uint32(number%msg.Series) % uint32(l.Shards)) }

// All returns every shard.
func (l Layout) All() Mask { return 1<<l.Shards - 1 }

// Mask is some of a node's shards.
type Mask uint32

// Has reports whether a shard is among them.
func (m Mask) Has(shard int) bool { return m>>shard&1 != 0 }

// Len returns how many they are.
func (m Mask) Len() int { return bits.OnesCount32(uint32(m)) }

// With returns the mask with a shard in it or not.
func (m Mask) With(shard int, in bool) Mask {
	if in {
		return m | 1<<shard
	}
	return m &^ (1 << shard)
}

// Each yields the shards in order.
func (m Mask) Each(yield func(shard int) bool) {
	for m != 0 && yield(bits.TrailingZeros32(uint32(m))) {
		m &= m - 1
	}
}
