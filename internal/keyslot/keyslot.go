// Package keyslot maps keys to slots exactly as Redis Cluster does, so that
// stock clients work out the same slot as the server.
package keyslot

import "bytes"

// Count is the number of slots.
const Count = 16384

// polynomial is that of CRC-16/XMODEM, which the standard library lacks.
const polynomial = 0x1021

var remainders = makeRemainders()

func makeRemainders() (table [256]uint16) {
	for i := range table {
		crc := uint16(i) << 8
		for range 8 {
			crc = crc<<1 ^ polynomial*(crc>>15)
		}
		table[i] = crc
	}
	return table
}

// Of returns the slot of key. If the first pair of braces in the key holds
// anything, only that tag is hashed.
func Of(key []byte) uint16 {
	var crc uint16
	for _, b := range Tag(key) {
		crc = crc<<8 ^ remainders[byte(crc>>8)^b]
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
