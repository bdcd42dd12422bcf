package register

import "github.com/regrid/regrid/internal/server/table"

// cache is what an owner keeps beside a register's parts. It describes only the
// sealed state, so a working copy can be abandoned.
type cache struct {
	index *packIndex

	// The lane table knows every id in the packs that is newer than unnoted.
	lanes   *Lanes
	unnoted int64
	// home is the register's number in lanes. Like the cache, it ends if its packs may have been lost.
	home uint64
	// The search for acknowledged packs goes round from firstPack, and is now at hand.
	firstPack, hand table.Ballot
}

func cacheOf(parts *table.Parts) *cache {
	c, ok := parts.Cache().(*cache)
	if !ok {
		c = new(cache)
		parts.SetCache(c)
	}
	return c
}
