// Package serials maps the hashes of a collection's members to the serial numbers under which they are stored.
// It keeps the hashes in order, for scans. So no choice of members can make it slow either.
package serials

import (
	"iter"
	"slices"
	"sort"

	"github.com/regrid/regrid/internal/prefetch"
)

// Index has at most one serial number for a hash, which is never zero.
type Index struct {
	segments [1 << (32 - lowBits)]segment
	count    int
}

// lowBits is what is left of a hash once it has chosen a segment. One of those fits in the processor's cache.
const lowBits = 26

// segment is sorted runs, each with the hashes from its start up to the next. Only the first, whose start does not count, may be empty.
type segment struct {
	starts []uint32
	runs   [][]pair
}

// runPairs bounds a run, and so what a change has to move.
const runPairs = 64

// pair is a hash above a serial number.
type pair uint64

func pairOf(hash, serial uint32) pair { return pair(hash)<<32 | pair(serial) }
func (p pair) hash() uint32           { return uint32(p >> 32) }

// New returns an index of about so many hashes and their serial numbers.
func New(expected int, pairs iter.Seq2[uint32, uint32]) *Index {
	x := new(Index)
	var lists [len(x.segments)][]pair
	for k := range lists {
		lists[k] = make([]pair, 0, expected/len(lists)*17/16)
	}
	for hash, serial := range pairs {
		lists[hash>>lowBits] = append(lists[hash>>lowBits], pairOf(hash, serial))
	}
	var spare []pair
	for k, list := range lists {
		spare, x.count = sortPairs(list, spare), x.count+len(list)
		s := &x.segments[k]
		for run := range slices.Chunk(list, runPairs) {
			s.starts, s.runs = append(s.starts, run[0].hash()), append(s.runs, run)
		}
		if len(list) == 0 {
			s.starts, s.runs = make([]uint32, 1), make([][]pair, 1)
		}
	}
	return x
}

// sortPairs sorts those of a segment, and returns its spare room. It goes by radix, since a new owner sorts a million within a step.
func sortPairs(list, spare []pair) []pair {
	const digitBits, few = 9, 256
	if len(list) < few {
		slices.Sort(list)
		return spare
	}
	spare = append(spare[:0], list...)
	from, to := spare, list // Three passes end in the list.
	for shift := 32; shift < 32+lowBits; shift += digitBits {
		var starts [1 << digitBits]int32
		for _, p := range from {
			starts[p>>shift%pair(len(starts))]++
		}
		for digit, sum := 0, int32(0); digit < len(starts); digit++ {
			starts[digit], sum = sum, sum+starts[digit]
		}
		for _, p := range from {
			next := &starts[p>>shift%pair(len(starts))]
			to[*next] = p
			*next++
		}
		from, to = to, from
	}
	return spare
}

// Bytes returns about the memory that an index takes. It may be nil.
func (x *Index) Bytes() int64 {
	const empty, each = 5 << 10, 14
	if x == nil {
		return 0
	}
	return empty + each*int64(x.count)
}

// seek returns where a hash is, or would go: place i of a segment's run k.
func (x *Index) seek(hash uint32) (s *segment, k, i int) {
	s = &x.segments[hash>>lowBits]
	k = sort.Search(len(s.starts)-1, func(k int) bool { return s.starts[k+1] > hash })
	prefetch.Slice(s.runs[k])
	i, _ = slices.BinarySearch(s.runs[k], pairOf(hash, 0))
	return s, k, i
}

// Get returns a hash's serial number, or zero.
func (x *Index) Get(hash uint32) uint32 {
	if s, k, i := x.seek(hash); i < len(s.runs[k]) && s.runs[k][i].hash() == hash {
		return uint32(s.runs[k][i])
	}
	return 0
}

// Add takes a hash that the index does not have.
func (x *Index) Add(hash, serial uint32) {
	s, k, i := x.seek(hash)
	if run := s.runs[k]; len(run) == runPairs {
		upper := append(make([]pair, 0, runPairs), run[runPairs/2:]...)
		s.runs[k] = run[:runPairs/2]
		s.starts, s.runs = slices.Insert(s.starts, k+1, upper[0].hash()), slices.Insert(s.runs, k+1, upper)
		_, k, i = x.seek(hash)
	}
	s.runs[k] = slices.Insert(s.runs[k], i, pairOf(hash, serial))
	x.count++
}

// Remove takes out a hash that the index has. A run that is empty or short then joins the one before.
func (x *Index) Remove(hash uint32) {
	s, k, i := x.seek(hash)
	s.runs[k] = slices.Delete(s.runs[k], i, i+1)
	if x.count--; k > 0 && len(s.runs[k-1])+len(s.runs[k]) <= max(runPairs/2, len(s.runs[k-1])) {
		s.runs[k-1] = append(s.runs[k-1], s.runs[k]...)
		s.starts, s.runs = slices.Delete(s.starts, k, k+1), slices.Delete(s.runs, k, k+1)
	}
}

// Next returns the first hash from one on, and its serial number, which is zero if there is none.
func (x *Index) Next(from uint32) (hash, serial uint32) {
	for more := true; more; more = from != 0 {
		s, k, i := x.seek(from)
		if i == len(s.runs[k]) {
			k, i = k+1, 0
		}
		if k < len(s.runs) {
			return s.runs[k][i].hash(), uint32(s.runs[k][i])
		}
		from = (from>>lowBits + 1) << lowBits
	}
	return 0, 0
}
