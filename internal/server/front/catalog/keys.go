package catalog

import (
	"strings"

	"github.com/regrid/regrid/internal/resp"
)

// keySpec says where a command's keys are. The zero value has none.
type keySpec struct {
	// last is negative if it counts from the end.
	first, last, step int
	// counted is set if the third word is the number of keys that follow it.
	counted bool
	// words are the options that a key follows. They come no earlier than wordsFrom.
	words     []string
	wordsFrom int
}

var builtinKeys = map[string]keySpec{
	"watch":        {first: 1, last: -1, step: 1},
	"memory|usage": {first: 2, last: 2, step: 1},
	"ssubscribe":   {first: 1, last: -1, step: 1},
	"sunsubscribe": {first: 1, last: -1, step: 1},
}

// useOfKeys says what each command does with its keys, in Redis's words. What follows a semicolon is for all but the first.
var useOfKeys = byCommand(map[string]string{
	"RO": "strlen exists touch type reg.stamp reg.floor watch memory|usage hexists hstrlen hlen sismember scard zcard llen",
	"RO access": `get mget getrange substr getbit bitcount bitpos ttl pttl expiretime pexpiretime
		reg.get reg.wait reg.dump lease.check eval_ro evalsha_ro
		hget hmget hgetall hkeys hvals hrandfield hscan smismember smembers srandmember sscan sunion sinter sdiff lindex lrange lpos
		zscore zmscore zcount zlexcount zrank zrevrank zrandmember zscan
		zrange zrevrange zrangebyscore zrevrangebyscore zrangebylex zrevrangebylex`,
	"OW insert":        "setnx msetnx reg.mrestore",
	"OW update":        "setex psetex mset",
	"RW insert":        "append hsetnx sadd lpush rpush lpushx rpushx",
	"RW access insert": "lease.acquire",
	"RW update": `setrange expire pexpire expireat pexpireat persist
		reg.raisefloor lease.renew hset hmset zadd lset`,
	"RW access update": `getset getex setbit incr decr incrby decrby incrbyfloat increx
		reg.resolve eval evalsha hincrby hincrbyfloat zincrby`,
	"RM delete":                       "del unlink delifeq delex lease.release",
	"RW access delete":                "getdel spop zpopmin zpopmax lpop rpop blpop brpop bzpopmin bzpopmax",
	"RW delete":                       "hdel srem zrem zremrangebyrank zremrangebyscore zremrangebylex lrem ltrim",
	"RW access update variable_flags": "set",
	"RW update; RO":                   "reg.set reg.patch reg.restore",
	"RW access update; RO":            "reg.add",
	"RM delete; RO":                   "reg.del",
	"RW access delete; OW update":     "rename",
	"RW access delete; OW insert":     "renamenx",
	"RW access delete; RW insert":     "smove lmove rpoplpush blmove brpoplpush",
	"RO access; OW update":            "copy",
	"OW update; RO access":            "sunionstore sinterstore sdiffstore zunionstore zinterstore zdiffstore",
	// The command that it wraps may have more keys, or have them elsewhere.
	"RW access update incomplete variable_flags": "once",
	"not_key": "ssubscribe sunsubscribe publish spublish",
})

func byCommand(commandsByUse map[string]string) map[string]string {
	uses := map[string]string{}
	for use, names := range commandsByUse {
		for name := range strings.FieldsSeq(names) {
			uses[name] = use
		}
	}
	return uses
}

// search is a key specification: where to begin, and how to find keys from there.
type search struct{ begin, find step }

// step has names and their values, in turn.
type step struct {
	kind   string
	fields []any
}

func at(index int) step { return step{"index", []any{"index", index}} }

// upTo takes a last key that counts from the first, or from the end if it is negative.
func upTo(last, every int) step {
	return step{"range", []any{"lastkey", last, "keystep", every, "limit", 0}}
}

// searches gives the first key one of its own if the others have another use.
func (k keySpec) searches(firstApart bool) (all []search) {
	if firstApart && k.last != k.first {
		all, k.first = append(all, search{at(k.first), upTo(0, 1)}), k.first+1
	}
	if k.last > 0 {
		k.last -= k.first
	}
	if k.first > 0 {
		all = append(all, search{at(k.first), upTo(k.last, k.step)})
	}
	if k.counted {
		all = append(all, search{at(2), step{"keynum", []any{"keynumidx", 0, "firstkey", 1, "keystep", 1}}})
	}
	for _, word := range k.words {
		all = append(all, search{step{"keyword", []any{"keyword", strings.ToUpper(word), "startfrom", k.wordsFrom}}, upTo(0, 1)})
	}
	return all
}

// append appends the list of key specifications.
func (k keySpec) append(b []byte, uses string, resp3 bool) []byte {
	use, othersUse, differ := strings.Cut(uses, ";")
	searches := k.searches(differ)
	b = resp.AppendArray(b, len(searches))
	for _, s := range searches {
		b = appendWords(resp.AppendBulk(resp.AppendMap(b, 3, resp3), "flags"), "", strings.Fields(use))
		b, use = s.find.append(s.begin.append(b, "begin_search", resp3), "find_keys", resp3), othersUse
	}
	return b
}

func (s step) append(b []byte, name string, resp3 bool) []byte {
	b = resp.AppendMap(resp.AppendBulk(b, name), 2, resp3)
	b = resp.AppendBulk(resp.AppendBulk(b, "type"), s.kind)
	b = resp.AppendMap(resp.AppendBulk(b, "spec"), len(s.fields)/2, resp3)
	for _, field := range s.fields {
		switch field := field.(type) {
		case int:
			b = resp.AppendInt(b, int64(field))
		case string:
			b = resp.AppendBulk(b, field)
		}
	}
	return b
}
