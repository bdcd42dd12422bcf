//go:build linux

package chaos

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
)

// agent is the `regrid agent` through which some callers go.
type agent struct {
	// mu is held by a fault that hits it.
	mu      sync.Mutex
	process local.Node
}

func (g *grid) agentSocket() string { return filepath.Join(g.markers, "agent.sock") }

// startAgent gives it the present members, and a timeout that many faults outlast.
func (g *grid) startAgent() error {
	var addrs []string
	members, p := g.current(), &g.agent.process
	for _, m := range members {
		addrs = append(addrs, m.advertised)
	}
	p.Name, p.Binary, p.LogFile = "the agent", members[0].Binary, filepath.Join(g.run.Dir, "agent.log")
	p.Command = []string{"agent", "--addr", strings.Join(addrs, ","), "--listen", "unix:" + g.agentSocket(), "--timeout", "800ms"}
	if dir := g.run.credsDir(); dir != "" {
		p.Command = append(p.Command, "--ca", filepath.Join(dir, creds.CAFile))
	}
	return p.Start()
}

// checkAgent finds one that has exited by itself.
func (g *grid) checkAgent() error {
	if p := &g.agent.process; p.Command != nil && !p.Running() {
		return fmt.Errorf("the agent has exited (%w):\n%s", p.Wait(), p.LogTail(20))
	}
	return nil
}

// hitAgent keeps it from serving for a while.
func (f *fault) hitAgent(hit func(*local.Node) error) error {
	g := f.grid
	g.agent.mu.Lock()
	defer g.agent.mu.Unlock()
	if err := g.checkAgent(); err != nil {
		return err
	}
	if err := hit(&g.agent.process); err != nil {
		return err
	}
	if f.hold(); g.agent.process.Running() {
		g.agent.process.Resume()
		return nil
	}
	if err := g.startAgent(); err != nil {
		return err
	}
	// Until it listens, it may not have its handler for the next fault's SIGTERM.
	return f.insist(func(ctx context.Context) error {
		socket, err := new(net.Dialer).DialContext(ctx, "unix", g.agentSocket())
		if err != nil {
			return err
		}
		return socket.Close()
	})
}

func (f *fault) killAgent() error {
	return f.hitAgent(func(p *local.Node) error { p.Kill(); return nil })
}

func (f *fault) pauseAgent() error {
	return f.hitAgent(func(p *local.Node) error { p.Pause(); return nil })
}

func (f *fault) stopAgent() error { return f.hitAgent((*local.Node).Stop) }
