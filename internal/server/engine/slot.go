package engine

import (
	"time"

	"github.com/regrid/regrid/internal/server/table"
)

// slot is this node's share of one slot.
type slot struct {
	id uint16
	stance
	registers table.Slot
	// header is parsed from its register. It has no members if there is none.
	header header
	// highest is the highest ballot that has been accepted here.
	highest table.Ballot
	// through is set while the slot here is exactly what its owner held at that
	// ballot: it was swept, and has missed no accept since.
	through table.Ballot
	unacked bool

	// owner is the holder of the promise, for as long as it is heard.
	owner *peer
	// served is the time for which the slot has been served, counted up to
	// servedSince if isServed is set.
	served, servedSince time.Duration
	isServed            bool

	// At most one of lead and campaign is set.
	lead     *lead
	campaign *campaign
	vacancy  vacancy
	copying  copying
	// wasThrough is the last value of through, or a guess of it. It only speeds up a catch-up.
	wasThrough table.Ballot
}

// stance is what an acceptor stores for a slot beside its registers.
type stance struct {
	promise uint32
	// floor is the ballot at which every register counts as accepted at least.
	floor table.Ballot
	// grant is the trust that an owner has given to incarnation grantee. Under
	// any other incarnation the node is untrusted, with nothing to rewrite.
	grant   table.Ballot
	grantee uint64
	// pointer is the header as of droppedAt, the ballot of the last drop.
	droppedAt table.Ballot
	pointer   []byte
}

func (n *Node) slot(id uint16) *slot {
	s := n.slots[id]
	if s == nil {
		s = &slot{id: id, registers: n.table.NewSlot()}
		n.addSlot(s)
	}
	return s
}

func (n *Node) addSlot(s *slot) {
	n.slots[s.id] = s
	n.known = append(n.known, s)
	n.disk.enlist(s)
}

// held reports whether the node has the slot's header, and so a part in its fate.
func (s *slot) held() bool { return s != nil && len(s.header.members) > 0 }

// effective returns the ballot at which a register, held or not, counts as accepted.
func (s *slot) effective(r table.Record) table.Ballot { return r.Ballot().Max(s.floor) }

func (s *slot) fallBehind() { s.through, s.wasThrough = table.Ballot{}, s.wasThrough.Max(s.through) }

// grantOf returns the trust that this node may quote in its answers.
func (n *Node) grantOf(s *slot) table.Ballot {
	if s.grantee != n.cfg.Incarnation {
		return table.Ballot{}
	}
	return s.grant
}

// servedStep is the unit in which records note the served clock.
const servedStep = 100 * time.Millisecond

func (n *Node) servedTime(s *slot) time.Duration {
	if s.isServed {
		return s.served + n.awake - s.servedSince
	}
	return s.served
}

func (n *Node) setServed(s *slot, served bool) {
	s.served, s.servedSince, s.isServed = n.servedTime(s), n.awake, served
}

// when dates a state that is stored now.
func (n *Node) when(s *slot, fresh bool) table.When {
	return table.When{Stored: n.uptime(), Served: uint32(n.servedTime(s) / servedStep), Fresh: fresh}
}
