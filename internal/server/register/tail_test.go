package register

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
)

func (o *owner) hasTail() bool {
	o.open()
	defer o.seal()
	return collection.HasTail(o.register.root)
}

func TestARoundOfNewMembersShipsLittleMoreThanThose(t *testing.T) {
	forEachType(t, func(t *testing.T, o *owner, kind string, add func(int) []string) {
		if kind == "zset" {
			t.Skip("it has no tail")
		}
		o.growBy(kind, 20_000, 36)
		o.open()
		for i := range 100 {
			o.apply(add(i)...)
		}
		if o.seal(); o.sent > 4000 {
			t.Errorf("100 members of 12 bytes take %d to send", o.sent)
		}
	})
}

func TestNoTailBeginsBeforeTheUpgradeIsFinished(t *testing.T) {
	o := newOwner(t)
	o.env.Before8 = true
	o.growBy("set", 5000, 36)
	dump := o.ask("REG.DUMP", "k").Elems[1].Bytes
	items, _ := collection.Items(op.PlainSet, dump)
	slices.Reverse(items)
	reversed, _ := collection.DumpOf(op.PlainSet, items)
	for _, words := range [][]string{
		{"SADD", "k", "another"},
		{"REG.RESTORE", "k", "1", string(reversed), "TYPE", "set"},
		{"REG.RESTORE", "k", "1", string(reversed), "TYPE", "set", "SERIES", "1", "PAGE", "0", "LAST"},
	} {
		if reply := o.do(words...); reply[0] == '-' || o.hasTail() {
			t.Fatalf("%s has answered %s, or begun a tail", words[0], reply)
		}
	}
	o.env.Before8 = false
	if o.do("SADD", "k", "one more"); !o.hasTail() {
		t.Error("none has begun afterwards")
	}
}

func TestASmallTailIsIndexedOnlyOnce(t *testing.T) {
	o := newOwner(t)
	o.grow(3000, addToSet)
	for i := range 2900 {
		o.do("SREM", "k", addToSet(i)[2])
	}
	o.failOver()
	if o.expect("SISMEMBER k m2999 -> 1"); !o.hasTail() || o.stored().Parts.Len() > listedAnew {
		t.Fatalf("it has %d parts, or no tail", o.stored().Parts.Len())
	}
	o.open()
	o.register.TakeWork(0)
	o.apply("SISMEMBER", "k", "m2999")
	if work := o.register.TakeWork(0); work > time.Microsecond {
		t.Errorf("a second search takes %v", work)
	}
}

// lastMember has the highest hash, which marks the keys of a tail.
const lastMember = "SCUBABAd"

func TestAMemberWithTheTailsHashIsNeverLost(t *testing.T) {
	if uint32(xxh3.HashString(lastMember)) != 1<<32-1 {
		t.Fatal("the member has another hash")
	}
	for _, first := range []bool{true, false} {
		o := newOwner(t)
		if first {
			o.do("SADD", "k", lastMember)
		}
		o.growBy("set", 2000, 36)
		o.do("SADD", "k", lastMember)
		o.failOver()
		o.expect("SISMEMBER k "+lastMember+" -> 1", "SCARD k -> 2001")
		if listed := o.scanSet(func() {}); len(listed) != 2001 || listed[lastMember] != 1 || o.hasTail() == first {
			t.Errorf("%d are listed, and it %d times", len(listed), listed[lastMember])
		}
	}
}

func (o *owner) scanSet(between func()) map[string]int {
	listed := map[string]int{}
	for cursor, pages := "0", 0; pages == 0 || cursor != "0"; between() {
		reply := o.ask("SSCAN", "k", cursor, "COUNT", "40")
		cursor = string(reply.Elems[0].Bytes)
		if n, err := strconv.ParseUint(cursor, 10, 64); err != nil || n >= 1<<53 {
			o.tb.Fatalf("the cursor is %s", cursor)
		}
		for _, member := range reply.Elems[1].Elems {
			listed[string(member.Bytes)]++
		}
		if pages++; pages > 2000 {
			o.tb.Fatal("the scan does not end")
		}
	}
	return listed
}

func TestAScanEndsThoughMembersComeFasterThanItGoes(t *testing.T) {
	for _, lasting := range []int{200, 3000} { // With the first, the tail begins meanwhile.
		o, added := newOwner(t), 0
		o.grow(lasting, addToSet)
		listed := o.scanSet(func() {
			come, gone := []string{"SADD", "k"}, []string{"SREM", "k"}
			for range 300 {
				come, gone, added = append(come, fmt.Sprint("new", added)), append(gone, fmt.Sprint("new", added-1500)), added+1
			}
			o.do(come...)
			o.do(gone...)
		})
		for i := range lasting {
			if member := addToSet(i)[2]; listed[member] != 1 || !o.hasTail() {
				t.Fatalf("%s is listed %d times, or there is no tail", member, listed[member])
			}
		}
	}
}

