package watch

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/prefix"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file finds the keys that a read of a prefix must report. Package prefix describes its rounds.

// lookWork is about what it takes to pass over a key.
const lookWork = 20 * time.Nanosecond

// Found is a key that a round must report. Rounds go by position, so that a busy key cannot keep others out, or be kept out.
type Found struct {
	Key []byte
	At  table.Position
}

// Resume begins a read. It returns the reader's cursor, or else one that lists all keys, if the
// tracker cannot tell what has changed since. No register may be open.
func (k *Keeper) Resume(tr *Tracker, c prefix.Cursor) (_ prefix.Cursor, lists bool) {
	k.ringAlarms()
	tr.read = true
	if c.Tracker != tr.id || c.Since != 0 && c.Since < tr.forgotten {
		return prefix.Cursor{Tracker: tr.id}, true
	}
	return c, false
}

// Unchanged reports whether a reader with that cursor has had all.
func (tr *Tracker) Unchanged(c prefix.Cursor) bool { return c.Whole() && c.Since == tr.count }

// Find returns the next keys of a cursor's round, and the position at which they end. It dates a round that begins.
func (k *Keeper) Find(tr *Tracker, c *prefix.Cursor) (keys []Found, next table.Position) {
	c.Began = cmp.Or(c.Began, tr.count)
	if c.Since == 0 {
		return k.findAll(tr, *c)
	}
	return k.findChanged(tr, *c)
}

// findAll returns the matching keys in a page of the slot's records, and where the next page starts.
func (k *Keeper) findAll(tr *Tracker, c prefix.Cursor) (keys []Found, next table.Position) {
	start, seen := append([]byte{forward.UserSpace}, tr.key[1:]...), 0
	next = tr.leader.Slot().Registers().Walk(table.Position(c.From), table.End, func(r table.Record) bool {
		if key := r.Key(); bytes.HasPrefix(key, start) && r.Live() && register.IsKey(r.Head()) {
			keys = append(keys, Found{bytes.Clone(key), table.PositionOf(key)})
		}
		seen++
		return seen < k.Limits.PageRecords
	})
	*k.Worked += time.Duration(seen) * lookWork
	return keys, next
}

// findChanged returns all that the rest of a round must report.
func (k *Keeper) findChanged(tr *Tracker, c prefix.Cursor) (keys []Found, next table.Position) {
	for e := tr.recent.Back(); e != nil && e.Value.(*change).count > c.Since; e = e.Prev() {
		key := []byte(e.Value.(*change).key)
		if at := table.PositionOf(key); at >= table.Position(c.From) {
			keys = append(keys, Found{key, at})
		}
		*k.Worked += 10 * lookWork
	}
	slices.SortFunc(keys, func(a, b Found) int { return cmp.Compare(a.At, b.At) })
	return keys, table.End
}
