// Package clustermap is the cluster map: who the nodes are, and where slots
// should be. It is pure; storing and spreading the map is the caller's job.
package clustermap

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/cluster/placement"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/quota"
	"github.com/regrid/regrid/internal/server/release"
)

const (
	// MaxBytes is the size of a register.
	MaxBytes = 1 << 20
	// MaxNodes leaves each node a few slots to own.
	MaxNodes = 4096
	// MaxOwners bounds the slots that have been given another owner for load, and
	// likewise those with another heir.
	MaxOwners = 1024
	// maxRemoved bounds the memory of removed nodes. One that has been forgotten
	// would join again if it were started.
	maxRemoved = 2048
	// MinRetryWindow and MaxRetryWindow bound the time for which receipts last.
	MinRetryWindow, MaxRetryWindow = time.Second, 24 * time.Hour
)

// Revision orders maps. Numbers and versions do so unless the map's own slot has lost
// data; the hash then breaks the tie, so that all nodes still agree on one.
type Revision struct {
	Number uint64 `json:"number"`
	// Version is zero before release.V6.
	Version release.Version `json:"version,omitempty"`
	Hash    uint64          `json:"hash"`
}

// After reports whether r is the newer.
func (r Revision) After(other Revision) bool {
	return cmp.Or(cmp.Compare(r.Number, other.Number), cmp.Compare(r.Version, other.Version), cmp.Compare(r.Hash, other.Hash)) > 0
}

// Contents is what a map says.
type Contents struct {
	// Format says which Version the cluster runs at. A release refuses one that it does not know.
	Format      int           `json:"format"`
	Cluster     uint64        `json:"cluster"`
	Number      uint64        `json:"number"`
	Replicas    int           `json:"replicas"`
	RetryWindow time.Duration `json:"retryWindow"`
	Nodes       []Node        `json:"nodes"`
	// Growth is set until every slot has as many members as Replicas has risen to.
	Growth Growth `json:"growth,omitzero"`
	// WindowChanges is zero until RetryWindow has changed.
	WindowChanges engine.WindowChanges `json:"windowChanges,omitzero"`
	// These say who serves unasked after reboots; see Automatic. Only release 4 read Strict, but maps still have it.
	AutoResume bool `json:"autoResume,omitempty"`
	Strict     bool `json:"strict,omitempty"`
	FourOfFive bool `json:"fourOfFive,omitempty"`
	// OnUntil is the last revision that had AutoResume, until every node has stored a later one.
	OnUntil uint64 `json:"onUntil,omitempty"`
	// Sharded meant something to release 5. It is only passed on, since a map's hash covers it.
	Sharded bool `json:"sharded,omitempty"`
	// ClusterPorts says that stock cluster clients are sent to the nodes' cluster ports.
	ClusterPorts bool `json:"clusterPorts,omitempty"`
	// Prefixes are those by which memory is counted and limited.
	Prefixes []quota.Prefix `json:"prefixes,omitempty"`
	// Channels needs release.V8.
	Channels channel.Prefixes `json:"channels,omitempty"`
	// Elders starts the Seniority.
	Elders []engine.NodeID `json:"elders,omitempty"`
	// Removed keeps nodes that the operator has removed from joining again.
	Removed []engine.NodeID  `json:"removed,omitempty"`
	Layout  placement.Layout `json:"layout"`
	// Holds keeps slots from their places in Layout until there is room.
	Holds []Hold `json:"holds,omitempty"`
	// Losses is what the latest recoveries have given up, oldest first.
	Losses []Loss `json:"losses,omitempty"`
	// PreferredZone is the operator's choice of where slots are owned. Within it, or
	// without one, that goes by the Distances which nodes have measured.
	PreferredZone string                               `json:"preferredZone,omitempty"`
	Distances     map[engine.NodeID]placement.Distance `json:"distances,omitempty"`
	// Tickets needs release.V8.
	Tickets TicketSecrets `json:"tickets,omitzero"`
	// Owners overrides the layout's preferred owners.
	Owners map[uint16]engine.NodeID `json:"owners,omitempty"`
	// Heirs overrides who takes a slot over when its preferred owner fails.
	Heirs map[uint16]engine.NodeID `json:"heirs,omitempty"`
}

