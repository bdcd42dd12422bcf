package collection

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection/leaves"
	"github.com/regrid/regrid/internal/wire"
)

// This file says how elements are stored. The entries of each type are:
//
//	hash        hash of the field 4, field -> arrival, value
//	set         hash of the member 4, member -> arrival
//	their tail  tailHash 4, serial number 4, member -> as above; see tail.go
//	sorted set  score 8, member -> nothing
//	            afterScores 2, hash of the member 4, member -> score 8, if it is indexed
//	list        position 8 -> element
//
// Numbers in keys are big-endian, so that they sort. A member's hash is also a scan's cursor.

const (
	hashBytes, scoreBytes = 4, 8
	// afterScores starts no score, since it would be NaN.
	afterScores = "\xff\xff"
	// maxOrdered is the size up to which Valkey's hashes and sets have an order. It promises none, but programs come to rely on it.
	maxOrdered = 512
)

// element is a member with what belongs to it.
type element struct {
	member []byte
	// value is a field's value, or a score as appendScore writes it.
	value []byte
	// arrival rises with each member that is added to a hash or a set, and is zero beyond maxOrdered.
	arrival uint64
}

func (e element) size() int { return len(e.member) + len(e.value) + elementBytes }

func (c *Collection) decode(key, value []byte) element {
	switch {
	case c.kind == op.List:
		return element{member: value}
	case c.kind != op.SortedSet:
		arrival, size := binary.Uvarint(value)
		if c.inTail(key) {
			key = key[serialBytes:]
		}
		return element{key[hashBytes:], value[size:], arrival}
	case len(value) == 0:
		return element{member: key[scoreBytes:], value: key[:scoreBytes]}
	}
	return element{member: key[len(afterScores)+hashBytes:], value: value}
}

func (c *Collection) length() int {
	if c.indexed {
		return c.entries.Len() / 2
	}
	return c.entries.Len()
}

// placeOf returns a member's hash as scans and tails take it.
func placeOf(member []byte) uint32 { return min(uint32(xxh3.Hash(member)), lastPlace) }

// hashOf returns the one under which it is stored.
func (c *Collection) hashOf(member []byte) uint32 {
	if c.tail.begun {
		return placeOf(member)
	}
	return uint32(xxh3.Hash(member))
}

// hashKey returns the key under which a member is found by name. Like scoreKey's, it lasts until the next.
func (c *Collection) hashKey(hash uint32, member []byte) []byte {
	c.key = c.key[:0]
	if c.kind == op.SortedSet {
		c.key = append(c.key, afterScores...)
	}
	c.key = append(binary.BigEndian.AppendUint32(c.key, hash), member...)
	return c.key
}

// sought is the outcome of a search for a member. It lasts until the next search or change.
type sought struct {
	element
	place leaves.Place
	// hashInTail says that some member of the tail has its hash.
	hash       uint32
	hashInTail bool
}

func (c *Collection) find(member []byte) (s sought) {
	if c.kind == op.SortedSet && !c.indexed {
		return c.findUnindexed(member)
	}
	if s.member, s.hash = member, c.hashOf(member); !c.findInTail(&s) {
		s.place = c.entries.Find(c.hashKey(s.hash, member))
	}
	if s.place.Found {
		s.element = c.decode(c.key, s.place.Value)
	}
	s.member = member
	return s
}

// put adds a member, or gives it another value.
func (c *Collection) put(s *sought, value []byte) {
	c.size, c.largest = c.size+len(value)-len(s.value), max(c.largest, element{s.member, value, 0}.size())
	if !s.place.Found {
		c.size += s.size()
	}
	if c.kind == op.SortedSet {
		c.putScore(s, value)
		return
	}
	if !s.place.Found {
		s.arrival = c.nextArrival(c.entries.Len())
	}
	if value = c.withArrival(s.arrival, value); !s.place.Found && c.goesToTail(s) {
		c.addToTail(s, value)
	} else {
		c.entries.Put(s.place, c.key, value)
	}
}

func (c *Collection) putEntry(key, value []byte) { c.entries.Put(c.entries.Find(key), key, value) }

