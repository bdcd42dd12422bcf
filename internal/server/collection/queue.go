package collection

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/op"
)

// Queue is a list for the server's own use, which has no replies and no limits.
type Queue struct{ c *Collection }

// Queue is for a list, or an empty collection.
func (c *Collection) Queue() Queue {
	c.request = request{kind: op.List, args: c.args}
	return Queue{c}
}

// Len counts the elements, and Size is that of the Collection.
func (q Queue) Len() int  { return q.c.length() }
func (q Queue) Size() int { return q.c.size }

// At returns an element, which lasts until the next change.
func (q Queue) At(rank int) []byte { return q.c.at(rank).member }

// Walk visits the elements from a rank on, while visit returns true.
func (q Queue) Walk(from int, visit func([]byte) bool) {
	q.c.walk(from, q.Len(), false, func(e element) bool { return visit(e.member) })
}

// Push adds an element at the end.
func (q Queue) Push(member []byte) {
	position := uint64(firstPosition)
	if q.Len() > 0 {
		key, _ := q.c.entryAt(q.Len() - 1)
		position = binary.BigEndian.Uint64(key)
	}
	q.c.putElement(position+1, member)
}

// Drop removes so many from the start.
func (q Queue) Drop(count int) {
	q.c.size -= q.c.sizeOf(0, count)
	q.c.entries.Cut(0, count)
}
