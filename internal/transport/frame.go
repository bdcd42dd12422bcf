package transport

import (
	"encoding/binary"
	"errors"
	"io"
)

const (
	// MaxFrame bounds one frame. Most are tiny; a slot's catch-up can be huge.
	MaxFrame = 512 << 20
	// headerSize is a frame's length, big-endian.
	headerSize = 4

	// A buffer starts at minBuffer and doubles only when bytes have filled it, so
	// a claimed length costs nothing. One above maxKeptBuffer is not used again.
	minBuffer     = 4 << 10
	maxKeptBuffer = 2 << 20
	// roomyBuffer is as far as a buffer grows to take many frames in one read.
	roomyBuffer = 256 << 10
)

var errFrameSize = errors.New("frame is too large")

// A chunk is one or more whole frames.
type chunk []byte

func (c chunk) cut() (frame []byte, rest chunk) {
	end := headerSize + int(binary.BigEndian.Uint32(c))
	return c[headerSize:end:end], c[end:]
}

// wholeFrames returns how many bytes at the start of data are whole frames.
func wholeFrames(data []byte) (int, error) {
	whole := 0
	for len(data)-whole >= headerSize {
		size := binary.BigEndian.Uint32(data[whole:])
		if size > MaxFrame {
			return 0, errFrameSize
		}
		end := whole + headerSize + int(size)
		if end > len(data) {
			break
		}
		whole = end
	}
	return whole, nil
}

// readChunk adds to buf, which holds less than a frame, until it holds at least
// one. The chunk and the start of the next frame share one array.
func readChunk(r io.Reader, buf []byte) (c chunk, rest []byte, err error) {
	for {
		if len(buf) == cap(buf) {
			buf = grown(buf)
		}
		n, err := r.Read(buf[len(buf):cap(buf)])
		if n == 0 && err != nil {
			return nil, nil, err
		}
		buf = buf[:len(buf)+n]
		if len(buf) == cap(buf) && cap(buf) < roomyBuffer {
			buf = grown(buf)
		}
		if whole, err := wholeFrames(buf); whole > 0 || err != nil {
			return buf[:whole], buf[whole:], err
		}
	}
}

func grown(buf []byte) []byte {
	size := min(max(2*cap(buf), minBuffer), headerSize+MaxFrame)
	return append(make([]byte, 0, size), buf...)
}

// recycled empties a buffer for another use, unless it is too large to keep.
func recycled(buf []byte) []byte {
	if cap(buf) > maxKeptBuffer {
		return nil
	}
	return buf[:0]
}
