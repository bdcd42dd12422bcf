package engine

import (
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file lets neighbours reveal a data file that has been put back to an old copy. The
// engine only carries positions to and fro. What they mean is the store's business.

// Notes is what a node and its peers know of each other's data files; see store.Notes.
// The engines of a node share it.
type Notes interface {
	// Position rises as this node's file is written.
	Position() uint64
	// Note takes a peer's position, and returns the highest that it has ever given.
	Note(peer, position uint64) (highest uint64)
	// Contradict takes a peer's word that this node's file has been at a position.
	Contradict(position uint64)
	// Old reports whether the file is known to be an old copy.
	Old() bool
}

// noting is an engine's part in that.
type noting struct {
	told uint64
	// old says that the slots have heard that the file is old.
	old bool
}

// HasEarlierGrants reports whether some slot would count the disk for what it stored before this incarnation.
func (n *Node) HasEarlierGrants() bool { return n.paxos.HasEarlierGrants() }

// HasGrant reports whether this incarnation has been trusted in some slot.
func (n *Node) HasGrant() bool { return n.paxos.HasGrant() }

func (n *Node) tickNotes() {
	notes := n.cfg.Notes
	if notes == nil {
		return
	}
	if position := notes.Position(); position != n.noting.told {
		n.noting.told = position
		n.links.Outbox.SetPostscript(&msg.Note{Position: position})
	}
	n.heedSign()
}

func (n *Node) heedSign() {
	old := n.cfg.Notes.Old()
	if old && !n.noting.old {
		n.paxos.DisownEarlierGrants()
	}
	n.noting.old = old
}

func (n *Node) onNote(from *quorum.Peer, m *msg.Note) {
	switch notes := n.cfg.Notes; {
	case notes == nil:
	case m.Answer:
		notes.Contradict(m.Position)
		n.heedSign()
	default:
		if highest := notes.Note(uint64(from.ID), m.Position); highest > m.Position {
			n.links.Outbox.Send(from, 0, 0, &msg.Note{Answer: true, Position: highest})
		}
	}
}
