package scan

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/glob"
	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/execute/view"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// filter is as much of a pattern as an owner has time for. The asking node applies the whole.
type filter struct {
	start, rest []byte
	// skipped is the size of the keys that have not passed. They count toward a page, which bounds its time.
	skipped int
}

func filterOf(key []byte) (f filter) {
	const longestRest = 16 // A match can take its length times the key's.
	if len(key) > 0 {
		f.start, f.rest = glob.CutLiteral(key[1:])
	}
	if len(f.rest) > longestRest || string(f.rest) == "*" {
		f.rest = nil
	}
	return f
}

func (f *filter) matches(key []byte) bool {
	rest, starts := bytes.CutPrefix(key, f.start)
	return starts && (len(f.rest) == 0 || glob.Match(f.rest, rest))
}

func (f *filter) passes(key []byte) bool {
	if f.matches(key) {
		return true
	}
	if lease, isLine := lines.LeaseOf(key); isLine && f.matches(lease) {
		return true
	}
	f.skipped += len(key)
	return false
}

// listing is a page in the making.
type listing struct {
	*Scanner
	view view.View
	// cut is nil unless the page is read under one.
	cut    *cut
	env    register.Env
	detail Detail
	filter
	repeats bool

	count, timed uint64
	// ended are the keys that have expired, or whose leases have.
	ended [][]byte
	work  time.Duration
}

// About what it takes to pass over a record, to tell whether a mortal key has ended, to dump a small one, and to have an end chosen.
const (
	lookWork  = 60 * time.Nanosecond
	judgeWork = 150 * time.Nanosecond
	dumpWork  = 150 * time.Nanosecond
	endWork   = time.Microsecond
)

// List answers a Scan, with nothing if its cut cannot give the page. Ended are keys that it has left out since they have
// ended. The caller must have those ends chosen before the reply leaves, or a later owner could serve the keys again.
// The reply lasts until the next call.
func (s *Scanner) List(cuts *Cuts, slot *paxos.Slot, env register.Env, o *forward.Operation) (reply []byte, ended [][]byte) {
	request := wire.NewReader(o.Op)
	cursor := table.Position(request.Uint32())
	l := listing{Scanner: s, view: view.View{Slot: slot}, env: env, filter: filterOf(o.Key)}
	s.keys, s.types = s.keys[:0], s.types[:0]
	l.detail = Detail(request.Byte())
	next, ok := table.End, false
	if id := request.Uvarint(); id == 0 {
		next, ok = l.walkPresent(cursor), true
	} else if l.cut = s.useCut(cuts, id); l.cut != nil {
		l.view, l.env = l.cut.view, l.cut.env
		next, ok = l.walkCut(cursor, table.HashOf(o.Key))
	}
	*s.Worked += l.work + time.Duration(len(l.keys)+len(l.rest)*(len(l.keys)+l.skipped))
	if !ok {
		return nil, nil
	}
	totals := l.detail == Count && l.cut == nil && cursor > 0 && next == table.End
	if l.detail == Count && l.timed > 0 || totals {
		l.keys = binary.AppendUvarint(l.keys, l.timed)
	}
	if totals { // Earlier pages have had their ends chosen. Release 8 passes over this as it would over a key.
		l.keys = wire.AppendBytes(l.keys, binary.AppendUvarint(nil, uint64(slot.Registers().Keys())-uint64(len(l.ended))))
	}
	if len(l.types) > 0 && op.Type(slices.Max(l.types)) != op.String {
		l.keys = append(l.keys, l.types...)
	}
	s.reply = append(binary.AppendUvarint(binary.AppendUvarint(s.reply[:0], uint64(next)), l.count), l.keys...)
	return s.reply, l.ended
}

// walkPresent is walk without a cut.
func (l *listing) walkPresent(from table.Position) (next table.Position) {
	if l.detail == Count && from == 0 && l.countWhole() {
		return table.End
	}
	return l.walk(from, table.End)
}

