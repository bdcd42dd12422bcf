package execute

import (
	"fmt"
	"math"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/execute/watch"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/prefix"
	"github.com/regrid/regrid/internal/server/table"
)

// This file answers the reads of a prefix, which package prefix describes.

// askNews asks for a register's state, by naming a version that none has.
var askNews = (&op.Op{Code: op.Wait, Shape: op.News, Flags: op.OnlyKeys, Version: math.MaxUint64}).Append(nil)

func (x *Executor) readPrefix(t *tenure, o *forward.Operation) {
	tr := x.watches.Tracker(&t.watches, o.Key)
	if tr == nil {
		x.refuse(o.From)
		return
	}
	x.sealAll()
	c, lists := x.watches.Resume(tr, prefix.CursorOf(o.Op))
	if o.Kind != forward.Read && x.hold(t, o, tr.Unchanged(c), nil) {
		return
	}
	keys, next := x.watches.Find(tr, &c)
	entries, next, fault := x.report(t, tr, keys, next)
	if c.From = uint32(next); next == table.End {
		c = prefix.Cursor{Tracker: c.Tracker, Since: c.Began}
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

// report reads as many of the keys as fit in a page. If one cannot be read, the fault names it:
// to leave it out would tell followers that it is absent.
func (x *Executor) report(t *tenure, tr *watch.Tracker, keys []watch.Found, end table.Position) (entries []byte, next table.Position, fault []byte) {
	defer x.sealAll() // An end must be chosen before it is seen.
	var news []byte
	for i, k := range keys {
		if i > 0 && k.At != keys[i-1].At && (i >= x.Limits.PageRecords || len(entries) >= x.Limits.PageBytes) {
			return entries, k.At, nil
		}
		reg := &x.openKey(t, k.Key).register
		news = reg.Apply(askNews, news[:0])
		x.backlog.worked += reg.TakeWork(len(news))
		if first, _, _ := op.NextToken(news); first.Kind == op.Error {
			if read := (&forward.Operation{Key: k.Key}); x.awaitsAge(t, read) {
				x.Dater.AskAbout(t.leader.Slot())
			}
			return nil, 0, op.AppendText(nil, op.Error, fmt.Sprintf("%s (the key is %.200q)", first.Text, k.Key[1:]))
		}
		x.watches.SetAlarm(tr, k.Key, reg.Binding())
		entries = prefix.AppendEntry(entries, k.Key[1:], news)
	}
	return entries, end, nil
}
