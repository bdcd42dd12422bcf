package collection

import (
	"crypto/sha256"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/op"
)

// A crowd is the members of one hash, if they do not fit in a page. The hash has no secret, so anyone can make one.
// A scan goes through it in the order of their digests. That order is not stored, so each page looks at the whole crowd.

const (
	// mostUnparted leaves room in a reply for its cursor.
	mostUnparted = op.MaxReply - 256
	// A score takes at most scoreText more in a reply than it does stored.
	scoreText = 24
)

type crowded struct {
	element
	digest digest
}

// crowdFrom is pageFrom within a crowd.
func (c *Collection) crowdFrom(at scanCursor, patternBytes int) (page []element, next scanCursor) {
	next.hash = (at.hash + 1) % tailHash
	var lowest []crowded
	added := 0
	trim := func() {
		slices.SortFunc(lowest, func(a, b crowded) int { return a.digest.compare(b.digest) })
		if count, end := c.endOfPage(lowest, patternBytes); count < len(lowest) {
			lowest, next = lowest[:count], scanCursor{hash: at.hash, from: end}
		}
		added = 0
	}
	c.byHash(at.hash, func(e element) bool {
		if placeOf(e.member) != at.hash {
			return false
		}
		c.spend(len(e.member)+sha256.BlockSize, time.Nanosecond)
		if d := digest(sha256.Sum256(e.member)); d.compare(at.from) >= 0 && (next.hash != at.hash || d.compare(next.from) < 0) {
			if lowest, added = append(lowest, crowded{e, d}), added+e.size(); added > scanBytes {
				trim()
			}
		}
		return true
	})
	trim()
	for _, m := range lowest {
		page = append(page, m.element)
	}
	return page, next
}

// endOfPage returns how many of some sorted members a page takes, and where the next starts. Not every client
// can hold a long cursor, so it parts those of the same fine bits only if no reply would hold them.
func (c *Collection) endOfPage(sorted []crowded, patternBytes int) (count int, end digest) {
	size, replied := 0, 0
	for i, m := range sorted {
		size, replied = size+m.size(), replied+c.repliedSize(m.element)
		switch fine := m.digest.fine(); {
		case fine != sorted[0].digest.fine() && overflows(size, patternBytes):
			return slices.IndexFunc(sorted, func(m crowded) bool { return m.digest.fine() == fine }), leastWith(fine)
		case replied > mostUnparted:
			return i, m.digest
		}
	}
	return len(sorted), end
}

// repliedSize bounds what an element takes in a reply.
func (c *Collection) repliedSize(e element) int {
	switch {
	case c.width() == 1:
		return e.size() - len(e.value)
	case c.kind == op.SortedSet:
		return e.size() + scoreText
	}
	return e.size()
}
