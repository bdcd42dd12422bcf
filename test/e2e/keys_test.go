package e2e

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/need"
	"github.com/regrid/regrid/internal/resp"
)

func talkTo(t *testing.T, network, addr string) *conversation {
	c := &conversation{t: t}
	eventually(t, addr+" listens", func() bool {
		c.conn, _ = net.Dial(network, addr)
		return c.conn != nil
	})
	t.Cleanup(func() { c.conn.Close() })
	c.replies = resp.NewReader(c.conn)
	return c
}

func startValkey(t *testing.T) *conversation {
	socket := filepath.Join(markerDir(t), "s")
	runValkey(t, "--port", "0", "--unixsocket", socket)
	return talkTo(t, "unix", socket)
}

func runValkey(t *testing.T, flags ...string) {
	program := need.Program(t, "valkey-server")
	server := exec.CommandContext(t.Context(), program, append(flags, "--save", "", "--dir", t.TempDir())...)
	must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
}

// pipeline sends all the commands before it reads a reply.
func (c *conversation) pipeline(commands ...string) (replies []resp.Value) {
	var all []byte
	for _, command := range commands {
		all = resp.AppendCommand(all, strings.Fields(command)...)
	}
	must(c.t, c.conn.SetDeadline(time.Now().Add(patience)))
	_, err := c.conn.Write(all)
	must(c.t, err)
	for range commands {
		reply, err := c.replies.Read()
		must(c.t, err)
		replies = append(replies, reply.Clone())
	}
	return replies
}

// A connection's commands keep their order for each key, so a pipeline gives what Valkey gives.
func TestManyKeysGiveValkeysReplies(t *testing.T) {
	valkey, grid := startValkey(t), found(t, local.Options{Nodes: 3})
	ours, random := talkTo(t, "tcp", grid.Nodes[1].Addr), rand.New(rand.NewPCG(1, 2))
	key := func() string { return fmt.Sprint([]string{"k", "{tag}"}[random.IntN(2)], random.IntN(12)) }
	for round := range 40 {
		commands := []string{"EVAL return{redis.pcall('SELECT',0),redis.call('touch',KEYS[1])} 1 " + key()}
		for range 50 {
			command := []string{"MGET", "MGET", "EXISTS", "TOUCH", "DEL", "UNLINK"}[random.IntN(6)]
			for range random.IntN(7) {
				command += " " + key()
			}
			commands = append(commands, "INCR "+key(), fmt.Sprint("APPEND ", key(), " 1"), command)
		}
		if round == 20 {
			valkey.say("HELLO 3")
			ours.say("HELLO 3")
		}
		want := valkey.pipeline(commands...)
		for i, got := range ours.pipeline(commands...) {
			if got.String() != want[i].String() {
				t.Fatalf("round %d, %s: got %s, want %s", round, commands[i], got, want[i])
			}
		}
	}
}

func TestCommandDescribesKeysAsValkeyDoes(t *testing.T) {
	t.Parallel()
	valkey, ours := startValkey(t), talkTo(t, "tcp", found(t, local.Options{Nodes: 1}).Nodes[0].Addr)
	// describe keeps the flags that clients route by, and drops the notes of a key specification.
	describe := func(entry resp.Value) string {
		flags := slices.DeleteFunc(entry.Elems[2].Elems, func(flag resp.Value) bool {
			return !slices.Contains([]string{"write", "readonly", "denyoom", "fast", "movablekeys"}, flag.String())
		})
		text := fmt.Sprint(entry.Elems[1], flags, entry.Elems[3:6])
		for _, spec := range entry.Elems[8].Elems {
			text += fmt.Sprint(spec.Elems[len(spec.Elems)-6:])
		}
		return text
	}
	for _, entry := range ours.pipeline("COMMAND")[0].Elems {
		name, specs := string(entry.Elems[0].Bytes), entry.Elems[8].Elems
		if len(specs) == 0 || name == "publish" { // Its channel has its id, as that of SPUBLISH does.
			continue
		}
		if len(specs[0].Elems[1].Elems) == 0 {
			t.Errorf("%s does not say what it does with its keys", name)
		}
		if theirs := valkey.pipeline("COMMAND INFO " + name)[0].Elems[0]; theirs.Kind != resp.Null && describe(entry) != describe(theirs) {
			t.Errorf("%s:\n got %s\nwant %s", name, describe(entry), describe(theirs))
		}
	}
	for _, command := range []string{"MGET a b a", "MSET a 1 b 2", "EVAL s 2 a b c", "EVALSHA s 1 a b", "SET a b", "WATCH a b"} {
		if got, want := ours.say("COMMAND GETKEYS "+command), valkey.say("COMMAND GETKEYS "+command); got != want {
			t.Errorf("the keys of %s: got %s, want %s", command, got, want)
		}
	}
	if got := ours.say("COMMAND GETKEYS ONCE id EVAL s 1 a b; COMMAND GETKEYS ONCE id DEL a b"); got != "[\"a\"]\n[\"a\" \"b\"]\n" {
		t.Errorf("the keys under ONCE: %s", got)
	}
}

func TestRetriedDeleteSkipsNoKeyAndSparesNewOnes(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	first, second := talkTo(t, "tcp", grid.Nodes[0].Addr), talkTo(t, "tcp", grid.Nodes[2].Addr)
	for i, lane := range []string{"pay:", "ack~pay@"} {
		spell := strings.NewReplacer("ID", fmt.Sprint(lane, time.Now().UnixMicro()), "#", fmt.Sprint(i)).Replace
		// The first attempt has got as far as two of its keys, which are then made again.
		first.say(spell("SET a# 1; SET c# 1; ONCE ID DEL a# b#; SET a# new; SET b# new"))
		got := second.say(spell("ONCE ID UNLINK a# b# c# a#; SET c# new; ONCE ID DEL a# b# c#; MGET a# b# c#; REG.RESOLVE b# ID; REG.RESOLVE c# ID"))
		if want := "2\nOK\n2\n[\"new\" \"new\" \"new\"]\n0\n1\n"; got != want {
			t.Errorf("%s: got\n%swant\n%s", lane, got, want)
		}
	}
}