// Map is one immutable revision of the cluster map.
type Map struct {
	Contents
	encoded          []byte
	hash             uint64
	index            map[engine.NodeID]int
	base, membership func() uint64
	// natural is the table without the overrides, and planned that without the holds too.
	planned, natural, table *placement.Table
}

// Found returns a new cluster's first map. Its cluster id follows from its
// arguments, so that two runs of the same init found the same cluster.
func Found(nodes []Node, replicas int, retryWindow time.Duration) (*Map, error) {
	if len(nodes) < max(replicas, 1) {
		return nil, fmt.Errorf("%d replicas need at least %[1]d nodes, not %d", replicas, len(nodes))
	}
	c := Contents{Format: FormatOf(release.Current), Number: 1, Replicas: replicas, RetryWindow: retryWindow, Nodes: slices.Clone(nodes), ClusterPorts: true}
	slices.SortFunc(c.Nodes, func(a, b Node) int { return cmp.Compare(a.Name, b.Name) })
	seed := fmt.Append(nil, replicas, retryWindow)
	for i, n := range c.Nodes {
		if i > 0 && n.Name == c.Nodes[i-1].Name {
			return nil, fmt.Errorf("%s and %s are both named %q", c.Nodes[i-1].ClientAddr, n.ClientAddr, n.Name)
		}
		seed = binary.BigEndian.AppendUint64(seed, uint64(n.ID))
	}
	c.Cluster = max(1, xxh3.Hash(seed))
	if err := c.validateRoster(); err != nil {
		return nil, err
	}
	c.Layout = placement.Plan(placement.Layout{}, c.active(), replicas)
	return c.seal()
}

// Decode reads and checks an encoded map, and keeps data.
func Decode(data []byte) (*Map, error) {
	if len(data) > MaxBytes {
		return nil, fmt.Errorf("the cluster map takes %d bytes, over the limit of %d", len(data), MaxBytes)
	}
	m := &Map{encoded: data, hash: xxh3.Hash(data), index: map[engine.NodeID]int{}}
	if err := json.Unmarshal(data, &m.Contents); err != nil {
		return nil, fmt.Errorf("cluster map: %w", err)
	}
	for i, n := range m.Nodes {
		m.index[n.ID] = i
	}
	if err := errors.Join(m.validateRoster(), m.validateLayout(), m.validateHolds(), m.validateOverrides(), quota.Validate(m.Prefixes), m.Channels.Validate()); err != nil {
		return nil, fmt.Errorf("cluster map: %w", err)
	}
	m.planned, m.natural = m.tables()
	m.base, m.membership = baseOf(m.Contents), membershipOf(m.Contents)
	m.table = m.natural.With(m.Owners, m.Heirs)
	return m, nil
}

func (c *Contents) seal() (*Map, error) {
	data, err := json.Marshal(c)
	if err != nil {
		return nil, err
	}
	return Decode(data)
}

func (c *Contents) validateRoster() error {
	switch {
	case c.Version() == 0:
		return fmt.Errorf("format %d is not known to this release", c.Format)
	case c.Cluster == 0:
		return errors.New("no cluster id")
	case c.Replicas != 1 && c.Replicas != 3 && c.Replicas != 5:
		return fmt.Errorf("replicas must be 1, 3 or 5, not %d", c.Replicas)
	case c.Growing() && (c.Growth.From != 3 || c.Replicas != 5):
		return fmt.Errorf("replicas cannot grow from %d to %d", c.Growth.From, c.Replicas)
	case len(c.Nodes) > MaxNodes:
		return fmt.Errorf("a cluster has at most %d nodes", MaxNodes)
	}
	seen := map[engine.NodeID]Node{}
	for _, n := range c.Nodes {
		if err := n.Validate(); err != nil {
			return err
		}
		if twin, ok := seen[n.ID]; ok {
			return fmt.Errorf("%s and %s have the same node id: they are one node, or copies of one disk", twin.ClientAddr, n.ClientAddr)
		}
		seen[n.ID] = n
	}
	return ValidateWindow(c.RetryWindow)
}

