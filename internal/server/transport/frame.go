package transport

import (
	"encoding/binary"
	"errors"
)

const (
	// MaxFrame bounds one frame. Most are tiny; a batch of large values can be huge.
	MaxFrame = 512 << 20
	// headerSize is a frame's length, big-endian.
	headerSize = 4
)

var errFrameSize = errors.New("frame is too large")

// cutFrames passes the whole frames at the start of data to use, and returns the rest.
func cutFrames(data []byte, use func(frame []byte) error) (rest []byte, err error) {
	for len(data) >= headerSize {
		size := binary.BigEndian.Uint32(data)
		if size > MaxFrame {
			return data, errFrameSize
		}
		end := headerSize + int(size)
		if end > len(data) {
			break
		}
		if err := use(data[headerSize:end:end]); err != nil {
			return nil, err
		}
		data = data[end:]
	}
	return data, nil
}

// wholeFrames returns the size of the whole frames at the start of data.
func wholeFrames(data []byte) (int, error) {
	rest, err := cutFrames(data, func([]byte) error { return nil })
	return len(data) - len(rest), err
}

func (b *buffer) appendFrame(frame []byte) {
	var header [headerSize]byte
	binary.BigEndian.PutUint32(header[:], uint32(len(frame)))
	b.append(header[:], frame)
}
