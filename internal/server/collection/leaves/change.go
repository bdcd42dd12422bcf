package leaves

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/wire"
)

// Put gives a key a value, at the place that Find has returned for it.
func (m *Map) Put(p Place, key, value []byte) {
	m.entry = wire.AppendBytes(wire.AppendBytes(m.entry[:0], key), value)
	m.size += len(m.entry) - (p.to - p.from)
	added := 0
	if !p.Found {
		m.count, added = m.count+1, 1
		// An entry between two leaves disturbs neither if it is full. So
		// pushes leave full leaves behind, and a large neighbour is not sent again.
		if p.from > 0 && p.from == int(m.at(p.leaf).size) && !m.fits(p.leaf, len(m.entry)) {
			p = Place{leaf: p.leaf + 1}
		}
		if p.from == 0 && !m.fits(p.leaf, len(m.entry)) {
			m.insertLeaf(p.leaf, m.entry, 1)
			return
		}
	}
	m.store(p.leaf, slices.Replace(m.edit(p.leaf), p.from, p.to, m.entry...), int(m.at(p.leaf).count)+added)
	m.split(p.leaf)
}

// fits reports whether there is such a leaf, with room for more bytes.
func (m *Map) fits(i, more int) bool {
	return i >= 0 && i < m.length && int(m.at(i).size)+more <= m.limit()
}

// split halves a leaf until each piece is within the limit, or has one entry.
func (m *Map) split(i int) {
	count := int(m.at(i).count)
	if count == 1 || m.fits(i, 0) {
		return
	}
	entries := m.edit(i)
	kept, at := 1, skip(entries, 0, 1)
	for end := skip(entries, at, 1); at+end < len(entries); end = skip(entries, at, 1) {
		kept, at = kept+1, end
	}
	m.insertLeaf(i+1, entries[at:], count-kept)
	m.store(i, entries[:at], kept)
	m.split(i + 1)
	m.split(i)
}

// Delete removes an entry that Find has found.
func (m *Map) Delete(p Place) {
	m.cutBytes(p.leaf, p.from, p.to, 1)
	m.join(p.leaf)
}

// Cut removes the entries from one rank up to another.
func (m *Map) Cut(from, to int) {
	if from >= to {
		return
	}
	first, index := m.locate(from)
	i, left := first, to-from
	if index > 0 {
		left -= m.cutEntries(i, index, left)
		i++
	}
	end := i
	for ; end < m.length && int(m.at(end).count) <= left; end++ {
		left -= int(m.at(end).count)
	}
	m.removeLeaves(i, end)
	if left > 0 {
		m.cutEntries(i, 0, left)
		m.join(i)
	}
	if index > 0 {
		m.join(first)
	}
}

// Clear removes all leaves, even of a map that is not whole.
func (m *Map) Clear() {
	if len(m.shelves) > 1 {
		m.removeShelves()
	}
	m.removeLeaves(0, m.length)
	m.totals = totals{}
}

// cutEntries removes up to so many from a leaf, and returns their number.
func (m *Map) cutEntries(i, index, most int) int {
	entries, count := m.entries(i), min(most, int(m.at(i).count)-index)
	from := skip(entries, 0, index)
	m.cutBytes(i, from, skip(entries, from, count), count)
	return count
}

func (m *Map) cutBytes(i, from, to, count int) {
	left := int(m.at(i).count) - count
	if left == 0 {
		m.removeLeaves(i, i+1)
		return
	}
	m.count, m.size = m.count-count, m.size-(to-from)
	entries := m.edit(i)
	m.store(i, append(entries[:from], entries[to:]...), left)
}

// join merges a leaf that is at most a quarter full with a neighbour that has room for it.
func (m *Map) join(i int) {
	if i >= m.length || int(m.at(i).size) > m.limit()/4 {
		return
	}
	if size := int(m.at(i).size); m.fits(i-1, size) {
		i--
	} else if !m.fits(i+1, size) {
		return
	}
	m.store(i, append(m.edit(i), m.entries(i+1)...), int(m.at(i).count+m.at(i+1).count))
	whole := m.totals
	m.removeLeaves(i+1, i+2)
	m.totals = whole
}

// DeleteFunc removes those of the entries from one rank up to another for which doomed returns true.
// It takes one pass, where a search for each of many would take far longer. It gives up once Rewritten is over most.
func (m *Map) DeleteFunc(from, to, most int, doomed func(key, value []byte) bool) {
	if from >= to {
		return
	}
	first, index := m.locate(from)
	i := first
	for rank := from - index; rank < to && m.Rewritten <= most; {
		entries, kept, count, passed := m.entries(i), m.entry[:0], int(m.at(i).count), 0
		m.Work += time.Duration(count) * entryWork
		for at := 0; at < len(entries); rank++ {
			key, value, end := entryAt(entries, at)
			if rank >= from && rank < to && doomed(key, value) {
				kept, count, passed = append(kept, entries[passed:at]...), count-1, end
			}
			at = end
		}
		if count == 0 {
			m.removeLeaves(i, i+1)
			continue
		}
		if passed > 0 {
			m.entry = append(kept, entries[passed:]...)
			m.count, m.size = m.count-(int(m.at(i).count)-count), m.size-(len(entries)-len(m.entry))
			m.store(i, append(m.edit(i)[:0], m.entry...), count)
		}
		i++
	}
	for i--; i >= first; i-- {
		m.join(i)
	}
}

// Append is a quicker Put, for a key that follows all others.
func (m *Map) Append(key, value []byte) {
	var end Place
	if last := m.length - 1; last >= 0 {
		end = Place{leaf: last, from: int(m.at(last).size), to: int(m.at(last).size)}
	}
	m.Put(end, key, value)
}
