package table

import "container/list"

// assembled is a value that an owner has put together from a set of parts. Keeping all
// of them could double the memory for large values, so the table keeps those last used.
type assembled struct {
	annex *annex
	value []byte
}

type cache struct {
	// used has the least recently used first.
	used  list.List
	bytes int64
}

// Assembled returns what SetAssembled was last given, or nil if that has been dropped.
// It is dropped when anyone but the owner changes the parts.
func (p *Parts) Assembled() []byte {
	a := p.annexed()
	if a == nil || a.assembled == nil {
		return nil
	}
	p.table.cache.used.MoveToBack(a.assembled)
	return a.assembled.Value.(*assembled).value
}

// SetAssembled keeps a value that follows from the parts, and shares no memory with
// them. Others are dropped to stay within Table.CacheBytes. Nil drops this one.
func (p *Parts) SetAssembled(value []byte) {
	c := &p.table.cache
	if value == nil {
		c.drop(p.annexed())
		return
	}
	a := p.needAnnex()
	if a.assembled == nil {
		a.assembled = c.used.PushBack(&assembled{annex: a})
	}
	kept := a.assembled.Value.(*assembled)
	c.bytes += int64(cap(value) - cap(kept.value))
	kept.value = value
	c.used.MoveToBack(a.assembled)
	c.trim(p.table.CacheBytes)
}

// LimitCache changes CacheBytes, and drops the values that no longer fit.
func (t *Table) LimitCache(bytes int64) {
	t.CacheBytes = bytes
	t.cache.trim(bytes)
}

func (c *cache) trim(limit int64) {
	for c.bytes > limit && c.used.Len() > 1 {
		c.drop(c.used.Front().Value.(*assembled).annex)
	}
}

// drop forgets the value of an annex, which may be nil.
func (c *cache) drop(a *annex) {
	if a != nil && a.assembled != nil {
		c.bytes -= int64(cap(c.used.Remove(a.assembled).(*assembled).value))
		a.assembled = nil
	}
}
