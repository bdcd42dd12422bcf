package cluster

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/placement"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// restAfterMove lets a hand-over end and its new owner measure a whole second.
	restAfterMove = 3 * scanEvery
	// Every node fetches each revision and passes it on. Among 1,000 on full machines that slows
	// requests, which makes nodes look strained. So revisions are lapsApart.
	lapsApart = 6
	// A slot that has been moved stays for firstStay, and twice as long after each
	// further move, so that even a load that swings cannot make it flap.
	firstStay = 10 * time.Second
	// The steward looks when the pulses of each second have come, lookAfter its beat. It may
	// ask mostAsked other nodes for their loads, which then have as long again to answer.
	lookAfter = scanEvery / 4
	mostAsked = 64
	// distancesStay bounds how often distances change the map, however many nodes there are.
	distancesStay = 20 * time.Second
	// coolAfter is when a slot that is no longer hot goes back to its usual owner.
	coolAfter = 10 * time.Minute
)

// balancer decides when hot slots change owners and heirs. It does no I/O.
type balancer struct {
	slots                     map[uint16]*slotHistory
	restUntil, heirsStayUntil time.Time
	distancesStayUntil        time.Time
	// uneven counts the looks in a row that have found something to move.
	uneven int
	// measured says that the last look has found new distances, and left them to this one.
	measured bool
	// asked has the loads of the nodes that were asked for this look, and have answered.
	asked map[engine.NodeID]placement.Load
}

type slotHistory struct {
	lastHot, stayUntil time.Time
	stay               time.Duration
}

// decision is new preferred owners, where zero stands for the slot's usual one, new heirs and new distances.
type decision struct {
	owners, heirs map[uint16]engine.NodeID
	distances     map[engine.NodeID]placement.Distance
}

func (c decision) apply(d *clustermap.Editor) {
	for id, distance := range c.distances {
		d.SetDistance(id, distance)
	}
	for slot, owner := range c.owners {
		d.Prefer(slot, owner)
	}
	for slot, heir := range c.heirs {
		d.Bequeath(slot, heir)
	}
}

// balance runs on every node, but only the steward's board gives it work.
func (a *Agent) balance(ctx context.Context) {
	b := &balancer{slots: map[uint16]*slotHistory{}}
	for wait.For(ctx, untilBeat(scanEvery, lookAfter)) {
		m := a.currentMap()
		if m == nil {
			continue
		}
		pulses := a.board.pulses()
		b.asked = loadCall.multicast(ctx, a, b.unknownTakers(time.Now(), m, pulses), lookAfter, None{})
		a.heat.measured.Store(new(measureHeat(gather(m, pulses), pulses, b.loads(pulses))))
		c := b.decide(time.Now(), m, pulses)
		if len(c.owners)+len(c.heirs)+len(c.distances) == 0 {
			continue
		}
		if !a.isSteward(ctx, m) {
			clear(b.slots)
			continue
		}
		err := a.edit(ctx, func(d *clustermap.Editor) error { c.apply(d); return nil })
		if len(c.distances) > 0 {
			a.config.Log.Info("recording new distances to a majority", "nodes", len(c.distances), "error", err)
			continue
		}
		a.config.Log.Info("balancing hot slots", "owners", slices.Sorted(maps.Keys(c.owners)), "heirs", slices.Sorted(maps.Keys(c.heirs)), "error", err)
	}
}

func (b *balancer) decide(now time.Time, m *clustermap.Map, pulses []posted) decision {
	// Nodes notice a change of the network at about the same time. To record only the
	// first reports would make those nodes seem far, so the rest get until the next look.
	distances := newDistances(m, pulses)
	if len(distances) > 0 && b.measured && !now.Before(b.distancesStayUntil) {
		b.measured, b.restUntil, b.distancesStayUntil = false, now.Add(restAfterMove), now.Add(distancesStay)
		return decision{distances: distances}
	}
	b.measured = len(distances) > 0
	hot := gather(m, pulses)
	moves, urgent := b.plan(b.pin(now, hot), pulses)
	b.uneven++
	if len(moves) == 0 || now.Before(b.restUntil) {
		b.uneven = 0
	}
	switch {
	case b.uneven == 0:
		return decision{owners: b.cooled(now, m), heirs: b.bequeath(now, m, hot)}
	case b.uneven == 1 && !urgent: // one look may have caught a burst, or half of the pulses
		return decision{}
	}
	for slot := range moves {
		h := b.slots[slot]
		h.stay = min(max(firstStay, 2*h.stay), coolAfter)
		h.stayUntil = now.Add(h.stay)
	}
	b.restUntil, b.uneven = now.Add(max(restAfterMove, lapsApart*lap(m))), 0
	b.heirsStayUntil = b.restUntil
	// Their heirs go by the same rates, since the next few looks see only parts of a second.
	c, d := decision{owners: moves}, m.Edit()
	c.apply(d)
	if moved, err := d.Finish(); err == nil {
		c.heirs = placement.Heirs(gather(moved, pulses), moved.Members, moved.Zone)
	}
	return c
}

