package register

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
)

// crowdMember returns members that all have one hash, since they start with the hash function's own constant.
func crowdMember(n int) string {
	return fmt.Sprintf("\xb8\xfe\x6c\x39\x23\xa4\x4b\xbe%08d----------------", n)
}

// crowdOf fills the key with a crowd of over 1 MiB, and some other members.
func crowdOf(t *testing.T, kind string) (_ *owner, members []string) {
	o, count := newOwner(t), map[string]int{"hash": 6, "set": 40_000, "zset": 40_000}[kind]
	words := []string{map[string]string{"hash": "HSET", "set": "SADD", "zset": "ZADD"}[kind], "k"}
	for n := range count + 200 {
		member, value := crowdMember(n), strings.Repeat("v", 600_000*min(6/count, 1))
		if n >= count {
			member, value = fmt.Sprint(n), "v"
		}
		members = append(members, member)
		words = append(words, map[string][]string{"hash": {member, value}, "set": {member}, "zset": {"1", member}}[kind]...)
		if kind == "hash" || n%200 == 199 {
			o.ask(words...)
			words = words[:2]
		}
	}
	return o, members
}

func TestMembersOfOneHashAreDumpedInPagesThatFit(t *testing.T) {
	for kind, width := range map[string]int{"hash": 2, "set": 1, "zset": 2} {
		o, members := crowdOf(t, kind)
		var dump []byte
		for cursor := "0"; dump == nil || cursor != "0"; {
			page := o.ask("REG.DUMP", "k", "FROM", cursor).Elems
			if len(page) < 2 || len(page[1].Elems[1].Bytes) > op.MaxValue {
				t.Fatalf("%s: the page at %s is too long", kind, cursor)
			}
			cursor, dump = string(page[0].Bytes), append(dump, page[1].Elems[1].Bytes...)
		}
		items, _ := collection.Items(op.TypeNamed([]byte(kind)), dump)
		if _, err := collection.DumpOf(op.TypeNamed([]byte(kind)), items); err != nil || len(items) != width*len(members) {
			t.Errorf("%s: the pages have %d items: %v", kind, len(items), err)
		}
	}
}

func TestAScanListsEachMemberOfOneHashOnce(t *testing.T) {
	for kind, commands := range map[string][]string{"hash": {"HSCAN", "HDEL"}, "set": {"SSCAN", "SREM"}, "zset": {"ZSCAN", "ZREM"}} {
		o, members := crowdOf(t, kind)
		listed := map[string]int{}
		for cursor := "0"; len(listed) == 0 || cursor != "0"; {
			reply := o.ask(commands[0], "k", cursor, "COUNT", "50")
			if len(reply.Elems) < 2 {
				t.Fatalf("%s at %s: %s", commands[0], cursor, reply.Bytes)
			}
			cursor = string(reply.Elems[0].Bytes)
			for i, item := range reply.Elems[1].Elems {
				if listed[string(item.Bytes)]++; i == 0 { // A cursor that counted members would now skip one.
					o.ask(commands[1], "k", string(item.Bytes))
				}
			}
		}
		for _, member := range members {
			if listed[member] != 1 {
				t.Fatalf("%s listed %q %d times", commands[0], member, listed[member])
			}
		}
	}
}

// knottedMembers returns three of a crowd that also agree in the first 21 bits of their SHA-256.
func knottedMembers() []string {
	seen := map[uint32][]string{}
	for n := 0; ; n++ {
		sum := sha256.Sum256([]byte(crowdMember(n)))
		fine := binary.BigEndian.Uint32(sum[:]) >> 11
		if seen[fine] = append(seen[fine], crowdMember(n)); len(seen[fine]) == 3 {
			return seen[fine]
		}
	}
}

func TestAScanPassesFieldsThatAgreeInBothHashes(t *testing.T) {
	knot := knottedMembers()
	for name, c := range map[string]struct {
		size          int
		options       []string
		deletes, long bool
	}{
		"large":          {size: 600_000, long: true},
		"deleted":        {size: 600_000, deletes: true, long: true},
		"without values": {size: 600_000, options: []string{"NOVALUES"}},
		"in one reply":   {size: 360_000},
	} {
		o, members := crowdOf(t, "hash")
		for _, field := range knot {
			o.ask("HSET", "k", field, strings.Repeat("v", c.size))
		}
		listed, long := map[string]int{}, false
		for cursor := "0"; len(listed) == 0 || cursor != "0"; {
			reply := o.ask(append([]string{"HSCAN", "k", cursor, "COUNT", "50"}, c.options...)...)
			if len(reply.Elems) < 2 {
				t.Fatalf("%s, at %s: %s", name, cursor, reply.Bytes)
			}
			for _, item := range reply.Elems[1].Elems {
				if listed[string(item.Bytes)]++; c.deletes {
					o.ask("HDEL", "k", string(item.Bytes))
				}
			}
			cursor = string(reply.Elems[0].Bytes)
			if number, _ := new(big.Int).SetString(cursor, 10); number.BitLen() > 53 {
				long = true
				expectNoCutCursor(o, number)
			}
		}
		for _, member := range append(members, knot...) {
			if listed[member] != 1 || long != c.long {
				t.Fatalf("%s: listed %q %d times; a long cursor: %t", name, member, listed[member], long)
			}
		}
	}
}

// expectNoCutCursor has clients round a cursor, clamp it, or keep its low bits. None may pass for another place, or for the end.
func expectNoCutCursor(o *owner, cursor *big.Int) {
	rounded, _ := cursor.Float64()
	low := new(big.Int).And(cursor, new(big.Int).SetUint64(math.MaxUint64))
	for _, cut := range []any{rounded, fmt.Sprintf("%.0f", rounded), strconv.FormatFloat(rounded, 'f', -1, 64), math.MaxInt64, uint64(math.MaxUint64), low} {
		o.expect(fmt.Sprintf("HSCAN k %v -> -ERR invalid cursor", cut))
	}
}
