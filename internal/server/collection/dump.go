package collection

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// A dump is a collection as REG.DUMP gives it and REG.RESTORE takes it: each member, and after
// it any value or score, as wire.AppendBytes writes them.

func hasValues(kind op.Type) bool { return kind == op.Hash || kind == op.SortedSet }

// Dump returns that of a collection of the given type, unless it must go in pages.
func (c *Collection) Dump(kind op.Type) ([]byte, op.Fault) {
	switch {
	case c.partial:
		return nil, op.BeingRestored
	case c.size > op.MaxValue:
		return nil, op.NeedsPages
	}
	c.kind = kind
	dump := make([]byte, 0, c.size)
	if c.tail.count > 0 && c.length() > maxOrdered { // Equal collections have equal dumps, however they were built.
		c.spend(c.length(), 2*sortWork)
		for _, e := range sortedBy(c.gather(), func(e *element) uint64 { return uint64(placeOf(e.member)) }) {
			dump = appendDumped(dump, kind, *e.element)
		}
		return dump, 0
	}
	for e := range c.all {
		dump = appendDumped(dump, kind, e)
	}
	return dump, 0
}

func appendDumped(dump []byte, kind op.Type, e element) []byte {
	if dump = wire.AppendBytes(dump, e.member); hasValues(kind) {
		dump = wire.AppendBytes(dump, e.value)
	}
	return dump
}

func readElement(r *wire.Reader, kind op.Type) element {
	e := element{member: r.Bytes()}
	if hasValues(kind) {
		e.value = r.Bytes()
	}
	return e
}

// Restore replaces the collection with a dump. A fault changes nothing.
func (c *Collection) Restore(kind op.Type, dump []byte) op.Fault {
	elements, size, fault := readDump(kind, dump)
	if fault != 0 {
		return fault
	}
	before := c.mark()
	c.Clear()
	c.kind, c.size = kind, size
	c.spend(len(elements), 2*sortWork)
	if fault = c.fill(elements); fault != 0 {
		c.undo(before)
	}
	return fault
}

func readDump(kind op.Type, dump []byte) (elements []element, size int, _ op.Fault) {
	items := 0
	for r := wire.NewReader(dump); r.Len() > 0; r.Bytes() {
		items++
	}
	if hasValues(kind) {
		items /= 2
	}
	elements = make([]element, 0, items)
	size, fault := walkDump(kind, dump, func(e element) { elements = append(elements, e) })
	if fault != 0 {
		return nil, 0, fault
	}
	return elements, size, 0
}

func walkDump(kind op.Type, dump []byte, visit func(element)) (size int, _ op.Fault) {
	r := wire.NewReader(dump)
	for r.Len() > 0 {
		e := readElement(&r, kind)
		if kind == op.SortedSet && !isScore(e.value) {
			return 0, op.BadDump
		}
		if size += e.size(); size > MaxSize || e.size() > op.MaxValue {
			return 0, op.CollectionFull
		}
		visit(e)
	}
	if r.Err() != nil || size == 0 {
		return 0, op.BadDump
	}
	return size, 0
}

func isScore(stored []byte) bool {
	return len(stored) == scoreBytes && !math.IsNaN(readScore(stored)) && orderOf(readScore(stored)) == binary.BigEndian.Uint64(stored)
}

// fill makes the entries of an empty collection in their order, which takes no search.
func (c *Collection) fill(elements []element) op.Fault {
	switch c.kind {
	case op.List:
		for i, e := range elements {
			c.entries.Append(c.positionKey(firstPosition+uint64(i)), e.member)
		}
		return 0
	case op.SortedSet:
		for _, e := range sortedBy(elements, func(e *element) uint64 { return binary.BigEndian.Uint64(e.value) }) {
			c.entries.Append(c.scoreKey(e.value, e.member), nil)
		}
		c.indexed = true
	default:
		for i := range elements {
			elements[i].arrival = c.nextArrival(i)
		}
	}
	byHash := sortedBy(elements, func(e *element) uint64 { return uint64(c.hashOf(e.member)) })
	for i, e := range byHash {
		if i > 0 && e.compare(byHash[i-1]) == 0 {
			return op.BadDump
		}
		value := e.value
		if c.kind != op.SortedSet {
			value = c.withArrival(e.arrival, value)
		}
		c.entries.Append(c.hashKey(uint32(e.number), e.member), value)
	}
	c.dropIndexIfSmall()
	return 0
}

// numbered is an element with the number that starts its key.
type numbered struct {
	number uint64
	*element
}

func (a numbered) compare(b numbered) int {
	if a.number != b.number {
		return cmp.Compare(a.number, b.number)
	}
	return bytes.Compare(a.member, b.member)
}

func sortedBy(elements []element, number func(*element) uint64) []numbered {
	sorted := make([]numbered, len(elements))
	for i := range elements {
		sorted[i] = numbered{number(&elements[i]), &elements[i]}
	}
	slices.SortFunc(sorted, numbered.compare)
	return sorted
}
