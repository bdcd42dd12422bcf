package transport

import (
	"encoding/binary"
	"errors"

	"github.com/regrid/regrid/internal/server/shard"
)

// A frame follows a header of 32 bits, big-endian: its channel in the top three, and its length.
// The previous release knows only channel 0.
const (
	headerSize = 4
	lengthBits = 29
	// MaxFrame bounds one frame. Most are tiny; a batch of large values can be huge.
	MaxFrame = 1<<lengthBits - 1
)

var (
	errFrameSize = errors.New("frame is too large")
	errChannel   = errors.New("frame has an unknown channel")
)

// cutFrames passes the whole frames at the start of data to use, and returns the rest.
func cutFrames(data []byte, use func(channel int, frame []byte) error) (rest []byte, err error) {
	for len(data) >= headerSize {
		header := binary.BigEndian.Uint32(data)
		channel, end := int(header>>lengthBits), headerSize+int(header&MaxFrame)
		if channel >= shard.Channels {
			return data, errChannel
		}
		if end > len(data) {
			break
		}
		if err := use(channel, data[headerSize:end:end]); err != nil {
			return nil, err
		}
		data = data[end:]
	}
	return data, nil
}

// shares is how many bytes of some frames are for each shard, with their headers.
type shares [shard.Most]int

// wholeFrames returns the size of the whole frames at the start of data, and whose they are.
func wholeFrames(data []byte) (size int, of shares, err error) {
	rest, err := cutFrames(data, func(channel int, frame []byte) error {
		of[shard.Reader(channel)] += headerSize + len(frame)
		return nil
	})
	return len(data) - len(rest), of, err
}

func (b *buffer) appendFrame(channel int, frame []byte) {
	var header [headerSize]byte
	binary.BigEndian.PutUint32(header[:], uint32(channel<<lengthBits|len(frame)))
	b.append(header[:], frame)
}
