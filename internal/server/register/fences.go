package register

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// fences are the latest id times among the receipts that were dropped for being acknowledged.
// Under a fence, an id that ran and one that was overtaken look the same.
type fences struct {
	// declared covers lanes that never go back to an id. So one that is still asked for has not run.
	declared int64
	// old was stored under format 4 or earlier, where it covered ids of any lane. It never rises.
	old int64
}

func (f *fences) latest() int64 { return max(f.declared, f.old) }

func (f *fences) cover(r receipt) { f.declared = max(f.declared, r.time()) }

// refusal returns the fault for an id that has no receipt, or zero if it may run. The slot's fence is a declared one.
func (f *fences) refusal(id *op.ID, slots int64) op.Fault {
	switch {
	case id.Acks() && id.Time <= max(f.latest(), slots):
		return op.NotApplied
	case id.Form != op.Lasting && id.Time <= f.old:
		return op.IDExpired
	}
	return 0
}

// Fences are encoded as distances back from an origin, and left out if the horizon covers them. The
// first varint is noFences; or odd, with the old fence in its other bits; or ends in binary 10, with
// the declared one in its other bits; or is bothFences, and a varint follows for each.
const (
	noFences   = 0
	bothFences = 4
)

func (f *fences) append(dst []byte, origin, horizon int64) []byte {
	switch {
	case f.latest() <= horizon:
		return append(dst, noFences)
	case f.declared <= max(horizon, f.old):
		return binary.AppendVarint(dst, (origin-f.old)<<1|1)
	case f.old <= horizon:
		return binary.AppendVarint(dst, (origin-f.declared)<<2|2)
	}
	return binary.AppendVarint(binary.AppendVarint(binary.AppendVarint(dst, bothFences), origin-f.declared), origin-f.old)
}

// encodedFences are read before their origin is known.
type encodedFences struct{ first, toDeclared, toOld int64 }

func (e *encodedFences) read(r *wire.Reader) {
	if e.first = r.Varint(); e.first == bothFences {
		e.toDeclared, e.toOld = r.Varint(), r.Varint()
	}
}

func (e *encodedFences) from(origin int64) fences {
	switch {
	case e.first == noFences:
		return fences{}
	case e.first == bothFences:
		return fences{declared: origin - e.toDeclared, old: origin - e.toOld}
	case e.first&1 == 1:
		return fences{old: origin - e.first>>1}
	}
	return fences{declared: origin - e.first>>2}
}
