package collection

import (
	"bytes"
	"encoding/binary"

	"github.com/regrid/regrid/internal/wire"
)

// A sorted set's index is a second entry for each member, by which its name finds its score.
// Most sorted sets are small, and do without: to go through their members costs less than to store each twice.

// A sorted set gets an index above indexedSize, and loses it at a quarter of that.
const indexedSize = 2 << 10

func (c *Collection) scoreKey(score, member []byte) []byte {
	c.key = append(append(c.key[:0], score...), member...)
	return c.key
}

// findUnindexed gives a place that only tells whether the member was found.
func (c *Collection) findUnindexed(member []byte) (s sought) {
	s.member = member
	c.entries.Ascend(0, c.entries.Len(), func(key, _ []byte) bool {
		if s.place.Found = bytes.Equal(key[scoreBytes:], member); s.place.Found {
			s.value = key[:scoreBytes]
		}
		return !s.place.Found
	})
	return s
}

func (c *Collection) putScore(s *sought, score []byte) {
	var old [scoreBytes]byte
	copy(old[:], s.value)
	if c.indexed {
		c.entries.Put(s.place, c.key, score)
	}
	if s.place.Found {
		c.entries.Delete(c.entries.Find(c.scoreKey(old[:], s.member)))
	}
	c.putEntry(c.scoreKey(score, s.member), nil)
	if !c.indexed && c.size > indexedSize {
		c.buildIndex()
	}
}

func (c *Collection) removeScored(s *sought) {
	byScore := c.scoreKey(s.value, s.member)
	if c.indexed {
		c.entries.Delete(s.place)
	}
	c.entries.Delete(c.entries.Find(byScore))
}

// copiedKeys returns those of some ranks, in a copy that outlasts changes.
func (c *Collection) copiedKeys(from, to int) wire.Reader {
	c.value = c.appendKeys(c.value[:0], from, to)
	return wire.NewReader(c.value)
}

func (c *Collection) appendKeys(dst []byte, from, to int) []byte {
	c.entries.Ascend(from, to, func(key, _ []byte) bool {
		dst = wire.AppendBytes(dst, key)
		return true
	})
	return dst
}

func (c *Collection) buildIndex() {
	for keys := c.copiedKeys(0, c.length()); keys.Len() > 0; {
		e := c.decode(keys.Bytes(), nil)
		c.putEntry(c.hashKey(c.hashOf(e.member), e.member), e.value)
	}
	c.indexed = true
}

func (c *Collection) dropIndexIfSmall() {
	if c.indexed && c.size <= indexedSize/4 {
		c.entries.Cut(c.length(), c.entries.Len())
		c.indexed = false
	}
}

// unindex takes the members of some ranks out of the index.
func (c *Collection) unindex(from, to int) {
	if !c.worthAPass(to - from) {
		for keys := c.copiedKeys(from, to); keys.Len() > 0 && c.entries.Rewritten <= c.mostRewritten(); {
			c.entries.Delete(c.find(keys.Bytes()[scoreBytes:]).place)
		}
		return
	}
	first, _ := c.entryAt(from)
	last, _ := c.entryAt(to - 1)
	first, last = bytes.Clone(first), bytes.Clone(last)
	lowest, highest := binary.BigEndian.Uint64(first), binary.BigEndian.Uint64(last)
	c.entries.DeleteFunc(c.length(), c.entries.Len(), c.mostRewritten(), func(key, score []byte) bool {
		if order := binary.BigEndian.Uint64(score); order < lowest || order > highest {
			return false
		}
		key = c.scoreKey(score, c.decode(key, score).member)
		return bytes.Compare(first, key) <= 0 && bytes.Compare(key, last) <= 0
	})
}
