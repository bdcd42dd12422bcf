package front

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/command"
)

// builtin is a command that the server answers itself, since it names no register.
type builtin struct {
	// arity counts the command's own words too. A negative one is a minimum.
	arity int
	// right is filled in from the command's name.
	right acl.Command
	// run gets the arguments that follow those words.
	run func(s *session, args [][]byte)
	// subcommands are chosen by the second word, if there is one.
	subcommands map[string]builtin
	// inMulti is set if the command acts at once inside a transaction.
	inMulti bool
}

// builtins is filled in by init, because COMMAND refers back to it.
var builtins map[string]builtin

func init() {
	builtins = map[string]builtin{
		"hello":        {arity: -1, run: (*session).hello},
		"auth":         {arity: -2, run: (*session).auth},
		"quit":         {arity: -1, run: (*session).quit, inMulti: true},
		"reset":        {arity: 1, run: (*session).reset, inMulti: true},
		"ping":         {arity: -1, run: (*session).ping},
		"echo":         {arity: 2, run: (*session).ping},
		"select":       {arity: 2, run: (*session).selectDatabase},
		"time":         {arity: 1, run: (*session).time},
		"info":         {arity: -1, run: (*session).info},
		"multi":        {arity: 1, run: (*session).multi, inMulti: true},
		"exec":         {arity: 1, run: (*session).exec, inMulti: true},
		"discard":      {arity: 1, run: (*session).discard, inMulti: true},
		"scan":         {arity: -2, run: (*session).scan},
		"dbsize":       {arity: 1, run: (*session).dbSize},
		"flushall":     {arity: -1, run: (*session).flush},
		"flushdb":      {arity: -1, run: (*session).flush},
		"regrid":       {arity: -2, right: acl.Status, run: (*session).admin},
		"client":       {arity: -2, subcommands: clientCommands},
		"cluster":      {arity: -2, subcommands: clusterCommands},
		"config":       {arity: -2, subcommands: configCommands},
		"script":       {arity: -2, subcommands: scriptCommands},
		"command":      {arity: -1, subcommands: commandCommands, run: (*session).commandInfo},
		"acl":          {arity: -2, subcommands: aclCommands},
		"function":     {arity: -2, subcommands: map[string]builtin{"flush": nothingToDo(-2)}},
		"watch":        {arity: -2, run: (*session).watchKey},
		"unwatch":      {arity: 1, run: (*session).unwatch},
		"subscribe":    {arity: -2, run: subscribeTo(global)},
		"ssubscribe":   {arity: -2, run: subscribeTo(sharded)},
		"unsubscribe":  {arity: -1, run: unsubscribeFrom(global)},
		"sunsubscribe": {arity: -1, run: unsubscribeFrom(sharded)},
		"punsubscribe": {arity: -1, run: unsubscribeFrom(pattern)},
		"asking":       nothingToDo(1),
		"readonly":     nothingToDo(1),
		"readwrite":    nothingToDo(1),
	}
	nameRights("", builtins)
}

func nameRights(prefix string, commands map[string]builtin) {
	for name, b := range commands {
		if b.run != nil && b.right == 0 {
			b.right = acl.Named(prefix + name)
			commands[name] = b
		}
		nameRights(name+"|", b.subcommands)
	}
}

// nothingToDo is a command that asks for what is always so here: any node serves
// any key, and no function is loaded.
func nothingToDo(arity int) builtin {
	return builtin{arity: arity, run: func(s *session, _ [][]byte) { s.replyOK() }}
}

const (
	errNoAuth = "NOAUTH Authentication required."
	errSyntax = "ERR syntax error"
)

