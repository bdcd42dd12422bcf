package table

import "container/list"

// A Spare is memory that an owner keeps beside a set of parts, and can make again from them. It is not part of Used, so
// it takes no room from data: it lives in what that leaves, and the one that was used longest ago goes first.
type Spare interface {
	SpareBytes() int64
	// DropSpare is called only while no register is open.
	DropSpare()
}

type spare struct {
	Spare
	annex *annex
	// bytes is as of the last trim, and stale once it has been used since.
	bytes int64
	stale bool
}

type spares struct {
	// used has the least recently used first.
	used  list.List
	bytes int64
}

// UseSpare precedes each use of one, in which it may grow. It must be part of the set's cache, and goes with that.
func (p *Parts) UseSpare(s Spare) {
	a, all := p.needAnnex(), &p.table.spares
	if a.spare == nil {
		a.spare = all.used.PushBack(&spare{Spare: s, annex: a})
	}
	all.used.MoveToBack(a.spare)
	a.spare.Value.(*spare).stale = true
}

// SpareBytes returns what they took at the last trim.
func (t *Table) SpareBytes() int64 { return t.spares.bytes }

// TrimSpares drops those that do not fit, but for the latest. No register may be open.
func (t *Table) TrimSpares(limit int64) {
	all := &t.spares
	for e := all.used.Back(); e != nil && e.Value.(*spare).stale; e = e.Prev() {
		s := e.Value.(*spare)
		all.bytes -= s.bytes
		s.bytes, s.stale = s.SpareBytes(), false
		all.bytes += s.bytes
	}
	for all.bytes > limit && all.used.Len() > 1 {
		s := all.used.Front().Value.(*spare)
		s.DropSpare()
		all.forget(s.annex)
	}
}

func (s *spares) forget(a *annex) {
	if a.spare != nil {
		s.bytes -= s.used.Remove(a.spare).(*spare).bytes
		a.spare = nil
	}
}
