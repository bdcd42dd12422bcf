package engine

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file has the means by which two nodes find where a slot differs, from
// coarse to fine: ranges with digests, then a listing of registers. want.go goes on
// to the parts of one register. A takeover and a catch-up both use them.

// span is the positions from <= p < to.
type span struct{ from, to table.Position }

func (s span) append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, uint64(s.from)), uint64(s.to))
}

func readSpan(r *wire.Reader) span {
	s := span{table.Position(r.Uvarint()), table.Position(r.Uvarint())}
	if s.from >= s.to || s.to > table.End {
		r.Fail()
	}
	return s
}

// spans is a rising list of what is left to compare.
type spans []span

// after returns what is left once everything before position done is compared.
func (list spans) after(done table.Position) spans {
	if list[0].from = done; done >= list[0].to {
		return list[1:]
	}
	return list
}

// spansOf joins up the marked ranges.
func spansOf(ranges []table.Range, marked []bool) (list spans) {
	var from table.Position
	for i, r := range ranges {
		if last := len(list) - 1; marked[i] && last >= 0 && list[last].to == from {
			list[last].to = r.To
		} else if marked[i] {
			list = append(list, span{from, r.To})
		}
		from = r.To
	}
	return list
}

func appendDigest(dst []byte, d table.Digest) []byte {
	return binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, d.Hi), d.Lo)
}

func readDigest(r *wire.Reader) table.Digest { return table.Digest{Hi: r.Uint64(), Lo: r.Uint64()} }

func appendRanges(dst []byte, ranges []table.Range) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(ranges)))
	for _, r := range ranges {
		dst = appendDigest(binary.AppendUvarint(dst, uint64(r.To)), r.Digest)
	}
	return dst
}

func readRanges(r *wire.Reader) []table.Range {
	ranges := make([]table.Range, r.Count())
	var from table.Position
	for i := range ranges {
		ranges[i] = table.Range{To: table.Position(r.Uvarint()), Digest: readDigest(r)}
		if ranges[i].To <= from || ranges[i].To > table.End {
			r.Fail()
		}
		from = ranges[i].To
	}
	return ranges
}

// appendDiffering answers ranges with one byte each: whether the slot differs there.
func appendDiffering(dst []byte, s *slot, ranges []table.Range) []byte {
	dst = binary.AppendUvarint(dst, uint64(len(ranges)))
	var from table.Position
	for _, r := range ranges {
		dst = wire.AppendBool(dst, s.registers.DigestOf(from, r.To) != r.Digest)
		from = r.To
	}
	return dst
}

// markDiffering adds an answer of appendDiffering to marked.
func markDiffering(marked []bool, answer []byte) {
	for i := range marked {
		marked[i] = marked[i] || i >= len(answer) || answer[i] != 0
	}
}

// listing names every record that an acceptor has in a span, tombstones included.
type listing struct {
	span
	floor   table.Ballot
	entries []byte
	// size is about the most that its registers could take to send. It is not sent.
	size int
}

// entry is a register in a listing. Its stamp is zero if it is absent.
type entry struct {
	key           []byte
	ballot, stamp table.Ballot
}

// list returns the first page of a span.
func (n *Node) list(s *slot, within span) listing {
	return n.walkPage(s, within, func(page *listing, r table.Record) {
		page.count(r, s.registers.Parts(r))
		page.add(s, r)
	})
}

// walkPage visits the records of a span until the page is full.
func (n *Node) walkPage(s *slot, within span, visit func(*listing, table.Record)) listing {
	page, records := listing{span: within, floor: s.floor}, 0
	page.to = s.registers.Walk(within.from, within.to, func(r table.Record) bool {
		visit(&page, r)
		records++
		return records < n.limits.PageRecords && page.size < n.limits.PageBytes
	})
	return page
}

func (l *listing) count(r table.Record, parts *table.Parts) {
	l.size += lookBytes + len(r.Key()) + len(r.Head()) + parts.Bytes()
}

func (l *listing) add(s *slot, r table.Record) {
	l.entries = r.Stamp().Append(s.effective(r).Append(wire.AppendBytes(l.entries, r.Key())))
}

func (l *listing) append(dst []byte) []byte {
	return wire.AppendBytes(l.floor.Append(l.span.append(dst)), l.entries)
}

func readListing(r *wire.Reader) listing {
	l := listing{span: readSpan(r), floor: table.ReadBallot(r), entries: r.Bytes()}
	if l.each(func(entry) {}) != nil {
		r.Fail()
	}
	return l
}

func (l *listing) each(visit func(entry)) error {
	r := wire.NewReader(l.entries)
	for r.Len() > 0 {
		e := entry{readKey(&r), table.ReadBallot(&r), table.ReadBallot(&r)}
		if r.Err() == nil {
			visit(e)
		}
	}
	return r.Err()
}

func readKey(r *wire.Reader) []byte {
	key := r.Bytes()
	if len(key) == 0 || len(key) > table.MaxKey {
		r.Fail()
	}
	return key
}

// tombstone returns the removal of a register, as yet without a ballot.
func (n *Node) tombstone(key []byte) *table.Change {
	n.change.Reset()
	n.change.Key, n.change.Removed = key, true
	return &n.change
}

// acceptAs stores a state that was not proposed just now, under the given ballot.
func (n *Node) acceptAs(s *slot, c *table.Change, ballot table.Ballot) bool {
	c.Ballot = ballot
	n.encoded = c.Append(trimmed(n.encoded))
	return n.accept(s, c, n.encoded, false)
}
