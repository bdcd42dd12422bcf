package cluster

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// farPeers is how many random nodes hear news besides the neighbours. With them, news
	// reaches all nodes in a logarithmic number of hops, and not a linear one.
	farPeers = 2
	// maxSeeds bounds the --join addresses that are tried at once.
	maxSeeds = 5
	// maxOffers has room for an offer from every neighbour.
	maxOffers = 32
	// announceGap bounds the rate at which a node passes news on.
	announceGap = 50 * time.Millisecond
)

// gossip is what two nodes tell each other, both ways in one call. The map
// travels only in an answer to a node that is behind, so that it reaches each
// node once however many have offered it. If that node's map has the same
// Base, only the overrides travel.
type gossip struct {
	Cluster   uint64                `json:"cluster,omitempty"`
	Revision  clustermap.Revision   `json:"revision"`
	Lost      []engine.NodeID       `json:"lost,omitempty"`
	Contacts  []contact             `json:"contacts,omitempty"`
	From      string                `json:"from"`
	Map       *clustermap.Map       `json:"map,omitempty"`
	Base      uint64                `json:"base,omitempty"`
	Overrides *clustermap.Overrides `json:"overrides,omitempty"`
}

// offer says that a node has a newer map.
type offer struct {
	addr     string
	revision clustermap.Revision
}

func (a *Agent) tell() gossip {
	r := a.file.Record()
	g := gossip{Cluster: r.Cluster, Revision: r.Map.Revision(), Base: r.Map.Base(), Lost: r.Lost, From: a.self.PeerAddr}
	if r.Map != nil {
		g.Contacts, _ = a.contacts.unlisted(r.Map)
	}
	if !a.unvetted.Load() {
		g.Contacts = append(g.Contacts, contact{Node: a.self})
	}
	return g
}

func (a *Agent) hear(g gossip) error {
	m := a.currentMap()
	if m == nil || g.Cluster != 0 && g.Cluster != m.Cluster {
		return nil
	}
	for _, c := range g.Contacts {
		// A sender that is behind may be a copy that has yet to learn of its original.
		_, known := m.Node(c.Node.ID)
		if doubtful := known && m.Revision().After(g.Revision); !doubtful && c.Node.ID != a.self.ID {
			a.contacts.note(m, c)
		}
	}
	if g.Revision.After(m.Revision()) {
		// The losses come again with that map. Beside an older one, they could make
		// former members of a slot seem to be all that is left of it.
		return nil
	}
	return a.learnLost(g.Lost)
}

func (a *Agent) answerGossip(_ context.Context, theirs gossip) (gossip, error) {
	if own := a.file.Record().Cluster; own != 0 && theirs.Cluster != 0 && theirs.Cluster != own {
		return gossip{}, errStranger
	}
	err := a.hear(theirs)
	ours := a.tell()
	if ours.Revision.After(theirs.Revision) {
		if m := a.currentMap(); m.Base() == theirs.Base {
			ours.Overrides = m.Overrides()
		} else {
			ours.Map = m
		}
	} else if theirs.Revision.After(ours.Revision) && ours.Cluster != 0 {
		// A node with no cluster takes no offer: it joins only through its --join.
		select {
		case a.offers <- offer{theirs.From, theirs.Revision}:
		default: // the offers that are waiting are about as new
		}
	}
	return ours, err
}

// exchange gossips with one address.
func (a *Agent) exchange(ctx context.Context, addr string) error {
	theirs, err := gossipCall.Call(ctx, a.peers, addr, callTimeout, a.tell())
	if m := a.currentMap(); err == nil && m != nil && theirs.Overrides != nil && theirs.Revision.After(m.Revision()) {
		theirs.Map, err = m.With(theirs.Overrides)
	}
	if err == nil && theirs.Map != nil && a.file.Record().Founding != nil {
		_, err = a.found(ctx, theirs.Map.Cluster)
	}
	if err == nil && theirs.Map != nil {
		if err = a.adopt(theirs.Map); err != nil && !errors.Is(err, errStranger) {
			a.config.Log.Error("cannot keep the new cluster map", "error", err)
		}
	}
	// A node with no cluster has not asked to join just by answering.
	if err != nil || theirs.Cluster == 0 {
		return err
	}
	return a.hear(theirs)
}

