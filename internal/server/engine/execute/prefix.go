package execute

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/prefix"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
)

// This file answers the reads of a prefix, which package prefix describes.

// lookWork is about what it takes to pass over a key.
const lookWork = 20 * time.Nanosecond

// askNews asks for a register's state, by naming a version that none has.
var askNews = (&op.Op{Code: op.Wait, Shape: op.News, Version: math.MaxUint64}).Append(nil)

// found is a key that a round must report. Rounds go by position, so that a busy key cannot keep others out, or be kept out.
type found struct {
	key []byte
	at  table.Position
}

func (x *Executor) readPrefix(t *tenure, o *forward.Operation) {
	tr, c := x.tracker(t, o.Key), prefix.CursorOf(o.Op)
	if tr == nil {
		x.refuse(o.From)
		return
	}
	x.sealAll()
	x.ringAlarms()
	tr.read = true
	lists := c.Tracker != tr.id || c.Since != 0 && c.Since < tr.forgotten
	if lists {
		c = prefix.Cursor{Tracker: tr.id}
	}
	if o.Kind != forward.Read && x.hold(t, o, c.Whole() && c.Since == tr.count, nil) {
		return
	}
	find := x.findChanged
	if c.Since == 0 {
		find = x.findAll
	}
	c.Began = cmp.Or(c.Began, tr.count)
	keys, next := find(tr, c)
	entries, next, fault := x.report(t, tr, keys, next)
	if c.From = uint32(next); next == table.End {
		c = prefix.Cursor{Tracker: tr.id, Since: c.Began}
	}
	switch {
	case fault != nil:
		x.answer(t, o, fault)
	case x.crowded(len(entries)):
		x.refuse(o.From)
	default:
		x.answer(t, o, prefix.AppendPage(nil, lists, c, entries))
	}
}

// findAll returns the matching keys in a page of the slot's records, and where the next page starts.
func (x *Executor) findAll(tr *tracker, c prefix.Cursor) (keys []found, next table.Position) {
	start, seen := append([]byte{forward.UserSpace}, tr.key[1:]...), 0
	next = tr.leader.Slot().Registers().Walk(table.Position(c.From), table.End, func(r table.Record) bool {
		if key := r.Key(); bytes.HasPrefix(key, start) && r.Live() && register.HasValue(r.Head()) {
			keys = append(keys, found{bytes.Clone(key), table.PositionOf(key)})
		}
		seen++
		return seen < x.Limits.PageRecords
	})
	x.backlog.worked += time.Duration(seen) * lookWork
	return keys, next
}

// findChanged returns all that the rest of a round must report.
func (x *Executor) findChanged(tr *tracker, c prefix.Cursor) (keys []found, next table.Position) {
	for e := tr.recent.Back(); e != nil && e.Value.(*change).count > c.Since; e = e.Prev() {
		key := []byte(e.Value.(*change).key)
		if at := table.PositionOf(key); at >= table.Position(c.From) {
			keys = append(keys, found{key, at})
		}
		x.backlog.worked += 10 * lookWork
	}
	slices.SortFunc(keys, func(a, b found) int { return cmp.Compare(a.at, b.at) })
	return keys, table.End
}

// report reads as many of the keys as fit in a page. If one cannot be read, the fault names it:
// to leave it out would tell followers that it is absent.
func (x *Executor) report(t *tenure, tr *tracker, keys []found, end table.Position) (entries []byte, next table.Position, fault []byte) {
	defer x.sealAll() // An end must be chosen before it is seen.
	var news []byte
	for i, k := range keys {
		if i > 0 && k.at != keys[i-1].at && (i >= x.Limits.PageRecords || len(entries) >= x.Limits.PageBytes) {
			return entries, k.at, nil
		}
		reg := &x.openKey(t, k.key).register
		news = reg.Apply(askNews, news[:0])
		x.backlog.worked += reg.TakeWork(len(news))
		if first, _, _ := op.NextToken(news); first.Kind == op.Error {
			if read := (&forward.Operation{Key: k.key}); x.awaitsAge(t, read) {
				x.Dater.AskAbout(t.leader.Slot())
			}
			return nil, 0, op.AppendText(nil, op.Error, fmt.Sprintf("%s (the key is %.200q)", first.Text, k.key[1:]))
		}
		x.setAlarm(t, tr, k.key, reg.Binding())
		entries = prefix.AppendEntry(entries, k.key[1:], news)
	}
	return entries, end, nil
}
