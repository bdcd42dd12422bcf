// Package delta finds where two copies of a slot differ, from coarse to fine: ranges
// with digests, then a listing of registers, then the parts of one register. Every
// question and answer is bounded. A takeover and a catch-up both use it. It decides
// nothing: what may be stored is for package paxos to say.
package delta

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// Limits bound one page.
type Limits struct {
	// Records and Bytes bound the registers that a listing covers. Bytes also bounds
	// the parts in the answer to a Want, which has at least one.
	Records, Bytes int
	// Parts bounds the parts that a Want lists, and is at least 2.
	Parts int
}

// Span is the positions From <= p < To.
type Span struct{ From, To table.Position }

// Append encodes s.
func (s Span) Append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.From)), uint64(s.To))
}

// ReadSpan decodes what Span.Append wrote.
func ReadSpan(r *wire.Reader) Span {
	s := Span{table.Position(r.Uvarint()), table.Position(r.Uvarint())}
	if s.From >= s.To || s.To > table.End {
		r.Fail()
	}
	return s
}

// Spans is a rising list of what is left to compare.
type Spans []Span

// After returns what is left once everything before position done is compared.
func (list Spans) After(done table.Position) Spans {
	if done >= list[0].To {
		return list[1:]
	}
	list[0].From = done
	return list
}

// Width counts the positions.
func (list Spans) Width() (width table.Position) {
	for _, s := range list {
		width += s.To - s.From
	}
	return width
}

// Marks has one byte for each of some ranges, which is not zero if they differ there.
type Marks []byte

// Compare marks the ranges in which a slot differs from the one that they describe.
func Compare(registers *table.Slot, ranges []table.Range) Marks {
	marks := make(Marks, 0, len(ranges))
	var from table.Position
	for _, r := range ranges {
		marks = wire.AppendBool(marks, registers.DigestOf(from, r.To) != r.Digest)
		from = r.To
	}
	return marks
}

// Add marks what another answer marks, or leaves out.
func (m Marks) Add(answer Marks) {
	for i := range m {
		if i >= len(answer) || answer[i] != 0 {
			m[i] = 1
		}
	}
}

// Spans joins up the marked ranges.
func (m Marks) Spans(ranges []table.Range) (list Spans) {
	var from table.Position
	for i, r := range ranges {
		switch last := len(list) - 1; {
		case m[i] == 0:
		case last >= 0 && list[last].To == from:
			list[last].To = r.To
		default:
			list = append(list, Span{from, r.To})
		}
		from = r.To
	}
	return list
}

// Listing names every record that an acceptor has in a span, tombstones included.
type Listing struct {
	Span
	// Floor is the ballot at which the registers that it does not name are absent.
	Floor   table.Ballot
	Entries []byte
	// Size is about the most that its registers could take to send. It is not sent.
	Size int
}

// Entry is a register in a listing, with its effective ballot. Its first ballot is zero if it is absent.
type Entry struct {
	Key                 []byte
	Ballot, FirstBallot table.Ballot
}

// lookBytes is what a page counts for each record that it only looks at. That takes as long as to send so many bytes.
const lookBytes = 4

// List returns the first page of a span.
func List(registers *table.Slot, floor table.Ballot, within Span, limits Limits) Listing {
	page := Listing{Span: within, Floor: floor}
	page.walk(registers, limits, func(r table.Record) {
		page.count(r, registers.Parts(r))
		page.add(r)
	})
	return page
}

// ListSince is a page for a copy that may lack only what has changed since a ballot.
// It gives push the keys of such registers that are best sent unasked, and lists those
// of which the copy may have some parts.
func ListSince(registers *table.Slot, floor, since table.Ballot, within Span, limits Limits, push func(key []byte)) Listing {
	page := Listing{Span: within, Floor: floor}
	page.walk(registers, limits, func(r table.Record) {
		if !since.Less(ChangedAt(r)) {
			page.Size += lookBytes
			return
		}
		parts := registers.Parts(r)
		page.count(r, parts)
		if parts == nil || since.Epoch == 0 && parts.Bytes() < limits.Bytes {
			push(r.Key())
		} else {
			page.add(r)
		}
	})
	return page
}

