package load

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
)

// A large value stands for a number of four 15-bit cells. The first cell picks
// the filler, and each cell has a stamp at its own place in the bytes. So a new
// first cell is a complete rewrite, any other is a small edit, and every byte of
// a reply can be verified.
const (
	cells      = 4
	cellBits   = 15
	cellMax    = 1<<cellBits - 1
	largeSize  = 64 << 10
	stampSize  = 32
	cellSpread = largeSize / cells
)

// noise is the pool from which fillers are cut.
var noise = func() []byte {
	pool := make([]byte, largeSize+cellMax)
	_, _ = rand.NewChaCha8([32]byte{}).Read(pool) // It cannot fail.
	return pool
}()

func cellMask(cell int) int64 { return cellMax << (cell * cellBits) }

// edit returns the place and bytes of the cell that the mask selects.
func edit(value, mask int64) (offset int, stamp []byte) {
	cell := bits.TrailingZeros64(uint64(mask)) / cellBits
	content := binary.BigEndian.AppendUint16(nil, uint16(value&mask>>(cell*cellBits)))
	return cell * cellSpread, bytes.Repeat(content, stampSize/len(content))
}

func render(value int64) []byte {
	data := bytes.Clone(noise[value&cellMax:][:largeSize])
	for cell := range cells {
		offset, stamp := edit(value, cellMask(cell))
		copy(data[offset:], stamp)
	}
	return data
}

// recognise is the inverse of render.
func recognise(data []byte) (value int64, ok bool) {
	if len(data) != largeSize {
		return 0, false
	}
	for cell := range cells {
		value |= int64(binary.BigEndian.Uint16(data[cell*cellSpread:])&cellMax) << (cell * cellBits)
	}
	return value, bytes.Equal(data, render(value))
}
