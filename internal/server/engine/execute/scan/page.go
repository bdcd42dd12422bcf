package scan

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file encodes scans and their replies.

// Page is some of a slot's keys. A key that is present from the first page
// to the last appears exactly once, whatever happens in between.
type Page struct {
	// Keys are clients' keys, without their space. Under a cut the first may be from beyond Next, and no later page has those.
	Keys [][]byte
	// Dumps has each key's compact reply to REG.DUMP, or a nil reply if its value is large.
	Dumps [][]byte
	// types has each key's op.Type, unless all are strings.
	types []byte
	Count int
	// Timed is how many of those have a lease or an expiry. It is for the detail Count.
	Timed int
	// The last of several such pages has the slot's total as of its own moment, unless it is from release 8.
	total    int
	hasTotal bool
	// Next is the cursor of the next page, if there is More.
	Next uint32
	More bool
}

// Type returns that of the i-th key.
func (p *Page) Type(i int) op.Type {
	if i < len(p.types) {
		return op.Type(p.types[i])
	}
	return op.String
}

// Sum is the count of one slot. Its pages are of different moments, so a key that is renamed meanwhile can be in two or in none.
type Sum struct{ Keys, Timed int }

// Add takes the next page.
func (s *Sum) Add(p *Page) {
	if s.Keys, s.Timed = s.Keys+p.Count, s.Timed+p.Timed; p.hasTotal {
		s.Keys, s.Timed = p.total, min(s.Timed, p.total)
	}
}

// Detail says how much of a Page is filled.
type Detail uint8

// The details.
const (
	Keys Detail = iota
	Count
	Dumps
)

// AppendOp encodes the operation of a Scan. A slot starts at cursor 0.
func AppendOp(dst []byte, cursor uint32, detail Detail) []byte {
	return append(binary.AppendUvarint(dst, uint64(cursor)), byte(detail))
}

// AppendCut has an encoded Scan read under a cut, unless the id is zero; see op.BeginCut.
func AppendCut(scan []byte, id uint64) []byte {
	if id == 0 {
		return scan
	}
	return binary.AppendUvarint(scan, id)
}

// ParseReply decodes the reply to a Scan. The keys share its memory.
func ParseReply(reply []byte, detail Detail) (Page, error) {
	if len(reply) == 0 {
		return Page{}, op.CutEnded
	}
	r := wire.NewReader(reply)
	next := table.Position(r.Uvarint())
	page := Page{Count: int(r.Uint32()), Next: uint32(next), More: next < table.End}
	if detail == Count && r.Len() > 0 {
		page.Timed = int(r.Uint32())
	}
	if page.hasTotal = detail == Count && r.Len() > 0; page.hasTotal {
		total, _ := binary.Uvarint(r.Bytes())
		page.total = int(total)
	}
	if detail != Count { // Each key takes a byte at the least.
		page.Keys = make([][]byte, 0, min(page.Count, r.Len()))
	}
	if detail == Dumps {
		page.Dumps = make([][]byte, 0, cap(page.Keys))
	}
	for r.Len() > 0 && len(page.Keys) < page.Count {
		page.Keys = append(page.Keys, r.Bytes())
		if detail == Dumps {
			page.Dumps = append(page.Dumps, r.Bytes())
		}
	}
	page.types = r.Rest()
	return page, r.Err()
}
