package leaves

import (
	"bytes"
	"slices"
	"sort"
	"time"

	"github.com/regrid/regrid/internal/prefetch"
)

// Place is where a key is, or would go. It lasts until the map's next change.
type Place struct {
	Found bool
	Value []byte
	// The entry is a leaf's index-th, and takes its bytes from one offset to another.
	leaf, index, from, to int
}

// Find searches for a key.
func (m *Map) Find(key []byte) (p Place) {
	if m.length == 0 {
		return p
	}
	prefix := prefixOf(key)
	p.leaf = m.leafFor(key, prefix)
	entries := m.entries(p.leaf)
	if len(m.shelves) > 1 {
		prefetch.Slice(entries[:min(len(entries), UsualBytes)])
	}
	for ; p.to < len(entries); p.index++ {
		other, value, end := entryAt(entries, p.from)
		if first := prefixOf(other); first > prefix || first == prefix && bytes.Compare(other, key) >= 0 {
			if first == prefix && bytes.Equal(other, key) {
				p.Found, p.Value, p.to = true, value, end
			}
			break
		}
		p.from, p.to = end, end
	}
	m.Work += searchWork + time.Duration(p.index)*entryWork/4
	return p
}

// Ceiling returns the first entry from a key on. There must be one.
func (m *Map) Ceiling(from []byte) (key, value []byte) {
	p := m.Find(from)
	if p.index == int(m.at(p.leaf).count) {
		p = Place{leaf: p.leaf + 1}
	}
	key, value, _ = entryAt(m.entries(p.leaf), p.from)
	return key, value
}

// IsEnd reports whether a key that was not found would follow all others.
func (m *Map) IsEnd(p Place) bool {
	return m.length == 0 || p.leaf == m.length-1 && p.index == int(m.at(p.leaf).count)
}

// leafFor returns the last leaf that starts no later than a key, or else the first.
func (m *Map) leafFor(key []byte, prefix uint64) int {
	later := func(l *leaf) bool {
		return l.prefix > prefix || l.prefix == prefix && bytes.Compare(firstKey(m.entriesOf(l)), key) > 0
	}
	m.near = sort.Search(len(m.shelves)-1, func(k int) bool {
		next := &m.shelves[k+1]
		return next.prefix > prefix || next.prefix == prefix && later(&next.leaves[0])
	})
	s := &m.shelves[m.near]
	if m.near+1 < len(m.shelves) && prefix > s.prefix { // Hashes are spread evenly, so the search's last steps can be foreseen.
		const reach = 8
		guess := int(float64(len(s.leaves)) * float64(prefix-s.prefix) / float64(m.shelves[m.near+1].prefix-s.prefix))
		from, to := max(guess-reach, 0), min(guess+reach, len(s.leaves))
		around := s.leaves[from:to]
		prefetch.Slice(around)
		if (from == 0 || !later(&around[0])) && (to == len(s.leaves) || later(&around[len(around)-1])) {
			return int(s.start) + from + sort.Search(len(around)-1, func(i int) bool { return later(&around[i+1]) })
		}
	}
	return int(s.start) + sort.Search(len(s.leaves)-1, func(i int) bool { return later(&s.leaves[i+1]) })
}

// Rank returns the number of entries before a key.
func (m *Map) Rank(key []byte) int {
	p := m.Find(key)
	m.Work += time.Duration(m.near + min(p.leaf, shelfLeaves))
	return m.before(p.leaf) + p.index
}

// locate returns the leaf that has the entry of a rank, and the entry's index there.
func (m *Map) locate(rank int) (i, index int) {
	i, index = m.holder(rank, m.count)
	m.Work += searchWork + time.Duration(min(m.near, len(m.shelves)-m.near))
	return i, index
}

// Ascend visits the entries from one rank up to another, while visit returns true.
func (m *Map) Ascend(from, to int, visit func(key, value []byte) bool) {
	if from >= to {
		return
	}
	for i, index := m.locate(from); from < to; i, index = i+1, 0 {
		entries := m.entries(i)
		for at := skip(entries, 0, index); at < len(entries) && from < to; from++ {
			key, value, end := entryAt(entries, at)
			if m.Work += entryWork; !visit(key, value) {
				return
			}
			at = end
		}
	}
}

// Descend visits the same entries as Ascend, the last one first.
func (m *Map) Descend(from, to int, visit func(key, value []byte) bool) {
	if from >= to {
		return
	}
	starts := make([]int, 0, 64)
	i, last := m.locate(to - 1)
	for ; from < to; i, last = i-1, m.count {
		entries := m.entries(i)
		starts = starts[:0]
		for at := 0; at < len(entries) && len(starts) <= last; at = skip(entries, at, 1) {
			starts = append(starts, at)
		}
		for _, at := range slices.Backward(starts[max(len(starts)-(to-from), 0):]) {
			key, value, _ := entryAt(entries, at)
			if m.Work += entryWork; !visit(key, value) {
				return
			}
		}
		to -= len(starts)
	}
}
