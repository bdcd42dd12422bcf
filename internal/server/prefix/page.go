// Package prefix keeps a copy of all the keys that start with a prefix. A node reads each slot in rounds.
// The first lists the slot's matching keys, and each later one brings those that have changed since. An
// owner that does not know what has changed, as after a failover, lists them again. So nothing is stored
// for a follower, and nothing is replayed. See journal/prefixes.md.
//
// The package has no clocks, locks or sockets, so the simulator runs it too.
package prefix

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// Cursor says how far a slot has been read. The zero value asks for a listing.
type Cursor struct {
	// Tracker names the owner's count of changes, which starts at 1.
	Tracker uint64
	// Since is that count as the last whole round began. It is zero during a listing.
	Since uint64
	// In the middle of a round, Began is the count as it began, and From where its next page starts.
	Began uint64
	From  uint32
}

// Whole reports whether the cursor is at the end of a round.
func (c Cursor) Whole() bool { return c.Since != 0 && c.Began == 0 }

// AppendOp encodes the read of the next page.
func (c Cursor) AppendOp(dst []byte) []byte {
	o := op.Op{Code: op.Wait, Token: c.Tracker, Version: c.Since, Max: int64(c.Began), Min: int64(c.From)}
	return o.Append(dst)
}

// CursorOf undoes AppendOp.
func CursorOf(encoded []byte) Cursor {
	var o op.Op
	o.Decode(encoded)
	return Cursor{Tracker: o.Token, Since: o.Version, Began: uint64(o.Max), From: uint32(o.Min)}
}

// State is a register at one moment. It never changes, so all watchers share it.
type State struct {
	// Stamp orders the states of a key. It is the version of a value. For an absence it is
	// above that of any earlier value, and less than that of any later one.
	Stamp   uint64
	Present bool
	Value   []byte
}

// Version is as REG.GET reports it.
func (s *State) Version() uint64 {
	if !s.Present {
		return 0
	}
	return s.Stamp
}

// ParseNews decodes a reply of the shape op.News. It returns no state if there is no news.
func ParseNews(reply []byte) (state *State, ok bool) {
	list, rest, ok := op.NextToken(reply)
	if list.Kind != op.Array {
		return nil, ok && list.Kind == op.Nil
	}
	stamp, rest, _ := op.NextToken(rest)
	value, _, ok := op.NextToken(rest)
	return &State{Stamp: uint64(stamp.Int), Present: value.Kind == op.Bulk, Value: value.Text}, ok
}

// Entry is a key's state.
type Entry struct {
	Key string
	State
}

// Page is part of a round.
type Page struct {
	// Lists says that it is the first of a listing.
	Lists   bool
	Next    Cursor
	Entries []Entry
}

// AppendEntry appends a key, without its space, and a reply of the shape op.News.
func AppendEntry(entries, key, news []byte) []byte {
	return wire.AppendBytes(wire.AppendBytes(entries, key), news)
}

// AppendPage encodes the reply to a read. It starts with an integer, where a refusal has an error.
func AppendPage(dst []byte, lists bool, next Cursor, entries []byte) []byte {
	dst = op.AppendBool(dst, lists)
	for _, n := range [...]uint64{next.Tracker, next.Since, next.Began, uint64(next.From)} {
		dst = binary.AppendUvarint(dst, n)
	}
	return append(dst, entries...)
}

// ParsePage reports false for a refusal. The values share the reply's memory.
func ParsePage(reply []byte) (page Page, ok bool) {
	lists, rest, _ := op.NextToken(reply)
	r := wire.NewReader(rest)
	page = Page{Lists: lists.Int == 1, Next: Cursor{r.Uvarint(), r.Uvarint(), r.Uvarint(), r.Uint32()}}
	for r.Len() > 0 {
		key := r.Bytes()
		state, ok := ParseNews(r.Bytes())
		if !ok || state == nil {
			return Page{}, false
		}
		page.Entries = append(page.Entries, Entry{string(key), *state})
	}
	return page, lists.Kind == op.Int && r.Err() == nil
}