// plan returns the slots to move, and whether one of them leaves a strained node.
func (b *balancer) plan(hot []placement.HotSlot, pulses []posted) (moves map[uint16]engine.NodeID, urgent bool) {
	loads := b.loads(pulses)
	if len(loads) == 0 {
		return placement.Balance(hot), false
	}
	moves = placement.BalanceLoads(hot, loads)
	return moves, slices.ContainsFunc(hot, func(h placement.HotSlot) bool { return moves[h.Slot] != 0 && loads[h.Owner].Strained() })
}

// loads has those of the pulses, and of the nodes that were asked.
func (b *balancer) loads(pulses []posted) map[engine.NodeID]placement.Load {
	loads := pulsedLoads(pulses)
	maps.Copy(loads, b.asked)
	return loads
}

func pulsedLoads(pulses []posted) map[engine.NodeID]placement.Load {
	loads := map[engine.NodeID]placement.Load{}
	for _, p := range pulses {
		if p.Load != nil {
			loads[p.From] = *p.Load
		}
	}
	return loads
}

// unknownTakers lists the nodes to which a slot or its calls might move, but whose loads are not known. A node
// without hot slots sends no pulse, and neither does one that is too busy to.
func (b *balancer) unknownTakers(now time.Time, m *clustermap.Map, pulses []posted) (ids []engine.NodeID) {
	loads := pulsedLoads(pulses)
	if len(loads) == 0 {
		return nil
	}
	hot := b.pin(now, gather(m, pulses))
	byRate := placement.Balance(hot)
	for _, h := range hot {
		if (byRate[h.Slot] == 0 || now.Before(b.restUntil)) && loads[h.Owner].Busy < warmBusy {
			continue
		}
		for _, id := range h.Takers {
			if _, known := loads[id]; !known && !slices.Contains(ids, id) && len(ids) < mostAsked {
				ids = append(ids, id)
			}
		}
	}
	return ids
}

// gather lists the hot slots, each once, by its latest pulse.
func gather(m *clustermap.Map, pulses []posted) (hot []placement.HotSlot) {
	latest, ready := map[uint16]placement.HotSlot{}, map[engine.NodeID]bool{}
	for _, p := range pulses {
		for _, h := range p.Hot {
			latest[h.Slot%engine.Slots] = h
		}
	}
	for _, h := range latest {
		for _, id := range h.Takers {
			ready[id] = true
		}
	}
	for _, slot := range slices.Sorted(maps.Keys(latest)) {
		h, members := latest[slot], m.Members(slot)
		h.Slot, h.Takers = slot, append(slices.Clone(h.Takers), h.Owner)
		// A node that has just come back looks idle, but its own slots are on their way to it.
		if home := members[0]; ready[home] {
			h.Owner = home
		}
		h.Takers = slices.DeleteFunc(h.Takers, func(id engine.NodeID) bool { return id == h.Owner || !m.Eligible(slot, id) })
		hot = append(hot, h)
	}
	return hot
}

// pin notes that the slots are hot, and returns them without takers for those that must stay.
func (b *balancer) pin(now time.Time, hot []placement.HotSlot) []placement.HotSlot {
	hot = slices.Clone(hot)
	for i, h := range hot {
		history := b.history(h.Slot, now)
		history.lastHot = now
		if now.Before(history.stayUntil) {
			hot[i].Takers = nil
		}
	}
	return hot
}

// bequeath plans for the failure of each preferred owner.
func (b *balancer) bequeath(now time.Time, m *clustermap.Map, hot []placement.HotSlot) map[uint16]engine.NodeID {
	if now.Before(b.heirsStayUntil) {
		return nil
	}
	heirs := placement.Heirs(hot, m.Members, m.Zone)
	if len(heirs) > 0 {
		b.heirsStayUntil = now.Add(max(firstStay, lapsApart*lap(m)))
	}
	return heirs
}

func (b *balancer) history(slot uint16, now time.Time) *slotHistory {
	if b.slots[slot] == nil {
		b.slots[slot] = &slotHistory{lastHot: now}
	}
	return b.slots[slot]
}

// cooled gives back the slots that have not been hot for a long time.
func (b *balancer) cooled(now time.Time, m *clustermap.Map) map[uint16]engine.NodeID {
	owners := map[uint16]engine.NodeID{}
	for _, slot := range m.Overridden() {
		if now.Sub(b.history(slot, now).lastHot) > coolAfter {
			owners[slot] = 0
		}
	}
	maps.DeleteFunc(b.slots, func(_ uint16, h *slotHistory) bool { return now.Sub(h.lastHot) > coolAfter })
	return owners
}
