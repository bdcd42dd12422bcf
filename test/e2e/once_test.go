package e2e

import (
	"context"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/need"
	"github.com/regrid/regrid/test/clients/proxy"
)

// A mishap is what becomes of one attempt at a write, at whichever node the example has chosen.
type mishap func(*local.Node) proxy.Action

func always(action proxy.Action) mishap { return func(*local.Node) proxy.Action { return action } }

// runOnce runs an example through proxies. Each of its first writes meets a list of mishaps, one for each attempt.
func runOnce(t *testing.T, grid *local.Cluster, example []string, mishaps ...[]mishap) (string, error) {
	var mu sync.Mutex
	pending, args := map[string][]mishap{}, example[1:]
	for _, node := range grid.Nodes {
		p, err := proxy.Start("127.0.0.1", node.Addr, func(_ *proxy.Conn, command proxy.Command) (action proxy.Action) {
			mu.Lock()
			defer mu.Unlock()
			if !command.Is("ONCE") {
				return action
			}
			id := command[1]
			if _, seen := pending[id]; !seen && len(mishaps) > 0 {
				pending[id], mishaps = mishaps[0], mishaps[1:]
			}
			if next := pending[id]; len(next) > 0 {
				action, pending[id] = next[0](node), next[1:]
			}
			return action
		})
		must(t, err)
		t.Cleanup(p.Close)
		args = append(args, p.Addr)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	out, err := exec.CommandContext(ctx, example[0], args...).CombinedOutput()
	return string(out), err
}

// test/clients runs the example for Java. That for .NET is not run: Debian and conda-forge lack its client.
func TestOnceExamplesCountEachRideOnce(t *testing.T) {
	t.Parallel()
	for name, example := range map[string]struct{ probe, run []string }{
		"ruby": {[]string{"ruby", "-rredis", "-e", ""}, []string{"ruby", "../../examples/ruby/once.rb"}},
		"php":  {[]string{"php", "--ri", "redis"}, []string{"php", "../../examples/php/once.php"}},
	} {
		t.Run(name, func(t *testing.T) {
			if exec.Command(example.probe[0], example.probe[1:]...).Run() != nil {
				need.Missing(t, "a Redis client for "+name)
			}
			grid := found(t, local.Options{Nodes: 5})
			tellsRefusalsFromDoubts(t, grid, example.run)
			outlastsFaults(t, grid, example.run)
		})
	}
}

func tellsRefusalsFromDoubts(t *testing.T, grid *local.Cluster, example []string) {
	unknown := regexp.MustCompile(`the outcome of ([0-9a-f]{8}-[0-9a-f]{4}-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}) is unknown`)
	full := always(proxy.Refuse("OOM no room"))
	if out, err := runOnce(t, grid, example, []mishap{full}); err == nil || !strings.Contains(out, "OOM no room") || unknown.MatchString(out) {
		t.Errorf("a refusal gave %v:\n%s", err, out)
	}
	out, err := runOnce(t, grid, example, []mishap{always(proxy.Action{CutAfter: true}), full})
	if err == nil || !unknown.MatchString(out) {
		t.Fatalf("a refusal after a lost reply gave %v:\n%s", err, out)
	}
	addr, id := grid.Nodes[0].Addr, unknown.FindStringSubmatch(out)[1]
	if outcome := say(t, plain, addr, "REG.RESOLVE example:rides "+id); outcome != "1" && !strings.HasPrefix(outcome, "NOTAPPLIED") {
		t.Errorf("the id resolves to %s", outcome)
	}
	expect(t, plain, addr, "SET example:rides 0", "OK")
}

func outlastsFaults(t *testing.T, grid *local.Cluster, example []string) {
	killAfterWriting := func(node *local.Node) proxy.Action {
		return proxy.Action{Edit: func(string) string { node.Kill(); return "" }}
	}
	freezeBeforeWriting := func(node *local.Node) proxy.Action {
		node.Pause()
		return proxy.Action{}
	}
	doubt := always(proxy.Action{Edit: func(string) string { return "-UNKNOWN no word from the owner\r\n" }})
	out, err := runOnce(t, grid, example, []mishap{killAfterWriting}, []mishap{freezeBeforeWriting},
		[]mishap{doubt, always(proxy.Refuse("ERR TRYAGAIN busy")), always(proxy.Refuse("ERR CLUSTERDOWN no majority"))})
	if err != nil || out != "1\n2\n3\n4\n5\n6\n7\n8\n9\n10\n" {
		t.Errorf("got %v:\n%s", err, out)
	}
	for _, node := range grid.Nodes {
		node.Resume() // It now finds the write that it was sent.
	}
	heal(t, grid)
	for _, addr := range grid.Addrs() {
		expect(t, plain, addr, "GET example:rides", "10")
	}
}
