package table

import "container/list"

// assembled is a value that an owner has put together from a set of parts. Keeping all
// of them could double the memory for large values, so the table keeps those last used.
type assembled struct {
	parts *Parts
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
	if p.assembled == nil {
		return nil
	}
	p.table.cache.used.MoveToBack(p.assembled)
	return p.assembled.Value.(*assembled).value
}

// SetAssembled keeps a value that follows from the parts, and shares no memory with
// them. Others are dropped to stay within Table.CacheBytes. Nil drops this one.
func (p *Parts) SetAssembled(value []byte) {
	c := &p.table.cache
	if p.assembled == nil && value == nil {
		return
	}
	if p.assembled == nil {
		p.assembled = c.used.PushBack(&assembled{parts: p})
	}
	a := p.assembled.Value.(*assembled)
	c.bytes += int64(cap(value) - cap(a.value))
	a.value = value
	if value == nil {
		c.used.Remove(p.assembled)
		p.assembled = nil
		return
	}
	c.used.MoveToBack(p.assembled)
	for c.bytes > p.table.CacheBytes && c.used.Len() > 1 {
		c.used.Front().Value.(*assembled).parts.SetAssembled(nil)
	}
}
