// Package fakedisk is a store.File, a store.Pulse and a store.Marker in memory, which fail in
// the ways that real ones do. All chance comes from the caller's generator, so
// a run can be repeated.
package fakedisk

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"syscall"

	"github.com/regrid/regrid/internal/server/store"
)

// sectorSize is the most that a disk writes whole or not at all.
const sectorSize = 512

// ErrCrashed is what a File returns once its process is meant to be dead.
var ErrCrashed = errors.New("fake disk: the process has crashed")

// block is never changed once a file holds it, so files can share it. Nil is a
// hole.
type block = *[store.BlockSize]byte

// zeros stands for every block that has room but no data.
var zeros block = new([store.BlockSize]byte)

// undo is what a block held before an unsynced change.
type undo struct {
	index int
	old   block
}

// File is a file with a write cache. The zero value is empty and sound.
type File struct {
	// Capacity, unless zero, is the most bytes for which there is room.
	Capacity int64
	// RefusesAllWhenFull has Allocate fail at the Capacity even for a range that has its room, as on XFS.
	RefusesAllWhenFull bool
	// Fault, unless nil, is asked before each change and each sync. An error from
	// it is returned instead of doing that.
	Fault func() error
	// Clock, unless nil, dates changes, in nanoseconds.
	Clock func() int64
	// Lag is how far Now is behind the time that changes get, as if each had waited that long for the disk.
	Lag int64

	id          store.FileID
	changed     int64
	blocks      []block
	lastWritten int64
	// unflipped has what each block that Flip has made was before. Clones share it.
	unflipped map[block]block
	// unsynced and syncedLength lead back to what is surely on the disk.
	unsynced     []undo
	syncedLength int
	syncedChange int64
}

// FailAfter returns a Fault that lets n steps pass and fails all later ones.
func FailAfter(n int, err error) func() error {
	return func() error {
		n--
		if n < 0 {
			return err
		}
		return nil
	}
}

// ReadAt reads through the cache.
func (f *File) ReadAt(b []byte, offset int64) (int, error) {
	first, end := blockRange(offset, int64(len(b)))
	n := 0
	for index := first; index < end; index++ {
		if index >= len(f.blocks) {
			return n, io.EOF
		}
		n += copy(b[n:], f.at(index)[:])
	}
	return n, nil
}

// WriteAt writes to the cache.
func (f *File) WriteAt(b []byte, offset int64) (int, error) {
	first, end := blockRange(offset, int64(len(b)))
	if err := f.admit(first, end); err != nil {
		return 0, err
	}
	if first >= 2 {
		f.lastWritten = offset
	}
	for index := first; index < end; index++ {
		data := block(b[(index-first)*store.BlockSize:])
		if *data == *zeros {
			f.set(index, zeros)
		} else {
			f.set(index, block(slices.Clone(data[:])))
		}
	}
	return len(b), nil
}

// Sync empties the cache.
func (f *File) Sync() error {
	if err := f.fault(); err != nil {
		return err
	}
	f.unsynced, f.syncedLength, f.syncedChange = f.unsynced[:0], len(f.blocks), f.changed
	return nil
}

// Touch changes nothing but the change time, and syncs.
func (f *File) Touch() error {
	f.date()
	return f.Sync()
}

// Scratch only dates the file, as chmod does, or a write that then fails.
func (f *File) Scratch() {
	f.date()
	f.syncedChange = f.changed
}

func (f *File) date() { f.changed = f.clock() }

// Size returns the length of the file.
func (f *File) Size() (int64, error) { return int64(len(f.blocks)) * store.BlockSize, nil }

// Allocate fills the holes in a range.
func (f *File) Allocate(offset, length int64) error {
	if f.RefusesAllWhenFull && f.Allocated()+length > f.Capacity {
		return syscall.ENOSPC
	}
	first, end := blockRange(offset, length)
	if err := f.admit(first, end); err != nil {
		return err
	}
	for index := first; index < end; index++ {
		f.set(index, f.at(index))
	}
	return nil
}

// Secured reports whether a range has no holes.
func (f *File) Secured(offset, length int64) bool {
	first, end := blockRange(offset, length)
	return end <= len(f.blocks) && !slices.Contains(f.blocks[first:end], nil)
}

// Release makes a range a hole.
func (f *File) Release(offset, length int64) error {
	if err := f.fault(); err != nil {
		return err
	}
	first, end := blockRange(offset, length)
	for index := first; index < min(end, len(f.blocks)); index++ {
		f.set(index, nil)
	}
	return nil
}

// Truncate shortens the file.
func (f *File) Truncate(size int64) error {
	if err := f.Release(size, int64(len(f.blocks))*store.BlockSize); err != nil {
		return err
	}
	f.blocks = f.blocks[:min(len(f.blocks), int(size/store.BlockSize))]
	return nil
}

// Allocated is the room that the file takes.
func (f *File) Allocated() int64 {
	var n int64
	for _, b := range f.blocks {
		if b != nil {
			n += store.BlockSize
		}
	}
	return n
}

// Free returns what is left of the Capacity, or plenty.
func (f *File) Free() (int64, error) {
	if f.Capacity == 0 {
		return 1 << 40, nil
	}
	return max(f.Capacity-f.Allocated(), 0), nil
}

// Stat returns the file's identity and its change time.
func (f *File) Stat() (store.FileID, int64, error) { return f.id, f.changed, nil }

// Now reads Clock, less Lag.
func (f *File) Now() int64 { return f.clock() - f.Lag }

func (f *File) clock() int64 {
	if f.Clock == nil {
		return 0
	}
	return f.Clock()
}

