package e2e

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/resp"
)

// runningAgent is a process of `regrid agent`.
type runningAgent struct {
	*exec.Cmd
	socket, port, metrics string
}

// startAgent gives it a loopback port, and a Unix socket in a folder with a short path. Its timeout outlasts any stall of a busy machine.
func startAgent(t *testing.T, grid *local.Cluster, flags ...string) *runningAgent {
	t.Helper()
	return startAgentAt(t, grid, filepath.Join(markerDir(t), "agent"), flags...)
}

func startAgentAt(t *testing.T, grid *local.Cluster, socket string, flags ...string) *runningAgent {
	t.Helper()
	a := &runningAgent{socket: socket}
	a.Cmd = exec.Command(binary, append([]string{"agent", "--addr", grid.Addrs()[0], "--listen", "unix:" + socket + ",127.0.0.1:0", "--http", "127.0.0.1:0"}, flags...)...)
	a.Env = append(os.Environ(), "REGRID_AGENT_TIMEOUT=30s")
	out, err := a.StdoutPipe()
	must(t, err)
	a.Stderr = a.Stdout
	must(t, a.Start())
	t.Cleanup(func() {
		_ = a.Process.Kill()
		_ = a.Wait()
	})
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if _, addr, found := strings.Cut(lines.Text(), " http="); found {
			a.metrics = "http://" + addr + "/metrics"
		} else if addr, found := strings.CutPrefix(lines.Text(), "ready unix:"+socket+","); found {
			a.port = addr
			return a
		} else {
			t.Log(lines.Text())
		}
	}
	t.Fatal("the agent did not get ready")
	return nil
}

func (a *runningAgent) metric(t *testing.T, name string) string {
	_, page := fetch(t, a.metrics, nil, "")
	return strings.TrimPrefix(regexp.MustCompile(`(?m)^regrid_agent_`+name+` .*`).FindString(page), "regrid_agent_"+name+" ")
}

// stock is a client that never sends a command twice.
type stock struct {
	net.Conn
	t       *testing.T
	replies *resp.Reader
}

func dialStock(t *testing.T, network, addr string) *stock {
	t.Helper()
	conn, err := net.Dial(network, addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(3*patience)))
	return &stock{conn, t, resp.NewReader(conn)}
}

func (a *runningAgent) dial(t *testing.T) *stock { return dialStock(t, "unix", a.socket) }

func (c *stock) send(lines ...string) {
	var pipeline []byte
	for _, line := range lines {
		pipeline = resp.AppendCommand(pipeline, strings.Fields(line)...)
	}
	if _, err := c.Write(pipeline); err != nil {
		c.t.Error(err)
	}
}

// next gives a reply's very bytes, or the error of the connection.
func (c *stock) next() string {
	if _, err := c.replies.Read(); err != nil {
		return err.Error()
	}
	return string(c.replies.Encoded())
}

func (c *stock) do(lines ...string) (replies []string) {
	c.send(lines...)
	for range lines {
		replies = append(replies, c.next())
	}
	return replies
}

// want checks how the reply to a command starts.
func (c *stock) want(line, start string) {
	c.t.Helper()
	if got := c.do(line)[0]; !strings.HasPrefix(got, start) {
		c.t.Errorf("%s got %q, want %q", line, got, start)
	}
}

// In the script, % stands for a prefix of keys, and $ for the time.
const agentScript = `PING, PING x, ECHO y, SELECT 0, SELECT 1, CLIENT GETNAME, CLIENT SETNAME me, CLIENT GETNAME, CLIENT SETINFO lib-name x
	GET %a, SET %a 1, INCR %a, GET %a, incrby %a 3, GETEX %a PERSIST, DEL %a, GET %a, INCR, NOSUCH %x, ONCE, ONCE x, ONCE x INCR %y
	HSET %h f 1, HGETALL %h, HGET %h g, INCR %h, SADD %s m, SMEMBERS %s, ZADD %z 1.5 m, ZSCORE %z m, ZRANGE %z 0 -1 WITHSCORES, LPOP %l 2
	ONCE %:$ INCR %o, ONCE %:$ INCR %o, REG.RESOLVE %o %:$, ONCE %:$ DECR %o
	SET %b 1, SET %c 2, MGET %a %b %c, EXISTS %a %b, DEL %a %b %c, MGET %b %c, MSET %a 1 %b 2, MSET {%}1 1 {%}2 2, COPY {%}1 {%}3, RENAME {%}9 {%}8
	EXEC, DISCARD, MULTI, EXEC, MULTI, MULTI, INCR {%}4, EXEC, MULTI, INCR {%}1, GET {%}2, HGET {%}1 f, EXEC, MULTI, INCR {%}1, DISCARD, MULTI, SUBSCRIBE x, EXEC
	WATCH {%}1 {%}2, INCR {%}2, WATCH {%}2, MULTI, INCR {%}1, EXEC, WATCH {%}1, MULTI, INCR {%}1, EXEC, WATCH {%}1, INCR {%}1, UNWATCH, MULTI, GET {%}1, EXEC
	SCRIPT LOAD return(7), EVALSHA 3b0bd8b7b0c1c0b9e0f8f0a8c0b1a0c0d0e0f0a0 1 %n, EVAL return(7) 1 %a, EVAL error('x') 1 %a, EVAL return(7) 0
	REG.WAIT %w 0 900, REG.WAIT %w, UNSUBSCRIBE, PUNSUBSCRIBE x*, PSUBSCRIBE a?b, HELLO 4, HELLO x, RESET, CLIENT GETNAME, QUIT`

