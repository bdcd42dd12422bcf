package register

import (
	"encoding/binary"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/wire"
)

// A large collection is restored in pages. They make up a second collection beside the register's value, which
// no other command sees. The two have their leaves on different sides, so the last page only has to say which side counts.

// pagesLast is how long pages wait for the next one. Once they have waited for pagesStalled, a delete of the key drops them too.
// So a user can free their room, and yet does not fail an import that is under way.
const pagesLast, pagesStalled = 5 * time.Minute, 5 * time.Second

// arrival describes the pages that a register has taken. The zero value is for none.
type arrival struct {
	// series is the number that their sender has given them all.
	series uint64
	kind   op.Type
	size   int32
	// at is when the latest came, in Unix microseconds.
	at int64
}

func (a *arrival) isSet() bool { return a.series != 0 }

func (a *arrival) append(dst, root []byte) []byte {
	return wire.AppendBytes(binary.AppendVarint(append(binary.AppendUvarint(dst, a.series), byte(a.kind)), a.at), root)
}

func readArrival(r *wire.Reader) (a arrival, root []byte) {
	a.series, a.kind, a.at, root = r.Uvarint(), op.Type(r.Byte()), r.Varint(), r.Bytes()
	a.size = int32(collection.SizeOf(root))
	return a, root
}

// untilAbandoned goes by the time of day, in either direction. A wrong clock can only fail an import.
func (a *arrival) untilAbandoned(env *Env) time.Duration {
	if !a.isSet() {
		return Never
	}
	age := env.Wall - a.at
	return time.Duration(max(pagesLast.Microseconds()-max(age, -age), 0)) * time.Microsecond
}

func (a *arrival) stalled(env *Env) bool { return a.untilAbandoned(env) <= pagesLast-pagesStalled }

func (r *Register) openPages() *collection.Collection {
	if r.pages == nil {
		r.pages = r.openSide(r.pagesRoot, r.side.Other())
	}
	return r.pages
}

// takePage leaves the value and its version alone. A first page takes the place of any others.
func (r *Register) takePage(o *op.Op) op.Fault {
	first := o.Min == 0
	if !first && (r.arrival.series != o.Series || r.arrival.kind != o.Type || !r.openPages().Follows(o.Min)) {
		return op.PageOutOfTurn
	}
	pages := r.openPages()
	fault := pages.RestorePage(o.Type, o.Value, first, o.Flags&op.AtEnd != 0)
	if r.work += pages.TakeWork(); fault == 0 {
		r.arrival, r.changed = arrival{o.Series, o.Type, int32(pages.Size()), r.env.Wall}, true
	}
	return fault
}

// adoptPages makes them the register's members.
func (r *Register) adoptPages() {
	r.dropMembers()
	r.members, r.pages = r.pages, r.members
	r.side, r.arrival = r.side.Other(), arrival{}
}

func (r *Register) dropPagesIf(condition bool) bool {
	if condition {
		r.openPages().Clear()
		r.arrival, r.changed, r.work = arrival{}, true, r.work+r.pages.TakeWork()
	}
	return condition
}
