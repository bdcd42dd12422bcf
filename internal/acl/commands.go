package acl

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Command is a command or a subcommand, as a rule can name it.
type Command uint8

// commandSet says of each Command whether it is in the set.
type commandSet [1 << 8]bool

// trait is what a command asks of a user besides its own right.
type trait uint8

const (
	ordinary trait = iota
	// open needs no right, and no login either.
	open
	// callable is one that a script can call.
	callable
	// confining is that too, but a users file need not allow it to a user who runs scripts.
	confining
	// synonym is another name for a callable one, or for a part of one. A user who runs scripts need not have it either, and is not confined by that.
	synonym
	// publishes is callable too. A script takes its user's right to it along, in the Reach.
	publishes
	// readsAll and changesAll reach keys that they do not name, and so need rights on every key.
	readsAll
	changesAll
)

// groups lists every command with its categories, which are Valkey's for those that it has.
// A command that is not in @fast is in @slow. ONCE is not here: it has the rights of what it wraps.
var groups = []struct {
	categories string
	trait      trait
	names      string
}{
	{"read string fast", callable, "get mget strlen reg.get"},
	{"read string", callable, "getrange substr"},
	{"read blocking", callable, "reg.wait"},
	{"read bitmap fast", callable, "getbit"},
	{"read bitmap", callable, "bitcount bitpos"},
	{"read keyspace fast", callable, "exists type ttl pttl expiretime pexpiretime reg.floor"},
	{"read keyspace fast", synonym, "touch"},                  // of exists
	{"read string fast", synonym, "lease.check"},              // of reg.dump, which gives the token
	{"read keyspace transaction fast", callable, "reg.stamp"}, // which the packages send for WATCH
	{"read keyspace", callable, "reg.dump"},
	{"read keyspace", ordinary, "scan"},
	{"read", ordinary, "memory|usage"},
	{"read keyspace fast", readsAll, "dbsize"},

	{"write string fast", callable, `setnx getset append incr decr incrby decrby incrbyfloat increx getdel delifeq delex getex
		reg.set reg.add reg.patch lease.acquire lease.renew lease.release`},
	{"write string", callable, "set setex psetex mset msetnx setrange"},
	{"write bitmap", callable, "setbit"},
	{"write keyspace fast", callable, "unlink expire pexpire expireat pexpireat persist reg.del"},
	{"write keyspace", callable, "del reg.restore"},
	{"write keyspace", confining, "rename copy"},
	{"write keyspace fast", confining, "renamenx"},
	{"write keyspace fast", ordinary, "reg.resolve"},
	{"write keyspace dangerous", changesAll, "flushall flushdb reg.raisefloor"},
	{"write keyspace", ordinary, "reg.mrestore"},

	{"read hash fast", confining, "hget hmget hexists hstrlen hlen"},
	{"read hash", confining, "hgetall hkeys hvals hrandfield hscan"},
	{"write hash fast", confining, "hset hmset hsetnx hincrby hincrbyfloat hdel"},
	{"read set fast", confining, "sismember smismember scard"},
	{"read set", confining, "smembers srandmember sscan sunion sinter sdiff"},
	{"write set fast", confining, "sadd srem spop smove"},
	{"write set", confining, "sunionstore sinterstore sdiffstore"},
	{"read sortedset fast", confining, "zscore zmscore zcard zcount zlexcount zrank zrevrank"},
	{"read sortedset", confining, "zrange zrevrange zrangebyscore zrevrangebyscore zrangebylex zrevrangebylex zrandmember zscan"},
	{"write sortedset fast", confining, "zadd zincrby zrem zpopmin zpopmax"},
	{"write sortedset", confining, "zremrangebyrank zremrangebyscore zremrangebylex zunionstore zinterstore zdiffstore"},
	{"read list fast", confining, "llen"},
	{"read list", confining, "lindex lrange lpos"},
	{"write list fast", confining, "lpush rpush lpushx rpushx lpop rpop"},
	{"write list", confining, "lset lrem ltrim lmove rpoplpush"},
	{"write list blocking", synonym, "blpop brpop blmove brpoplpush"}, // of those that do not block, as they do not in a script
	{"write sortedset fast blocking", synonym, "bzpopmin bzpopmax"},

	{"scripting", ordinary, "eval evalsha eval_ro evalsha_ro script|load script|exists script|flush"},
	{"scripting write", ordinary, "function|flush"},
	{"transaction fast", ordinary, "multi discard watch unwatch"},
	{"transaction", ordinary, "exec"},
	{"pubsub fast", publishes, "publish spublish"},
	{"pubsub", ordinary, "subscribe ssubscribe psubscribe unsubscribe sunsubscribe punsubscribe"},

	{"connection fast", open, "auth hello quit reset"},
	{"connection fast", ordinary, "ping echo select asking readonly readwrite"},
	{"connection", ordinary, `client|id client|getname client|setname client|setinfo client|capa client|info client|tracking client|caching client|ticket client|resume
		command command|info command|count command|list command|getkeys command|roams cluster|id cluster|routes`},
	{"fast", ordinary, "time"},
	{"", ordinary, "cluster|slots cluster|nodes cluster|shards cluster|myid cluster|info cluster|keyslot acl|whoami regrid|status regrid|metrics"},
	{"dangerous", ordinary, "info"},
	{"dangerous fast", ordinary, "role"}, // not in @admin, so that writers' clients can send it
	{"admin dangerous", ordinary, "config|get config|set slowlog|len"},
	{"admin dangerous", readsAll, "slowlog|get"},
	{"admin dangerous connection", changesAll, "client|list client|kill"},
	{"admin dangerous", changesAll, "regrid|admin slowlog|reset acl|list acl|users acl|setuser acl|deluser acl|load"},
}

