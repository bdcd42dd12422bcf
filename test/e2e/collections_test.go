package e2e

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/resp"
)

// shown renders a call's results, without an error that is nil.
func shown(results ...any) string {
	return strings.TrimSuffix(strings.TrimSpace(fmt.Sprintln(results...)), " <nil>")
}

func TestGoClientCollections(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 3, Flags: []string{"--require-ids"}}))
	h, s, z, l := c.Hash("h"), c.MemberSet("s"), c.SortedSet("z"), c.List("l")
	repeated := c.List("l", client.WithID(fmt.Sprint("pop:", time.Now().UnixMicro())))
	for i, step := range [][2]string{
		{shown(h.Set(ctx, map[string]string{"a": "1", "b": ""})), "2"},
		{shown(h.SetIfAbsent(ctx, "a", "5")), "false"},
		{shown(h.Add(ctx, "a", -3)), "-2"},
		{shown(h.Get(ctx, "a")), "-2 true"},
		{shown(h.Get(ctx, "c")), "false"},
		{shown(h.All(ctx)), "map[a:-2 b:]"},
		{shown(h.Remove(ctx, "b", "c")), "1"},
		{shown(h.Len(ctx)), "1"},
		{shown(h.Expire(ctx, time.Hour)), "true"},

		{shown(s.Add(ctx, "x", "y", "x")), "2"},
		{shown(s.Contains(ctx, "y")), "true"},
		{shown(s.Remove(ctx, "y")), "1"},
		{shown(s.All(ctx)), "[x]"},
		{shown(s.Pop(ctx, 5)), "[x]"},
		{shown(s.Len(ctx)), "0"},

		{shown(z.Add(ctx, []client.Scored{{Member: "a", Score: 1e30}, {Member: "b", Score: math.Inf(-1)}, {Member: "c"}, {Member: "d", Score: 7}}...)), "4"},
		{shown(z.AddToScore(ctx, "c", 0.1)), "0.1"},
		{shown(z.Score(ctx, "b")), "-Inf true"},
		{shown(z.Rank(ctx, "a")), "3 true"},
		{shown(z.Count(ctx, 0, math.Inf(1))), "3"},
		{shown(z.Range(ctx, -2, -1)), "[{d 7} {a 1e+30}]"},
		{shown(z.RangeByScore(ctx, 0, 9, 1)), "[{c 0.1}]"},
		{shown(z.PopMin(ctx, 1)), "[{b -Inf}]"},
		{shown(z.PopMax(ctx, 1)), "[{a 1e+30}]"},
		{shown(z.RemoveByScore(ctx, 7, 7)), "1"},
		{shown(z.Remove(ctx, "d")), "0"},
		{shown(z.Len(ctx)), "1"},

		{shown(l.PopFront(ctx, 1)), "[]"},
		{shown(l.PushBack(ctx, "c", "d", "c", "e", "f")), "5"},
		{shown(l.PushFront(ctx, "b", "a")), "7"},
		{shown(repeated.PopBack(ctx, 2)), "[f e]"},
		{shown(repeated.PopBack(ctx, 2)), "[f e]"},
		{shown(l.Remove(ctx, "c")), "2"},
		{shown(l.Trim(ctx, 1, -1)), "<nil>"},
		{shown(l.Range(ctx, 0, -1)), "[b d]"},
		{shown(l.Len(ctx)), "2"},

		{shown(c.Query(ctx, "MEMORY", "USAGE", "l")), "99"},
		{shown(c.Query(ctx, "MGET", "l", "z")), "[<nil> <nil>]"},
		{shown(c.Wait(ctx, "l", 0)), shown(client.Value{Version: 5, Data: []byte("list")})},
		{shown(keysOfType(t, c, "ZSET"), keysOfType(t, c, "string"), keysOfType(t, c, "stream")), "[z] [] []"},
	} {
		if step[0] != step[1] {
			t.Errorf("step %d gives %s, not %s", i, step[0], step[1])
		}
	}
	if _, err := c.Get(ctx, "h"); !errors.Is(err, client.ErrWrongType) {
		t.Errorf("reading a hash as a value: %v", err)
	}
}

func keysOfType(t *testing.T, c *client.Client, kind string) (keys []any) {
	for cursor, more := "0", true; more; more = cursor != "0" {
		page, err := c.Query(t.Context(), "SCAN", cursor, "TYPE", kind)
		must(t, err)
		cursor, keys = page.([]any)[0].(string), append(keys, page.([]any)[1].([]any)...)
	}
	return keys
}

