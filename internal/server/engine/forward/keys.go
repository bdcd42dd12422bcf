package forward

import (
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
)

// A request that names several keys keeps its connection's order on each of them.

// keysOf yields a request's key and then its operation's others, with their space. Each lasts until the next.
func keysOf(first, encoded []byte, yield func([]byte) bool) {
	if !yield(first) {
		return
	}
	var spaced []byte
	for key := range op.OtherKeys(encoded) {
		if spaced = append(append(slices.Grow(spaced[:0], 1+len(key)), UserSpace), key...); !yield(spaced) {
			return
		}
	}
}

// HasKeys reports whether the operation names other keys than its own.
func (o *Operation) HasKeys() bool { return !o.IsRun && op.HasKeys(o.Op) && o.Kind != Scan }

// Keys yields all of them.
func (o *Operation) Keys(yield func([]byte) bool) {
	if o.HasKeys() {
		keysOf(o.Key, o.Op, yield)
	} else {
		yield(o.Key)
	}
}

// stream is one connection's requests for one key.
type stream struct {
	session uint64
	key     table.Hash
}

// streams yields those to which a request belongs.
func (req *Request) streams(yield func(stream) bool) {
	if req.Joined > 0 || req.Kind == Scan || !op.HasKeys(req.Op) {
		yield(stream{req.Session, req.transit.hash})
		return
	}
	keysOf(req.Key, req.Op, func(key []byte) bool { return yield(stream{req.Session, table.HashOf(key)}) })
}

// streamSet is nil while it is empty.
type streamSet map[stream]bool

func (s *streamSet) add(req *Request) {
	if *s == nil {
		*s = streamSet{}
	}
	for id := range req.streams {
		(*s)[id] = true
	}
}

// meets reports whether the set has any of a request's streams.
func (s streamSet) meets(req *Request) bool {
	for id := range req.streams {
		if s[id] {
			return true
		}
	}
	return false
}
