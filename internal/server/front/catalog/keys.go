package catalog

import (
	"strings"

	"github.com/regrid/regrid/internal/resp"
)

// keySpec says where a command's keys are. The zero value has none.
type keySpec struct {
	// last is negative if it counts from the end.
	first, last, step int
	// counted is set for a script, whose third word is the number of the keys that follow it.
	counted bool
}

var builtinKeys = map[string]keySpec{
	"watch":        {first: 1, last: -1, step: 1},
	"memory|usage": {first: 2, last: 2, step: 1},
	"ssubscribe":   {first: 1, last: -1, step: 1},
	"sunsubscribe": {first: 1, last: -1, step: 1},
}

// useOfKeys says what each command does with its keys, in Redis's words.
var useOfKeys = byCommand(map[string]string{
	"RO": "strlen exists touch type reg.stamp reg.floor watch memory|usage hexists hstrlen hlen sismember scard zcard llen",
	"RO access": `get mget getrange substr getbit bitcount bitpos ttl pttl expiretime pexpiretime
		reg.get reg.wait reg.dump eval_ro evalsha_ro
		hget hmget hgetall hkeys hvals hrandfield hscan smismember smembers srandmember sscan lindex lrange lpos
		zscore zmscore zcount zlexcount zrank zrevrank zrandmember zscan
		zrange zrevrange zrangebyscore zrevrangebyscore zrangebylex zrevrangebylex`,
	"OW insert":        "setnx msetnx",
	"OW update":        "setex psetex mset",
	"RW insert":        "append hsetnx sadd lpush rpush lpushx rpushx",
	"RW access insert": "lease.acquire",
	"RW update": `setrange expire pexpire expireat pexpireat persist
		reg.set reg.patch reg.restore reg.raisefloor lease.renew hset hmset zadd lset`,
	"RW access update": `getset getex setbit incr decr incrby decrby incrbyfloat increx
		reg.add reg.resolve eval evalsha hincrby hincrbyfloat zincrby`,
	"RM delete":                       "del unlink delifeq delex reg.del lease.release",
	"RW access delete":                "getdel spop zpopmin zpopmax lpop rpop",
	"RW delete":                       "hdel srem zrem zremrangebyrank zremrangebyscore zremrangebylex lrem ltrim",
	"RW access update variable_flags": "set",
	// The command that it wraps may have more keys, or have them elsewhere.
	"RW access update incomplete variable_flags": "once",
	"not_key": "ssubscribe sunsubscribe",
})

func byCommand(commandsByUse map[string]string) map[string][]string {
	uses := map[string][]string{}
	for use, names := range commandsByUse {
		for name := range strings.FieldsSeq(names) {
			uses[name] = strings.Fields(use)
		}
	}
	return uses
}

// append appends the list of key specifications.
func (k keySpec) append(b []byte, use []string, resp3 bool) []byte {
	if k == (keySpec{}) {
		return resp.AppendArray(b, 0)
	}
	b = resp.AppendMap(resp.AppendArray(b, 1), 3, resp3)
	b = appendWords(resp.AppendBulk(b, "flags"), "", use)
	if k.counted {
		b = appendSearch(b, "begin_search", "index", resp3, number{"index", 2})
		return appendSearch(b, "find_keys", "keynum", resp3, number{"keynumidx", 0}, number{"firstkey", 1}, number{"keystep", 1})
	}
	b = appendSearch(b, "begin_search", "index", resp3, number{"index", k.first})
	// Unless it is negative, lastkey counts from the first.
	last := k.last
	if last > 0 {
		last -= k.first
	}
	return appendSearch(b, "find_keys", "range", resp3, number{"lastkey", last}, number{"keystep", k.step}, number{"limit", 0})
}

type number struct {
	name  string
	value int
}

func appendSearch(b []byte, step, kind string, resp3 bool, numbers ...number) []byte {
	b = resp.AppendMap(resp.AppendBulk(b, step), 2, resp3)
	b = resp.AppendBulk(resp.AppendBulk(b, "type"), kind)
	b = resp.AppendMap(resp.AppendBulk(b, "spec"), len(numbers), resp3)
	for _, n := range numbers {
		b = resp.AppendInt(resp.AppendBulk(b, n.name), int64(n.value))
	}
	return b
}
