package e2e

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/need"
	"github.com/regrid/regrid/test/clients/proxy"
)

// wordFaults brings faults on the commands whose words ask for them.
type wordFaults struct {
	cut, doubting sync.Map
}

func (f *wordFaults) atAgent(conn *proxy.Conn, command proxy.Command) proxy.Action {
	for _, word := range command {
		switch {
		case strings.HasSuffix(word, "-turned-away"):
			return proxy.Refuse("ERR CLUSTERDOWN no node answered")
		case strings.Contains(word, "unanswered"):
			return proxy.Action{Deafen: true}
		case strings.HasSuffix(word, "-hang-up"):
			return proxy.Action{Edit: func(reply string) string { conn.Push(reply); conn.Proxy.CutAll(); return "" }}
		case strings.HasSuffix(word, "-slow"):
			return proxy.Action{Edit: func(reply string) string { time.Sleep(2 * time.Second); return reply }}
		case strings.HasSuffix(word, "-cut-once"):
			_, done := f.cut.LoadOrStore(word, true)
			return proxy.Action{CutAfter: !done}
		}
	}
	return proxy.Action{}
}

// atNode loses every reply to a transaction with the word "in doubt".
func (f *wordFaults) atNode(conn *proxy.Conn, command proxy.Command) proxy.Action {
	if slices.Contains(command, "in doubt") {
		f.doubting.Store(conn, true)
	}
	_, doubting := f.doubting.Load(conn)
	return proxy.Action{CutAfter: doubting && slices.ContainsFunc(command, func(word string) bool { return strings.EqualFold(word, "exec") })}
}

func TestTheSetUpsForRubyAndPHPAreRightThroughFaults(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ probe, run []string }{
		"ruby":          {[]string{"ruby", "-rredis", "-e", ""}, []string{"ruby", "../clients/ruby/test_setup.rb"}},
		"php":           {[]string{"php", "--ri", "redis"}, []string{"php", "../clients/php/setup_test.php"}},
		"php libraries": {[]string{"php", "-r", "require 'Illuminate/Redis/autoload.php';"}, []string{"php", "../clients/php/libraries_test.php"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if exec.Command(test.probe[0], test.probe[1:]...).Run() != nil {
				need.Missing(t, "a Redis client for "+name)
			}
			var faults wordFaults
			node, err := proxy.Start("127.0.0.1", found(t, local.Options{Nodes: 1}).Nodes[0].Addr, faults.atNode)
			must(t, err)
			defer node.Close()
			ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
			defer cancel()
			front, err := proxy.Start("127.0.0.1", agentAt(ctx, t, node.Addr), faults.atAgent)
			must(t, err)
			defer front.Close()
			_, port, _ := net.SplitHostPort(front.Addr)
			program := exec.CommandContext(ctx, test.run[0], test.run[1:]...)
			program.Env = append(os.Environ(), "AGENT_PORT="+port)
			if out, err := program.CombinedOutput(); err != nil {
				t.Errorf("%v:\n%s", err, out)
			}
		})
	}
}

// agentAt starts an agent that knows only these addresses, and lasts as long as the context. It returns its own.
func agentAt(ctx context.Context, t *testing.T, addrs ...string) (addr string) {
	agent := exec.CommandContext(ctx, binary, "agent", "--addr", strings.Join(addrs, ","), "--no-discovery", "--listen", "127.0.0.1:0")
	told, err := agent.StdoutPipe()
	must(t, err)
	must(t, agent.Start())
	t.Cleanup(func() { _ = agent.Wait() }) // which says that it was killed
	_, err = fmt.Fscanf(told, "ready %s\n", &addr)
	must(t, err)
	return addr
}
