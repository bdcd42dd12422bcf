package backup

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"sort"

	"github.com/zeebo/xxh3"
)

// A keySet has a source's keys by their hashes. The first bits of a hash choose a bin, which is a list of blocks. Few
// blocks stay in memory, and one bin at a time is sorted there, so beyond keptBlocks a key takes a quarter of a byte.

const (
	binBits       = 10
	blockListings = 256
	// A listing takes listingBytes in a block: the hash, and then the line.
	listingBytes = 24
)

// keptBlocks have about a million keys in 24 MiB. Tests lower it.
var keptBlocks = 4096

// listing says where a key stands in a file.
type listing struct {
	hash xxh3.Uint128
	line int
}

func (l listing) appendTo(block []byte) []byte {
	order := binary.BigEndian
	return order.AppendUint64(order.AppendUint64(order.AppendUint64(block, l.hash.Hi), l.hash.Lo), uint64(l.line))
}

func listingAt(block []byte) listing {
	order := binary.BigEndian
	return listing{xxh3.Uint128{Hi: order.Uint64(block), Lo: order.Uint64(block[8:])}, int(order.Uint64(block[16:]))}
}

func compareHashes(a, b xxh3.Uint128) int {
	if a.Hi != b.Hi {
		return cmp.Compare(a.Hi, b.Hi)
	}
	return cmp.Compare(a.Lo, b.Lo)
}

func (l listing) compare(hash xxh3.Uint128) int { return compareHashes(l.hash, hash) }

// keySet takes all its keys, is sorted, and can then be asked from any goroutine. The zero value is empty. It must be closed.
type keySet struct {
	bins [1 << binBits][]block
	// count is that of the keys, with their repeats.
	count int64
	// file has those of the filled blocks that are not in memory.
	file   *os.File
	filled int
}

type block struct {
	// data is nil if it is in the file, at that offset.
	data   []byte
	offset int64
	// last is its greatest hash, once the set is sorted.
	last xxh3.Uint128
}

func binOf(hash xxh3.Uint128) uint64 { return hash.Hi >> (64 - binBits) }

func (s *keySet) add(key string, line int) {
	hash := xxh3.HashString128(key)
	bin := &s.bins[binOf(hash)]
	if len(*bin) == 0 {
		*bin = []block{{}}
	}
	open := &(*bin)[len(*bin)-1]
	if len(open.data) == blockListings*listingBytes {
		*bin = append(*bin, block{data: s.spill(open)})
		open = &(*bin)[len(*bin)-1]
	}
	open.data, s.count = listing{hash, line}.appendTo(open.data), s.count+1
}

// spill moves a full block to the file, and returns room for another. Where TMPDIR takes nothing, it stays in memory.
func (s *keySet) spill(b *block) (room []byte) {
	if s.filled++; s.filled == keptBlocks {
		s.file, _ = unnamedFile()
	}
	b.offset = int64((s.filled - keptBlocks) * len(b.data))
	if _, err := s.file.WriteAt(b.data, b.offset); err != nil { // as it does without a file
		return make([]byte, 0, len(b.data))
	}
	room, b.data = b.data[:0], nil
	return room
}

// load returns a block's data, for which it may use the room.
func (s *keySet) load(b *block, room []byte) ([]byte, error) {
	if b.data != nil {
		return b.data, nil
	}
	if _, err := s.file.ReadAt(room, b.offset); err != nil {
		return nil, fmt.Errorf("the list of keys in TMPDIR: %w", err)
	}
	return room, nil
}

func (s *keySet) appendBin(all []listing, bin []block, room []byte) ([]listing, error) {
	for i := range bin {
		data, err := s.load(&bin[i], room)
		if err != nil {
			return nil, err
		}
		for ; len(data) > 0; data = data[listingBytes:] {
			all = append(all, listingAt(data))
		}
	}
	return all, nil
}

// repeat is two lines that have one key.
type repeat struct{ first, again int }

// sort returns the repeat that ends first, which is zero if there is none.
func (s *keySet) sort() (earliest repeat, err error) {
	var all []listing
	room := make([]byte, blockListings*listingBytes)
	for _, bin := range &s.bins {
		if all, err = s.appendBin(all[:0], bin, room); err != nil {
			return repeat{}, err
		}
		slices.SortFunc(all, func(a, b listing) int { return cmp.Or(compareHashes(a.hash, b.hash), a.line-b.line) })
		for i := 1; i < len(all); i++ {
			if all[i].hash == all[i-1].hash && (earliest.again == 0 || all[i].line < earliest.again) {
				earliest = repeat{all[i-1].line, all[i].line}
			}
		}
		s.store(bin, all, room)
	}
	return earliest, nil
}

// store writes a bin's listings over its blocks.
func (s *keySet) store(bin []block, all []listing, room []byte) {
	for i := range bin {
		b, listings := &bin[i], all[i*blockListings:min((i+1)*blockListings, len(all))]
		data := room[:0]
		for _, l := range listings {
			data, b.last = l.appendTo(data), l.hash
		}
		if b.data != nil {
			copy(b.data, data)
		} else if _, err := s.file.WriteAt(data, b.offset); err != nil {
			b.data = bytes.Clone(data)
		}
	}
}

// finder returns a function that looks keys up. It is for one goroutine.
func (s *keySet) finder() func(key string) (_ listing, has bool, _ error) {
	room := make([]byte, blockListings*listingBytes)
	return func(key string) (listing, bool, error) {
		hash := xxh3.HashString128(key)
		bin := s.bins[binOf(hash)]
		i, _ := slices.BinarySearchFunc(bin, hash, func(b block, hash xxh3.Uint128) int { return compareHashes(b.last, hash) })
		if i == len(bin) {
			return listing{}, false, nil
		}
		data, err := s.load(&bin[i], room)
		if err != nil {
			return listing{}, false, err
		}
		i, has := sort.Find(len(data)/listingBytes, func(i int) int { return compareHashes(hash, listingAt(data[i*listingBytes:]).hash) })
		return listingAt(data[i*listingBytes:]), has, nil
	}
}

// covers reports whether the set has all of another's keys. Both must be sorted.
func (s *keySet) covers(other *keySet) (_ bool, err error) {
	var own, wanted []listing
	room := make([]byte, blockListings*listingBytes)
	for bin := range s.bins {
		if own, err = s.appendBin(own[:0], s.bins[bin], room); err != nil {
			return false, err
		}
		if wanted, err = other.appendBin(wanted[:0], other.bins[bin], room); err != nil {
			return false, err
		}
		for _, l := range wanted {
			if _, has := slices.BinarySearchFunc(own, l.hash, listing.compare); !has {
				return false, nil
			}
		}
	}
	return true, nil
}

func (s *keySet) close() { _ = s.file.Close() } // It may be nil, and nothing in it is wanted.
