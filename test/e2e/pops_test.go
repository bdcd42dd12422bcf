package e2e

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

// post sends commands, and reads no reply.
func (c *conversation) post(commands ...string) {
	for _, command := range commands {
		_, err := c.conn.Write(resp.AppendCommand(nil, strings.Fields(command)...))
		must(c.t, err)
	}
}

func (c *conversation) mustHear(want string) {
	c.t.Helper()
	if got, err := c.hear(); err != nil || !strings.HasPrefix(got.String(), want) {
		c.t.Errorf("got %s and %v, want %s", got, err, want)
	}
}

func awaitWatchers(t *testing.T, node *local.Node, count int) {
	eventually(t, fmt.Sprint(count, " watchers"), func() bool {
		_, metrics := get(t, node, "/metrics")
		return strings.Contains(metrics, fmt.Sprintf("\nregrid_watchers %d\n", count))
	})
}

func TestBlockingPopsGiveValkeysReplies(t *testing.T) {
	t.Parallel()
	grid, valkey := found(t, local.Options{Nodes: 3}), startValkey(t)
	templates := strings.Split(`RPUSH # % %, RPUSH # %, ZADD # 1.5 % -2 %, SET # %, DEL #, DEL #, LRANGE # 0 -1, BLPOP # T, BRPOP # # # T, BLPOP # # T, BZPOPMIN # # T, BZPOPMAX # T,
		BLMOVE # # LEFT RIGHT T, BLMOVE # # right left T, BRPOPLPUSH # # T, BLMOVE # # UP LEFT 0.01, BLPOP #, BRPOPLPUSH # # 1 1,
		MULTI; BLPOP # # 0; BZPOPMIN # 0; BLMOVE # # LEFT LEFT 0; BRPOP # x; EXEC, EVAL return{redis.pcall('brpop'|KEYS[1]|0)|redis.pcall('bzpopmax'|KEYS[2]|0)} 2 # #`, ",")
	play := func(c *conversation, tag string, protocol int) (record []string) {
		random := rand.New(rand.NewPCG(1, uint64(protocol)))
		c.pipeline(fmt.Sprint("HELLO ", protocol))
		for range 300 {
			commands := regexp.MustCompile(`[#%|]|\bT\b`).ReplaceAllStringFunc(templates[random.IntN(len(templates))], func(mark string) string {
				timeouts := strings.Fields("0.001 .002 1e-3 0.0001 0.002 0.002 0.002 -1 soon")
				return map[string]string{"#": fmt.Sprint("{", tag, "}", random.IntN(4)), "%": fmt.Sprint(random.IntN(9)), "|": ",", "T": timeouts[random.IntN(len(timeouts))]}[mark]
			})
			for _, command := range strings.Split(commands, ";") {
				record = append(record, fmt.Sprint(command, " -> ", c.pipeline(command)[0]))
			}
		}
		return record
	}
	for _, at := range [][2]string{{"tcp", grid.Nodes[1].Addr}, {"unix", startAgent(t, grid).socket}} {
		for protocol := 2; protocol <= 3; protocol++ {
			tag := fmt.Sprint(at[0], protocol)
			want, got := play(valkey, tag, protocol), play(talkTo(t, at[0], at[1]), tag, protocol)
			for i := range want {
				if got[i] != want[i] {
					t.Fatalf("%s: got %s, want %s", tag, got[i], want[i])
				}
			}
		}
	}
}

func TestPopsWaitInTurn(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	dial := func() *conversation { return talkTo(t, "tcp", grid.Nodes[0].Addr) }
	c, id := dial(), fmt.Sprint("ONCE id:", time.Now().UnixMicro())
	gone, first, second, third := dial(), dial(), dial(), dial()
	gone.post("BLPOP q 0", "BLPOP q 0", "BLPOP q 0")
	awaitWatchers(t, grid.Nodes[0], 1)
	must(t, gone.conn.(*net.TCPConn).CloseWrite())
	gone.mustHear("-ERR TRYAGAIN")
	awaitWatchers(t, grid.Nodes[0], 0)
	first.post(id+" BLPOP {q}empty q 0", "GET after")
	awaitWatchers(t, grid.Nodes[0], 2)
	second.post("BLMOVE q {q}done LEFT RIGHT 600")
	awaitWatchers(t, grid.Nodes[0], 3)
	third.post("BRPOP q 0")
	awaitWatchers(t, grid.Nodes[0], 4)

	c.expect("SET after 1 -> OK", "RPUSH q a -> 1")
	first.mustHear(`["q" "a"]`)
	first.mustHear(`"1"`)
	c.expect(id+` BLPOP {q}empty q 7 -> ["q" "a"]`, id+" BRPOP {q}empty q 0 -> -IDREUSED", "RPUSH q b c d -> 3")
	for _, waiter := range []*conversation{second, third} {
		if reply, err := waiter.hear(); err != nil || reply.Kind == resp.Error || reply.Kind == resp.Null {
			t.Errorf("got %s, %v", reply, err)
		}
	}
	awaitWatchers(t, grid.Nodes[0], 0)
	c.expect("LLEN q -> 1", "LLEN {q}done -> 1", "BLPOP q other 0 -> -CROSSSLOT", "REG.WAIT {q}empty 0 9000 TURN q -> [", "REG.WAIT q 1 0 TURN -> -ERR syntax",
		id+" BZPOPMIN z 0.05 -> nil", "ZADD z 1 m -> 1", id+" BZPOPMIN z 0 -> nil", "ZCARD z -> 1")
}

