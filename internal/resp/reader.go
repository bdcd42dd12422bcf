package resp

import (
	"errors"
	"io"
)

const (
	defaultReadSize = 16 << 10
	// keptReadSize is the most to which a Reader's buffer stays grown.
	keptReadSize = 256 << 10
)

// Reader reads replies from a stream. It is not safe for concurrent use.
type Reader struct {
	source     io.Reader
	decoder    Decoder
	buf        []byte
	start, end int // buf[start:end] is unread
	size       int
	last       int // where the last reply starts
}

// NewReader returns a Reader with a buffer that suits a pipelined connection.
func NewReader(source io.Reader) *Reader { return NewReaderSize(source, defaultReadSize) }

// NewReaderSize returns a Reader whose buffer starts at size and grows on demand.
func NewReaderSize(source io.Reader, size int) *Reader {
	size = max(size, 1)
	return &Reader{source: source, buf: make([]byte, size), size: size}
}

// Buffered returns the number of bytes received but not yet returned by Read.
func (r *Reader) Buffered() int { return r.end - r.start }

// Read returns the next reply, which is valid until the next call. An error reply
// is a Value, not an error. After a timeout of the source, Read may be repeated.
func (r *Reader) Read() (Value, error) {
	for {
		if r.Buffered() > 0 {
			v, size, err := r.decoder.Decode(r.buf[r.start:r.end])
			if size > 0 || err != nil {
				r.last, r.start = r.start, r.start+size
				return v, err
			}
		}
		if err := r.fill(); err != nil {
			return Value{}, err
		}
	}
}

// Encoded returns the very bytes of the reply that Read has just returned. They are valid for as long.
func (r *Reader) Encoded() []byte { return r.buf[r.last:r.start] }

func (r *Reader) fill() error {
	r.makeRoom()
	n, err := io.ReadAtLeast(r.source, r.buf[r.end:], 1)
	r.end += n
	if err != nil && r.Buffered() > 0 && errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (r *Reader) makeRoom() {
	unread := r.buf[r.start:r.end]
	switch {
	case len(unread) == len(r.buf):
		r.buf = make([]byte, 2*len(r.buf))
	case len(unread) == 0 && len(r.buf) > max(r.size, keptReadSize):
		r.buf = make([]byte, r.size)
	case r.start == 0:
		return
	}
	r.start, r.end = 0, copy(r.buf, unread)
}
