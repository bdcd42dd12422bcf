package cluster

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/control"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/wait"
)

const gentleStep = 1500 * time.Microsecond

var errNotFounded = errors.New("this node is not part of a cluster yet: found one with 'regrid init', or check its --join")

var errStopping = errors.New("the node is stopping")

// Agent is one node's part in running the cluster. Its methods are safe for
// concurrent use.
type Agent struct {
	config  Config
	self    clustermap.Node
	started time.Time
	// restarted is set if an earlier process has served from this directory.
	restarted bool
	file      *identity.File
	node      Node
	peers     *control.Client
	local     control.Handlers // what other nodes may call
	admin     control.Handlers // what the operator may call

	// advising orders what is written to the file and then told to the core.
	advising sync.Mutex
	// unvetted is set while another process may have this node's place: the map or
	// the directory gives its id another address, or a rival has answered.
	unvetted atomic.Bool
	// allBound is a release.Version. This process knows that no node with which it may link can run a release before that.
	allBound atomic.Uint32
	// stuck is nil before the first scan, and then has its finding for status.Report.
	stuck atomic.Pointer[[]engine.NodeID]
	// rejoinAt is only for belong.
	rejoinAt time.Time
	// word is nil unless slots await an operator's resumption. Once it is stored, only confirmSlots changes it.
	word atomic.Pointer[standingWord]

	contacts contacts
	board    board
	meter    loadMeter
	heat     heatLog
	stewards stewards
	topology topologyCache
	peaks    status.Peaks
	tickets  TicketKeys

	fullWords fullWords

	surveys  chan struct{} // one for each survey under way
	news     chan struct{} // there is something to tell the neighbours
	review   chan struct{} // the map may no longer describe this node
	rebased  chan struct{} // the map has changed in more than its overrides
	unsaved  chan struct{} // the identity may have news for the disk
	reshaped chan struct{} // clients have been shown a new Topology
	offers   chan offer
	edits    chan edit

	ranksClosed chan struct{} // a finish has just named its finishers
}

// New returns an Agent that does nothing until Run.
func New(config Config, file *identity.File, node Node) *Agent {
	a := &Agent{
		config:   config,
		self:     config.describe(file.NodeID()),
		started:  time.Now(),
		file:     file,
		node:     node,
		peers:    control.NewClient(node.DialControl),
		surveys:  make(chan struct{}, maxSurveys),
		news:     make(chan struct{}, 1),
		review:   make(chan struct{}, 1),
		rebased:  make(chan struct{}, 1),
		unsaved:  make(chan struct{}, 1),
		reshaped: make(chan struct{}, 1),
		offers:   make(chan offer, maxOffers),
		edits:    make(chan edit, clustermap.MaxNodes),

		ranksClosed: make(chan struct{}, 1),
	}
	a.tickets.agent = a
	a.local, a.admin = a.peerHandlers(), a.adminHandlers()
	a.restarted = a.Founded()
	last := file.Record().PeerAddr
	a.unvetted.Store(a.otherAddress(a.currentMap()) != "" || last != "" && last != a.self.PeerAddr)
	return a
}

// Run works until ctx ends. An error means that the process must stop.
func (a *Agent) Run(ctx context.Context) error {
	if err := a.self.Validate(); err != nil {
		return err
	}
	defer a.peers.Close()
	if err := a.vetDirectory(ctx); err != nil {
		return err
	}
	a.advising.Lock()
	a.advise(new(identity.Record))
	a.advising.Unlock()

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return control.Serve(ctx, a.node.ControlListener(), a.local, a.config.Log) })
	group.Go(func() error { return a.belong(ctx) })
	for _, loop := range []func(context.Context){
		a.announce, a.fetch, a.writeEdits, a.watch, a.steward, a.releaseHolds, a.confirmSlots, a.balance, a.raiseIfOutdated, a.keepSeniority,
		a.carryFinishThrough, a.tellOfFullPrefixes, a.tickets.rotate,
	} {
		group.Go(func() error { loop(ctx); return nil })
	}
	kept := make(chan struct{})
	go func() {
		defer close(kept)
		a.keepIdentity(ctx)
	}()
	err := group.Wait()
	select {
	case <-kept:
	case <-time.After(callTimeout): // A node that must stop does so even if its disk hangs.
	}
	return err
}

// ClusterID is zero while the node must have no links: before it has a map,
// while another process may have its place, and while its cluster is Outdated.
func (a *Agent) ClusterID() uint64 {
	if a.unvetted.Load() || !a.Founded() || a.Outdated() {
		return 0
	}
	return a.file.Record().Cluster
}

