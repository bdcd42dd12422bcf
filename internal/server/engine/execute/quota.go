package execute

import (
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/register"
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
