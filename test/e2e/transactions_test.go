package e2e

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// In these, # and a letter is one of three keys, ? any of all those, and % a number.
var taggedCommands = regexp.MustCompile(`,\s+`).Split(`SET #s %, INCRBY #s %, INCRBY #s x, SET #s % BAD, APPEND #s 0, GET ?, MSET #s % #s %, MSET #s % #s, MSETNX ? % #s %,
	MGET ? ? #s, EXISTS ? ? ?, DEL ? #s, RENAME #s #s, RENAME #l #l, RENAMENX ? ?, COPY #z #z REPLACE, COPY ? ?, TYPE ?, PEXPIREAT ? 400000000000%, PEXPIRETIME ?,
	RPUSH #l % LONG% LONG%, LMOVE #l #l LEFT RIGHT, RPOPLPUSH #l ?, LRANGE #l 0 -1, SADD #m % LONG%, SMOVE #m #m LONG%, SUNIONSTORE #m #m #m, SDIFFSTORE #m #m ?,
	ZADD #z % LONG% % LONG%, ZUNIONSTORE #z 2 #z #m AGGREGATE MAX, ZINTERSTORE #z 2 #z #z WEIGHTS 1 0, ZRANGE #z 0 -1 WITHSCORES,
	PING, ECHO %, SELECT 0, UNWATCH, EVAL return(7) 0, RENAME #s,
	EVAL return{redis.pcall('RENAME',KEYS[2],KEYS[1]),redis.call('MGET',unpack(KEYS))} 3 #s #s ?`, -1)

var placeholders = regexp.MustCompile(`#[a-z]|[?%]|LONG`)

func randomTagged(random *rand.Rand, template string) string {
	return placeholders.ReplaceAllStringFunc(template, func(word string) string {
		switch word {
		case "%":
			return strconv.Itoa(random.IntN(10))
		case "LONG": // A leaf has room for one.
			return strings.Repeat("long", 70)
		case "?":
			word = []string{"#s", "#l", "#m", "#z"}[random.IntN(4)]
		}
		return fmt.Sprint("{t}", word[1:], random.IntN(3))
	})
}

// persist repeats commands until the last has an answer, which it returns.
func (c *conversation) persist(commands ...string) (reply resp.Value) {
	eventually(c.t, "a command is answered", func() bool {
		reply = c.pipeline(commands...)[len(commands)-1]
		refusal := routing.RefusalOf(string(resp.Unmask(reply.Bytes)))
		return reply.Kind != resp.Error || refusal != routing.Unknown && refusal != routing.Down && refusal != routing.Busy
	})
	return reply
}

func TestTransactionsGiveValkeysRepliesThroughKills(t *testing.T) {
	t.Parallel()
	valkey, grid, random := startValkey(t), found(t, local.Options{Nodes: 3}), rand.New(rand.NewPCG(1, 3))
	draw := func(count int) (commands []string) {
		for range count {
			commands = append(commands, randomTagged(random, taggedCommands[random.IntN(len(taggedCommands))]))
		}
		return commands
	}
	ours := talkTo(t, "tcp", grid.Nodes[0].Addr)
	for range 200 { // as a stock client sends them
		commands := slices.Concat(draw(4), []string{randomTagged(random, "WATCH ? ?")}, draw(2), []string{"MULTI"}, draw(random.IntN(6)), []string{"EXEC"})
		if random.IntN(8) == 0 {
			commands[len(commands)-1] = "DISCARD"
		}
		if got, want := fmt.Sprint(ours.pipeline(commands...)), fmt.Sprint(valkey.pipeline(commands...)); got != want {
			t.Fatalf("%.80q\n got %s\nwant %s", commands, got, want)
		}
	}
	for n, victim := range grid.Nodes {
		ours, killed := talkTo(t, "tcp", grid.Nodes[(n+1)%len(grid.Nodes)].Addr), make(chan struct{})
		for i := range 200 {
			if i == 50 {
				go func() { victim.Kill(); close(killed) }()
			}
			steps := append([]string{"MULTI"}, draw(1+random.IntN(6))...)
			got := ours.persist(append(steps, fmt.Sprint("ONCE test:", time.Now().UnixMicro(), " EXEC"))...)
			if want := valkey.persist(append(steps, "EXEC")...); got.String() != want.String() {
				t.Fatalf("%.80q\n got %s\nwant %s", steps, got, want)
			}
		}
		<-killed
		heal(t, grid)
	}
}

