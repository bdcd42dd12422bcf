package register

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/server/command"
)

// amidWrites runs a command between a write and the deletion of #kept: as a step, in a script that catches errors, and in such a script as a step.
func (g *tagged) amidWrites(text string, check func(reply string)) {
	words, keys := strings.Fields(text), []string{"#count", "#kept"}
	for _, word := range words {
		if word[0] == '#' {
			keys = append(keys, word)
		}
	}
	caught := func(source string) []string {
		return slices.Concat([]string{"EVAL", fmt.Sprintf(source, "pcall(redis.pcall, unpack(ARGV))"), strconv.Itoa(len(keys))}, keys, words)
	}
	inTransaction := func(step []string) string {
		p, err := g.owner(nil).join([]string{"INCR", "{t}count"}, withTag(step), []string{"DEL", "{t}kept"})
		return g.run(p, err, false).String()
	}
	check(inTransaction(words))
	if words[0] != "EVAL" {
		check(g.reply(false, caught("redis.call('INCR', KEYS[1]) %s redis.call('DEL', KEYS[2])")...).String())
		check(inTransaction(caught("%s")))
	}
}

func TestARefusalUndoesTheWholeTransactionOrScript(t *testing.T) {
	g, large := newTagged(t), strings.Repeat("x", op.MaxValue-8)
	for range collection.MaxSize / op.MaxValue {
		g.reply(false, "RPUSH", "#full", large)
	}
	members := []string{"SADD", "#set"}
	for i := range 1<<14 + 1 {
		members = append(members, strconv.Itoa(i))
	}
	g.reply(false, members...)
	longLease := "#" + strings.Repeat("l", op.MaxBoundLease)
	g.expect("SET #text "+large+" -> OK", "LEASE.ACQUIRE "+longLease+` me 9000 -> [1 1 "me"]`)
	for _, text := range []string{
		"COPY #full #copy", "RENAME #full #copy", "SUNIONSTORE #copy #set #set", "RPUSH #full x", "LRANGE #full 0 4", "MGET #text #text",
		"APPEND #text 123456789", "SETBIT #copy 9000000 1", "SRANDMEMBER #set -100000000", "SSCAN #set 0 MATCH " + strings.Repeat("?", op.MaxKey+1),
		"REG.DUMP #full", "COPY #text #copy DB 1", "REG.SET #copy 1 BOUND " + longLease + " 1",
		"EVAL return(string.rep('x',9e6)) 0", "EVAL return(cmsgpack.pack(1)) 0", "EVAL return(redis.pcall('XADD')) 0",
		"EVAL return(redis.pcall('GET','other')) 0", "EVAL return(redis.pcall('SET',KEYS[1],1,'IFDEQ',1)) 1 #copy",
	} {
		t.Run(fmt.Sprintf("%.40s", text), func(t *testing.T) {
			g.reply(false, "MSET", "#count", "0", "#kept", "1")
			g.amidWrites(text, func(reply string) {
				if left := g.reply(false, "MGET", "#count", "#kept").String(); !strings.HasPrefix(reply, "-ERR") || left != `["0" "1"]` {
					t.Fatalf("it gives %.200s, and leaves %s", reply, left)
				}
			})
		})
	}
}

func TestAFailureThatRedisGivesTooLeavesTheOtherSteps(t *testing.T) {
	g := newTagged(t)
	g.expect("SET #text x -> OK", "RPUSH #list x -> 1", "HSET #hash f x -> 1", `LEASE.ACQUIRE #lease me 9000 -> [1 1 "me"]`)
	for _, text := range []string{
		"INCR #text", "SADD #text 1", "SET #lease 1", "LSET #list 5 x", "HINCRBY #hash f 1", "RENAME #none #copy", "ZADD #copy NX XX 1 a",
		"HSET #hash a 1 b", "HMSET #hash a 1 b", "LPOP #list 1 2", "RPOP #list 1 2", "ZRANK #none a WITHSCORE b", "ZREVRANK #none a WITHSCORE b",
		"COPY #text #text", "LMOVE #list #copy UP DOWN", "EVAL redis.sha1hex() 0",
		"EVAL error('mine') 0", "EVAL return(redis.error_reply('mine')) 0", "EVAL return(( 0", "EVAL redis.call('INCR',KEYS[1]) 1 #text",
	} {
		g.reply(false, "MSET", "#count", "0", "#kept", "1")
		g.amidWrites(text, func(reply string) {
			if left := g.reply(false, "MGET", "#count", "#kept").String(); left != `["1" nil]` {
				t.Errorf("%s gives %s, and leaves %s", text, reply, left)
			}
			g.reply(false, "MSET", "#count", "0", "#kept", "1")
		})
	}
}

func TestAnOptionThatOnlyRedisHasAbortsATransaction(t *testing.T) {
	args := [][]byte{[]byte("SET"), []byte("k"), []byte("v"), []byte("IFDEQ"), []byte("0")}
	spec := command.Lookup(args[0])
	_, err := spec.Parse(args, nil, nil)
	if _, err = spec.FailingStep(args, err); err == nil {
		t.Error("it is queued, to fail alone")
	}
}
