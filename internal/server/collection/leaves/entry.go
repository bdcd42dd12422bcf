package leaves

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/wire"
)

// An entry is a key and a value, each as wire.AppendBytes writes it.

// entryAt returns the entry at an offset, and where it ends.
func entryAt(entries []byte, at int) (key, value []byte, end int) {
	if middle := at + 1 + int(entries[at]); middle < len(entries) && entries[at]|entries[middle] < 0x80 {
		end = middle + 1 + int(entries[middle])
		return entries[at+1 : middle], entries[middle+1 : end], end
	}
	r := wire.NewReader(entries[at:])
	key, value = r.Bytes(), r.Bytes()
	return key, value, len(entries) - r.Len()
}

func firstKey(entries []byte) []byte {
	r := wire.NewReader(entries)
	return r.Bytes()
}

// skip returns where so many entries end that begin at an offset.
func skip(entries []byte, at, count int) int {
	for range count {
		_, _, at = entryAt(entries, at)
	}
	return at
}

// prefixOf returns a number by which keys sort, unless it is the same for both.
func prefixOf(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var prefix uint64
	for i, b := range key {
		prefix |= uint64(b) << (56 - 8*i)
	}
	return prefix
}
