package leaves

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/bundle"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// This file makes a directory from the parts. A new owner does so for hundreds of thousands within a step, so it sorts by radix.

// list fills the directory, and reports whether the leaves add up to the totals.
func (m *Map) list(expected int) bool {
	var few [16]leaf
	all, found, retired := slices.Grow(few[:0], min(expected, m.parts.Len())), totals{}, m.retired()
	var copied copiedKeys
	m.parts.Glance(func(part table.Part) {
		if r := wire.NewReader(m.side.leafIn(part.Data)); r.Len() > 0 && !retired[part.ID] {
			count, entries := int(r.Uint32()), r.Rest()
			all = append(all, leaf{id: part.ID, prefix: prefixOf(firstKey(entries)), count: int32(count), size: int32(len(entries))})
			found.count, found.size = found.count+count, found.size+len(entries)
			if expected >= leastByRadix {
				copied.add(firstKey(entries), cap(all))
			}
		}
	})
	var fewRanked [len(few)]ranked
	order := slices.Grow(fewRanked[:0], len(all))
	for i := range all {
		order = append(order, ranked{all[i].prefix, i})
	}
	sortByKey(order, 0, func(i int) []byte {
		if key := copied.nth(i); len(key) > 0 {
			return key
		}
		return firstKey(m.inPart(all[i].id, all[i].size))
	})
	m.empty()
	for i, r := range order {
		m.insert(i, all[r.index])
	}
	m.Work += time.Duration(len(all)) * leafWork
	return found == m.totals
}

// copiedKeys has the short ones among the leaves' first keys side by side. Each would otherwise cost a cache miss for each look.
type copiedKeys struct {
	bytes []byte
	ends  []int32
}

func (c *copiedKeys) add(key []byte, expected int) {
	const longest = 96
	if len(key) > longest {
		key = nil
	}
	if c.ends == nil {
		c.bytes, c.ends = make([]byte, 0, expected*len(key)), make([]int32, 1, expected+1)
	}
	c.bytes = append(c.bytes, key...)
	c.ends = append(c.ends, int32(len(c.bytes)))
}

func (c *copiedKeys) nth(i int) []byte {
	if c.ends == nil {
		return nil
	}
	return c.bytes[c.ends[i]:c.ends[i+1]]
}

// retired returns the leaves that the state has only for the sake of undos.
func (m *Map) retired() (ids map[table.Ballot]bool) {
	m.parts.AscendOthers(table.Ballot{}, func(part table.Part) bool {
		for _, id := range bundle.Retired(part) {
			if ids == nil {
				ids = map[table.Ballot]bool{}
			}
			ids[id] = true
		}
		return true
	})
	return ids
}

// ranked is a key's index, with eight of its bytes.
type ranked struct {
	word  uint64
	index int
}

// leastByRadix is the number of keys from which that is quicker than comparing them.
const leastByRadix = 256

// sortByKey orders keys that agree up to an offset, given their words from there on.
func sortByKey(order []ranked, offset int, keyOf func(int) []byte) {
	if len(order) < leastByRadix {
		slices.SortFunc(order, func(a, b ranked) int { return cmp.Compare(a.word, b.word) })
	} else {
		sortByRadix(order)
	}
	for offset += 8; len(order) > 0; {
		end := 1
		for end < len(order) && order[end].word == order[0].word {
			end++
		}
		if end > 1 {
			breakTie(order[:end], offset, keyOf)
		}
		order = order[end:]
	}
}

func breakTie(tied []ranked, offset int, keyOf func(int) []byte) {
	goesOn := false
	for i := range tied {
		key := keyOf(tied[i].index)
		tied[i].word, goesOn = prefixOf(key[min(offset, len(key)):]), goesOn || len(key) > offset
	}
	if goesOn && offset < 1<<10 {
		sortByKey(tied, offset, keyOf)
	} else {
		slices.SortFunc(tied, func(a, b ranked) int { return bytes.Compare(keyOf(a.index), keyOf(b.index)) })
	}
}

func sortByRadix(order []ranked) {
	from, to := order, make([]ranked, len(order))
	for shift := 0; shift < 64; shift += 8 {
		var starts [256]int
		for _, r := range from {
			starts[byte(r.word>>shift)]++
		}
		if starts[byte(from[0].word>>shift)] == len(from) {
			continue
		}
		for digit, sum := 0, 0; digit < len(starts); digit++ {
			starts[digit], sum = sum, sum+starts[digit]
		}
		for _, r := range from {
			next := &starts[byte(r.word>>shift)]
			to[*next] = r
			*next++
		}
		from, to = to, from
	}
	copy(order, from)
}
