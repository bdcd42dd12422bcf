// Package bar keeps a stock client's write from destroying what an earlier command of its connection has failed to show.
// Such a write waits in Lines for those that are under way on its keys, and is refused if Bars has one of them.
// The package sends no reply and starts no request. See journal/bugs/stock-client-deletes-unread-keys.md.
package bar

import (
	"strings"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
)

// Role is what a command does with the data of its keys.
type Role uint8

const (
	// Tells says that its reply, or the key that it copies to, has some of that.
	Tells Role = 1 << iota
	// Destroys says that it may remove or replace some.
	Destroys
	// Returns says that its reply may be as long as any.
	Returns
	// Takes says that such a reply has only what has left the key.
	Takes
)

// Has reports whether it includes all of another.
func (r Role) Has(part Role) bool { return r&part == part }

// exceptions has the commands that do less than any other read or write is taken to.
var exceptions = map[Role]string{
	0: "setnx msetnx append hsetnx sadd lpush rpush lpushx rpushx persist publish spublish watch reg.raisefloor reg.resolve " +
		"expire pexpire expireat pexpireat incr decr incrby decrby incrbyfloat increx reg.add hincrby hincrbyfloat zincrby",
	Tells: "lease.acquire lease.renew " +
		"strlen exists touch type getbit bitcount bitpos ttl pttl expiretime pexpiretime reg.stamp reg.floor lease.check " +
		"hexists hstrlen hlen sismember scard zscore zcard zcount zlexcount zrank zrevrank llen",
	Destroys: "set setex psetex mset setrange del unlink delifeq delex hset hmset hdel srem zadd zrem " +
		"zremrangebyrank zremrangebyscore zremrangebylex lset lrem ltrim reg.restore reg.mrestore",
	Tells | Destroys: "setbit rename renamenx copy smove sunionstore zunionstore sinterstore zinterstore sdiffstore zdiffstore " +
		"lease.release reg.set reg.patch reg.del",
	Tells | Destroys | Returns | Takes: "getdel getset lpop rpop spop zpopmin zpopmax blpop brpop bzpopmin bzpopmax",
}

var (
	roles [1 << 8]Role
	// rights has those of the commands on keys, but for ONCE.
	rights = map[*command.Spec]acl.Command{}
)

func init() {
	for _, spec := range command.Specs() {
		if spec.Name == "once" {
			continue
		}
		right := acl.Named(spec.Name)
		if rights[spec], roles[right] = right, Tells|Returns; spec.Write {
			roles[right] |= Destroys
		}
	}
	for role, names := range exceptions {
		for name := range strings.FieldsSeq(names) {
			roles[acl.Named(name)] = role
		}
	}
}

// soon is an expiry that leaves no time to read its key again.
const soon = time.Second

// RoleOf takes any command but a transaction, whose role is that of its steps.
func RoleOf(p *command.Parsed) Role {
	role := roles[p.Right]
	switch {
	case p.Keyless:
		return 0
	case !p.Write:
		return role &^ Destroys
	case role == Destroys && op.ShapeOf(p.Op) == op.OldValue:
		return Tells | Destroys | Returns | Takes
	case role == 0 && endsSoon(p.Op):
		return Destroys
	}
	return role
}

func endsSoon(encoded []byte) bool {
	if op.CodeOf(encoded) != op.Expire {
		return false
	}
	var o op.Op
	o.Decode(encoded)
	return o.Expiry == op.ExpireIn && o.Millis < soon.Milliseconds() || o.Expiry == op.ExpireAt && o.Millis < time.Now().Add(soon).UnixMilli()
}
