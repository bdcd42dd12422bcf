package register

import (
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

const (
	// maxInline bounds a value that always lives in the head, and maxRewritten one that does for
	// as long as each change replaces it. Parts take longer to reach, but need not be sent again.
	maxInline, maxRewritten = 256, 1024
	// maxSplices bounds the parts that a new owner must put together.
	maxSplices = 2000
	// A splice's debt is its size, spliceCost for holding it, the bytes by which it
	// shortens the value, and a byte for each movedPerDebt that applying it moves.
	spliceCost   = 24
	movedPerDebt = 512
	// baseFixed is what precedes the value in a base part: its kind.
	baseFixed = 1
)

// chain describes a large value: a base part that holds a whole value, then
// splice parts, each of which names the part before it and holds some edits.
// When the debt of the splices passes the value's size, a new base is cheaper.
type chain struct {
	size, splices, debt int
	last                table.Ballot
}

// walk returns the chain's parts from the last to the base, or nil if one is
// missing. A splice's data is cut down to its edits, and the base's to its value.
func (c *chain) walk(parts *table.Parts) []table.Part {
	pieces := make([]table.Part, 0, c.splices+1)
	for id := c.last; len(pieces) <= c.splices; {
		data, _ := parts.Get(id)
		r := wire.NewReader(data)
		switch kind, piece := r.Byte(), id; {
		case kind == partBase && len(pieces) == c.splices:
			return append(pieces, table.Part{ID: piece, Data: r.Rest()})
		case kind == partSplice:
			id = table.ReadBallot(&r)
			pieces = append(pieces, table.Part{ID: piece, Data: r.Rest()})
		default:
			return nil
		}
	}
	return nil
}

// value returns the sealed value, which must not be changed.
func (c *chain) value(parts *table.Parts) []byte {
	if parts == nil {
		return nil
	}
	if c.splices == 0 {
		base, _ := parts.Get(c.last)
		return base[min(len(base), baseFixed):]
	}
	value := parts.Assembled()
	if value == nil {
		for i, piece := range slices.Backward(c.walk(parts)) {
			if i == c.splices {
				value = slices.Clone(piece.Data)
			} else {
				value = applyEdits(value, piece.Data)
			}
		}
		parts.SetAssembled(value)
	}
	return value
}

// applyEdits changes value in place. Each edit is a count of bytes to keep, a
// count to remove and the bytes to insert.
func applyEdits(value, edits []byte) []byte {
	r := wire.NewReader(edits)
	for at := 0; r.Len() > 0; {
		at += int(r.Below(uint64(len(value) - at + 1)))
		end := at + int(r.Below(uint64(len(value)-at+1)))
		insert := r.Bytes()
		if len(insert) == end-at {
			copy(value[at:], insert)
		} else if len(value)+len(insert) <= 2*op.MaxValue {
			value = slices.Replace(value, at, end, insert...)
		} else {
			return nil
		}
		at += len(insert)
	}
	return value
}

// load makes a large value or a collection available, and reports whether the state is whole.
func (r *Register) load() bool {
	if !r.loaded {
		r.loadParts()
	}
	return !r.damaged
}

func (r *Register) loadParts() {
	if r.kind != op.String {
		r.collected, r.loaded = int32(r.openMembers().Size()), true
		r.assembly += r.members.TakeWork()
		return
	}
	if c := &r.chain; c.splices > 0 && r.parts != nil && r.parts.Assembled() == nil {
		r.assembly += scanWork(min(c.debt*movedPerDebt, c.splices*c.size)) // the most that its edits move
	}
	r.sealedValue = r.chain.value(r.parts)
	r.value, r.owned, r.loaded = r.sealedValue, false, true
	r.damaged = len(r.value) != r.chain.size
	r.work += copyWork(len(r.value))
}

// sealValue stores the round's last value as a splice if that is cheap, and
// otherwise whole. Splices can double a value's size, so a full node gets none.
func (r *Register) sealValue(c *table.Change, nextID func() table.Ballot) {
	maySplice := len(r.value) > maxInline && r.sealedValue != nil && r.env.NoRoom == 0
	if maySplice && r.chain.size > 0 && r.sealSplice(c, nextID) {
		return
	}
	inParts := len(r.value) > maxRewritten || maySplice && r.keptMostOfItsValue()
	if r.chain.size > 0 {
		r.dropChain(c)
	}
	if inParts {
		r.chain = chain{size: len(r.value), last: nextID()}
		data := append(append(c.PartRoom(baseFixed+len(r.value)), partBase), r.value...)
		c.Add = append(c.Add, table.Part{ID: r.chain.last, Data: data})
	}
}

func (r *Register) keptMostOfItsValue() bool {
	d := spareDiffers.Get().(*differ)
	defer spareDiffers.Put(d)
	_, _, ok := d.diff(r.sealedValue, r.value, len(r.value))
	return ok
}

func (r *Register) dropChain(c *table.Change) {
	for _, piece := range r.chain.walk(r.parts) {
		c.Drop = append(c.Drop, piece.ID)
	}
	if r.parts != nil {
		r.parts.SetAssembled(nil)
	}
	r.chain = chain{}
}

func (r *Register) sealSplice(c *table.Change, nextID func() table.Ballot) bool {
	debt := r.chain.debt + spliceCost + max(r.chain.size-len(r.value), 0)
	d := spareDiffers.Get().(*differ)
	defer spareDiffers.Put(d)
	edits, cost, ok := d.diff(r.sealedValue, r.value, len(r.value)-debt)
	if ok && len(edits) == 0 {
		return true
	}
	if !ok || r.chain.splices == maxSplices {
		return false
	}
	var room [16]byte
	part := table.Part{ID: nextID(), Data: slices.Concat(r.chain.last.Append(append(room[:0], partSplice)), edits)}
	c.Add = append(c.Add, part)
	if r.chain.splices > 0 {
		r.parts.SetAssembled(applyEdits(r.sealedValue, edits))
	}
	r.chain = chain{size: len(r.value), splices: r.chain.splices + 1, debt: debt + cost, last: part.ID}
	return true
}