// ChangedAt returns the ballot at which a record got its state, or was removed.
func ChangedAt(r table.Record) table.Ballot {
	if r.Live() {
		return r.FirstBallot()
	}
	return r.Ballot()
}

// walk visits the records of the listing's span until the page is full, and ends the span there.
func (l *Listing) walk(registers *table.Slot, limits Limits, visit func(table.Record)) {
	records := 0
	l.To = registers.Walk(l.From, l.To, func(r table.Record) bool {
		visit(r)
		records++
		return records < limits.Records && l.Size < limits.Bytes
	})
}

func (l *Listing) count(r table.Record, parts *table.Parts) {
	l.Size += lookBytes + len(r.Key()) + len(r.Head()) + parts.Bytes()
}

func (l *Listing) add(r table.Record) {
	l.addEntry(Entry{r.Key(), r.Ballot().Max(l.Floor), r.FirstBallot()})
}

func (l *Listing) addEntry(e Entry) {
	l.Entries = e.FirstBallot.Append(e.Ballot.Append(wire.AppendBytes(l.Entries, e.Key)))
}

// Append encodes l.
func (l *Listing) Append(dst []byte) []byte {
	return wire.AppendBytes(l.Floor.Append(l.Span.Append(dst)), l.Entries)
}

// ReadListing decodes what Listing.Append wrote, and checks every entry.
func ReadListing(r *wire.Reader) Listing {
	l := Listing{Span: ReadSpan(r), Floor: table.ReadBallot(r), Entries: r.Bytes()}
	entries := wire.NewReader(l.Entries)
	for entries.Len() > 0 {
		readEntry(&entries)
	}
	if entries.Err() != nil {
		r.Fail()
	}
	return l
}

// All yields the entries.
func (l *Listing) All(yield func(Entry) bool) {
	for r := wire.NewReader(l.Entries); r.Len() > 0; {
		if !yield(readEntry(&r)) {
			return
		}
	}
}

func readEntry(r *wire.Reader) Entry {
	return Entry{ReadKey(r), table.ReadBallot(r), table.ReadBallot(r)}
}

// ReadKey decodes a key, and checks its length.
func ReadKey(r *wire.Reader) []byte {
	key := r.Bytes()
	if len(key) == 0 || len(key) > table.MaxKey {
		r.Fail()
	}
	return key
}

// Narrow ends the listing where another copy of the slot has two pages of records. That copy may have
// any number in a span in which the listed one has few. Two, so that like copies lose nothing of a page.
func (l *Listing) Narrow(registers *table.Slot, limits Limits) {
	own := Listing{Span: l.Span, Floor: l.Floor}
	own.walk(registers, Limits{Records: 2 * limits.Records, Bytes: 2 * limits.Bytes}, func(r table.Record) { own.count(r, registers.Parts(r)) })
	if own.To == l.To {
		return
	}
	for e := range l.All {
		if table.PositionOf(e.Key) < own.To {
			own.addEntry(e)
		}
	}
	*l = own
}

// Unlisted returns the registers of the listing's span that are live in a slot, and not in the listing.
func (l *Listing) Unlisted(registers *table.Slot) (keys []string) {
	// Mostly there are none, which a count shows without building a set.
	surplus := 0
	registers.Walk(l.From, l.To, func(r table.Record) bool {
		if r.Live() {
			surplus++
		}
		return true
	})
	for e := range l.All {
		if e.FirstBallot.Epoch != 0 && registers.Get(e.Key).Live() {
			surplus--
		}
	}
	if surplus == 0 {
		return nil
	}
	listed := map[string]bool{}
	for e := range l.All {
		listed[string(e.Key)] = e.FirstBallot.Epoch != 0
	}
	registers.Walk(l.From, l.To, func(r table.Record) bool {
		if r.Live() && !listed[string(r.Key())] {
			keys = append(keys, string(r.Key()))
		}
		return true
	})
	return keys
}
