package chaos

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/chaos/load"
	"github.com/regrid/regrid/internal/chaos/proxy"
	"github.com/regrid/regrid/internal/cluster/identity"
	"github.com/regrid/regrid/internal/local"
	"github.com/regrid/regrid/internal/store"
)

const (
	// PortSpan is the number of ports that a run with a fixed first port uses.
	PortSpan     = 100
	portsPerNode = 4
	// maxNodes leaves ports for newcomers and copies.
	maxNodes = 20
	// healLimit is how long a cluster may take to be healthy after faults end.
	healLimit = time.Minute
)

// grid is the cluster under test, with all peer traffic passing through proxies.
type grid struct {
	run     *run
	network proxy.Network

	mu      sync.Mutex
	cluster *local.Cluster
	// members are those that belong to the cluster; all includes copies and
	// nodes that have left.
	members, all []*member
	counters     counters
}

// member is a node process and what belongs to it.
type member struct {
	*local.Node
	grid     *grid
	endpoint *load.Endpoint
	proxy    net.Listener
	disk     *disk // nil without Config.OwnDisks
	place    int

	// busy is held by a fault that handles the process or its files. It guards
	// the rest.
	busy       sync.Mutex
	gone       bool
	hasOldCopy bool
}

func (g *grid) found(ctx context.Context) error {
	var err error
	if g.cluster, err = local.New(local.Options{Binary: g.run.Binary, Dir: g.run.Dir, Nodes: g.run.Nodes}); err != nil {
		return err
	}
	for _, node := range g.cluster.Nodes {
		m, err := g.adopt(node)
		if err != nil {
			return err
		}
		g.members = append(g.members, m)
	}
	if err := each(g.members, func(m *member) error { return m.start(ctx) }); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	if err := g.command(ctx, "init", "--replicas", strconv.Itoa(g.run.Replicas), "--retry-window", g.run.Load.RetryWindow.String()); err != nil {
		return err
	}
	return g.awaitHealth(ctx)
}

// adopt gives a node its ports, its proxy, its disk and its clients.
func (g *grid) adopt(node *local.Node) (*member, error) {
	m := &member{Node: node, grid: g}
	for slices.ContainsFunc(g.all, func(other *member) bool { return other.proxy != nil && other.place == m.place }) {
		m.place++
	}
	g.all = append(g.all, m)
	proxyAddr := "127.0.0.1:0"
	if g.run.Port != 0 {
		for i, addr := range []*string{&m.Addr, &m.PeerAddr, &m.HTTPAddr, &proxyAddr} {
			*addr = fmt.Sprintf("127.0.0.1:%d", g.run.Port+portsPerNode*m.place+i)
		}
	}
	var err error
	if m.proxy, err = g.network.Listen(proxyAddr, m, m.PeerAddr); err != nil {
		return nil, err
	}
	m.PeerAdvertise, m.CPUs = m.proxy.Addr().String(), g.run.CPUs
	m.Env = []string{clockVariable + "=" + m.clockFile()}
	if g.run.OwnDisks {
		if m.disk, err = newDisk(m.Dir); err != nil {
			return nil, err
		}
		m.Dir = filepath.Join(m.Dir, "node")
	}
	m.endpoint = g.run.load.Add(m.Addr)
	return m, nil
}

// add prepares a node that is not yet a member.
func (g *grid) add() (*member, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	node, err := g.cluster.Add()
	if err != nil {
		return nil, err
	}
	return g.adopt(node)
}

func (g *grid) current() []*member {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.members)
}

// command runs a regrid subcommand against the members.
func (g *grid) command(ctx context.Context, args ...string) error {
	g.mu.Lock()
	view := *g.cluster
	view.Nodes = nil
	for _, m := range g.members {
		view.Nodes = append(view.Nodes, m.Node)
	}
	g.mu.Unlock()
	_, err := view.Run(ctx, args...)
	return err
}

// awaitHealth also finds a node that has exited by itself.
func (g *grid) awaitHealth(ctx context.Context) error {
	for _, m := range g.current() {
		if err := m.checkAlive(); err != nil {
			return err
		}
	}
	return g.command(ctx, "status", "--wait", healLimit.String())
}

func (g *grid) close() {
	for _, m := range g.all {
		if err := m.discard(); err != nil {
			g.run.logf("cleaning up %s: %v", m.Name, err)
		}
	}
}

func (m *member) checkAlive() error {
	if m.Running() {
		return nil
	}
	return errors.Join(fmt.Errorf("%s exited by itself; see %s:\n%s", m.Name, m.LogFile, m.LogTail(30)), m.Wait())
}

func (m *member) start(ctx context.Context) error {
	m.Join = nil
	for _, peer := range m.grid.current() {
		m.Join = append(m.Join, peer.PeerAdvertise)
	}
	if err := m.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, healLimit)
	defer cancel()
	return m.WaitListening(ctx)
}

// dropMarker removes what the node keeps in memory that dies with the machine.
func (m *member) dropMarker() error {
	if _, err := os.Stat(filepath.Join(m.Dir, store.DataFile)); err != nil {
		return nil // It has not come as far as a marker.
	}
	id, err := identity.Load(m.Dir)
	if err != nil {
		return err
	}
	paths, err := filepath.Glob(filepath.Join(store.DefaultMarkerDir, "regrid-*", fmt.Sprintf("%016x", uint64(id.NodeID()))))
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

// discard ends a node for good, and leaves its files as evidence.
func (m *member) discard() error {
	if m.gone {
		return nil
	}
	m.Kill()
	return errors.Join(m.dropMarker(), m.release())
}

func (m *member) release() error {
	g := m.grid
	g.mu.Lock()
	defer g.mu.Unlock()
	m.gone = true
	g.members = slices.DeleteFunc(g.members, func(other *member) bool { return other == m })
	if m.endpoint != nil {
		g.run.load.Remove(m.endpoint)
	}
	if m.proxy != nil {
		m.proxy.Close()
		m.proxy = nil
	}
	if m.disk != nil {
		return m.disk.unmount()
	}
	return nil
}

// each runs f for all members at the same time.
func each(members []*member, f func(*member) error) error {
	errs := make([]error, len(members))
	var running sync.WaitGroup
	for i, m := range members {
		running.Go(func() { errs[i] = f(m) })
	}
	running.Wait()
	return errors.Join(errs...)
}
