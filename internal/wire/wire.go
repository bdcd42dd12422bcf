// Package wire reads and writes the few primitives from which peer messages,
// disk records and operations are built.
package wire

import (
	"encoding/binary"
	"errors"
	"math/bits"
)

// ErrMalformed reports input that ends early or holds an impossible number.
var ErrMalformed = errors.New("malformed encoding")

// Reader decodes from a byte slice. After the first error every method returns
// zero, so a caller may read a whole message and check Err once.
type Reader struct {
	data []byte
	// at is how much has been read, and lies beyond the data after an error. To move it
	// is cheaper than to reslice, which writes a pointer.
	at int
}

// NewReader reads from data, which it does not copy.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.at > len(r.data) {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { *r = Reader{at: 1} }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return max(len(r.data)-r.at, 0) }

// Rest returns the unread bytes without consuming them.
func (r *Reader) Rest() []byte { return r.data[min(r.at, len(r.data)):] }

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() uint64 {
	if uint(r.at) < uint(len(r.data)) && r.data[r.at] < 0x80 {
		r.at++
		return uint64(r.data[r.at-1])
	}
	if r.at+8 > len(r.data) {
		return r.uvarintByBytes()
	}
	// Up to eight bytes are taken at once, so no branch depends on the number's length.
	word := binary.LittleEndian.Uint64(r.data[r.at:])
	ends := ^word & 0x8080808080808080
	if ends == 0 {
		return r.uvarintByBytes()
	}
	r.at += bits.TrailingZeros64(ends)/8 + 1
	word &= ends ^ (ends - 1)
	word = word&0x007f007f007f007f | word&0x7f007f007f007f00>>1
	word = word&0x00003fff00003fff | word&0x3fff00003fff0000>>2
	return word&0x000000000fffffff | word&0x0fffffff00000000>>4
}

func (r *Reader) uvarintByBytes() (v uint64) {
	data := r.data
	for at, shift := uint(r.at), uint(0); at < uint(len(data)) && shift < 64; at, shift = at+1, shift+7 {
		b := data[at]
		if v |= uint64(b&0x7f) << shift; b < 0x80 && (shift < 63 || b < 2) {
			r.at = int(at + 1)
			return v
		}
	}
	r.Fail()
	return 0
}

// Varint reads a signed varint, as binary.AppendVarint writes it.
func (r *Reader) Varint() int64 {
	v := r.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// Below reads an unsigned varint that must be less than limit.
func (r *Reader) Below(limit uint64) uint64 {
	if uint(r.at) < uint(len(r.data)) && uint64(r.data[r.at]) < min(limit, 0x80) {
		r.at++
		return uint64(r.data[r.at-1])
	}
	v := r.Uvarint()
	if v >= limit {
		r.Fail()
		return 0
	}
	return v
}

// Uint32 reads an unsigned varint that must fit 32 bits.
func (r *Reader) Uint32() uint32 { return uint32(r.Below(1 << 32)) }

// Count reads the length of a list whose items take at least a byte each, so
// that a false length cannot cause a large allocation.
func (r *Reader) Count() int { return int(r.Below(uint64(r.Len()))) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if uint(r.at) >= uint(len(r.data)) {
		r.Fail()
		return 0
	}
	r.at++
	return r.data[r.at-1]
}

// Bool reads what AppendBool wrote.
func (r *Reader) Bool() bool { return r.Byte() != 0 }

// Uint64 reads eight little-endian bytes.
func (r *Reader) Uint64() uint64 {
	if b := r.Take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// Take returns the next n bytes, which share the input's memory.
func (r *Reader) Take(n int) []byte {
	if n < 0 || n > len(r.data)-r.at {
		r.Fail()
		return nil
	}
	r.at += n
	return r.data[r.at-n : r.at : r.at]
}

// Bytes reads what AppendBytes wrote. The result shares the input's memory.
func (r *Reader) Bytes() []byte {
	if data, at := r.data, uint(r.at); at < uint(len(data)) && data[at] < 0x80 {
		if end := at + 1 + uint(data[at]); end <= uint(len(data)) {
			r.at = int(end)
			return data[at+1 : end : end]
		}
	}
	return r.Take(r.Count())
}

// AppendBytes appends b after its length.
func AppendBytes(dst, b []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(b))), b...)
}

// AppendBool appends one byte.
func AppendBool(dst []byte, v bool) []byte {
	if v {
		return append(dst, 1)
	}
	return append(dst, 0)
}