func TestAPushWakesFewOfThoseWhoWait(t *testing.T) {
	t.Parallel()
	const waiters, pushes = 400, 5
	node := found(t, local.Options{Nodes: 1}).Nodes[0]
	for range waiters {
		talkTo(t, "tcp", node.Addr).post("BLPOP q 0")
	}
	awaitWatchers(t, node, waiters)
	c := talkTo(t, "tcp", node.Addr)
	for i := range pushes {
		c.expect("RPUSH q a -> 1")
		awaitWatchers(t, node, waiters-i-1)
	}
	_, metrics := get(t, node, "/metrics")
	writes, err := strconv.Atoi(regexp.MustCompile(`regrid_command_seconds_count\{kind="write"\} (\d+)`).FindStringSubmatch(metrics)[1])
	if must(t, err); writes > 2*waiters { // A slow disk costs a try every 20 ms.
		t.Errorf("%d waiters and %d pushes made %d writes", waiters, pushes, writes)
	}
	c.expect("RPUSH q" + strings.Repeat(" a", waiters) + " -> 400")
	awaitWatchers(t, node, 0)
	c.expect(fmt.Sprint("LLEN q -> ", pushes))
}

func TestPopsKeepToRights(t *testing.T) {
	t.Parallel()
	dir, _, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user half on >p ~{q}mine %W~{q}out +@all\nuser mute on >p ~* +@all -lpop\n")
	grid := found(t, local.Options{Nodes: 1, Creds: dir})
	as := func(user string) *conversation {
		return converse(t, remote.Target{TLS: anonymous.TLS, User: user, Password: "p"}, grid.Nodes[0].Addr)
	}
	as("half").expect("BLPOP {q}mine {q}out 0 -> -NOPERM", "REG.WAIT {q}mine 0 0 TURN {q}out -> -NOPERM", "RPUSH {q}mine a -> 1", `BRPOPLPUSH {q}mine {q}out 0 -> "a"`)
	as("mute").expect("EVAL return(redis.call('blpop',KEYS[1],0)) 1 {q}out -> -NOPERM")
}

func TestEachElementHasOneTakerThroughKillsAndAFreeze(t *testing.T) {
	const elements = 1000
	grid := found(t, local.Options{Nodes: 3})
	ctx, cancel := context.WithCancel(t.Context())
	var takers sync.WaitGroup
	var seen sync.Map
	var taken, pushed atomic.Int64
	note := func(element string) {
		if _, twice := seen.LoadOrStore(element, true); twice {
			t.Errorf("%s was taken twice", element)
		}
		taken.Add(1)
	}
	agent := startAgent(t, grid)
	for range 4 {
		list, guest := dialClient(t, grid).List("q"), talkTo(t, "unix", agent.socket)
		takers.Go(func() {
			for element, err := range list.Take(ctx) {
				if err == nil {
					note(element)
				} else if ctx.Err() == nil {
					t.Errorf("the Go client: %v", err)
				}
			}
		})
		takers.Go(func() {
			for ctx.Err() == nil {
				if reply := guest.pipeline("BLPOP q 1")[0]; len(reply.Elems) == 2 {
					note(string(reply.Elems[1].Bytes))
				} else if reply.Kind != resp.Null {
					t.Errorf("the agent: %s", reply)
				}
			}
		})
	}
	defer takers.Wait()
	defer cancel()
	c := dialClient(t, grid)
	push := func(int) error {
		_, err := c.List("q").PushBack(ctx, strconv.FormatInt(pushed.Add(1), 10))
		return err
	}
	throughKills(t, grid, elements, 4, push)
	grid.Nodes[0].Pause()
	for i := range elements {
		must(t, push(i))
	}
	eventually(t, "all are taken", func() bool { return taken.Load() == pushed.Load() })
	for _, err := range c.List("q", client.WithID("id:1")).Take(ctx) {
		if !errors.Is(err, client.ErrInvalid) {
			t.Errorf("under one id: %v", err)
		}
	}
}
