package leaves

import (
	"slices"
	"sort"
	"unsafe"

	"github.com/regrid/regrid/internal/server/collection/serials"
	"github.com/regrid/regrid/internal/server/table"
)

// Directory lists a map's leaves in order. Only an owner has one, and may keep it from one
// Open to the next for as long as no one else changes the parts. The zero value is ready.
type Directory struct {
	// Only a sole shelf may be empty. near is the one that was used last.
	shelves []shelf
	near    int
	length  int
	// sealed is unset while it describes a working copy, which may be abandoned.
	sealed bool
	// Serials is the caller's to keep up. It goes whenever the directory is made anew.
	Serials *serials.Index
}

// shelfLeaves bounds a shelf, and so what a new leaf has to move.
const shelfLeaves = 128

// shelf is a run of leaves, of which the first has the index start.
type shelf struct {
	leaves []leaf
	// prefix is that of the first, which spares a search a look at the others.
	prefix uint64
	start  int32
	// count adds up their entries. So many of them have drafts, and none before firstDraft.
	count, drafts, firstDraft int32
}

type leaf struct {
	id table.Ballot
	// prefix is that of its first key, which spares most searches a look at the part.
	prefix      uint64
	count, size int32
	// draft is one more than its place in Map.drafts, or zero if the part with the id is still right.
	draft int32
}

// Bytes returns about the memory that a directory takes without its Serials. It may be nil.
func (d *Directory) Bytes() int64 {
	if d == nil || len(d.shelves) == 0 {
		return 0
	}
	return int64(cap(d.shelves[0].leaves)+(len(d.shelves)-1)*shelfLeaves) * int64(unsafe.Sizeof(leaf{}))
}

// Clone returns a directory for another set of the same parts.
func (d *Directory) Clone() *Directory {
	twin := *d
	twin.shelves, twin.Serials = slices.Clone(d.shelves), nil
	for k := range twin.shelves {
		twin.shelves[k].leaves = slices.Clone(d.shelves[k].leaves)
	}
	return &twin
}

// Leaves returns their number.
func (d *Directory) Leaves() int { return d.length }

// empty keeps the memory of one shelf.
func (d *Directory) empty() {
	if len(d.shelves) != 1 {
		d.shelves = make([]shelf, 1)
	}
	d.shelves[0], d.near, d.length = shelf{leaves: d.shelves[0].leaves[:0]}, 0, 0
}

// tally adds a leaf to the totals, or with sign -1 takes it out.
func (s *shelf) tally(l *leaf, sign int32) {
	s.count, s.drafts = s.count+sign*l.count, s.drafts+sign*min(l.draft, 1)
}

// note follows a change at a place.
func (s *shelf) note(place int) {
	if s.firstDraft = min(s.firstDraft, int32(place)); place == 0 && len(s.leaves) > 0 {
		s.prefix = s.leaves[0].prefix
	}
}

// seek returns the shelf of a leaf, and its place there. The index may be the length.
func (d *Directory) seek(i int) (*shelf, int) {
	s := &d.shelves[d.near]
	if place := i - int(s.start); uint(place) < uint(len(s.leaves)) {
		return s, place
	}
	d.near = sort.Search(len(d.shelves)-1, func(k int) bool { return i < int(d.shelves[k+1].start) })
	s = &d.shelves[d.near]
	return s, i - int(s.start)
}

// at returns a leaf, which only set may change.
func (d *Directory) at(i int) *leaf {
	s, place := d.seek(i)
	return &s.leaves[place]
}

func (d *Directory) set(i int, l leaf) {
	s, place := d.seek(i)
	s.tally(&s.leaves[place], -1)
	s.tally(&l, 1)
	s.leaves[place] = l
	s.note(place)
}

func (d *Directory) insert(i int, l leaf) {
	s, place := d.seek(i)
	if len(s.leaves) == shelfLeaves {
		cut := shelfLeaves / 2
		if i == d.length {
			cut = shelfLeaves
		}
		d.splitShelf(cut)
		s, place = d.seek(i)
	}
	s.leaves = slices.Insert(s.leaves, place, l)
	s.tally(&l, 1)
	s.note(place)
	d.shift(1)
}

// splitShelf leaves so many leaves on the one that was used last.
func (d *Directory) splitShelf(kept int) {
	s := &d.shelves[d.near]
	next := shelf{leaves: append(make([]leaf, 0, shelfLeaves), s.leaves[kept:]...), start: s.start + int32(kept)}
	for i := range next.leaves {
		s.tally(&next.leaves[i], -1)
		next.tally(&next.leaves[i], 1)
	}
	next.note(0)
	s.leaves = s.leaves[:kept]
	d.shelves = slices.Insert(d.shelves, d.near+1, next)
}

// shift follows a change of that one's length.
func (d *Directory) shift(by int) {
	d.length += by
	later := d.shelves[d.near+1:]
	for k := range later {
		later[k].start += int32(by)
	}
}

// remove takes out the leaves from one index up to another.
func (d *Directory) remove(from, to int) {
	if from == to {
		return
	}
	_, place := d.seek(from)
	first := d.near
	for left := to - from; left > 0; d.near, place = d.near+1, 0 {
		s := &d.shelves[d.near]
		end := min(place+left, len(s.leaves))
		for i := place; i < end; i++ {
			s.tally(&s.leaves[i], -1)
		}
		s.leaves, s.start, left = slices.Delete(s.leaves, place, end), int32(from-place), left-(end-place)
		s.note(place)
	}
	d.near--
	if d.shift(from - to); d.length == 0 {
		d.empty()
		return
	}
	end := d.near + 1
	if kept := first + len(slices.DeleteFunc(d.shelves[first:end], func(s shelf) bool { return len(s.leaves) == 0 })); kept < end {
		d.shelves, d.near = slices.Delete(d.shelves, kept, end), 0
	}
}

// before counts the entries that precede a leaf.
func (d *Directory) before(i int) (count int) {
	s, place := d.seek(i)
	for k := range d.shelves[:d.near] {
		count += int(d.shelves[k].count)
	}
	for k := range s.leaves[:place] {
		count += int(s.leaves[k].count)
	}
	return count
}

// holder returns the leaf that has the entry of a rank among so many, and the entry's index there.
func (d *Directory) holder(rank, of int) (i, index int) {
	k := 0
	if rank <= of/2 {
		for index = rank; index >= int(d.shelves[k].count); k++ {
			index -= int(d.shelves[k].count)
		}
	} else {
		for k, index = len(d.shelves), rank-of; index < 0; index += int(d.shelves[k].count) {
			k--
		}
	}
	for leaves := d.shelves[k].leaves; index >= int(leaves[i].count); i++ {
		index -= int(leaves[i].count)
	}
	d.near = k
	return int(d.shelves[k].start) + i, index
}
