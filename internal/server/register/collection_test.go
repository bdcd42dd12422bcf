package register

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/ceiling"
)

// adders add one member, whose name takes the place of %s.
var adders = map[string]string{"hash": "HSET k %s 1", "set": "SADD k %s", "zset": "ZADD k 1.5 %s", "list": "RPUSH k %s"}

func forEachType(t *testing.T, test func(t *testing.T, o *owner, kind string, add func(int) []string)) {
	for kind, adder := range adders {
		t.Run(kind, func(t *testing.T) {
			test(t, newOwner(t), kind, func(i int) []string { return strings.Fields(fmt.Sprintf(adder, fmt.Sprintf("member-%05d", i))) })
		})
	}
}

// grow adds up to so many members, a hundred to a round, and returns how many fitted.
func (o *owner) grow(members int, add func(int) []string) int {
	o.open()
	defer o.seal()
	for i := range members {
		if o.apply(add(i)...)[0] == '-' {
			return i
		}
		if i%100 == 99 {
			o.seal()
			o.open()
		}
	}
	return members
}

func (o *owner) ask(words ...string) resp.Value {
	o.open()
	defer o.seal()
	return o.reply(false, words...)
}

func TestAChangeShipsOnlyItsLeaves(t *testing.T) {
	forEachType(t, func(t *testing.T, o *owner, _ string, add func(int) []string) {
		o.grow(4000, add)
		for i := range 200 {
			if o.do(add(4000 + i)...); o.sent > 1400 {
				t.Fatalf("one member of %d bytes takes %d to send", o.stored().Parts.Bytes(), o.sent)
			}
		}
		if o.expect("PEXPIRE k 5000 -> 1"); o.sent > 100 {
			t.Errorf("an expiry takes %d bytes", o.sent)
		}
		o.do(append([]string{"ONCE", o.id("a"), "EVAL", failingScript, "1", "k"}, add(9999)...)...)
		if len(o.change.Add)+len(o.change.Drop) > 0 {
			t.Errorf("a failed script changes leaves: %+v", o.change)
		}
	})
}

func TestAnAbandonedCopyLeavesNoTrace(t *testing.T) {
	forEachType(t, func(t *testing.T, o *owner, _ string, add func(int) []string) {
		o.grow(2000, add)
		before := o.do("REG.DUMP", "k")
		o.open()
		o.apply(add(2000)...)
		o.check("the sealed state", o.do("REG.DUMP", "k"), before)
	})
}

func TestACollectionOfAValuesSizeIsRestoredAtOnce(t *testing.T) {
	forEachType(t, func(t *testing.T, o *owner, kind string, add func(int) []string) {
		o.grow(op.MaxValue/map[string]int{"hash": 21, "set": 20, "zset": 28, "list": 20}[kind], add)
		before, dump := o.do("REG.DUMP", "k"), o.ask("REG.DUMP", "k").Elems
		other := newOwner(t)
		other.do("SET", "k", strings.Repeat("text", 999))
		other.do("REG.RESTORE", "k", dump[0].String(), string(dump[1].Bytes), "TYPE", string(dump[5].Bytes))
		other.failOver()
		other.check("restored", other.do("REG.DUMP", "k"), before)
	})
}

func TestACommandBeyondALimitChangesNothing(t *testing.T) {
	o, half := newOwner(t), strings.Repeat("x", op.MaxValue/2)
	o.do("HSET", "k", "a", half)
	o.check("two fields", o.do("HSET", "k", "b", "1", "c", half+half), "-ERR collection exceeds")
	o.expect(`HKEYS k -> ["a"]`, "REG.STAMP k -> 1", "HMGET k a a a -> -ERR the reply would be too long",
		"HRANDFIELD k -3 WITHVALUES -> -ERR the reply would be too long", "HRANDFIELD k -99999 -> -ERR a negative count")
	for _, dump := range []string{"", "\x05ab", "\x01a\x01a", "\x01a\x01b\x01a"} {
		o.check(dump, o.do("REG.RESTORE", "k", "9", dump, "TYPE", "set"), "-ERR the value is not the dump")
	}
	o.check("NaN", o.do("REG.RESTORE", "k", "9", "\x01a\x08"+strings.Repeat("\xff", 8), "TYPE", "zset"), "-ERR the value is not the dump")
	o.expect("REG.RESTORE k 9 x TYPE stream -> -ERR syntax", "REG.RESTORE k 9 x TYPE set LEASE 1 1 -> -ERR syntax", "HLEN k -> 1", "REG.STAMP k -> 1")
}

func TestEveryEndOfACollectionDropsItsLeaves(t *testing.T) {
	forEachType(t, func(t *testing.T, o *owner, _ string, add func(int) []string) {
		for _, end := range []string{"DEL k", "SET k text", "PEXPIRE k 1", "PEXPIRE k -1", "REG.RESTORE k 1 text"} {
			o.do("DEL", "k")
			o.grow(500, add)
			o.do(strings.Fields(end)...)
			o.pass(time.Second)
			if o.do("TYPE", "k"); o.stored().Parts.Len() > 0 {
				t.Errorf("%s leaves %d parts", end, o.stored().Parts.Len())
			}
		}
	})
}

func addToSet(i int) []string { return []string{"SADD", "k", "m" + strconv.Itoa(i)} }

