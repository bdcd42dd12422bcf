package register

import (
	"fmt"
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
