// Package quorum says who a slot's members are, and which sets of them decide.
package quorum

import (
	"maps"
	"slices"
)

// NodeID names a data directory for life. It is random and never zero.
type NodeID uint64

// Peer is what this node knows of a node, which may be itself.
type Peer struct {
	ID NodeID
	// Index is small and unique, so that others can keep their own state for a peer in a list.
	Index int

	// Quorums are counted by these two, and only paxos.Node changes them.

	// Incarnation is the one that the peer gave when its latest link began.
	Incarnation uint64
	// Decommissioned says that an operator has declared its disk lost for good.
	Decommissioned bool

	// The links keep the rest up to date. They decide whom consensus asks and waits for, and never what is a quorum.

	// Alive says that a link is up and carries frames both ways.
	Alive bool
	// Suspect says that it is alive but overdue. It is still sent everything, but
	// its slots may be taken over.
	Suspect bool
	// Stalled says that its disk takes no writes, so that it can promise nothing.
	Stalled bool
	// Lagging says that it is not known to store a write within the time that a request may wait.
	Lagging bool
	// MemoryFull says that it has no room for more registers, and DiskFull that its disk is down to its reserve.
	MemoryFull, DiskFull bool
	// Fuller says that its memory is at a higher level than this node's, and NearlyFull that it has little left, or none.
	Fuller, NearlyFull bool

	// Successor is the cluster map's advice: the empty disk that has taken this one's name, or nil.
	Successor *Peer
}

// Full reports whether the peer may refuse growth.
func (p *Peer) Full() bool { return p.MemoryFull || p.DiskFull }

// Heard reports whether an answer from the peer can be expected soon.
func (p *Peer) Heard() bool { return p.Alive && !p.Suspect }

// Directory has one Peer for each node that has been mentioned. The zero value is empty.
type Directory struct{ peers map[NodeID]*Peer }

// Peer returns the node's entry, which it adds if need be.
func (d *Directory) Peer(id NodeID) *Peer {
	p := d.peers[id]
	if p == nil {
		if d.peers == nil {
			d.peers = map[NodeID]*Peer{}
		}
		p = &Peer{ID: id, Index: len(d.peers)}
		d.peers[id] = p
	}
	return p
}

// Find returns the node's entry, or nil.
func (d *Directory) Find(id NodeID) *Peer { return d.peers[id] }

// IDs returns the nodes that have entries, in order.
func (d *Directory) IDs() []NodeID { return slices.Sorted(maps.Keys(d.peers)) }

// SetSuccessors gives each node its successor, and all others none.
func (d *Directory) SetSuccessors(successors map[NodeID]NodeID) {
	for _, p := range d.peers {
		p.Successor = nil
	}
	for _, id := range slices.Sorted(maps.Keys(successors)) { // in an order that can be replayed
		d.Peer(id).Successor = d.Peer(successors[id])
	}
}

// Peers returns the entries of several nodes, in their order.
func (d *Directory) Peers(ids []NodeID) []*Peer {
	peers := make([]*Peer, len(ids))
	for i, id := range ids {
		peers[i] = d.Peer(id)
	}
	return peers
}

// Placement is the cluster map's advice: for each slot, its members, with the
// preferred owner first and its heir second. Nodes need not agree on it.
type Placement func(slot uint16) []NodeID
