package store

import (
	"bytes"
	"hash/crc32"
)

// A commit that fails its checksum was torn by a power cut, and never acknowledged, or else was
// damaged since. A disk writes a sector whole or not at all. So if each sector has a checksum of
// its own, a torn commit consists of sound sectors, old and new, and a damaged one does not.
//
// Only a blank sector may be either: one that a torn commit did not reach, or one that has been lost. It leaves a
// Doubt. To keep that rare, padding has checksums too, and so has the block behind the newest commit.

const (
	sectorSize = 512
	// sectorData is what a sector holds before its checksum.
	sectorData = sectorSize - 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// layout is how a fragment's header and body lie in its blocks. An extent has only one.
type layout uint8

const (
	// plain has them end to end. It is that of formats 1 to 3.
	plain layout = iota
	// checked ends each sector with a checksum.
	checked
)

// holds is the bytes of header and body that fit in that many bytes of whole blocks.
func (l layout) holds(space int) int {
	if l == plain {
		return space
	}
	return space / sectorSize * sectorData
}

// footprint is the space that a fragment with a body of that size takes.
func (l layout) footprint(body int) int {
	each := l.holds(BlockSize)
	return (headerSize + body + each - 1) / each * BlockSize
}

// fill puts a body behind the header at the start of out, which goes to that offset. The rest is zeros.
func (l layout) fill(out, body []byte, offset int64) {
	if l == plain {
		clear(out[headerSize+copy(out[headerSize:], body):])
		return
	}
	for from := headerSize; len(out) > 0; from = 0 {
		n := copy(out[from:sectorData], body)
		clear(out[from+n : sectorData])
		le.PutUint32(out[sectorData:], sectorSum(out, offset))
		out, body, offset = out[sectorSize:], body[n:], offset+sectorSize
	}
}

// pad fills out, which goes to that offset, with sectors that hold nothing.
func (l layout) pad(out []byte, offset int64) {
	clear(out[:headerSize])
	l.fill(out, nil, offset)
}

// body returns that of the fragment which data starts with. It may put it together in scratch,
// which is as long as data.
func (l layout) body(data, scratch []byte, size int) []byte {
	if l == plain {
		return data[headerSize:][:size]
	}
	body := scratch[:size]
	for from, done := headerSize, 0; done < size; from, data = 0, data[sectorSize:] {
		done += copy(body[done:], data[from:sectorData])
	}
	return body
}

// sectorSum covers the sector's place too, so a misplaced copy is not sound.
func sectorSum(sector []byte, offset int64) uint32 {
	return crc32.Checksum(sector[:sectorData], castagnoli) ^ uint32(offset/sectorSize)
}

func blankSector(data []byte) bool { return [sectorSize]byte(data) == [sectorSize]byte{} }

func hasBlankSector(data []byte) bool {
	for ; len(data) > 0; data = data[sectorSize:] {
		if blankSector(data) {
			return true
		}
	}
	return false
}

func allBlank(data []byte) bool { return bytes.Count(data, []byte{0}) == len(data) }

// soundSectors reports whether each sector of data, which lies at that offset, is blank or
// matches its checksum.
func soundSectors(data []byte, offset int64) bool {
	for ; len(data) > 0; data, offset = data[sectorSize:], offset+sectorSize {
		if !blankSector(data) && le.Uint32(data[sectorData:]) != sectorSum(data, offset) {
			return false
		}
	}
	return true
}
