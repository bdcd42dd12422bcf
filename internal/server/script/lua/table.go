package lua

import (
	"math"
	"math/bits"
)

// Table has an array for the keys from 1, and a chained scatter table for the rest.
// Scripts can tell how both grow and where keys land, through next and the length
// operator, so both follow the rules of the reference interpreter.
type Table struct {
	// Meta is the metatable, if any.
	Meta  *Table
	array []Value
	nodes []node
	// free is the index below which to look for an unused node.
	free   int32
	id     uint32
	frozen bool
}

type node struct {
	key, value Value
	// next is the index of the chain's next node plus one, or zero.
	next int32
}

// maxArrayBits bounds the keys that count toward the array's size.
const maxArrayBits = 26

// NewTable returns a table with room for a list of that length and that many other keys.
func (t *Thread) NewTable(length, keys int) *Table {
	t.Spend(3)
	t.hold(tableBytes + length*valueBytes)
	t.objects++
	table := &t.scratch.tables.take(1)[0]
	table.id = t.objects
	if length > 0 {
		t.Spend(length / 4)
		table.array = t.scratch.values.take(length)
	}
	t.newNodes(table, keys)
	return table
}

func (t *Thread) newNodes(table *Table, keys int) {
	table.nodes, table.free = nil, 0
	if keys > 0 {
		size := 1 << bits.Len(uint(keys-1))
		t.Spend(size / 2)
		t.hold(size * nodeBytes)
		table.nodes, table.free = t.scratch.nodes.take(size), int32(size)
	}
}

// Freeze makes a table read-only, so that one run cannot change it for the next.
func (t *Table) Freeze() *Table {
	t.frozen = true
	return t
}

// hashString is MurmurHash3, seeded with the length.
func hashString(s string) uint32 {
	mix := func(k uint32) uint32 { return bits.RotateLeft32(k*0xcc9e2d51, 15) * 0x1b873593 }
	size := uint32(len(s))
	h := size
	for ; len(s) >= 4; s = s[4:] {
		h ^= mix(uint32(s[0]) | uint32(s[1])<<8 | uint32(s[2])<<16 | uint32(s[3])<<24)
		h = bits.RotateLeft32(h, 13)*5 + 0xe6546b64
	}
	var tail uint32
	for i := range len(s) {
		tail |= uint32(s[i]) << (8 * i)
	}
	h ^= mix(tail) ^ size
	h = (h ^ h>>16) * 0x85ebca6b
	h = (h ^ h>>13) * 0xc2b2ae35
	return h ^ h>>16
}

func (t *Thread) hashed(key Value) Value {
	if key.kind == KindString && key.hash == 0 {
		t.Spend(int(key.bits) / hashedPerStep)
		key.hash = hashString(key.Text())
	}
	return key
}

// home returns where the chain of a hashed key starts. The table must have nodes.
func (t *Table) home(key Value) int32 {
	mask := uint32(len(t.nodes) - 1)
	switch key.kind {
	case KindString:
		return int32(key.hash & mask)
	case KindBoolean:
		return int32(uint32(key.bits) & mask)
	case KindNumber:
		if key.Float() == 0 {
			return 0
		}
		return int32((uint32(key.bits) + uint32(key.bits>>32)) % (mask | 1))
	}
	return int32(key.ID() % (mask | 1))
}

// listIndex returns a key as a positive whole number, or else zero.
func listIndex(key Value) int {
	if f := key.Float(); key.kind == KindNumber && f >= 1 && f <= math.MaxInt32 && f == float64(int(f)) {
		return int(f)
	}
	return 0
}

// findNode returns the index of a hashed key's node, or -1. Nil is no key, though unused nodes hold it.
func (t *Thread) findNode(table *Table, key Value) int32 {
	if len(table.nodes) == 0 || key.IsNil() {
		return -1
	}
	if key.kind == KindNumber { // Whoever runs through a list pays only for items in the array.
		t.Spend(1)
	}
	at := table.home(key)
	for passed := 0; at >= 0; passed++ {
		n := &table.nodes[at]
		if n.key.hash == key.hash && t.RawEqual(n.key, key) {
			break
		}
		if passed%4 == 3 {
			t.Spend(1)
		}
		at = n.next - 1
	}
	return at
}

// find returns the cell of a hashed key, or nil.
func (t *Thread) find(table *Table, key Value) *Value {
	if i := listIndex(key); i > 0 && i <= len(table.array) {
		return &table.array[i-1]
	}
	if at := t.findNode(table, key); at >= 0 {
		return &table.nodes[at].value
	}
	return nil
}

// Get reads a table without metamethods.
func (t *Thread) Get(table *Table, key Value) Value {
	if cell := t.find(table, t.hashed(key)); cell != nil {
		return *cell
	}
	return Nil
}

// Set writes a table without metamethods.
func (t *Thread) Set(table *Table, key, value Value) {
	t.CheckWritable(table)
	*t.cell(table, key) = value
}

// Move sets one item of a list to another, without metamethods.
func (t *Thread) Move(table *Table, from, to int) {
	t.CheckWritable(table)
	if min(from, to) >= 1 && max(from, to) <= len(table.array) {
		table.array[to-1] = table.array[from-1]
	} else {
		t.Set(table, Int(to), t.Get(table, Int(from)))
	}
}

