// Package keyslot maps keys to slots exactly as Redis Cluster does, so that
// stock clients work out the same slot as the server.
package keyslot

import "bytes"

// Count is the number of slots.
const Count = 16384

// polynomial is that of CRC-16/XMODEM, which the standard library lacks.
const polynomial = 0x1021

// remainders has that of each byte, followed by none to three zero bytes.
var remainders = makeRemainders()

func makeRemainders() (tables [4][256]uint16) {
	for i := range 256 {
		crc := uint16(i) << 8
		for zeros := range tables {
			for range 8 {
				crc = crc<<1 ^ polynomial*(crc>>15)
			}
			tables[zeros][i] = crc
		}
	}
	return tables
}

// Of returns the slot of key. If the first pair of braces in the key holds
// anything, only that tag is hashed.
func Of(key []byte) uint16 {
	var crc uint16
	// Four lookups at a time do not wait for each other.
	for key = Tag(key); len(key) >= 4; key = key[4:] {
		crc = remainders[3][byte(crc>>8)^key[0]] ^ remainders[2][byte(crc)^key[1]] ^ remainders[1][key[2]] ^ remainders[0][key[3]]
	}
	for _, b := range key {
		crc = crc<<8 ^ remainders[0][byte(crc>>8)^b]
	}
	return crc % Count
}

// Tag returns the part of key that is hashed.
func Tag(key []byte) []byte {
	open := bytes.IndexByte(key, '{')
	if open < 0 {
		return key
	}
	rest := key[open+1:]
	if end := bytes.IndexByte(rest, '}'); end > 0 {
		return rest[:end]
	}
	return key
}

// Under returns the slots that can have keys with a prefix: one if it has a whole hash tag, and otherwise all.
func Under(prefix []byte) (first, end int) {
	if len(Tag(prefix)) == len(prefix) {
		return 0, Count
	}
	return int(Of(prefix)), int(Of(prefix)) + 1
}

// NameEach returns, for each slot, the first name in it of an endless series.
func NameEach(nth func(n int) string) *[Count]string {
	var names [Count]string
	for n, missing := 0, Count; missing > 0; n++ {
		name := nth(n)
		if slot := Of([]byte(name)); names[slot] == "" {
			names[slot] = name
			missing--
		}
	}
	return &names
}
