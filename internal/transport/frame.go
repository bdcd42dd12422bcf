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
// one. The chunk and the start of the next frame share one array, which
// grows only when bytes have filled it, so that a claimed length costs nothing.
func readChunk(r io.Reader, buf []byte) (c chunk, rest []byte, err error) {
	for {
		buf = withRoom(buf, 1)
		n, err := r.Read(buf[len(buf):cap(buf)])
		if n == 0 && err != nil {
			return nil, nil, err
		}
		buf = buf[:len(buf)+n]
		if len(buf) == cap(buf) && cap(buf) < roomyBuffer {
			buf = withRoom(buf, 1)
		}
		if whole, err := wholeFrames(buf); whole > 0 || err != nil {
			return buf[:whole], buf[whole:], err
		}
	}
}