func (m *Map) validateLayout() error {
	if len(m.Layout.Ring) > MaxNodes {
		return errors.New("the layout is too large")
	}
	for _, id := range m.Layout.Ring {
		if n, ok := m.Node(id); !ok || n.State != Active {
			return fmt.Errorf("the layout names %s, which is not an active node", FormatID(id))
		}
	}
	return m.Layout.Validate()
}

// Bytes returns the encoded map, which the caller must not change.
func (m *Map) Bytes() []byte { return m.encoded }

// MarshalJSON lets a map travel inside a message.
func (m *Map) MarshalJSON() ([]byte, error) { return m.encoded, nil }

// UnmarshalJSON is Decode for a map inside a message.
func (m *Map) UnmarshalJSON(data []byte) error {
	decoded, err := Decode(slices.Clone(data))
	if err == nil {
		*m = *decoded
	}
	return err
}

// Revision is zero for a nil map.
func (m *Map) Revision() Revision {
	if m == nil {
		return Revision{}
	}
	r := Revision{Number: m.Number, Hash: m.hash}
	if version := m.Version(); version >= release.V6 {
		r.Version = version
	}
	return r
}

// Node finds a node in any state.
func (m *Map) Node(id engine.NodeID) (Node, bool) {
	i, ok := m.index[id]
	if !ok {
		return Node{}, false
	}
	return m.Nodes[i], true
}

// Zone returns a node's zone.
func (m *Map) Zone(id engine.NodeID) string {
	n, _ := m.Node(id)
	return n.Zone
}

// Members returns where a slot should be, the preferred owner first and its heir second.
func (m *Map) Members(slot uint16) []engine.NodeID { return m.table.Members(slot) }

// Tier returns how well a node is placed to own a slot.
func (m *Map) Tier(slot uint16, id engine.NodeID) engine.Tier { return m.table.Tier(slot, id) }

// Reserve returns the member that comes next if a slot's owner and heir share a zone, or zero.
func (m *Map) Reserve(slot uint16) engine.NodeID { return m.table.Reserve(slot) }

// Eligible reports whether a node is a member of the slot, and no other is better placed to own it.
func (m *Map) Eligible(slot uint16, id engine.NodeID) bool { return m.table.Eligible(slot, id) }

func (c *Contents) sites() placement.Sites {
	sites := placement.Sites{Distances: c.Distances, Preferred: map[engine.NodeID]bool{}, Zones: map[engine.NodeID]string{}}
	for _, n := range c.Nodes {
		if n.Zone == "" {
			continue
		}
		if sites.Zones[n.ID] = n.Zone; n.Zone == c.PreferredZone {
			sites.Preferred[n.ID] = true
		}
	}
	return sites
}

// Overridden lists the slots that have been given another owner or heir.
func (c *Contents) Overridden() []uint16 {
	return slices.AppendSeq(slices.Collect(maps.Keys(c.Owners)), maps.Keys(c.Heirs))
}

// Spread is how well the layout keeps members apart.
func (c *Contents) Spread() placement.Spread { return placement.SpreadOf(c.active(), c.Replicas) }

func (c *Contents) active() []placement.Node {
	var nodes []placement.Node
	for _, n := range c.Nodes {
		if n.State == Active {
			nodes = append(nodes, placement.Node{ID: n.ID, Host: n.Host, Zone: n.Zone})
		}
	}
	return nodes
}

// WasRemoved reports whether a node has been taken out for good.
func (c *Contents) WasRemoved(id engine.NodeID) bool { return slices.Contains(c.Removed, id) }
