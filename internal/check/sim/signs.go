package sim

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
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

// clearSign heeds a sign once no slot counts on the disk's past, and ends it once the node is trusted in all its slots.
func (p *process) clearSign() {
	if p.dead || p.stalls > 0 || !p.store.MayBeOld() && p.store.Old() == 0 || !p.core.ShedItsPast() {
		return
	}
	if p.store.MayBeOld() && p.core.HasGrant() && p.store.Heed() != nil {
		p.crash()
		return
	}
	for slot, members := range p.placement {
		if slices.Contains(members, p.id) && !p.seen[slot].trusted {
			return
		}
	}
	if p.store.Old() != 0 && p.store.ClearOld() != nil {
		p.crash()
	}
}

// landStalledWrites lets the kernel finish some of what a killed process had begun on a stalled disk. Those writes
// are dated long after the process looked at the time. They may leave a sign by a wrong clock.
func (p *process) landStalledWrites() {
	if p.profile.wrongClocks {
		return
	}
	p.file.Fault = fakedisk.FailAfter(int(p.commit.Number%4), fakedisk.ErrCrashed)
	p.file.Lag, p.marker.Frozen = int64(p.now-p.stalledSince), true
	_ = p.store.Commit(p.commit.Payload, p.commit.KeepFrom)
	p.file.Lag = 0
}
