// Package wire reads and writes the few primitives from which peer messages,
// disk records and operations are built.
package wire

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed reports input that ends early or holds an impossible number.
var ErrMalformed = errors.New("malformed encoding")

// Reader decodes from a byte slice. After the first error every method returns
// zero, so a caller may read a whole message and check Err once.
type Reader struct {
	data   []byte
	failed bool
}

// NewReader reads from data, which it does not copy.
func NewReader(data []byte) Reader { return Reader{data: data} }

// Err returns ErrMalformed if any read has failed.
func (r *Reader) Err() error {
	if r.failed {
		return ErrMalformed
	}
	return nil
}

// Fail marks the input as malformed.
func (r *Reader) Fail() { r.data, r.failed = nil, true }

// Len returns the number of unread bytes.
func (r *Reader) Len() int { return len(r.data) }

// Rest returns the unread bytes without consuming them.
func (r *Reader) Rest() []byte { return r.data }

// Uvarint reads an unsigned varint.
func (r *Reader) Uvarint() uint64 {
	v, n := binary.Uvarint(r.data)
	if n <= 0 {
		r.Fail()
		return 0
	}
	r.data = r.data[n:]
	return v
}

// Varint reads a signed varint, as binary.AppendVarint writes it.
func (r *Reader) Varint() int64 {
	v := r.Uvarint()
	return int64(v>>1) ^ -int64(v&1)
}

// Below reads an unsigned varint that must be less than limit.
func (r *Reader) Below(limit uint64) uint64 {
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
func (r *Reader) Count() int { return int(r.Below(uint64(len(r.data)))) }

// Byte reads one byte.
func (r *Reader) Byte() byte {
	if len(r.data) == 0 {
		r.Fail()
		return 0
	}
	b := r.data[0]
	r.data = r.data[1:]
	return b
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
	if n < 0 || n > len(r.data) {
		r.Fail()
		return nil
	}
	b := r.data[:n:n]
	r.data = r.data[n:]
	return b
}

// Bytes reads what AppendBytes wrote. The result shares the input's memory.
func (r *Reader) Bytes() []byte { return r.Take(r.Count()) }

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