// exchangeAll gossips with several addresses at once, and reports whether any
// of them answered, and whether any did not.
func (a *Agent) exchangeAll(ctx context.Context, addrs []string) (anyAnswered, anyFailed bool) {
	slices.Sort(addrs)
	var answered, failed atomic.Bool
	var calls sync.WaitGroup
	for _, addr := range slices.Compact(addrs) {
		if addr == a.self.PeerAddr {
			continue
		}
		calls.Go(func() {
			if err := a.exchange(ctx, addr); err != nil {
				a.config.Log.Debug("no gossip", "peer", addr, "error", err)
				failed.Store(true)
			} else {
				answered.Store(true)
			}
		})
	}
	calls.Wait()
	return answered.Load(), failed.Load()
}

// announce passes news on as soon as there is any.
func (a *Agent) announce(ctx context.Context) {
	var rounds sync.WaitGroup
	defer rounds.Wait()
	told := a.file.Record()
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.news:
			before, now := told, a.file.Record()
			told = now
			// A silent neighbour must not hold up the next piece of news.
			rounds.Go(func() { a.exchangeAll(ctx, a.audience(before, now)) })
			wait.For(ctx, announceGap)
		}
	}
}

// audience returns whom to tell of a change. Each call costs a connection, and all nodes call at
// once. So overrides, which change often and can come late, skip all neighbours but one.
func (a *Agent) audience(before, now *identity.Record) []string {
	if now.Map.Base() == before.Map.Base() && len(now.Lost) == len(before.Lost) {
		return append(a.addresses(a.heardSuccessor(now.Map)), a.strangers(farPeers)...)
	}
	return append(a.neighbours(), a.strangers(farPeers)...)
}

// successor returns the next node on the ring.
func (a *Agent) successor(m *clustermap.Map) engine.NodeID {
	ring := m.Layout.Ring
	return ring[(slices.Index(ring, a.self.ID)+1)%len(ring)]
}

// heardSuccessor passes over silent nodes, at which news would otherwise stop on its way round the ring.
func (a *Agent) heardSuccessor(m *clustermap.Map) engine.NodeID {
	heard := a.successor(m)
	a.node.Do(func(core *shard.Set) { heard = firstHeard(m, heard, core.Hears) })
	return heard
}

// firstHeard looks along the ring for as far as nodes are sure to have links. If it finds none, it returns from.
func firstHeard(m *clustermap.Map, from engine.NodeID, hears func(engine.NodeID) bool) engine.NodeID {
	ring := m.Layout.Ring
	for step, first := 0, slices.Index(ring, from); step < min(m.Replicas, len(ring))-1; step++ {
		if id := ring[(first+step)%len(ring)]; hears(id) {
			return id
		}
	}
	return from
}

// fetch takes up offers one at a time.
func (a *Agent) fetch(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case o := <-a.offers:
			if o.revision.After(a.currentMap().Revision()) {
				a.exchangeAll(ctx, []string{o.addr})
			}
		}
	}
}

func (a *Agent) addresses(ids ...engine.NodeID) []string {
	var addrs []string
	for _, id := range ids {
		if addr, ok := a.PeerAddr(id); ok {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

func (a *Agent) neighbours() []string { return a.addresses(a.neighbourIDs()...) }

// neighbourIDs returns the nodes that share slots with this one, by their headers or by the map.
func (a *Agent) neighbourIDs() []engine.NodeID {
	m := a.currentMap()
	if m == nil {
		return nil
	}
	var ids []engine.NodeID
	a.node.Do(func(core *shard.Set) { ids = slices.Clone(core.Neighbours()) })
	ids = append(ids, m.Layout.Neighbours(a.self.ID)...)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// strangers returns the addresses of up to n nodes, chosen at random.
func (a *Agent) strangers(n int) []string {
	m := a.currentMap()
	if m == nil {
		return nil
	}
	var addrs []string
	for range n {
		addrs = append(addrs, a.addresses(m.Nodes[rand.N(len(m.Nodes))].ID)...)
	}
	return addrs
}

// seeds returns up to maxSeeds of the --join addresses, in random order.
func (a *Agent) seeds() []string {
	seeds := slices.Clone(a.config.Join)
	rand.Shuffle(len(seeds), func(i, j int) { seeds[i], seeds[j] = seeds[j], seeds[i] })
	return seeds[:min(len(seeds), maxSeeds)]
}
