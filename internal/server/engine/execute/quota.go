package execute

import (
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/quota"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table/tally"
)

// heedPrefix narrows a slot's env to a key, if a prefix of that has less room than the members have. The table must have a ledger.
func (x *Executor) heedPrefix(env *register.Env, s *paxos.Slot, key []byte) {
	if key[0] != forward.UserSpace {
		return
	}
	level, full, tight := x.Ledger.Level(key[1:], func(node uint64) bool {
		return slices.ContainsFunc(s.Header().Members, func(m quorum.Member) bool { return m.Peer.Alive && uint64(m.Peer.ID) == node })
	})
	env.FullPrefix, env.Overdrawn = full, env.Tight && level == ceiling.Scarce
	if env.Tight = env.Tight || tight; level > env.Fullness {
		env.Fullness, env.NoRoom = level, op.PrefixFull
	}
}

// awaitsPrefix holds a costly write back while the node has its share of a prefix's room under way.
func (x *Executor) awaitsPrefix(t *tenure, o *forward.Operation) bool {
	for key := range o.Keys {
		if key[0] == forward.UserSpace && x.Ledger.Booked(key[1:], x.Limits.LargeChange, 2*t.leader.Members()) {
			return x.costly(t, o)
		}
	}
	return false
}

// holdPrefixes counts a write that is about to run as under way, until its round ends. Its own size stands in for its growth.
func (x *Executor) holdPrefixes(r *round, o *forward.Operation) []quota.Hold {
	first := len(r.holds)
	var held [quota.MaxPrefixes]bool
	for key := range o.Keys {
		if prefix := x.Ledger.Find(key[1:]); key[0] == forward.UserSpace && prefix != tally.None && !held[prefix] {
			held[prefix], r.holds = true, append(r.holds, x.Ledger.Hold(key[1:], len(o.Op)))
		}
	}
	return r.holds[first:]
}

// resizeHolds follows that write. Its scripts may have found keys with other prefixes.
func (x *Executor) resizeHolds(r *round, o *forward.Operation, holds []quota.Hold, growth int) {
	for i := range holds {
		holds[i].Resize(growth)
	}
	if len(x.bench.pins.found) == 0 {
		return
	}
	var held [quota.MaxPrefixes]bool
	isNew := func(key []byte) (is bool) {
		if prefix := x.Ledger.Find(key[1:]); prefix != tally.None {
			is, held[prefix] = !held[prefix], true
		}
		return is
	}
	for key := range o.Keys {
		isNew(key)
	}
	for _, found := range x.bench.pins.found {
		if isNew(found.key) {
			r.holds = append(r.holds, x.Ledger.Hold(found.key[1:], growth))
		}
	}
}
