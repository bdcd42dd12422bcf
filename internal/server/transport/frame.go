package transport

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"github.com/regrid/regrid/internal/server/scratch"
)

// A frame follows a header of 32 bits, big-endian: its channel in the top three, and its length. Only channel 0 is
// in use. Release 7 may send a notice on another when it has just joined a cluster, and that means nothing here.
//
// A seal comes before the header: the same length under the channel sealed, and the
// CRC-32C of header and frame. TCP's own checksum is weak, and relays and network cards make it anew.
const (
	headerSize = 4
	lengthBits = 29
	// MaxFrame bounds one frame. Most are tiny; a batch of large values can be huge.
	MaxFrame = 1<<lengthBits - 1

	channels = 5
	sealSize = 8
	sealed   = 7
)

var (
	errFrameSize = errors.New("frame is too large")
	errChannel   = errors.New("frame has an unknown channel")
	errDamaged   = errors.New("a frame was damaged on its way")

	castagnoli = crc32.MakeTable(crc32.Castagnoli)
)

// framed is a frame as it lies in a link's input.
type framed struct {
	channel    int
	seal, body []byte
}

// cutFrames passes the whole frames at the start of data to use, and returns the rest.
func cutFrames(data []byte, use func(f framed) error) (rest []byte, err error) {
	for len(data) >= sealSize+headerSize {
		first, header := binary.BigEndian.Uint32(data), binary.BigEndian.Uint32(data[sealSize:])
		channel, end := int(header>>lengthBits), sealSize+headerSize+int(header&MaxFrame)
		switch {
		case first != sealed<<lengthBits|header&MaxFrame:
			return data, errDamaged
		case channel >= channels:
			return data, errChannel
		case end > len(data):
			return data, nil
		}
		if err := use(framed{channel, data[:sealSize], data[sealSize:end:end]}); err != nil {
			return data, err
		}
		data = data[end:]
	}
	return data, nil
}

func (f framed) frame() []byte { return f.body[headerSize:] }

// wholeFrames checks the whole frames at the start of the input, and returns their size.
func (l *link) wholeFrames() (size int, err error) {
	rest, err := cutFrames(l.input.Bytes, func(f framed) error {
		if binary.BigEndian.Uint32(f.seal[headerSize:]) != crc32.Checksum(f.body, castagnoli) {
			return errDamaged
		}
		return nil
	})
	return len(l.input.Bytes) - len(rest), err
}

// appendFrame returns how many bytes it has added.
func appendFrame(b *scratch.Buffer, frame []byte) int {
	var front [sealSize + headerSize]byte
	binary.BigEndian.PutUint32(front[:], sealed<<lengthBits|uint32(len(frame)))
	binary.BigEndian.PutUint32(front[sealSize:], uint32(len(frame)))
	start := len(b.Bytes)
	b.Append(front[:], frame)
	binary.BigEndian.PutUint32(b.Bytes[start+headerSize:], crc32.Checksum(b.Bytes[start+sealSize:], castagnoli))
	return len(b.Bytes) - start
}