func TestAScanListsEachMemberOnceThoughTheSetIsBuiltAnew(t *testing.T) {
	o, random := newOwner(t), rand.New(rand.NewPCG(1, 1))
	const members = 3000
	build := func() {
		words := []string{"SADD", "k", lastMember}
		for _, i := range random.Perm(members) {
			words = append(words, addToSet(i)[2])
		}
		random.Shuffle(members+1, func(i, k int) { words[2+i], words[2+k] = words[2+k], words[2+i] })
		o.env.Before8 = random.IntN(4) == 0
		o.do("DEL", "k")
		o.do(words...)
	}
	build()
	listed := o.scanSet(build)
	if len(listed) != members+1 || slices.Max(slices.Collect(maps.Values(listed))) != 1 {
		t.Errorf("%d are listed, or some twice", len(listed))
	}
}

// The index must follow scripts that fail, copies that are abandoned, deletes and new owners.
func TestASetWithATailAgreesWithAModel(t *testing.T) {
	const all = `for i = 2, #ARGV do
		local words = {} for word in string.gmatch(ARGV[i], '%S+') do table.insert(words, word) end
		redis.call(words[1], KEYS[1], unpack(words, 2))
	end
	if ARGV[1] == 'fail' then error('undo') end`
	tails := 0
	for seed := range uint64(8) {
		random, o, model := rand.New(rand.NewPCG(seed, 1)), newOwner(t), map[string]bool{}
		o.register.leafBytes = 24
		draw := func(count int) (members []string) {
			for range count {
				members = append(members, fmt.Sprint("m", random.IntN(400)))
			}
			return members
		}
		for range 150 {
			ending, next := []string{"keep", "keep", "fail", "abandon"}[random.IntN(4)], maps.Clone(model)
			words := []string{"EVAL", all, "1", "k", ending}
			for range 1 + random.IntN(4) {
				name, members := []string{"SADD", "SADD", "SREM"}[random.IntN(3)], draw(1+random.IntN(80))
				if random.IntN(20) == 0 {
					name, members, next = "DEL", nil, map[string]bool{}
				}
				for _, member := range members {
					if next[member] = true; name == "SREM" {
						delete(next, member)
					}
				}
				words = append(words, name+" "+strings.Join(members, " "))
			}
			o.open()
			if reply := o.apply(words...); (reply[0] == '-') != (ending == "fail") {
				t.Fatal(reply)
			}
			if ending == "keep" {
				model = next
			}
			if ending != "abandon" {
				o.seal()
			}
			switch random.IntN(8) {
			case 0:
				o.failOver()
			case 1:
				for _, member := range o.ask("SPOP", "k", strconv.Itoa(1+random.IntN(30))).Elems {
					delete(model, string(member.Bytes))
				}
			}
			if random.IntN(3) == 0 { // Otherwise the next script may be the first to need the index.
				asked := draw(400)
				for i, reply := range o.ask(append([]string{"SMISMEMBER", "k"}, asked...)...).Elems {
					if (reply.Int == 1) != model[asked[i]] {
						t.Fatalf("seed %d: %s is %d", seed, asked[i], reply.Int)
					}
				}
			}
			if o.expect(fmt.Sprintf("SCARD k -> %d", len(model))); o.hasTail() {
				tails++
			}
		}
	}
	if tails < 300 {
		t.Errorf("only %d states had a tail", tails)
	}
}

// BenchmarkTails times what a tail could make slower.
func BenchmarkTails(b *testing.B) {
	for _, before8 := range []bool{true, false} {
		o := newOwner(b)
		o.alone, o.env.Before8 = true, before8
		o.growBy("set", 60_000, 8)
		dump, name := string(o.ask("REG.DUMP", "k").Elems[1].Bytes), map[bool]string{true: "hashed", false: "tail"}[before8]
		b.Run("member/"+name, func(b *testing.B) {
			o.timeRounds(b, 100, func(i int) []string { return []string{"SISMEMBER", "k", fmt.Sprintf("%08d", i*7919%60_000)} })
		})
		for _, words := range [][]string{{"SSCAN", "k", "0", "COUNT", "1000"}, {"REG.DUMP", "k"}, {"REG.RESTORE", "k", "1", dump, "TYPE", "set"}} {
			b.Run(words[0]+"/"+name, func(b *testing.B) { o.timeRounds(b, 1, func(int) []string { return words }) })
		}
	}
}
