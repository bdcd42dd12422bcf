package shard

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file adds up what the shards know. Each method is described at that of engine.Node.

// Stats returns the counters and gauges of the whole node.
func (s *Set) Stats() (sum engine.Stats) {
	for _, e := range s.shards {
		sum.Add(e.Stats())
	}
	sum.Paced, sum.Relayed = s.Links.Counts()
	return sum
}

// Durable reports whether all that the node holds is on disk.
func (s *Set) Durable() bool {
	return !slices.ContainsFunc(s.shards, func(e *engine.Node) bool { return !e.Durable() })
}

// ShedItsPast reports whether, even after a power cut, no slot would count the disk for what it stored
// before this incarnation. It then no longer matters whether that was all there.
func (s *Set) ShedItsPast() bool {
	return s.Durable() && !slices.ContainsFunc(s.shards, (*engine.Node).HasEarlierGrants)
}

// HasGrant reports whether this incarnation has been trusted in some slot. Until then a copy has
// replaced nothing, and its original may be the one that goes on.
func (s *Set) HasGrant() bool { return slices.ContainsFunc(s.shards, (*engine.Node).HasGrant) }

// HotKeys returns the busiest registers of the last second, the busiest first.
func (s *Set) HotKeys() (hot []engine.HotKey) {
	for _, e := range s.shards {
		hot = append(hot, e.HotKeys()...)
	}
	slices.SortStableFunc(hot, func(a, b engine.HotKey) int { return cmp.Compare(b.PerSecond, a.PerSecond) })
	return hot[:min(len(hot), engine.MostHotKeys)]
}

// Incarnation is the one that a Permit must name for this node.
func (s *Set) Incarnation() uint64 { return s.shards[0].Incarnation() }

// Hears reports whether any shard finds a node alive.
func (s *Set) Hears(id engine.NodeID) bool {
	return slices.ContainsFunc(s.shards, func(e *engine.Node) bool { return e.Hears(id) })
}

// RoundTrip returns the shortest that a shard knows of the path to a node, or zero.
func (s *Set) RoundTrip(id engine.NodeID) (shortest time.Duration) {
	for _, e := range s.shards {
		if trip := e.RoundTrip(id); trip > 0 {
			shortest = min(cmp.Or(shortest, trip), trip)
		}
	}
	return shortest
}

// Neighbours returns the nodes with which this one shares slots.
func (s *Set) Neighbours() (ids []engine.NodeID) {
	for _, e := range s.shards {
		ids = append(ids, e.Neighbours()...)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// Owner returns the node that serves a slot as far as this one knows, or zero.
func (s *Set) Owner(slot uint16) engine.NodeID { return s.engineOf(slot).Owner(slot) }

// Memberships returns the slots whose headers here name this node.
func (s *Set) Memberships() (slots keyslot.Set) {
	for _, e := range s.shards {
		slots.AddAll(new(e.Memberships()))
	}
	return slots
}

// Holding reports false if the node knows nothing of the slot.
func (s *Set) Holding(slot uint16) (engine.Holding, bool) { return s.engineOf(slot).Holding(slot) }

// AwaitingPermit returns the slots that lack only a permit.
func (s *Set) AwaitingPermit() (slots []uint16) {
	for _, e := range s.shards {
		slots = append(slots, e.AwaitingPermit()...)
	}
	return slots
}

// TakeTakeovers returns the takeovers since the last call, by their reasons.
func (s *Set) TakeTakeovers() (list []engine.Takeover) {
	for _, e := range s.shards {
		for _, t := range e.TakeTakeovers() {
			i := slices.IndexFunc(list, func(u engine.Takeover) bool { return u.Former == t.Former && u.Reason == t.Reason })
			if i < 0 {
				list = append(list, t)
			} else {
				list[i].Slots += t.Slots
			}
		}
	}
	return list
}

// Report describes each slot that this node holds. With all 16,384 that takes
// milliseconds, so a node that serves clients should use ReportSome.
func (s *Set) Report(visit func(*engine.SlotReport)) {
	for _, e := range s.shards {
		e.Report(visit)
	}
}

// ReportSome needs only the one shard, and follows its Flush.
func (s *Set) ReportSome(shard, from, count int, onlyServing bool, visit func(*engine.SlotReport)) (more bool) {
	return s.shards[shard].ReportSome(from, count, onlyServing, visit)
}