func TestGoClientOnSeveralKeys(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 3, Flags: []string{"--require-ids"}}))
	var batch client.Batch
	commit := func(fill func(), options ...client.Option) string {
		fill()
		replies, err := c.Commit(ctx, &batch, options...)
		refusal, _ := errors.AsType[client.ServerError](err)
		is := slices.DeleteFunc([]error{client.ErrNotApplied, client.ErrChanged, client.ErrInvalid, client.ErrStepFailed}, func(e error) bool { return !errors.Is(err, e) })
		return shown(len(replies), is, refusal.Prefix())
	}
	transfer := func() { batch.Add("{t}a", -1); batch.Add("{t}b", 1) }
	stamp, err := c.Stamp(ctx, "{t}x", "{t}b")
	must(t, err)
	id := client.WithID(fmt.Sprint("pay:", time.Now().UnixMicro()))
	for i, step := range [][2]string{
		{shown(c.SetManyIfAbsent(ctx, map[string][]byte{"{t}a": []byte("5"), "{t}b": []byte("0"), "{t}empty": nil})), "true"},
		{commit(transfer, id), "2 []"},
		{commit(transfer, id), "2 []"},
		{commit(transfer, stamp), "0 [not applied a guarded key has changed]"},
		{commit(func() { transfer(); batch.Get("elsewhere") }), "0 [not applied] CROSSSLOT"},
		{commit(func() { transfer(); batch.Exec("RENAME", "{t}a", []string{"elsewhere"}) }), "0 [not applied] CROSSSLOT"},
		{commit(func() { batch.Add("{t}a", 1, id) }), "0 [not applied invalid argument]"},
		{commit(func() { batch.Add("{t}empty", 1); batch.Add("{t}b", 1) }), "2 [" + client.ErrStepFailed.Error() + "] ERR"},
		{commit(func() {}), "0 []"},
		{shown(c.Copy(ctx, "{t}a", "{t}c")), "true"},
		{shown(c.Rename(ctx, "{t}b", "{t}d")), "<nil>"},
		{fmt.Sprintf("%#v", got(c.GetMany(ctx, "{t}b", "{t}empty"))), "[][]uint8{[]uint8(nil), []uint8{}}"},
		{shown(c.EvalKeys(ctx, "return redis.call('MGET', unpack(KEYS))", []string{"{t}c", "{t}d"}, nil)), "[4 2]"},
		{shown(c.DeleteMany(ctx, []string{"{t}a", "{t}b", "{t}c"})), "2"},
		{shown(c.DeleteMany(ctx, []string{"{t}d", "elsewhere"})), "1"},
		{shown(got(c.List("{t}jobs").PushBack(ctx, "x", "y")), got(c.MemberSet("{t}free").Add(ctx, "x"))), "2 1"},
		{shown(c.List("{t}jobs").MoveTo(ctx, "{t}taken")), "x true"},
		{shown(c.MemberSet("{t}free").MoveTo(ctx, "{t}busy", "x")), "true"},
	} {
		if step[0] != step[1] {
			t.Errorf("step %d gives %s, not %s", i, step[0], step[1])
		}
	}
}

func TestTransfersKeepTheirSumThroughKills(t *testing.T) {
	t.Parallel()
	const calls = 900
	ctx, grid := t.Context(), found(t, local.Options{Nodes: 3})
	c := dialClient(t, grid)
	pair := func(i int) []string { return []string{fmt.Sprintf("{%d}from", i%30), fmt.Sprintf("{%d}to", i%30)} }
	throughKills(t, grid, calls, 64, func(i int) error {
		_, err := c.Transact(ctx, pair(i), func(b *client.Batch) error {
			values, err := c.GetMany(ctx, pair(i)...)
			if err != nil || strings.TrimPrefix(string(values[0]), "-") != string(values[1]) {
				return errors.Join(err, fmt.Errorf("a read gave %q", values))
			}
			moved, _ := strconv.Atoi(string(values[1]))
			b.Set(pair(i)[0], fmt.Append(nil, -moved-1))
			b.Set(pair(i)[1], fmt.Append(nil, moved+1))
			return nil
		})
		return err
	})
	for i := range 30 {
		same(t, fmt.Sprintf("%s", got(c.GetMany(ctx, pair(i)...))), "[-30 30]")
	}
}
