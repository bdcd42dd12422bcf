package table

import (
	"bytes"
	"slices"
)

// bucket holds the records of a range of key hashes in two blocks without
// pointers, which the garbage collector need not look into. A bucket is small,
// so tidying, splitting or listing one takes microseconds however large its
// slot is.
type bucket struct {
	// from and to bound the hashes: from <= hash < to.
	from, to Position
	// index has one entry for each record, hash<<32 | offset, in hash order.
	index []uint64
	arena []byte
	// unused counts the arena's bytes that no record has.
	unused     int
	tombstones int
	digest     Digest
}

const smallArena = 4 << 10

func entryHash(entry uint64) Position { return Position(entry >> 32) }

func (b *bucket) record(i int) Record { return b.arena[uint32(b.index[i]):] }

// guess is within a cache line or two of a hash's entry, as hashes are spread evenly.
func (b *bucket) guess(hash Position) int {
	return int((hash - b.from) * Position(len(b.index)) / (b.to - b.from))
}

// seek returns the first entry whose hash is at least hash.
func (b *bucket) seek(hash Position) int {
	i := b.guess(hash)
	for i > 0 && entryHash(b.index[i-1]) >= hash {
		i--
	}
	for i < len(b.index) && entryHash(b.index[i]) < hash {
		i++
	}
	return i
}

// find returns the key's entry, or else the place for it and nil.
func (b *bucket) find(hash Position, key []byte) (int, Record) {
	i := b.seek(hash)
	for ; i < len(b.index) && entryHash(b.index[i]) == hash; i++ {
		if r := b.record(i); bytes.Equal(r.Key(), key) {
			return i, r
		}
	}
	return i, nil
}

// place inserts a record of the given size as entry i, and returns it blank.
func (b *bucket) place(i int, hash Position, size int, scratch *[]byte) Record {
	offset := b.allot(size, scratch)
	b.index = slices.Insert(b.index, i, uint64(hash)<<32|offset)
	return b.record(i)
}

// enlarge gives entry i new room of the given size, and returns it blank.
func (b *bucket) enlarge(i, size int, scratch *[]byte) Record {
	offset := b.allot(size, scratch)
	b.unused += b.record(i).size()
	b.index[i] = b.index[i]>>32<<32 | offset
	return b.record(i)
}

func (b *bucket) allot(size int, scratch *[]byte) (offset uint64) {
	if len(b.arena)+size > cap(b.arena) {
		b.repack(size, scratch)
	}
	offset = uint64(len(b.arena))
	b.arena = b.arena[:len(b.arena)+size]
	le.PutUint16(b.arena[offset+atSize:], uint16(size))
	return offset
}

func (b *bucket) remove(i int) {
	b.unused += b.record(i).size()
	b.index = slices.Delete(b.index, i, i+1)
}

// repack closes the gaps in the arena and leaves room for extra bytes. It keeps
// the same memory while that fits well, so that steady traffic makes no garbage.
func (b *bucket) repack(extra int, scratch *[]byte) {
	// One copy in order is quicker than a cache miss for each record.
	old := bucket{index: b.index, arena: append((*scratch)[:0], b.arena...)}
	need := extra
	for i := range old.index {
		need += roomFor(old.record(i).used())
	}
	if have := cap(b.arena); have < need+need/8 || have > 3*need {
		// A small arena doubles, or loading a slot would copy it twenty times.
		b.arena = slices.Grow([]byte(nil), need+max(need/4, min(need, smallArena)))
	}
	b.arena, b.unused, *scratch = b.arena[:0], 0, old.arena
	for i, entry := range b.index {
		r := old.record(i)
		size := roomFor(r.used())
		le.PutUint16(r[atSize:], uint16(size))
		b.index[i] = entry>>32<<32 | uint64(len(b.arena))
		b.arena = append(b.arena, r[:size]...)
	}
}

// absorb appends those of other's records that lie in b's range.
func (b *bucket) absorb(other *bucket, scratch *[]byte) {
	for i, entry := range other.index {
		if hash := entryHash(entry); b.from <= hash && hash < b.to {
			r := other.record(i)
			copy(b.place(len(b.index), hash, r.size(), scratch), r[:r.size()])
			if r.Live() {
				b.digest.add(r.digest())
			} else {
				b.tombstones++
			}
		}
	}
}
