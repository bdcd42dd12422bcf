package loaded

import (
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/script"
	"github.com/regrid/regrid/internal/wire"
)

// The cluster keeps maxBytes of scripts, of which each counts for leastBytes at least, and for each user who has loaded it.
// Beyond that it forgets the oldest of the user who has most.
const maxBytes, leastBytes = 4 << 20, 4 << 10

// entry says that a user has loaded a script.
type entry struct {
	user   op.User
	digest script.Digest
	size   int
}

func (e entry) weight() int { return max(e.size, leastBytes) }

// index has the oldest entry first.
type index []entry

func (x index) append(dst []byte) []byte {
	for _, e := range x {
		dst = binary.AppendUvarint(dst, uint64(e.user))
		dst = binary.AppendUvarint(append(dst, e.digest[:]...), uint64(e.size))
	}
	return dst
}

func readIndex(encoded []byte) (x index, _ error) {
	r := wire.NewReader(encoded)
	for r.Len() > 0 && r.Err() == nil {
		e := entry{user: op.User(r.Uvarint())}
		copy(e.digest[:], r.Take(len(e.digest)))
		e.size = int(r.Below(script.MaxSource + 1))
		x = append(x, e)
	}
	return x, r.Err()
}

func (x index) digests() map[script.Digest]bool {
	all := make(map[script.Digest]bool, len(x))
	for _, e := range x {
		all[e.digest] = true
	}
	return all
}

// with returns a copy that has the entries too, unless they must be the first to go.
func (x index) with(added []entry) index {
	x = slices.Clone(x)
	for _, e := range added {
		if !slices.Contains(x, e) {
			x = append(x, e)
		}
	}
	total, byUser := 0, map[op.User]int{}
	for _, e := range x {
		total, byUser[e.user] = total+e.weight(), byUser[e.user]+e.weight()
	}
	for total > maxBytes {
		oldest := slices.MaxFunc(x, func(a, b entry) int { return byUser[a.user] - byUser[b.user] }) // That gives the first of equals.
		at := slices.Index(x, oldest)
		x, total, byUser[oldest.user] = slices.Delete(x, at, at+1), total-oldest.weight(), byUser[oldest.user]-oldest.weight()
	}
	return x
}