func TestTheAgentRepliesAsANodeDoes(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	agent := startAgent(t, grid)
	for i, way := range []struct {
		protocol  string
		pipelined bool
	}{{"2", false}, {"2", true}, {"3", false}, {"3", true}} {
		var all [][]string
		var lines []string
		for j, c := range []*stock{dialStock(t, "tcp", grid.Addrs()[0]), agent.dial(t)} {
			script := strings.NewReplacer("%", fmt.Sprint("k", i, "-", j), "$", fmt.Sprint(time.Now().UnixMicro()), "\n", ",").Replace(agentScript)
			lines = strings.Split(script, ",")
			c.do("HELLO " + way.protocol)
			var replies []string
			for batch := range slices.Chunk(lines, map[bool]int{false: 1, true: len(lines)}[way.pipelined]) {
				replies = append(replies, c.do(batch...)...)
			}
			all = append(all, append(replies, c.next()))
		}
		for at, line := range append(lines, "the end") {
			if all[0][at] != all[1][at] {
				t.Errorf("%+v: %s got %q, and from a node %q", way, line, all[1][at], all[0][at])
			}
		}
	}
	if got := fmt.Sprint(agent.dial(t).do("HELLO 3", "INFO server cluster", "CLUSTER SLOTS")); strings.Count(got, "standalone") < 2 || !strings.Contains(got, "plain client") {
		t.Errorf("it passes for a cluster: %q", got)
	}
}

func TestTheAgentForgetsItsScriptsAtAFlush(t *testing.T) {
	t.Parallel()
	c := startAgent(t, found(t, local.Options{Nodes: 1})).dial(t)
	call := "EVALSHA " + strings.Fields(c.do("SCRIPT LOAD return(7)")[0])[1] + " 1 k"
	c.want(call, ":7")
	c.want("SCRIPT FLUSH", "+OK")
	c.want(call, "-NOSCRIPT")
}

// Each command gets random words, most of which it refuses. A twin of the cluster gets them directly.
func TestTheAgentRefusesOnlyWhatANodeDoes(t *testing.T) {
	t.Parallel()
	twin := found(t, local.Options{Nodes: 1}).Addrs()[0]
	direct, relayed := dialStock(t, "tcp", twin), startAgent(t, found(t, local.Options{Nodes: 1})).dial(t)
	names, err := plain.Do(t.Context(), twin, "COMMAND", "LIST")
	must(t, err)
	slices.SortFunc(names.Elems, func(a, b resp.Value) int { return bytes.Compare(a.Bytes, b.Bytes) })
	// These change the connection, or give what differs between any two clusters.
	skipped := regexp.MustCompile(`subscribe|^(quit|reset|hello|multi|watch|cluster|client.kill|regrid)`)
	timeouts := regexp.MustCompile(`^(b[lrz](?:pop|move).*) [012]$`) // A blocking pop would wait for as many seconds, or for ever.
	random, words := rand.New(rand.NewPCG(1, 2)), strings.Fields("{a}1 {a}2 b 0 1 2 -1 GET")
	for _, name := range names.Elems {
		for count := 0; count < 12 && !skipped.Match(name.Bytes); count++ {
			line := strings.Replace(string(name.Bytes), "|", " ", 1)
			for range count / 2 {
				line += " " + words[random.IntN(len(words))]
			}
			line = timeouts.ReplaceAllString(line, "$1 0.01")
			const forget = "DEL {a}1 {a}2 b 0 1 2 -1 GET"
			if want, got := direct.do(line, forget)[0], relayed.do(line, forget)[0]; got[0] != want[0] {
				t.Errorf("%s got %.100q, and from a node %.100q", line, got, want)
			}
			once := fmt.Sprint("ONCE me:", time.Now().UnixMicro(), " ", line)
			if replies := relayed.do(line, "GET b", once, "MULTI", line, once, "EXEC", line, forget); !strings.HasPrefix(replies[8], ":") && replies[8][0] != '-' {
				t.Fatalf("a pipeline with %s got %.100q", line, replies)
			}
		}
	}
}

