//go:build linux

package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/check/chaos/load"
	"github.com/regrid/regrid/internal/check/chaos/proxy"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/cluster"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/store"
)

const (
	portsPerNode = 4
	// doorHost has the addresses that nodes advertise to clients, so that these need no more ports.
	doorHost = "127.0.0.2"
	// maxNodes leaves ports for newcomers and copies.
	maxNodes = 20
	// healLimit is how long a cluster may take to be healthy after faults end.
	healLimit      = time.Minute
	statusInterval = 50 * time.Millisecond
)

// grid is the cluster under test, with all peer traffic and all datagrams passing through proxies.
type grid struct {
	run     *run
	network proxy.Network
	// markers holds a directory for each node's marker.
	markers string
	// upgrade is nil if the run has one release.
	upgrade *upgrade
	agent   agent
	// shortDatagrams counts the requests at the doors whose size is not that of a Go client's probe.
	shortDatagrams atomic.Int64

	mu      sync.Mutex
	cluster *local.Cluster
	// members are those that belong to the cluster; all includes copies and
	// nodes that have left.
	members, all []*member
	counters     counters

	// returning guards former: the nodes that have been removed, but still have their disks.
	returning sync.Mutex
	former    []*member
}

func (g *grid) found(ctx context.Context) error {
	g.network.ImposeOnPackets(g.countDatagram)
	var err error
	if g.markers, err = os.MkdirTemp(store.DefaultMarkerDir, "regrid-chaos-"); err != nil {
		return err
	}
	if g.cluster, err = local.New(local.Options{Binary: g.run.Binary, Dir: g.run.Dir, Nodes: g.run.Nodes, Creds: g.run.credsDir()}); err != nil {
		return err
	}
	if g.run.PreviousBinary != "" {
		g.upgrade = &upgrade{previous: g.run.PreviousBinary, next: g.cluster.Nodes[0].Binary, rng: rand.New(rand.NewPCG(g.run.Load.Seed, 1))}
		defer g.upgrade.enter(mixedReleases)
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
	founders := g.cluster.With(g.members[0].Binary)
	if err := founders.Init(ctx, "--replicas", strconv.Itoa(g.run.Replicas), "--retry-window", g.run.Load.RetryWindow.String()); err != nil {
		return err
	}
	if g.run.FourOfFive {
		if _, err := founders.Run(ctx, "resume", "--automatic", "four-of-five"); err != nil {
			return err
		}
	}
	if g.run.Load.OneRelease {
		if _, err := founders.Run(ctx, "configure", "--channels", g.run.load.UseChannels()); err != nil {
			return err
		}
		if err := g.startAgent(); err != nil {
			return err
		}
		g.run.load.UseAgent(g.agentSocket())
	}
	return g.awaitHealth(ctx)
}

func (g *grid) countDatagram(p proxy.Packet) []time.Duration {
	if !p.Reply && load.IsNoProbe(p.Size) {
		g.shortDatagrams.Add(1)
	}
	return proxy.Pass
}

// adopt gives a node its ports, its proxies, its disk and its clients.
func (g *grid) adopt(node *local.Node) (*member, error) {
	m := &member{Node: node, grid: g, markers: filepath.Join(g.markers, node.Name)}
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
	if m.door, err = g.network.OpenDoor(strings.Replace(proxyAddr, "127.0.0.1", doorHost, 1), m, m.Addr, m.Addr); err != nil {
		return nil, err
	}
	m.advertised = m.door.Addr()
	m.PeerAdvertise, m.CPUs = m.proxy.Addr().String(), g.run.CPUs
	m.Env = []string{clockVariable + "=" + m.clockFile()}
	if g.run.OwnDisks {
		if m.disk, err = newDisk(m.Dir); err != nil {
			return nil, err
		}
		m.Dir = filepath.Join(m.Dir, "node")
	}
	m.endpoint = g.run.load.Add(m.Addr, m.advertised)
	return m, m.dropMarker()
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
	_, err := g.output(ctx, args...)
	return err
}

func (g *grid) output(ctx context.Context, args ...string) ([]byte, error) {
	g.mu.Lock()
	view := *g.cluster
	view.Nodes = nil
	for _, m := range g.members {
		view.Nodes = append(view.Nodes, m.Node)
	}
	g.mu.Unlock()
	return view.Run(ctx, args...)
}

// awaitHealth waits until `regrid status` is content.
func (g *grid) awaitHealth(ctx context.Context) error {
	return g.command(ctx, "status", "--wait", (2 * healLimit).String())
}

// awaitWhole waits until every slot serves with all its members trusted and
// caught up, so that the cluster can bear new faults. Unlike awaitHealth it does
// not wait for nodes to get back the slots that they owned, which for one that
// fails often takes a minute. It also finds a node that has exited by itself.
func (g *grid) awaitWhole(ctx context.Context) error {
	return g.await(ctx, "whole", func(st *status.Status) (bool, error) {
		members := g.current()
		old := slices.ContainsFunc(st.Nodes, func(n status.Node) bool { return n.Disk.Old != "" })
		whole := len(st.Nodes) == len(members) && st.Slots.Serving == st.Slots.Total && st.Slots.Degraded+st.Slots.Moving == 0
		return whole && !old, each(members, (*member).checkAlive)
	})
}

// await asks for the status until it shows a state, for at most healLimit.
func (g *grid) await(ctx context.Context, state string, reached func(*status.Status) (bool, error)) error {
	for end := time.Now().Add(healLimit); ctx.Err() == nil; time.Sleep(statusInterval) {
		st, silence := g.status(ctx)
		if silence == nil {
			if done, err := reached(st); done || err != nil {
				return err
			}
		}
		if time.Now().After(end) {
			return errors.Join(fmt.Errorf("not %s after %v", state, healLimit), silence, g.command(ctx, "status"))
		}
	}
	return ctx.Err()
}

// status asks the oldest member that runs.
func (g *grid) status(ctx context.Context) (*status.Status, error) {
	members := g.current()
	asked := members[max(0, slices.IndexFunc(members, (*member).Running))]
	return cluster.StatusCall.Call(ctx, g.run.Load.Target, asked.Addr, cluster.AdminTimeout, cluster.None{})
}

func (g *grid) close() {
	if g.agent.process.Running() {
		g.agent.process.Kill()
	}
	for _, m := range g.all {
		if err := m.discard(); err != nil {
			g.run.logf("cleaning up %s: %v", m.Name, err)
		}
	}
	if err := os.RemoveAll(g.markers); err != nil {
		g.run.logf("cleaning up: %v", err)
	}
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
