package collection

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/collection/serials"
)

// In the order of their hashes, each new member of a large hash or set would rewrite another leaf. So such a collection
// has a tail, in which members lie in the order of their arrival, and a round's new ones share a leaf. No two of those have one hash.
// The owner finds them by an index, which it makes at the first search. See journal/large-collections.md.

const (
	// tailHash takes the place of a hash in the tail's keys, and a serial number follows it. No other key of that collection has it.
	tailHash    = math.MaxUint32
	serialBytes = 4
	// A member with that hash counts as having lastPlace.
	lastPlace = tailHash - 1
	// New members go to a tail while the collection has so many leaves.
	leavesBeforeTail = 32
	// maxTail bounds the index that a new owner must make. Further members go by their hashes.
	maxTail   = 1 << 20
	indexWork = 40 * time.Nanosecond
)

// tail is the root's part. It is zero until one has begun.
type tail struct {
	begun bool
	count int
	// latest is the last serial number that was given. They start again at 1 once the tail is empty.
	latest uint32
}

// reindexing is a change of the index that can be undone. Without a serial number, it has let go of an index.
type reindexing struct {
	hash, serial uint32
	added        bool
	dropped      *serials.Index
}

// hashed returns the number of entries before the tail.
func (c *Collection) hashed() int { return c.entries.Len() - c.tail.count }

func (c *Collection) inTail(key []byte) bool {
	return c.tail.begun && binary.BigEndian.Uint32(key) == tailHash
}

func serialOf(key []byte) uint32 { return binary.BigEndian.Uint32(key[hashBytes:]) }

func readTailKey(key []byte) (hash, serial uint32) {
	return placeOf(key[hashBytes+serialBytes:]), serialOf(key)
}

// tailKey is like hashKey.
func (c *Collection) tailKey(serial uint32, member []byte) []byte {
	c.key = append(binary.BigEndian.AppendUint32(c.hashKey(tailHash, nil), serial), member...)
	return c.key
}

// tailIndex makes it if need be.
func (c *Collection) tailIndex() *serials.Index {
	if c.entries.Serials == nil {
		work := c.entries.Work
		c.entries.Serials = serials.New(c.tail.count, func(yield func(hash, serial uint32) bool) {
			c.entries.Ascend(c.hashed(), c.entries.Len(), func(key, _ []byte) bool { return yield(readTailKey(key)) })
		})
		c.entries.Work, c.indexing = work, c.indexing+time.Duration(c.tail.count)*indexWork
	}
	return c.entries.Serials
}

// TakeIndexing is TakeWork for what an owner does only once. That is no command's own work.
func (c *Collection) TakeIndexing() (work time.Duration) {
	work, c.indexing = c.indexing, 0
	return work
}

func (c *Collection) findInTail(s *sought) bool {
	if c.tail.count == 0 {
		return false
	}
	serial := c.tailIndex().Get(s.hash)
	if s.hashInTail = serial != 0; s.hashInTail {
		s.place = c.entries.Find(c.tailKey(serial, s.member))
	}
	return s.place.Found
}

// byHash visits the members in the order of placeOf, from one on, while visit returns true. That order is
// the same however the collection was built.
func (c *Collection) byHash(from uint32, visit func(element) bool) {
	var next, serial uint32
	if c.tail.count > 0 {
		next, serial = c.tailIndex().Next(from)
	}
	more := true
	visitTailUpTo := func(hash uint32) {
		for ; more && serial != 0 && next <= hash; next, serial = c.tailIndex().Next(next + 1) {
			more = visit(c.decode(c.entries.Ceiling(c.tailKey(serial, nil))))
		}
	}
	c.walk(c.entries.Rank(c.hashKey(from, nil)), c.hashed(), false, func(e element) bool {
		if serial != 0 {
			visitTailUpTo(placeOf(e.member))
		}
		more = more && visit(e)
		return more
	})
	visitTailUpTo(lastPlace)
}

// goesToTail is for a new member of a hash or a set, whose search has just ended.
func (c *Collection) goesToTail(s *sought) bool {
	switch {
	case c.restoring && c.tail.count == 0 && c.entries.IsEnd(s.place): // So a collection keeps the order of its pages.
		return false
	case !c.restoring && c.entries.Leaves() < leavesBeforeTail:
		return false
	case c.tail.begun:
		return !s.hashInTail && c.tail.count < maxTail && c.tail.latest < math.MaxUint32
	case c.before8:
		return false
	}
	last, _ := c.entryAt(c.entries.Len() - 1)
	return !bytes.HasPrefix(last, binary.BigEndian.AppendUint32(make([]byte, 0, hashBytes), tailHash))
}

func (c *Collection) addToTail(s *sought, value []byte) {
	index := c.tailIndex()
	c.tail = tail{true, c.tail.count + 1, c.tail.latest + 1}
	c.entries.Append(c.tailKey(c.tail.latest, s.member), value)
	r := reindexing{hash: min(s.hash, lastPlace), serial: c.tail.latest, added: true}
	index.Add(r.hash, r.serial)
	c.reindexed = append(c.reindexed, r)
}

// leave precedes the removal of an entry. If that is in the tail, the index must have been made.
func (c *Collection) leave(key []byte) {
	if !c.inTail(key) {
		return
	}
	hash, serial := readTailKey(key)
	c.entries.Serials.Remove(hash)
	c.reindexed = append(c.reindexed, reindexing{hash: hash, serial: serial})
	if c.tail.count--; c.tail.count == 0 {
		c.tail.latest = 0
	}
}

// dropIndex precedes the clearing of all entries.
func (c *Collection) dropIndex() {
	c.reindexed = append(c.reindexed, reindexing{dropped: c.entries.Serials})
	c.entries.Serials = nil
}

// undoIndex returns the index as it was before all but so many changes.
func (c *Collection) undoIndex(kept int) *serials.Index {
	index := c.entries.Serials
	for _, r := range slices.Backward(c.reindexed[kept:]) {
		switch {
		case r.serial == 0:
			index = r.dropped
		case r.added:
			index.Remove(r.hash)
		default:
			index.Add(r.hash, r.serial)
		}
	}
	c.keepReindexed(kept)
	return index
}

func (c *Collection) keepReindexed(count int) {
	c.reindexed = slices.Delete(c.reindexed, count, len(c.reindexed))
}