// emptyCategories are those of Valkey's that have no command here.
var emptyCategories = strings.Fields("hyperloglog geo stream")

type commandInfo struct {
	name       string
	categories []string
	trait      trait
}

// commands is indexed by Command. The zero Command is none, and no user may run it.
var commands, commandsByName = indexCommands()

func indexCommands() ([]commandInfo, map[string]Command) {
	list, byName := []commandInfo{{}}, map[string]Command{}
	for _, group := range groups {
		categories := append(strings.Fields(group.categories), "all")
		if !slices.Contains(categories, "fast") {
			categories = append(categories, "slow")
		}
		for _, name := range strings.Fields(group.names) {
			byName[name] = Command(len(list))
			list = append(list, commandInfo{name, categories, group.trait})
		}
	}
	if len(list) > len(commandSet{}) {
		panic("acl: too many commands for a commandSet")
	}
	return list, byName
}

// The rights that stand for more than a command on the client port.
var (
	// Status is REGRID STATUS, and the status page.
	Status = Named("regrid|status")
	// Metrics is the page /metrics.
	Metrics = Named("regrid|metrics")
	// Admin is every other verb of REGRID, profiles, and the restore of the highest versions.
	Admin = Named("regrid|admin")
)

// resolve is a write that changes no value.
var resolve = Named("reg.resolve")

// Named returns a command of the server. It panics if the table above lacks it, so
// that no command can be added without a thought for its rights.
func Named(name string) Command {
	c, ok := commandsByName[name]
	if !ok {
		panic(fmt.Sprintf("acl: add the command %q to groups, in internal/acl/commands.go", name))
	}
	return c
}

// Names lists the commands.
func Names() []string { return slices.Sorted(maps.Keys(commandsByName)) }

func (c Command) String() string { return commands[c].name }

// IsOpen reports whether a client may run the command before it has logged in.
func (c Command) IsOpen() bool { return commands[c].trait == open }

// IsCallable reports whether a script may call the command.
func (c Command) IsCallable() bool {
	return commands[c].trait == callable || commands[c].trait == synonym || c.Confines() || c.Publishes()
}

// Publishes reports whether the command needs the right to its channel.
func (c Command) Publishes() bool { return commands[c].trait == publishes }

// Confines reports whether a user who lacks the command is Confined.
func (c Command) Confines() bool { return commands[c].trait == confining }

// Categories lists those that the command is in, but for @all.
func (c Command) Categories() []string {
	return slices.DeleteFunc(slices.Clone(commands[c].categories), func(category string) bool { return category == "all" })
}

func (c Command) isWrite() bool { return c.in("write") || c.Publishes() }

func (c Command) in(category string) bool { return slices.Contains(commands[c].categories, category) }

// matching returns the commands that the word of a rule stands for: a category after
// an @, a subcommand, or a command with all its subcommands.
func matching(word string) (found []Command, known bool) {
	category, isCategory := strings.CutPrefix(word, "@")
	for name, c := range commandsByName {
		if isCategory && c.in(category) || name == word || strings.HasPrefix(name, word+"|") {
			found = append(found, c)
		}
	}
	return found, len(found) > 0 || isCategory && slices.Contains(emptyCategories, category)
}