func (c *Collection) nextArrival(members int) uint64 {
	if members >= maxOrdered {
		return 0
	}
	c.arrivals++
	return c.arrivals
}

func (c *Collection) withArrival(arrival uint64, value []byte) []byte {
	c.value = append(binary.AppendUvarint(c.value[:0], arrival), value...)
	return c.value
}

// remove reports whether the member was there. Its bytes must not be the collection's own.
func (c *Collection) remove(member []byte) bool {
	s := c.find(member)
	if !s.place.Found {
		return false
	}
	c.size -= s.size()
	if c.kind == op.SortedSet {
		c.removeScored(&s)
	} else {
		c.leave(c.key)
		c.entries.Delete(s.place)
	}
	return true
}

// cut removes the elements from one rank up to another.
// It goes through those that stay, if they are fewer and not too large.
func (c *Collection) cut(from, to int) error {
	count := to - from
	if count == c.length() {
		c.Clear()
		return nil
	}
	if err := c.mayCut(count); err != nil {
		return err
	}
	if count > c.length()-count {
		switch kept := c.sizeOf(0, from) + c.sizeOf(to, c.length()); {
		case !c.indexed || 2*kept <= maxRewritten:
			c.keepAllBut(from, to, kept)
			return nil
		case count > maxScattered:
			return op.RewritesTooMuch
		}
	}
	if c.size -= c.sizeOf(from, to); c.indexed {
		c.unindex(from, to)
	}
	c.entries.Cut(from, to)
	return nil
}

// keepAllBut builds a sorted set anew from what stays, since to clear it takes no time.
func (c *Collection) keepAllBut(from, to, keptSize int) {
	if c.size = keptSize; !c.indexed {
		c.entries.Cut(from, to)
		return
	}
	c.value = c.appendKeys(c.appendKeys(c.value[:0], 0, from), to, c.length())
	c.entries.Clear()
	c.indexed = false
	for keys := wire.NewReader(c.value); keys.Len() > 0; {
		c.entries.Append(keys.Bytes(), nil)
	}
	c.buildIndex()
}

func (c *Collection) sizeOf(from, to int) (size int) {
	c.walk(from, to, false, func(e element) bool {
		size += e.size()
		return true
	})
	return size
}

// worthAPass reports whether to go through all elements is quicker than so many searches.
func (c *Collection) worthAPass(searches int) bool { return searches > 1 && 32*searches > c.length() }

// walk visits the elements from one rank up to another, while visit returns true.
func (c *Collection) walk(from, to int, backward bool, visit func(element) bool) {
	decode := func(key, value []byte) bool { return visit(c.decode(key, value)) }
	if backward {
		c.entries.Descend(from, to, decode)
	} else {
		c.entries.Ascend(from, to, decode)
	}
}

func (c *Collection) entryAt(rank int) (key, value []byte) {
	c.entries.Ascend(rank, rank+1, func(k, v []byte) bool {
		key, value = k, v
		return false
	})
	return key, value
}

func (c *Collection) at(rank int) element { return c.decode(c.entryAt(rank)) }

// gather returns all elements, by rank. They last until the next change.
func (c *Collection) gather() []element {
	c.gathered = slices.Grow(c.gathered[:0], c.length())
	c.walk(0, c.length(), false, func(e element) bool {
		c.gathered = append(c.gathered, e)
		return true
	})
	return c.gathered
}

// all visits the elements in the order in which Valkey lists them, if it has one.
func (c *Collection) all(visit func(element) bool) {
	if c.kind == op.SortedSet || c.kind == op.List || c.length() > maxOrdered {
		c.walk(0, c.length(), false, visit)
		return
	}
	all := c.gather()
	isText := func(e element) bool {
		_, isNumber := op.ParseInt(e.member)
		return !isNumber
	}
	if c.kind == op.PlainSet && !slices.ContainsFunc(all, isText) {
		for i := range all {
			n, _ := op.ParseInt(all[i].member)
			all[i].arrival = uint64(n) ^ 1<<63
		}
	}
	slices.SortFunc(all, func(a, b element) int { return cmp.Compare(a.arrival, b.arrival) })
	c.spend(len(all), sortWork)
	slices.Values(all)(visit)
}
