package command

import (
	"bytes"
	"errors"
	"slices"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// ErrCrossSlot refuses what would have to be atomic for keys of different slots.
var ErrCrossSlot = errors.New("CROSSSLOT Keys in request don't hash to the same slot, so it cannot be atomic: " +
	"give them one hash tag, as in {user7}:a and {user7}:b, or send one command for each key")

// places numbers the keys of one operation, as op.Keys has them.
type places struct {
	first  []byte
	others []byte
	// count is how many others there are. Only more than fewKeys have an index.
	count int
	index map[string]op.Place
	// repeatsFirst is set once the first key has been asked for.
	repeatsFirst bool
	slot         uint16
	// err says why these keys cannot be one operation's.
	err error
}

func (p *places) of(key []byte) op.Place {
	if bytes.Equal(key, p.first) {
		p.repeatsFirst = true
		return 0
	}
	if p.count == 0 {
		p.slot = keyslot.Of(p.first)
	}
	place, known := p.find(key)
	switch {
	case known || errors.Is(p.err, ErrCrossSlot): // That error comes before all others, since some commands then go key by key.
	case keyslot.Of(key) != p.slot:
		p.err = ErrCrossSlot
	case len(key) > op.MaxKey:
		p.err = errKeyTooLong
	case p.count+1 == op.MaxKeys:
		p.err = op.TooManyKeys
	default:
		place = p.add(key)
	}
	return place
}

const fewKeys = 8

func (p *places) find(key []byte) (place op.Place, known bool) {
	if p.index != nil {
		place, known = p.index[string(key)]
		return place, known
	}
	for others := wire.NewReader(p.others); others.Len() > 0; {
		if place++; bytes.Equal(others.Bytes(), key) {
			return place, true
		}
	}
	return 0, false
}

func (p *places) add(key []byte) op.Place {
	p.count, p.others = p.count+1, wire.AppendBytes(slices.Grow(p.others, len(key)+2), key)
	if p.index != nil {
		p.index[string(key)] = op.Place(p.count)
	} else if p.count > fewKeys {
		p.index = map[string]op.Place{}
		for others := wire.NewReader(p.others); others.Len() > 0; {
			place := op.Place(len(p.index) + 1)
			p.index[string(others.Bytes())] = place
		}
	}
	return op.Place(p.count)
}

// needs notes the access that a command needs of the keys that were asked for.
func (p *places) needs(access acl.Access, parsed *Parsed) {
	if parsed.OthersAccess, parsed.Several = access, true; p.repeatsFirst {
		parsed.Access |= access
	}
}

// list gives an operation its Keys and Places. The first key is that of parsed.
func list(keys [][]byte, access acl.Access, o *op.Op, parsed *Parsed) error {
	all := places{first: keys[0]}
	listed := op.AppendPlace(nil, 0) // To append to o's would move all that it refers to onto the heap.
	for _, key := range keys[1:] {
		if listed = op.AppendPlace(listed, all.of(key)); errors.Is(all.err, ErrCrossSlot) {
			break
		}
	}
	all.needs(access, parsed)
	o.Keys, o.Places = all.others, listed
	return all.err
}

// Relocate makes an operation on key, which was parsed by itself, a step of another that has its keys at other places.
func Relocate(o *op.Op, key []byte, placeOf func(key []byte) op.Place) {
	if o.At = placeOf(key); len(o.Places) == 0 && o.Tie == op.Untied {
		return
	}
	moved := append(make([]op.Place, 0, 8), o.At)
	for others := wire.NewReader(o.Keys); others.Len() > 0; {
		moved = append(moved, placeOf(others.Bytes()))
	}
	old := wire.NewReader(o.Places)
	for o.Keys, o.Places, o.LeaseAt = nil, nil, moved[o.LeaseAt]; old.Len() > 0; {
		o.Places = op.AppendPlace(o.Places, moved[old.Uvarint()])
	}
}
