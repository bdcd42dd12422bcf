package register

import (
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection/leaves"
	"github.com/regrid/regrid/internal/server/table"
)

// cache is what an owner keeps beside a register's parts. It describes only the
// sealed state, so a working copy can be abandoned.
type cache struct {
	index *packIndex
	// directories are those of a collection, by side. Each knows by itself whether it is sealed.
	directories [2]*leaves.Directory

	// The lane table knows every id in the packs that is newer than unnoted, and all those are one user's.
	lanes   *Lanes
	unnoted int64
	user    op.User
	// home is the number by which the lane table names this register. A register whose packs may
	// have been lost gets a new cache, and with it a new number.
	home uint64
	// The search for acknowledged packs goes round from firstPack. hand is the next pack that it looks at.
	firstPack, hand table.Ballot
	// looks is at how many it is due to look.
	looks int
}

// weigh counts the cache toward the table's memory.
func (c *cache) weigh(parts *table.Parts) {
	parts.SetCacheBytes(c.index.bytes() + c.directories[0].Bytes() + c.directories[1].Bytes())
}

// SpareBytes implements table.Spare, for the indexes of tails.
func (c *cache) SpareBytes() (bytes int64) {
	for _, d := range c.directories {
		if d != nil {
			bytes += d.Serials.Bytes()
		}
	}
	return bytes
}

// DropSpare implements table.Spare.
func (c *cache) DropSpare() {
	for _, d := range c.directories {
		if d != nil {
			d.Serials = nil
		}
	}
}

func cacheOf(parts *table.Parts) *cache {
	c, ok := parts.Cache().(*cache)
	if !ok {
		c = new(cache)
		parts.SetCache(c)
	}
	return c
}

// CopyDirectory spares a mirror of a collection the long work of making its own.
func CopyDirectory(mirror, original *table.Parts) {
	theirs, ok := original.Cache().(*cache)
	if !ok {
		return
	}
	for side, directory := range theirs.directories {
		if directory != nil {
			ours := cacheOf(mirror)
			ours.directories[side] = directory.Clone()
			ours.weigh(mirror)
		}
	}
}
