package paxos

import (
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

// Gather takes over the slots that another node has restored, and leaves it with none. So
// several processors can load one node. Neither has started.
func (n *Node) Gather(other *Node) {
	var registers []*table.Slot
	for _, s := range other.known {
		n.add(s)
		registers = append(registers, &s.registers)
		h := s.header
		for i := range h.Members {
			h.Members[i].Peer = n.peers.Peer(h.Members[i].Peer.ID)
		}
		s.header = quorum.Header{}
		s.setHeader(h)
	}
	n.Table.Merge(&other.Table, registers)
	other.slots, other.known, other.Stats = nil, nil, Stats{}
}
