package cluster

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/cluster/clustermap"
	"github.com/regrid/regrid/internal/cluster/placement"
	"github.com/regrid/regrid/internal/paxos"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// settleTime lets a hand-over end and its new owner measure a whole second.
	settleTime = 3 * scanEvery
	// A slot that has been moved stays for firstStay, and twice as long after each
	// further move, so that even a load that swings cannot make it flap.
	firstStay = 10 * time.Second
	// coolAfter is when a slot that is no longer hot goes back to its usual owner.
	coolAfter = 10 * time.Minute
)

// balancer decides when hot slots change owners. It does no I/O.
type balancer struct {
	slots     map[uint16]*slotHistory
	restUntil time.Time
	// uneven counts the looks in a row that have found something to move.
	uneven int
}

type slotHistory struct {
	lastHot, stayUntil time.Time
	stay               time.Duration
}

// balance runs on every node, but only the steward's board gives it work.
func (a *Agent) balance(ctx context.Context) {
	b := &balancer{slots: map[uint16]*slotHistory{}}
	for wait.For(ctx, scanEvery) {
		m := a.currentMap()
		if m == nil {
			continue
		}
		owners := b.decide(time.Now(), m, a.board.pulses())
		if len(owners) == 0 {
			continue
		}
		if !a.isSteward(ctx, m) {
			clear(b.slots)
			continue
		}
		err := a.edit(ctx, func(d *clustermap.Draft) error {
			for slot, owner := range owners {
				d.Prefer(slot, owner)
			}
			return nil
		})
		a.config.Log.Info("balancing hot slots", "slots", slices.Sorted(maps.Keys(owners)), "error", err)
	}
}

// decide returns new preferred owners. Zero stands for the slot's usual one.
func (b *balancer) decide(now time.Time, m *clustermap.Map, pulses []posted) map[uint16]paxos.NodeID {
	moves := placement.Balance(b.gather(now, m, pulses))
	if b.uneven++; len(moves) == 0 || now.Before(b.restUntil) {
		b.uneven = 0
	}
	if b.uneven < 2 { // one look may have caught a burst, or half of the pulses
		return b.cooled(now, m)
	}
	for slot := range moves {
		h := b.slots[slot]
		h.stay = min(max(firstStay, 2*h.stay), coolAfter)
		h.stayUntil = now.Add(h.stay)
	}
	b.restUntil, b.uneven = now.Add(settleTime), 0
	return moves
}

// gather lists the hot slots, each once, by its latest pulse.
func (b *balancer) gather(now time.Time, m *clustermap.Map, pulses []posted) []placement.HotSlot {
	latest := map[uint16]placement.HotSlot{}
	for _, p := range pulses {
		for _, h := range p.Hot {
			latest[h.Slot%paxos.Slots] = h
		}
	}
	var hot []placement.HotSlot
	for _, slot := range slices.Sorted(maps.Keys(latest)) {
		h, history, members := latest[slot], b.history(slot, now), m.Members(slot)
		history.lastHot = now
		pinned := now.Before(history.stayUntil)
		h.Slot = slot
		h.Takers = slices.DeleteFunc(slices.Clone(h.Takers), func(id paxos.NodeID) bool { return pinned || !slices.Contains(members, id) })
		hot = append(hot, h)
	}
	return hot
}

func (b *balancer) history(slot uint16, now time.Time) *slotHistory {
	if b.slots[slot] == nil {
		b.slots[slot] = &slotHistory{lastHot: now}
	}
	return b.slots[slot]
}

// cooled gives back the slots that have not been hot for a long time.
func (b *balancer) cooled(now time.Time, m *clustermap.Map) map[uint16]paxos.NodeID {
	owners := map[uint16]paxos.NodeID{}
	for slot := range m.Owners {
		if now.Sub(b.history(slot, now).lastHot) > coolAfter {
			owners[slot] = 0
		}
	}
	maps.DeleteFunc(b.slots, func(_ uint16, h *slotHistory) bool { return now.Sub(h.lastHot) > coolAfter })
	return owners
}