// countWhole counts the slot by its mortal keys alone. It must do so in one page, since keys change their lives
// between pages, and otherwise reports false. Counts take no pattern.
func (l *listing) countWhole() bool {
	registers, seen := l.view.Slot.Registers(), 0
	whole := registers.WalkMortal(func(r table.Record) bool {
		if seen++; r.Life() == table.Mortal {
			l.add(r)
		}
		return seen < l.Limits.PageRecords
	})
	l.work += time.Duration(seen) * lookWork
	if l.count += uint64(registers.Lasting()); !whole {
		l.count, l.timed, l.ended = 0, 0, nil
	}
	return whole
}

// walk lists up to a page of the slot's records, and as much again of what a cut has set aside.
func (l *listing) walk(from, to table.Position) (next table.Position) {
	seen, size := 0, 0
	fits := func(bytes int) bool {
		seen, l.work = seen+1, l.work+lookWork
		if l.repeats { // It must reach the first try's end, though keys have come since.
			return seen < 2*l.Limits.PageRecords
		}
		return seen < l.Limits.PageRecords && bytes < l.Limits.PageBytes
	}
	if l.cut != nil {
		to = l.cut.past.Aside.Walk(from, to, func(r table.Record) bool {
			size += len(r.Key()) + len(r.Head()) + min(l.cut.past.Aside.Parts(r).Bytes(), listedBytes)
			return fits(size)
		})
	}
	seen = 0
	next = l.view.Slot.Registers().Walk(from, to, func(r table.Record) bool {
		if !l.view.Hides(r.Key()) {
			l.add(r)
		}
		return fits(len(l.keys) + l.skipped)
	})
	if l.cut != nil {
		l.cut.past.Aside.Walk(from, next, func(r table.Record) bool {
			if !l.cut.owedEarly[string(r.Key())] {
				l.add(r)
			}
			return true
		})
	}
	return next
}

func (l *listing) add(r table.Record) {
	key := r.Key()
	if r.Life() == table.NoKey || !l.passes(key[1:]) {
		return
	}
	if r.Life() == table.Mortal {
		l.work += judgeWork
	}
	if !l.view.Shows(r, &l.env) {
		l.ended, l.work = append(l.ended, bytes.Clone(key)), l.work+endWork
		return
	}
	if l.count++; register.Timed(r.Head()) {
		l.timed++
	}
	if l.detail != Count {
		l.keys, l.types = wire.AppendBytes(l.keys, key[1:]), append(l.types, byte(register.TypeOf(r.Head())))
	}
	if l.detail == Dumps {
		l.keys = wire.AppendBytes(l.keys, l.dumpOf(l.view.Stored(key, r)))
		if l.cut != nil && op.Kind(l.dump[0]) == op.Nil {
			l.keepName(l.cut, l.cut.owed, key)
		}
	}
}

// listedBytes bounds the parts of a register that is dumped in a page. Each slot with a larger one costs an export a cut.
// Keys of one position share a page however many they are, so mostListedBytes bounds all such dumps.
const listedBytes, mostListedBytes = 32 << 10, 768 << 10

var dumpOp = (&op.Op{Code: op.Get, Shape: op.Dump}).Append(nil)

func (l *listing) dumpOf(stored register.Stored) []byte {
	l.dump, l.work = register.AppendSmallDump(l.dump[:0], stored, l.env), l.work+dumpWork
	largest := listedBytes
	if l.cut != nil && l.cut.listsLarge {
		largest = pressedListedBytes
	}
	if op.Kind(l.dump[0]) != op.Nil || stored.Parts.Bytes() > largest || len(l.keys)+stored.Parts.Bytes() > mostListedBytes+listedBytes {
		return l.dump
	}
	reader := &l.reader
	defer reader.Close()
	reader.Open(stored, l.env)
	l.dump = reader.Apply(dumpOp, l.dump[:0])
	*l.Worked += reader.TakeWork(len(l.dump))
	if first, _, _ := op.NextToken(l.dump); first.Kind == op.Error { // REG.DUMP will report it.
		return op.AppendNil(l.dump[:0])
	}
	return l.dump
}