// countThrough adds to its key in pipelines and transactions, and checks every reply.
func countThrough(c *stock, key string, stop *atomic.Bool, rounds *atomic.Int64) (count int) {
	for incr := "INCR " + key; !stop.Load() && !c.t.Failed(); rounds.Add(1) {
		for _, batch := range [][]string{{incr}, {incr, "GET " + key, incr, incr}, {"WATCH " + key, "MULTI", incr, "EXEC"}} {
			for i, reply := range c.do(batch...) {
				if strings.HasPrefix(reply, "-ERR TRYAGAIN a later command") || reply[0] == '+' {
					continue
				}
				if !strings.HasPrefix(batch[i], "GET") {
					count++
				}
				if words := strings.Fields(reply); strings.TrimPrefix(words[len(words)-1], ":") != strconv.Itoa(count) {
					c.t.Errorf("%s got %q, with a count of %d", batch[i], reply, count)
				}
			}
		}
	}
	return count
}

func TestAStockClientCountsExactlyThroughTheAgent(t *testing.T) {
	grid := found(t, local.Options{Nodes: 3, Flags: []string{"--require-ids"}})
	agent := startAgent(t, grid)
	const callers = 8
	subscriber, waiter := agent.dial(t), agent.dial(t)
	subscriber.want("SUBSCRIBE count0", "*3\r\n$9\r\nsubscribe")
	waiter.send("REG.WAIT end 0 600000")
	var stop atomic.Bool
	var group sync.WaitGroup
	counts, rounds := make([]int, callers), make([]atomic.Int64, callers)
	for i := range callers {
		c := agent.dial(t)
		group.Go(func() { counts[i] = countThrough(c, fmt.Sprint("count", i), &stop, &rounds[i]) })
	}
	goesOn := func() {
		for i := range rounds {
			since := rounds[i].Load()
			eventually(t, "a caller goes on", func() bool { return rounds[i].Load() > since+2 || t.Failed() })
		}
	}
	for _, node := range grid.Nodes {
		for _, fault := range []func(){node.Pause, node.Kill} {
			goesOn()
			fault()
			goesOn()
			node.Resume()
			heal(t, grid)
		}
	}
	stop.Store(true)
	group.Wait()
	for i, count := range counts {
		expect(t, plain, grid.Addrs()[1], fmt.Sprint("GET count", i), strconv.Itoa(count))
	}
	agent.dial(t).want("SET end now", "+OK")
	if got := waiter.next(); !strings.HasSuffix(got, "now\r\n") {
		t.Errorf("the wait got %q", got)
	}
	for message := ""; !strings.HasSuffix(message, fmt.Sprint(" ", counts[0], "\r\n")); {
		if message = subscriber.next(); !strings.Contains(message, "message") {
			t.Fatalf("the subscriber got %q", message)
		}
	}
}

func TestTheAgentStartsNothingForAClientThatHasHungUp(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, found(t, local.Options{Nodes: 1}))
	var clients []*stock
	for range 50 {
		clients = append(clients, agent.dial(t))
		clients[len(clients)-1].want("GET n", "$-1")
	}
	must(t, agent.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(agent.Process.Pid, nil, syscall.WUNTRACED, nil)
	must(t, err)
	for _, c := range clients {
		c.send("INCR n")
		c.Close()
	}
	must(t, agent.Process.Signal(syscall.SIGCONT))
	eventually(t, "they have gone", func() bool { return agent.metric(t, "clients") == "0" })
	agent.dial(t).want("INCR n", ":1\r\n")
}

func TestAStrangerGainsNothingByTheAgent(t *testing.T) {
	t.Parallel()
	creds := filepath.Join(t.TempDir(), "creds")
	_, err := regrid(t, nil, "creds", "--out", creds)
	must(t, err)
	password := func(role string) string { return strings.TrimSpace(readFile(t, creds, role+".password")) }
	agent := startAgent(t, found(t, local.Options{Nodes: 1, Creds: creds}), "--ca", filepath.Join(creds, "ca.pem"))
	writer, reader, stranger := agent.dial(t), agent.dial(t), agent.dial(t)
	writer.want("AUTH "+password("writer"), "+OK")
	writer.want("INCR n", ":1")
	writer.want("AUTH wrong", "-WRONGPASS")
	writer.want("INCR n", ":2")
	for _, line := range []string{"GET n", "INCR n", "PING", "HELLO 3", "SUBSCRIBE n", "PSUBSCRIBE n*", "WATCH n", "SCRIPT EXISTS a", "EVAL return 0"} {
		stranger.want(line, "-NOAUTH")
	}
	stranger.want("HELLO 3 AUTH default wrong", "-WRONGPASS")
	stranger.want("GET n", "-NOAUTH")
	reader.want("HELLO 3 AUTH default "+password("reader"), "%7")
	reader.want("INCR n", "-NOPERM")
	reader.want("GET n", "$1\r\n2")
	reader.want("RESET", "+RESET")
	reader.want("GET n", "-NOAUTH")
}

