package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/resp"
)

// This file has the clients for which the agent must keep and start nothing: strangers, former users, and those that have gone.

func securedAgent(t *testing.T, users string) (_ *runningAgent, _ *local.Cluster, usersFile string) {
	creds := filepath.Join(t.TempDir(), "creds")
	_, err := regrid(t, nil, "creds", "--out", creds)
	must(t, err)
	usersFile = filepath.Join(creds, "users.acl")
	must(t, os.WriteFile(usersFile, []byte(users), 0o600))
	grid := found(t, local.Options{Nodes: 1, Creds: creds})
	return startAgent(t, grid, "--ca", filepath.Join(creds, "ca.pem")), grid, usersFile
}

const presentUser = "user present on >another-password ~* +@all\n"

func TestTheAgentHoldsLittleForAStrangerAndCountsWhatItHolds(t *testing.T) {
	t.Parallel()
	agent, _, _ := securedAgent(t, presentUser)
	held := func() float64 {
		bytes, err := strconv.ParseFloat(agent.metric(t, "backlog_bytes"), 64)
		must(t, err)
		return bytes
	}
	steps := append([]string{"MULTI"}, slices.Repeat([]string{"DEL" + strings.Repeat(" k", 1000)}, 100)...)
	stranger, user := agent.dial(t), agent.dial(t)
	if replies := stranger.do(steps...); !slices.ContainsFunc(replies, func(reply string) bool { return strings.HasPrefix(reply, "-NOAUTH") }) {
		t.Error("a stranger has queued every step")
	}
	stranger.want("DISCARD", "+OK")
	long := resp.AppendCommand(nil, "SET", "k", strings.Repeat("x", 3<<20))
	_, err := stranger.Write(long[:len(long)-2])
	must(t, err)
	eventually(t, "a stranger's half-sent command is dropped", func() bool { return held() < 128<<10 })
	_, err = stranger.Write(long[len(long)-2:])
	must(t, err)
	if got := stranger.next(); !strings.HasPrefix(got, "-NOAUTH") {
		t.Errorf("that got %q", got)
	}

	user.want("AUTH present another-password", "+OK")
	if user.do(steps...); held() < 100*1000*16 {
		t.Errorf("100,000 queued words count as %v bytes", held())
	}
	user.want("DISCARD", "+OK")
	eventually(t, "nothing is held", func() bool { return held() == 0 })
}

func TestTheAgentCountsALongCommandUntilItIsAnswered(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	agent := startAgent(t, grid)
	c := agent.dial(t)
	c.want("SET k v", "+OK")
	grid.Nodes[0].Pause()
	c.send("SET k " + strings.Repeat("x", 200<<10))
	eventually(t, "it is under way", func() bool { return agent.metric(t, "commands_total") == "2" })
	if got := agent.metric(t, "backlog_bytes"); got == "0" {
		t.Error("it does not count")
	}
	grid.Nodes[0].Resume()
	c.next()
	eventually(t, "nothing is held", func() bool { return agent.metric(t, "backlog_bytes") == "0" })
}

func TestARemovedPasswordNoLongerLogsInAtTheAgent(t *testing.T) {
	t.Parallel()
	agent, grid, usersFile := securedAgent(t, presentUser+"user former on >leaked-password ~* +@all\n")
	logIn := func() string {
		c := agent.dial(t)
		defer c.Close()
		return c.do("AUTH former leaked-password")[0]
	}
	if got := logIn(); got != "+OK\r\n" {
		t.Fatalf("at first it got %q", got)
	}
	grid.Nodes[0].Kill() // so that no connection is left on which the node could say so
	must(t, os.WriteFile(usersFile, []byte(presentUser), 0o600))
	heal(t, grid)
	eventually(t, "it is refused", func() bool { return strings.HasPrefix(logIn(), "-WRONGPASS") })
}

// Each one's end waits behind the bytes for which the agent's socket has no room.
func TestTheAgentStartsNoLongPipelineOfAClientThatHasHungUp(t *testing.T) {
	t.Parallel()
	agent := startAgent(t, found(t, local.Options{Nodes: 1}))
	var clients []*stock
	for range 30 {
		clients = append(clients, dialStock(t, "tcp", agent.port))
		clients[len(clients)-1].want("GET n", "$-1")
	}
	must(t, agent.Process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(agent.Process.Pid, nil, syscall.WUNTRACED, nil)
	must(t, err)
	pipeline := []byte("INCR n\r\n" + strings.Repeat("ECHO "+strings.Repeat("x", 1000)+"\r\n", 1000))
	for _, c := range clients {
		must(t, c.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		_, _ = c.Write(pipeline) // as much as the kernel takes
		c.Close()
	}
	must(t, agent.Process.Signal(syscall.SIGCONT))
	eventually(t, "they have gone", func() bool { return agent.metric(t, "clients") == "0" })
	agent.dial(t).want("INCR n", ":1\r\n")
}
