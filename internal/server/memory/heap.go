package memory

import "math/bits"

// This file is the backstop. The shares bound what is counted, and this goes by what Go's heap
// really holds. So a buffer that nothing counts slows clients and then has them refused.

const (
	// mappedPerSecond is about the fastest that a table can grow.
	mappedPerSecond = 1 << 30
	// resident is the most that the process has beside Go's runtime and the table.
	resident = program + program/2
	// overshoot is by how much the runtime may pass Limit while a collection is under way, and Most until the workers have stopped.
	overshoot = 12 << 20
	// LeastSpare lets one of the largest values through at a time.
	LeastSpare = 8 << 20
)

// Use is what the process has been measured to hold.
type Use struct {
	// Live is what Go's last collection found, with all that was allocated during it. Lasting is
	// the least of that for a second or so, and Table the part of it that is the table's.
	Live, Lasting, Table int64
	// Mapped is what the table has outside the heap.
	Mapped int64
}

// Heap is what follows from a Use.
type Heap struct {
	// Limit is for Go's runtime, for the next second. It is what the table will leave of the
	// budget, but never so little that the collector would run all the time.
	Limit int64
	// Most is what the runtime may hold, garbage and all, before the node stops for a collection.
	Most int64
	// Spare is what that leaves for requests and frames on their way. It is a power of two, so that it changes seldom.
	Spare int64
	// Excess is what lasts beyond the heap's share, in whole MiB.
	Excess int64
}

// Heap returns how the heap stands.
func (b Budget) Heap(u Use) Heap {
	s, size := Budget{Size: b.Size}.Shares(), int64(b.Size)
	// A node can have loaded more than its budget. Its heap needs its share all the same.
	left := size - resident - overshoot - min(u.Mapped+u.Table, s.Brim+s.Brim/4) + u.Table
	share := max(size-resident-u.Mapped-mappedPerSecond, min(s.besideTable()+u.Table+b.beyondBase(), left))
	// Requests end within the second, so they may have most of the room that the table has yet to take.
	room := max(share, left-size/8)
	spare := max(room-u.Live-u.Live/4, LeastSpare)
	return Heap{
		Limit:  max(share-overshoot, u.Lasting+u.Lasting/8),
		Most:   room,
		Spare:  1 << (bits.Len64(uint64(spare)) - 1),
		Excess: max(u.Lasting-share, 0) >> 20 << 20,
	}
}

// Requests returns the limit for clients' requests in flight, where the shares allow more.
func (h Heap) Requests() int64 { return h.Spare / 4 }

// Window returns how much may await majorities before large operations wait. Each is copied many times on its way.
func (h Heap) Window() int64 { return h.Spare / 16 }