func TestTheAgentTakesAWholePipelineBeforeItsClientReads(t *testing.T) {
	t.Parallel()
	c := startAgent(t, found(t, local.Options{Nodes: 1})).dial(t)
	const commands = 100_000 // whose replies fit no socket's buffer
	value := strings.Repeat("x", 100)
	c.want("SET k "+value, "+OK")
	for _, reply := range c.do(slices.Repeat([]string{"GET k"}, commands)...) {
		if !strings.Contains(reply, value) {
			t.Fatalf("got %q", reply)
		}
	}
}

func TestTheAgentClosesAClientThatNeverReads(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, found(t, local.Options{Nodes: 1}))
	c, echo := agent.dial(t), resp.AppendCommand(nil, "ECHO", strings.Repeat("x", 64<<10))
	written, err := 0, error(nil)
	for ; err == nil && written < 128<<20; written += len(echo) {
		_, err = c.Write(echo)
	}
	if written < 64<<20 || !errors.Is(err, syscall.EPIPE) && !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("after %d bytes it got %v", written, err)
	}
	eventually(t, "its commands are dropped", func() bool { return agent.metric(t, "backlog_bytes") == "0" })
}

// Small replies come first, after which the agent would send all the reads at once.
func TestTheAgentHoldsOnlySomeOfAPipelinesLargeReplies(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, found(t, local.Options{Nodes: 1}))
	c, value := agent.dial(t), strings.Repeat("x", 512<<10)
	c.want("SET large "+value, "+OK")
	const pairs = 500
	c.send(slices.Repeat([]string{"GET large", "INCR n"}, pairs)...)
	for i := range pairs {
		if read, count := c.next(), c.next(); len(read) < len(value) || count != fmt.Sprint(":", i+1, "\r\n") {
			t.Fatalf("pair %d got %.100q and %.100q", i, read, count)
		}
	}
	status := readFile(t, "/proc", fmt.Sprint(agent.Process.Pid, "/status"))
	if peak, _ := strconv.Atoi(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindStringSubmatch(status)[1]); peak<<10 > pairs*len(value) {
		t.Errorf("it took %d KiB, which is more than all the replies", peak)
	}
}

func TestTheAgentKeepsItsLimitsAndStopsCleanly(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	killed := startAgent(t, grid)
	for listen, want := range map[string]string{
		"unix:" + killed.socket: "another program listens", "unix:" + binary: "no socket", "0.0.0.0:0": "only its own machine", "nowhere": "give unix:PATH",
	} {
		if out, err := regrid(t, nil, "agent", "--addr", grid.Addrs()[0], "--listen", listen); err == nil || !strings.Contains(out, want) {
			t.Errorf("--listen %s said %q", listen, out)
		}
	}
	must(t, killed.Process.Kill())
	_ = killed.Wait()

	agent := startAgentAt(t, grid, killed.socket, "--max-clients", "3")
	idle, writer, waiter := agent.dial(t), agent.dial(t), agent.dial(t)
	for _, c := range []*stock{idle, writer, waiter} {
		c.want("GET n", "$-1")
	}
	if got := agent.dial(t).next(); !strings.HasPrefix(got, "-ERR max number of clients") {
		t.Errorf("a fourth client got %q", got)
	}
	grid.Nodes[0].Pause()
	writer.send("INCR n")
	waiter.send("REG.WAIT w 0 600000")
	eventually(t, "it has the commands", func() bool { return agent.metric(t, "commands_total") == "5" })
	must(t, agent.Process.Signal(syscall.SIGTERM))
	if got := []string{idle.next(), waiter.next()[:4], waiter.next()}; !slices.Equal(got, []string{"EOF", "-ERR", "EOF"}) {
		t.Errorf("those who wait got %q", got)
	}
	grid.Nodes[0].Resume()
	if got := []string{writer.next(), writer.next()}; !slices.Equal(got, []string{":1\r\n", io.EOF.Error()}) {
		t.Errorf("the writer got %q", got)
	}
	must(t, agent.Wait())
	if _, err := os.Stat(agent.socket); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("its socket: %v", err)
	}
}
