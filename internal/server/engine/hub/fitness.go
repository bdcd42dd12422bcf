package hub

import (
	"github.com/regrid/regrid/internal/server/engine/link/frame"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Fitness says whether a node is heard, and well enough to own slots.
type Fitness struct {
	ID  quorum.NodeID
	Fit bool
}

// AppendFitness appends that of this node and of each neighbour.
func (h *Hub) AppendFitness(all []Fitness) []Fitness {
	h.mu.Lock()
	defer h.mu.Unlock()
	all = append(all, Fitness{h.cfg.ID, !h.links.Health.Flags().Has(frame.Unfit)})
	for _, p := range h.links.Liveness.Watched() {
		if h.links.Liveness.Neighbour(p) && !p.Decommissioned {
			all = append(all, Fitness{p.ID, h.links.Health.Fit(p)})
		}
	}
	return all
}