// Replace changes a key of a table that may be frozen.
func (t *Thread) Replace(table *Table, key, value Value) { *t.cell(table, key) = value }

// CheckWritable raises an error if the table is frozen.
func (t *Thread) CheckWritable(table *Table) {
	if table.frozen {
		t.fail("Attempt to modify a readonly table")
	}
}

// cell returns the place for a key's value, and makes one if there is none.
func (t *Thread) cell(table *Table, key Value) *Value {
	key = t.hashed(key)
	if cell := t.find(table, key); cell != nil {
		return cell
	}
	if key.IsNil() {
		t.fail("table index is nil")
	}
	if key.kind == KindNumber && math.IsNaN(key.Float()) {
		t.fail("table index is NaN")
	}
	if cell := t.insert(table, key); cell != nil {
		return cell
	}
	t.rehash(table, key)
	return t.cell(table, key)
}

// insert adds a key, or returns nil if the nodes are full. A node that sits in the
// key's home without belonging there is moved out.
func (t *Thread) insert(table *Table, key Value) *Value {
	if len(table.nodes) == 0 {
		return nil
	}
	nodes, at := table.nodes, table.home(key)
	if !nodes[at].value.IsNil() {
		spare := table.takeFree()
		if spare < 0 {
			return nil
		}
		if before := table.home(nodes[at].key); before == at {
			nodes[spare].next, nodes[at].next = nodes[at].next, spare+1
			at = spare
		} else {
			for ; nodes[before].next != at+1; before = nodes[before].next - 1 {
				t.Spend(1)
			}
			nodes[before].next = spare + 1
			nodes[spare], nodes[at] = nodes[at], node{}
		}
	}
	nodes[at].key = key
	return &nodes[at].value
}

func (t *Table) takeFree() int32 {
	for t.free > 0 {
		t.free--
		if t.nodes[t.free].key.IsNil() {
			return t.free
		}
	}
	return -1
}

// rehash gives the array the largest power of two that would be over half full.
func (t *Thread) rehash(table *Table, added Value) {
	var byBits [maxArrayBits + 1]int
	keys := 0
	count := func(index int) {
		keys++
		if index > 0 && index <= 1<<maxArrayBits {
			byBits[bits.Len(uint(index-1))]++
		}
	}
	count(listIndex(added))
	for i, value := range table.array {
		if !value.IsNil() {
			count(i + 1)
		}
	}
	for i := range table.nodes {
		if n := &table.nodes[i]; !n.value.IsNil() {
			count(listIndex(n.key))
		}
	}
	length, inArray, below := 0, 0, 0
	for power, n := range byBits {
		below += n
		if n > 0 && below > 1<<power/2 {
			length, inArray = 1<<power, below
		}
	}
	t.resize(table, length, keys-inArray)
}

func (t *Thread) resize(table *Table, length, keys int) {
	array, nodes := table.array, table.nodes
	t.Spend(6 + (length+len(array))/4 + len(nodes))
	if length != len(array) {
		t.hold(length * valueBytes)
		table.array = t.scratch.values.take(length)
		copy(table.array, array)
	}
	t.newNodes(table, keys)
	for i := length; i < len(array); i++ {
		if !array[i].IsNil() {
			*t.cell(table, Int(i+1)) = array[i]
		}
	}
	for i := len(nodes) - 1; i >= 0; i-- {
		if n := &nodes[i]; !n.value.IsNil() {
			*t.cell(table, n.key) = n.value
		}
	}
}

// Len is the length operator: some index whose value is not nil while the next one's is.
func (t *Thread) Len(table *Table) int {
	low, high := 0, len(table.array)
	if high == 0 || !table.array[high-1].IsNil() {
		if len(table.nodes) == 0 {
			return high
		}
		for low, high = high, high+1; !t.Get(table, Int(high)).IsNil(); low, high = high, 2*high {
			t.Spend(1)
			if high > math.MaxInt32/2 {
				t.Abort("script took the length of a table whose keys are too sparse")
			}
		}
	}
	t.Spend(bits.Len(uint(high-low)) / 4)
	for high-low > 1 {
		if middle := (low + high) / 2; t.Get(table, Int(middle)).IsNil() {
			high = middle
		} else {
			low = middle
		}
	}
	return low
}

// Next returns the entry after a key, or the first after nil. At the end the key is nil.
func (t *Thread) Next(table *Table, key Value) (Value, Value) {
	if table.frozen {
		t.Abort("script cannot list the contents of a library")
	}
	at := listIndex(key)
	if !key.IsNil() && (at == 0 || at > len(table.array)) {
		found := t.findNode(table, t.hashed(key))
		if found < 0 {
			t.fail("invalid key to 'next'")
		}
		at = len(table.array) + int(found) + 1
	}
	from := at
	for at < len(table.array) && table.array[at].IsNil() {
		at++
	}
	for at >= len(table.array) && at < len(table.array)+len(table.nodes) && table.nodes[at-len(table.array)].value.IsNil() {
		at++
	}
	t.Spend(1 + (at-from)/8)
	if at < len(table.array) {
		return Int(at + 1), table.array[at]
	}
	at -= len(table.array)
	if at < len(table.nodes) {
		return table.nodes[at].key, table.nodes[at].value
	}
	return Nil, Nil
}