func (s *session) execute(args [][]byte) {
	if len(args) == 0 {
		return
	}
	s.worker.counters.commands++
	spec := command.Lookup(args[0])
	if s.native = spec != nil && spec.Native(); s.native {
		s.arrivals.noteNative(s.arrivals.position())
	}
	switch {
	case s.onlyListens() && !slices.Contains(listenersCommands, lower(args[0])):
		s.replyError(errOnlyListens(args[0]))
	case spec == nil:
		s.runBuiltin(lower(args[0]), args)
	case s.user == nil && s.native && command.IsOnceExec(args):
		s.refuseEnd(errNoAuth)
	case s.user == nil:
		s.refuse(errNoAuth)
	case s.native && command.IsOnceExec(args) && !s.user.MayRun(execRight):
		s.refuseEnd(s.denial(execRight))
	case s.native && command.IsOnceExec(args):
		s.finishTransaction(args)
	default:
		s.runRegisterCommand(spec, args)
	}
}

func (s *session) runBuiltin(name string, args [][]byte) {
	b, ok := builtins[name]
	if !ok {
		s.refuseUnknown(name, args[0])
		return
	}
	s.native = name == "cluster"
	rest := args[1:]
	if b.subcommands != nil && len(rest) > 0 {
		sub := lower(rest[0])
		b, ok = b.subcommands[sub]
		if !ok {
			s.refuse(fmt.Sprintf("ERR unknown subcommand '%s' for '%s'", printable(rest[0]), name))
			return
		}
		name, rest = name+"|"+sub, rest[1:]
	}
	refuse := s.refuserOf(name)
	switch {
	case len(args) != b.arity && (b.arity > 0 || len(args) < -b.arity):
		refuse(errArity(name))
	case s.user == nil && !b.right.IsOpen():
		refuse(errNoAuth)
	case s.user != nil && !s.user.MayRun(b.right):
		refuse(s.denial(b.right))
	case s.transaction != nil && !b.inMulti:
		refuse(errNotInMulti(name))
	default:
		b.run(s, rest)
	}
}

func errArity(name string) string {
	return fmt.Sprintf("ERR wrong number of arguments for '%s' command", name)
}

func isUnknown(name []byte) bool {
	_, isBuiltin := builtins[lower(name)]
	return !isBuiltin && command.Lookup(name) == nil
}

func (s *session) refuseUnknown(name string, typed []byte) {
	if name == "post" || name == "host:" {
		// A web page can make a browser post commands to a port on loopback.
		s.fail("ERR this port speaks the Redis protocol, not HTTP")
		return
	}
	text := fmt.Sprintf("ERR unknown command '%s'", printable(typed))
	for _, group := range unsupported {
		if slices.Contains(group.names, name) {
			text += ": " + group.reason
		}
	}
	s.refuse(text)
}

// unsupported explains the absence of the Redis commands that people try most.
var unsupported = []struct {
	reason string
	names  []string
}{
	{"a register holds one string, counter or lease; there are no lists, hashes, sets or streams", strings.Fields(`
		lpush rpush lpop rpop blpop brpop lrange llen lindex lrem lset ltrim lmove rpoplpush
		hset hget hmset hmget hgetall hdel hincrby hincrbyfloat hexists hkeys hvals hlen hsetnx hscan
		sadd srem spop smembers sismember scard sscan
		zadd zrem zrange zrangebyscore zremrangebyscore zscore zcard zcount zincrby zpopmin zscan
		xadd xread xrange xreadgroup pfadd pfcount geoadd`)},
	{"regrid is atomic for one key only", strings.Fields("rename renamenx copy move bitop lcs msetex")},
	{"use SETBIT and GETBIT, or SETRANGE in a script (EVAL)", strings.Fields("bitfield bitfield_ro")},
	{"a channel is a key: SUBSCRIBE to it by name, and write it to publish; there are no patterns or keyspace notifications", strings.Fields("publish spublish psubscribe pubsub")},
	{"use SCAN, which lists the keys a page at a time", []string{"keys", "randomkey"}},
	{"a write is on a majority of disks before it is answered", strings.Fields("wait waitaof save bgsave bgrewriteaof")},
}

// maxQuoted bounds how much of a client's word is looked at or quoted.
const maxQuoted = 128

func lower(word []byte) string { return strings.ToLower(string(word[:min(len(word), maxQuoted)])) }

// printable makes a client's word fit to quote in an error line.
func printable(word []byte) []byte {
	return bytes.Map(func(c rune) rune { return max(c, ' ') }, word[:min(len(word), maxQuoted)])
}