func TestPopsTakeEachMemberOnceAndLeavesJoin(t *testing.T) {
	for _, count := range []int{1, 7, 700} {
		o, seen := newOwner(t), map[string]bool{}
		o.grow(5000, addToSet)
		for range 4900 / count {
			for _, member := range o.ask("SPOP", "k", strconv.Itoa(count)).Elems {
				seen[member.String()] = true
			}
		}
		if parts := o.stored().Parts.Len(); parts > 12 {
			t.Errorf("100 members take %d leaves", parts)
		}
		left, drawn := o.ask("SMEMBERS", "k").Elems, map[string]bool{}
		for _, member := range o.ask("SRANDMEMBER", "k", "-5000").Elems {
			drawn[member.String()] = true
		}
		for _, member := range left {
			seen[member.String()] = drawn[member.String()]
		}
		if len(left) != 100 || len(drawn) != 100 || len(seen) != 5000 {
			t.Errorf("%d are left, %d were drawn and %d seen", len(left), len(drawn), len(seen))
		}
	}
}

func TestAScanListsLastingMembersOnce(t *testing.T) {
	o, listed, pages := newOwner(t), map[string]int{}, 0
	o.grow(1000, addToSet)
	for cursor := "0"; pages == 0 || cursor != "0"; pages++ {
		page := o.ask("SSCAN", "k", cursor, "MATCH", "m*").Elems
		for _, member := range page[1].Elems {
			listed[string(member.Bytes)]++
		}
		cursor = string(page[0].Bytes)
		o.do("SADD", "k", "passing"+cursor, "other"+strconv.Itoa(pages))
		o.do("SREM", "k", "other"+strconv.Itoa(pages-3))
		o.failOver()
	}
	for i := range 1000 {
		if name := addToSet(i)[2]; listed[name] != 1 || len(listed) != 1000 || pages < 100 {
			t.Fatalf("%d pages list %d members, and %s %d times", pages, len(listed), name, listed[name])
		}
	}
}

func TestACollectionIsOneRegister(t *testing.T) {
	o := newOwner(t)
	o.expect("HSET k a 1 b 2 -> 2", "PEXPIRE k 900 -> 1", "HINCRBY k a 1 -> 2", "PTTL k -> 900", "HDEL k c -> 0", "HSETNX k a 5 -> 0",
		`REG.WAIT k 0 0 -> [3 "hash"]`, "REG.GET k -> -WRONGTYPE", "REG.ADD k 1 -> -WRONGTYPE", "LEASE.ACQUIRE k me 10 -> -WRONGTYPE",
		"REG.DEL k IFVER 2 -> [0 3]", "HDEL k a b -> 2", "REG.WAIT k 3 0 -> [0 nil]", "RPUSH k a b -> 2", "PTTL k -> -1")
	pop := "ONCE " + o.id("a") + ` LPOP k -> "a"`
	o.expect(pop)
	o.failOver()
	o.expect(pop, "ONCE "+o.id("a")+" RPOP k -> -IDREUSED", "LLEN k -> 1")
	o.check("a transaction", o.multi([]string{"LPOP", "k"}, []string{"SADD", "k", "x"}, []string{"LLEN", "k"}), `["b" 1 -`+op.WrongType.Error()+"]")
	o.expect("DEL k -> 1", `LEASE.ACQUIRE k me 10 -> [1 10 "me"]`, "SADD k x -> -WRONGTYPE Operation against a key holding a lease")
}

func TestAFullNodeLetsACollectionShrink(t *testing.T) {
	o := newOwner(t)
	o.grow(500, addToSet)
	o.env.Fullness, o.env.NoRoom = ceiling.Scarce, op.MemoryFull
	o.expect("SADD k new -> -OOM", "SISMEMBER k new -> 0", "SADD k m1 -> 0", "SREM k m1 -> 1", "ONCE "+o.id("a")+" SREM k m2 -> 1", "SCARD k -> 498")
}

func TestAMissingLeafIsDamage(t *testing.T) {
	o := newOwner(t)
	o.grow(500, addToSet)
	o.do("SADD", "k", "new")
	head, leaf := string(o.stored().Head), o.change.Add[0].ID
	o.change.Reset()
	o.change.Head, o.change.Drop = []byte(head), append(o.change.Drop, leaf)
	o.propose()
	o.failOver()
	o.expect("SCARD k -> -DAMAGED")
}

// BenchmarkCollections times one command, with its share of a round of ten.
func BenchmarkCollections(b *testing.B) {
	const slide = `redis.call('zremrangebyscore', KEYS[1], '-inf', ARGV[1] - ARGV[2]) redis.call('zcard', KEYS[1])
redis.call('zadd', KEYS[1], ARGV[1], ARGV[1]) return redis.call('pexpire', KEYS[1], 9999)`
	for _, size := range []int{10, 1000, 30_000} {
		for name, words := range map[string]func(int) []string{
			"hincrby": func(i int) []string { return []string{"HINCRBY", "k", "field-" + strconv.Itoa(i%size), "1"} },
			"window": func(i int) []string {
				return []string{"EVAL", slide, "1", "k", strconv.Itoa(1e9 + i), strconv.Itoa(size)}
			},
		} {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				o := newOwner(b)
				o.alone = true
				o.grow(size, words)
				o.timeRounds(b, 10, func(i int) []string { return words(size + i) })
			})
		}
	}
}

func (o *owner) timeRounds(b *testing.B, each int, words func(int) []string) {
	ops := make([][]byte, b.N)
	for i := range ops {
		ops[i] = o.encode(words(i)...)
	}
	var reply []byte
	b.ReportAllocs()
	b.ResetTimer()
	for i, encoded := range ops {
		if i%each == 0 {
			o.open()
		}
		if reply = o.register.Apply(encoded, reply[:0]); i%each == each-1 {
			o.seal()
		}
	}
}
