package table

import (
	"math"
	"math/bits"
	"sort"
	"unsafe"

	"github.com/regrid/regrid/internal/server/table/arena"
)

// link is an entry of the index: a key's position, then its record's cell.
type link uint64

// gap is no link. It sorts after all of them.
const gap link = math.MaxUint64

func linkTo(at Position, ref arena.Ref) link { return link(at)<<32 | link(ref) }
func (l link) position() Position            { return Position(l >> 32) }
func (l link) ref() arena.Ref                { return arena.Ref(l) }

// before is 1 if l sorts before m, and otherwise 0, without a branch.
func (l link) before(m link) int {
	_, borrow := bits.Sub64(uint64(l), uint64(m), 0)
	return int(borrow)
}

// bucket is the index of a range of positions: a hash table with linear probing, whose
// links are kept in order. A link is at its home, which rises with its position, or
// after it with no gap between. So a lookup reads a line or two, and a walk needs no
// sorting. A bucket is small, so rebuilding one takes microseconds however large its
// slot is. It fills one cache line.
type bucket struct {
	// first and length are the links, in cell ref. The last is always a gap.
	first  *link
	length uint32
	ref    arena.Ref
	// The positions are from <= p <= last, and scale turns them into homes.
	from, last uint32
	scale      uint64
	digest     Digest
	// The bucket is rebuilt when count, which includes tombstones, passes limit.
	count, limit int32
	// newest is no lower than the rank of any record's ballot.
	newest rank
}

// window is how many links a lookup reads without a branch. So many follow the last home.
const window = 8

// noLinks serves every empty bucket, and is never written.
var noLinks = [window]link{gap, gap, gap, gap, gap, gap, gap, gap}

func emptyBucket(from, to Position) bucket {
	return bucket{first: &noLinks[0], length: window, from: uint32(from), last: uint32(to - 1)}
}

func (b *bucket) start() Position { return Position(b.from) }
func (b *bucket) end() Position   { return Position(b.last) + 1 }
func (b *bucket) links() []link   { return unsafe.Slice(b.first, b.length) }

// at returns the link at an index that seek has given, or at one up to the next gap.
func (b *bucket) at(i int) *link {
	return (*link)(unsafe.Add(unsafe.Pointer(b.first), uintptr(i)*unsafe.Sizeof(gap)))
}

func (b *bucket) covers(at Position) bool { return uint32(at)-b.from <= b.last-b.from }
func (b *bucket) home(at Position) int    { return int(uint64(uint32(at)-b.from) * b.scale >> 32) }

// windowAt returns the links from a home on. It needs no check of bounds, since a whole window follows the last home.
func (b *bucket) windowAt(home int) *[window]link {
	return (*[window]link)(unsafe.Pointer(b.at(home)))
}

// seek returns where the links at a position begin, or would.
func (b *bucket) seek(at Position) int {
	home, least := b.home(at), linkTo(at, 0)
	near := b.windowAt(home)
	i := 4 * near[3].before(least)
	i += 2 * near[(i+1)&(window-1)].before(least)
	i += near[i&(window-1)].before(least)
	if near[i&(window-1)] < least {
		return b.seekFar(home+window, least)
	}
	return home + i
}

// seekFar is for long runs, as when keys arrive in order of position. Every link beyond
// the run's end is later too, so the search can take long steps.
func (b *bucket) seekFar(from int, least link) int {
	links, step := b.links(), window
	for from+step < len(links) && links[from+step-1] < least {
		from, step = from+step, 2*step
	}
	return from + sort.Search(min(step, len(links)-from), func(i int) bool { return links[from+i] >= least })
}

// insert puts a link at i, which is where it belongs, unless the bucket must be rebuilt for it.
func (b *bucket) insert(i int, l link) bool {
	if b.count >= b.limit {
		return false
	}
	links, end := b.links(), i
	for links[end] != gap {
		end++
	}
	if end == len(links)-1 {
		return false
	}
	copy(links[i+1:end+1], links[i:end])
	links[i] = l
	b.count++
	return true
}

// remove takes out the link at i, and moves those after it toward their homes.
func (b *bucket) remove(a *arena.Arena, i int) {
	if b.count == 1 {
		b.free(a)
		return
	}
	links := b.links()
	for ; links[i+1] != gap && b.home(links[i+1].position()) <= i; i++ {
		links[i] = links[i+1]
	}
	links[i] = gap
	b.count--
}

// sparse reports whether the bucket is under half full.
func (b *bucket) sparse() bool { return b.count < b.limit*8/13-1 }

// squeeze copies the links of src to dst, which is no shorter, and returns them.
func squeeze(dst, src []link) []link {
	count := 0
	for _, l := range src {
		dst[count] = l
		count += l.before(gap)
	}
	return dst[:count]
}

// rebuild gives the bucket just the given links, which are in order and not in its own
// cell. It is then four sevenths full, and grows again at thirteen sixteenths.
func (b *bucket) rebuild(a *arena.Arena, all []link) {
	b.free(a)
	if len(all) == 0 {
		return
	}
	homes := len(all)*7/4 + 3
	b.count, b.limit = int32(len(all)), int32(homes*13/16)
	b.scale = uint64(homes) << 32 / uint64(b.end()-b.start())
	end := 0
	for _, l := range all {
		end = max(end, b.home(l.position())) + 1
	}
	// Links that crowd the end of the range run on past the homes, and get as much room again.
	length := homes + 2*max(end-homes, 0) + window
	b.length = uint32(length)
	b.place(a, a.Alloc(length*int(unsafe.Sizeof(gap))))
	links := b.links()
	for i := range links {
		links[i] = gap
	}
	next := 0
	for _, l := range all {
		next = max(next, b.home(l.position()))
		links[next] = l
		next++
	}
}

func (b *bucket) place(a *arena.Arena, ref arena.Ref) {
	b.ref, b.first = ref, (*link)(unsafe.Pointer(&a.Cell(ref)[0]))
}

// free leaves the bucket without links. Its digest stays.
func (b *bucket) free(a *arena.Arena) {
	if b.count > 0 {
		a.Free(b.ref)
	}
	b.first, b.length, b.scale, b.count, b.limit = &noLinks[0], window, 0, 0, 0
}
