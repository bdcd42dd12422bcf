package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/server/release"
)

const (
	countScript   = "return(redis.call('INCR',KEYS[1]))"
	roamingScript = "return(redis.call('INCR',KEYS[1]..':found'))"
)

func TestALoadedScriptIsKnownToEveryNodeUntilItIsFlushed(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	first := grid.Nodes[0]
	sha, flushed := say(t, plain, first.Addr, "SCRIPT LOAD "+countScript), say(t, plain, first.Addr, "SCRIPT LOAD return(1)")
	first.Kill()
	expect(t, plain, grid.Nodes[1].Addr, "EVALSHA "+strings.ToUpper(sha)+" 1 k", "1")

	must(t, grid.Stop())
	late := addNode(t, grid)
	heal(t, grid)
	s := session{addr: late.Addr}
	defer s.close()
	var replies []string
	for _, line := range []string{"SCRIPT EXISTS " + sha + " " + strings.Repeat("0", 40), "MULTI", "EVALSHA " + sha + " 1 k", "EXEC", "DBSIZE"} {
		reply, err := s.do(strings.Fields(line)...)
		must(t, err)
		replies = append(replies, reply.String())
	}
	if got := strings.Join(replies, " "); got != "[1 0] OK QUEUED [2] 1" {
		t.Errorf("a node that has joined later answers %s", got)
	}
	expect(t, plain, late.Addr, "SCRIPT FLUSH", "OK")
	expect(t, plain, late.Addr, "EVALSHA "+sha+" 1 k", "NOSCRIPT")
	expect(t, plain, first.Addr, "EVALSHA "+flushed+" 0", "NOSCRIPT")
}

func TestFullerScriptsStartToWorkWhenTheUpgradeIsFinished(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V7)}).With(binary)
	upgraded := grid.Nodes[0]
	restartOn(t, grid, upgraded, binary)
	heal(t, grid)
	sha := say(t, plain, upgraded.Addr, "SCRIPT LOAD "+roamingScript)
	for i := range 20 { // Their owners are of both releases.
		expect(t, plain, upgraded.Addr, fmt.Sprintf("EVALSHA %s 1 {%d}", sha, i), "ERR a script can use only")
		expect(t, plain, upgraded.Addr, fmt.Sprintf("EVAL return(redis.call(unpack(ARGV))) 1 {%d} INCR {%[1]d}", i), "1")
		expect(t, plain, upgraded.Addr, fmt.Sprintf("LEASE.CHECK {%d} 1", i), "ERR the ")
	}
	for _, node := range grid.Nodes[1:] {
		restartOn(t, grid, node, binary)
	}
	heal(t, grid)
	operate(t, grid, "upgrade", "finish")
	for i, node := range grid.Nodes {
		eventually(t, node.Name+" runs the script", func() bool { return say(t, plain, node.Addr, "EVALSHA "+sha+" 1 {k}") == fmt.Sprint(i+1) })
	}
}

func TestAScriptThatIsLoadedAtFullMemoryIsKnownToEveryNode(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3, Flags: []string{"--max-memory", "128MiB"}})
	addr := grid.Nodes[0].Addr
	fill(t, addr, 1000)
	insist(t, addr, "SET another value", "OOM ")
	insist(t, grid.Nodes[1].Addr, "EVALSHA "+say(t, plain, addr, "SCRIPT LOAD return(7)")+" 1 k", "7")
}