// Clone returns a sound and synced image of what reads would see. It is like a
// snapshot of the volume: nothing tells it from the file as it was.
func (f *File) Clone() *File {
	return &File{Clock: f.Clock, id: f.id, changed: f.changed, syncedChange: f.changed, blocks: slices.Clone(f.blocks), syncedLength: len(f.blocks), unflipped: f.unflipped}
}

// Copy is Clone into a new file, as by cp.
func (f *File) Copy() *File {
	c := f.Overwritten()
	c.id.Inode++
	return c
}

// Overwritten is Clone written back into the same file just now, as by dd.
func (f *File) Overwritten() *File {
	c := f.Clone()
	c.Scratch()
	return c
}

// PowerLoss drops some, all or none of the unsynced changes, sector by sector.
// The change time goes back: a journal that stores it flushes the writes before it too.
func (f *File) PowerLoss(rng *rand.Rand) {
	lossRate := []float64{0, 0.02, 0.5, 1}[rng.IntN(4)]
	length := len(f.blocks)
	for _, u := range slices.Backward(slices.Clone(f.unsynced)) {
		f.set(u.index, tear(u.old, f.at(u.index), lossRate, rng))
	}
	if rng.Float64() < lossRate {
		length = f.syncedLength
	}
	f.blocks = append(f.blocks, make([]block, max(0, length-len(f.blocks)))...)[:length]
	f.unsynced, f.syncedLength, f.changed = nil, length, f.syncedChange
}

func tear(old, fresh block, lossRate float64, rng *rand.Rand) block {
	if old == nil {
		old = zeros
	}
	mixed := *fresh
	for at := 0; at < store.BlockSize; at += sectorSize {
		if rng.Float64() < lossRate {
			copy(mixed[at:at+sectorSize], old[at:])
		}
	}
	return &mixed
}

// LastWritten returns the offset of the latest write behind the label and the run record.
func (f *File) LastWritten() int64 { return f.lastWritten }

// Flip inverts the given bits of one byte, as a failing disk would.
func (f *File) Flip(offset int64, bits byte) {
	before := f.at(int(offset / store.BlockSize))
	changed := *before
	changed[offset%store.BlockSize] ^= bits
	f.blocks[offset/store.BlockSize] = &changed
	if f.unflipped == nil {
		f.unflipped = map[block]block{}
	}
	f.unflipped[&changed] = cmp.Or(f.unflipped[before], before)
}

// Blank has the sector at an offset read as zeros, as a failing disk might.
func (f *File) Blank(offset int64) {
	offset -= offset % sectorSize
	for at, b := range slices.Clone(f.at(int(offset / store.BlockSize))[offset%store.BlockSize:][:sectorSize]) {
		f.Flip(offset+int64(at), b)
	}
}

// Mend takes back the flips in blocks that have not been written since.
func (f *File) Mend() {
	for index, b := range f.blocks {
		f.blocks[index] = cmp.Or(f.unflipped[b], b)
	}
}

func (f *File) at(index int) block {
	if index >= len(f.blocks) || f.blocks[index] == nil {
		return zeros
	}
	return f.blocks[index]
}

func (f *File) set(index int, b block) {
	for index >= len(f.blocks) {
		f.blocks = append(f.blocks, nil)
	}
	f.unsynced = append(f.unsynced, undo{index, f.blocks[index]})
	f.blocks[index] = b
	f.date()
}

func (f *File) fault() error {
	if f.Fault == nil {
		return nil
	}
	return f.Fault()
}

// admit checks that a range of blocks may be filled.
func (f *File) admit(first, end int) error {
	if err := f.fault(); err != nil || f.Capacity == 0 {
		return err
	}
	var more int64
	for index := first; index < end; index++ {
		if index >= len(f.blocks) || f.blocks[index] == nil {
			more += store.BlockSize
		}
	}
	if more > 0 && f.Allocated()+more > f.Capacity {
		return syscall.ENOSPC
	}
	return nil
}

// blockRange panics on what direct I/O would refuse.
func blockRange(offset, length int64) (first, end int) {
	if offset%store.BlockSize != 0 || length%store.BlockSize != 0 {
		panic(fmt.Sprintf("fake disk: %d bytes at %d are not whole blocks", length, offset))
	}
	return int(offset / store.BlockSize), int((offset + length) / store.BlockSize)
}

// Pulse is a store.Pulse. The zero value is one that does not exist.
type Pulse struct {
	// Clock dates it, in nanoseconds.
	Clock func() int64

	changed int64
	exists  bool
}

// Changed returns the time of the last Touch.
func (p *Pulse) Changed() (at int64, exists bool) { return p.changed, p.exists }

// Touch is durable at once.
func (p *Pulse) Touch() error {
	p.changed, p.exists = p.Clock(), true
	return nil
}

// Sync does nothing, since no touch is ever lost.
func (p *Pulse) Sync() error { return nil }

// Marker is the memory of a machine. The zero value is one that has just booted.
type Marker struct {
	// Frozen makes it ignore changes, as when the process that makes them is
	// meant to be dead.
	Frozen bool
	mark   store.Mark
}

// Read returns the mark.
func (m *Marker) Read() store.Mark { return m.mark }

// Write replaces the mark.
func (m *Marker) Write(mark store.Mark) error {
	if !m.Frozen {
		m.mark = mark
	}
	return nil
}

// Advance sets the mark's commit.
func (m *Marker) Advance(commit uint64) {
	_ = m.Write(store.Mark{Node: m.mark.Node, Run: m.mark.Run, Commit: commit})
}

// Delete clears the mark.
func (m *Marker) Delete() { _ = m.Write(store.Mark{}) }
