package e2e

import (
	"context"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/need"
	"github.com/regrid/regrid/test/clients/proxy"
)

// A mishap is what becomes of one attempt at a write, at whichever node the agent has chosen.
type mishap func(*local.Node) proxy.Action

func always(action proxy.Action) mishap { return func(*local.Node) proxy.Action { return action } }

// ride is one run of an example, with proxies on both sides of its agent.
type ride struct {
	// mishaps has one for each of the first writes that reach a node, and inFront is done to the example's first INCR.
	mishaps []mishap
	inFront proxy.Action

	mu sync.Mutex
	// outage lasts until the example sends REG.RESOLVE.
	outage bool
}

// beforeAnOutage is a mishap after which no node serves.
func (r *ride) beforeAnOutage(action proxy.Action) mishap {
	return func(*local.Node) proxy.Action {
		r.outage = true
		return action
	}
}

func (r *ride) atNode(node *local.Node, command proxy.Command) (action proxy.Action) {
	r.mu.Lock()
	defer r.mu.Unlock()
	switch {
	case r.outage && (command.Is("ONCE") || command.Is("REG.RESOLVE")):
		return proxy.Refuse("CLUSTERDOWN no majority")
	case command.Is("ONCE") && slices.Contains(command, "example:rides") && len(r.mishaps) > 0:
		action, r.mishaps = r.mishaps[0](node), r.mishaps[1:]
	}
	return action
}

func (r *ride) atAgent(_ *proxy.Conn, command proxy.Command) (action proxy.Action) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.outage = r.outage && !command.Is("REG.RESOLVE"); command.Is("INCR") {
		action, r.inFront = r.inFront, action
	}
	return action
}

func (r *ride) run(t *testing.T, grid *local.Cluster, example []string) (string, error) {
	var addrs []string
	for _, node := range grid.Nodes {
		p, err := proxy.Start("127.0.0.1", node.Addr, func(_ *proxy.Conn, command proxy.Command) proxy.Action { return r.atNode(node, command) })
		must(t, err)
		t.Cleanup(p.Close)
		addrs = append(addrs, p.Addr)
	}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	front, err := proxy.Start("127.0.0.1", agentAt(ctx, t, addrs...), r.atAgent)
	must(t, err)
	defer front.Close()
	out, err := exec.CommandContext(ctx, example[0], append(example[1:], front.Addr)...).CombinedOutput()
	return string(out), err
}

// test/clients runs the example for Java. That for .NET is not run here: Debian and conda-forge lack its client.
func TestExamplesCountEachRideOnceThroughTheAgent(t *testing.T) {
	t.Parallel()
	for name, example := range map[string]struct{ probe, run []string }{
		"ruby": {[]string{"ruby", "-rredis", "-e", ""}, []string{"ruby", "../../examples/ruby/rides.rb"}},
		"php":  {[]string{"php", "--ri", "redis"}, []string{"php", "../../examples/php/rides.php"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if exec.Command(example.probe[0], example.probe[1:]...).Run() != nil {
				need.Missing(t, "a Redis client for "+name)
			}
			grid := found(t, local.Options{Nodes: 5})
			sendsNothingTwice(t, grid, example.run)
			outlastsFaults(t, grid, example.run)
		})
	}
}

func sendsNothingTwice(t *testing.T, grid *local.Cluster, example []string) {
	for _, refusal := range []string{"OOM no room", "ERR TRYAGAIN no room"} {
		if out, err := (&ride{inFront: proxy.Refuse(refusal)}).run(t, grid, example); err == nil || !strings.Contains(out, refusal) {
			t.Errorf("a refusal gave %v:\n%s", err, out)
		}
	}
	if out, err := (&ride{inFront: proxy.Action{CutAfter: true}}).run(t, grid, example); err == nil {
		t.Errorf("it took no notice that the agent's reply was lost:\n%s", out)
	}
	expect(t, plain, grid.Nodes[0].Addr, "GETDEL example:rides", "1")
}

func outlastsFaults(t *testing.T, grid *local.Cluster, example []string) {
	killAfterWriting := func(node *local.Node) proxy.Action {
		return proxy.Action{Edit: func(string) string { node.Kill(); return "" }}
	}
	freezeBeforeWriting := func(node *local.Node) proxy.Action {
		node.Pause()
		return proxy.Action{}
	}
	r := new(ride)
	r.mishaps = []mishap{
		r.beforeAnOutage(proxy.Action{CutAfter: true}), r.beforeAnOutage(proxy.Action{CutBefore: true}), killAfterWriting, freezeBeforeWriting,
		always(proxy.Action{Edit: func(string) string { return "-UNKNOWN no word from the owner\r\n" }}), always(proxy.Refuse("TRYAGAIN busy")),
	}
	if out, err := r.run(t, grid, example); err != nil || out != "1\n2\n3\n4\n5\n6\n7\n8\n9\n10\n" {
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