// Version is what the cluster runs at, as far as this node has heard.
func (a *Agent) Version() release.Version { return a.file.Record().Version() }

// Founded reports whether the node has a cluster map.
func (a *Agent) Founded() bool { return a.currentMap() != nil }

// Admits reports whether a node of this cluster may take part. It need not be
// in the map, which may be behind.
func (a *Agent) Admits(id engine.NodeID) bool { return !slices.Contains(a.file.Record().Lost, id) }

// PeerAddr returns where to dial a node.
func (a *Agent) PeerAddr(id engine.NodeID) (string, bool) {
	n, ok := a.locate(id)
	return n.PeerAddr, ok && a.Admits(id)
}

// locate prefers a node's own recent word to the map.
func (a *Agent) locate(id engine.NodeID) (clustermap.Node, bool) {
	if n, ok := a.contacts.find(id); ok {
		return n, true
	}
	if m := a.currentMap(); m != nil {
		return m.Node(id)
	}
	return clustermap.Node{}, false
}

// currentMap is nil until the node is part of a founded cluster.
func (a *Agent) currentMap() *clustermap.Map { return a.file.Record().Map }

// remember changes the identity, and then tells the core. News is stored in the background.
func (a *Agent) remember(change func(*identity.Record) error) error {
	a.advising.Lock()
	defer a.advising.Unlock()
	before := a.file.Record()
	switch err := a.file.Change(change); {
	case errors.Is(err, errKnown):
		return nil
	case err != nil && !errors.Is(err, identity.ErrOnlyInMemory):
		return err
	}
	wait.Signal(a.unsaved)
	a.advise(before)
	wait.Signal(a.review)
	if before.Map != nil {
		wait.Signal(a.news) // a node's first map is no news to the others
	}
	return nil
}

// errKnown ends a change to the identity that has turned out to be none.
var errKnown = errors.New("known already")

// advise tells the core what is new in the identity.
func (a *Agent) advise(before *identity.Record) {
	now := a.file.Record()
	rebased := now.Map.Base() != before.Map.Base()
	var roster []engine.NodeID
	if rebased {
		roster = now.Map.Roster() // sorted here, so that the core does not wait for it
		wait.Signal(a.rebased)
	}
	a.node.ReviewLinks()
	if a.config.ChannelsChanged != nil && before.Map != nil && !slices.Equal(now.Map.Channels, before.Map.Channels) {
		a.config.ChannelsChanged()
	}
	a.node.SetVersion(now.Version())
	a.node.Do(func(core *shard.Set) {
		for _, id := range now.Lost[len(before.Lost):] {
			core.DeclareLost(id)
		}
		if now.Map != before.Map {
			core.SetPlacement(now.Map.Members)
			core.SetTiers(now.Map.Tier)
			core.SetReserves(now.Map.Reserve)
		}
		if rebased {
			core.SetRetryWindow(now.Map.RetryWindow, now.Map.WindowChanges)
			core.SetReplicas(now.Map.Assured())
			core.SetAutomatic(now.Map.Automatic())
			core.SetPrefixes(now.Map.Prefixes)
			core.SetChannels(now.Map.Channels)
			core.SetRoster(roster)
			core.SetSuccessors(now.Map.Successors())
		}
	})
}

// adopt makes m the current map if it is newer, and spreads it. The first map
// ties an unclaimed node to its cluster.
func (a *Agent) adopt(m *clustermap.Map) error {
	return a.remember(func(r *identity.Record) (err error) {
		if r.Cluster != 0 && r.Cluster != m.Cluster {
			return errStranger
		}
		if !m.Revision().After(r.Map.Revision()) {
			return errKnown
		}
		if m, err = m.AtLeast(r.Version()); err != nil {
			return err
		}
		if addr := a.otherAddress(m); addr != "" && addr != a.otherAddress(r.Map) {
			a.unvetted.Store(true)
		}
		r.Cluster, r.Map = m.Cluster, m
		return nil
	})
}

// doGently runs one step of a long job on the core. While clients are waiting, such
// steps are gentleStep apart, which leaves them most of the processor.
func (a *Agent) doGently(step func(*shard.Set)) {
	began, pending := time.Now(), 0
	a.node.Do(func(core *shard.Set) {
		step(core)
		pending = core.Stats().Pending
	})
	if pending > 0 {
		time.Sleep(gentleStep - time.Since(began))
	}
}
