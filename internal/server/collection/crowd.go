package collection

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"
)

// A crowd is the members of one hash, if they do not fit in a page. The hash has no secret, so anyone can make one.
// A scan goes through it in the order of a second hash, which its cursor has above the first. That order is not
// stored, so each page looks at the whole crowd.

// fineBits is the second hash's size. It keeps cursors below 2^53, which any client holds exactly.
const fineBits = 21

func fineHashOf(member []byte) uint64 {
	sum := sha256.Sum256(member)
	return binary.BigEndian.Uint64(sum[:]) >> (64 - fineBits)
}

type crowded struct {
	element
	fine uint64
}

// crowdFrom is pageFrom within a crowd.
func (c *Collection) crowdFrom(cursor uint64, patternBytes int) (page []element, next uint64) {
	hash, from, end := uint32(cursor), cursor>>32, uint64(1<<fineBits)
	var lowest []crowded
	size := 0
	trim := func() {
		slices.SortFunc(lowest, func(a, b crowded) int { return cmp.Compare(a.fine, b.fine) })
		size = 0
		for i, m := range lowest {
			if size += m.size(); overflows(size, patternBytes) && m.fine != lowest[0].fine {
				end = m.fine
				lowest = slices.DeleteFunc(lowest[:i], func(m crowded) bool { return m.fine == end })
				break
			}
		}
		size = 0
	}
	c.walk(c.entries.Rank(c.hashKey(hash, nil)), c.entries.Len(), false, func(e element) bool {
		if hashOf(e.member) != hash {
			return false
		}
		c.spend(len(e.member)+sha256.BlockSize, time.Nanosecond)
		if fine := fineHashOf(e.member); from <= fine && fine < end {
			if lowest, size = append(lowest, crowded{e, fine}), size+e.size(); size > scanBytes {
				trim()
			}
		}
		return true
	})
	trim()
	for _, m := range lowest {
		page = append(page, m.element)
	}
	if end == 1<<fineBits {
		return page, uint64(hash + 1)
	}
	return page, end<<32 | uint64(hash)
}
