package sim

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/store"
)

// This file does what a node does about the signs of an old disk.

const tendEvery = 250 * time.Millisecond

func (m *machine) notesOf(s *store.Store) engine.Notes {
	if !m.profile.notes {
		return nil
	}
	return s.Notes()
}

// tend runs for as long as the process does. A sign costs a vote, so none may be false.
func (p *process) tend() {
	if p.dead {
		return
	}
	p.after(tendEvery, p.tend)
	if p.profile.notes && p.store.Old() != 0 && !p.everImpaired[p.id] {
		p.failf("%v has lost nothing, yet %v", p, p.store.Old())
	}
	if !p.paused && p.stalls == 0 && p.store.Tend() != nil {
		p.crash()
	}
}

// clearSign notes that the disk lacks nothing once the node is trusted in all its slots.
func (p *process) clearSign() {
	if p.dead || !p.store.MayBeOld() || !p.core.Durable() || p.stalls > 0 {
		return
	}
	for slot, members := range p.placement {
		if slices.Contains(members, p.id) && !p.seen[slot].trusted {
			return
		}
	}
	if p.store.ClearOld() != nil {
		p.crash()
	}
}