// A node sends like reads to their owner as one, and an owner's clock stands still for a batch.
func TestPipelinedDrawsDiffer(t *testing.T) {
	t.Parallel()
	const draws = 20
	grid := found(t, local.Options{Nodes: 3})
	for _, keys := range []int{1, 30} {
		var pipeline []byte
		for i := range keys * draws {
			pipeline = resp.AppendCommand(pipeline, "SRANDMEMBER", fmt.Sprint("{set}", i%keys), "-40")
		}
		for key := range keys {
			say(t, plain, grid.Nodes[0].Addr, fmt.Sprint("SADD {set}", key, " a b c d"))
		}
		for _, node := range grid.Nodes {
			s, drawn := session{addr: node.Addr}, map[string]bool{}
			defer s.close()
			for range 3 { // A connection's depth grows with its replies.
				_, err := s.do("SCARD", "absent")
				must(t, err)
				_, err = s.conn.Write(pipeline)
				must(t, err)
				for range keys * draws {
					reply, err := s.replies.Read()
					must(t, errors.Join(err, reply.Err()))
					drawn[reply.String()] = true
				}
			}
			same(t, len(drawn), 3*keys*draws)
		}
	}
}

func TestCollectionsThroughKills(t *testing.T) {
	t.Parallel()
	const jobs, fields = 3000, 500
	ctx, grid := t.Context(), found(t, local.Options{Nodes: 3})
	c := dialClient(t, grid)
	var popped [jobs]atomic.Int32
	throughKills(t, grid, jobs, 128, func(i int) error {
		_, counting := c.Hash("counts").Add(ctx, strconv.Itoa(i%fields), 1)
		_, scoring := c.SortedSet("scores").AddToScore(ctx, strconv.Itoa(i/2), float64(i/2))
		_, pushing := c.List("queue").PushBack(ctx, strconv.Itoa(i))
		taken, popping := c.List("queue").PopFront(ctx, 1)
		for _, job := range taken {
			n, _ := strconv.Atoi(job)
			popped[n].Add(1)
		}
		return errors.Join(counting, scoring, pushing, popping)
	})
	for i := range popped {
		same(t, popped[i].Load(), int32(1))
	}
	listed := 0
	for field, err := range c.Hash("counts").Scan(ctx) {
		same(t, got(field.Value, err), strconv.Itoa(jobs/fields))
		listed++
	}
	for scored, err := range c.SortedSet("scores").Scan(ctx) {
		same(t, got(scored.Member, err), fmt.Sprint(scored.Score/2))
		listed++
	}
	same(t, listed, fields+jobs/2)
}

func TestCollectionsSurviveExportAndImport(t *testing.T) {
	t.Parallel()
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "backup.jsonl")
	source, target := foundBriefly(t, local.Options{Nodes: 1}), found(t, local.Options{Nodes: 1})
	from, to := dialClient(t, source), dialClient(t, target)
	writes := [][]string{
		{"HSET", "hash", "b", "1", "a", ""}, {"PEXPIRE", "hash", "9000000"}, {"SADD", "set", "\xff", ""},
		{"ZADD", "zset", "-inf", "a", "0.1", "b", "-1.2345678901234567e-300", "c"},
		{"RPUSH", "list", "a", "a"}, {"RPUSH", "full", strings.Repeat("\x01", client.MaxValue-8)}, {"ZADD", "many"},
	}
	for i := range 8000 {
		writes[6] = append(writes[6], fmt.Sprint(-1/float64(i+1)), strconv.Itoa(i))
	}
	for _, words := range writes {
		_, err := from.Exec(ctx, words[0], words[1], words[2:]...)
		must(t, err)
	}
	runBackup(t, source, "exported 6 registers", "export", file)
	if text, _ := os.ReadFile(file); !strings.Contains(string(text), `"type":"hash","items":["b","1","a",""]`) {
		t.Errorf("the export has no such line for the hash")
	}
	runBackup(t, target, "restored 6 and kept 0", "import", file)
	for _, words := range writes {
		const lasting = "local dump = redis.call('REG.DUMP', KEYS[1]) dump[3] = 0 return dump"
		if want := shown(from.Eval(ctx, lasting, words[1], nil)); shown(to.Eval(ctx, lasting, words[1], nil)) != want || want[0] != '[' {
			t.Errorf("%s is not %.99q", words[1], want)
		}
	}
}

func TestALargeSetSurvivesKillsExportAndImport(t *testing.T) {
	t.Parallel()
	const commands, each = 1000, 40
	ctx, file := t.Context(), filepath.Join(t.TempDir(), "backup.jsonl")
	source, target := found(t, local.Options{Nodes: 3}), found(t, local.Options{Nodes: 1})
	from, to := dialClient(t, source).MemberSet("riders"), dialClient(t, target).MemberSet("riders")
	throughKills(t, source, commands, 8, func(i int) error {
		var riders []string
		for k := range each {
			riders = append(riders, fmt.Sprintf("%036d", i*each+k))
		}
		_, err := from.Add(ctx, riders...)
		return err
	})
	runBackup(t, source, "exported 1 register", "export", file)
	text, _ := os.ReadFile(file)
	must(t, os.WriteFile(file, []byte(strings.Split(string(text), "\n")[1]), 0o600)) // With the end line, it would wait for the ids' dates.
	runBackup(t, target, "restored 1 and kept 0", "import", "--partial", file)
	runBackup(t, target, "restored 0 and kept 1", "import", "--partial", file)
	sum := 0
	for rider, err := range to.Scan(ctx) {
		must(t, err)
		n, _ := strconv.Atoi(rider)
		sum += n + 1
	}
	same(t, sum, commands*each*(commands*each+1)/2)
}
