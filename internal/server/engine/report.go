package engine

import (
	"time"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// Stats returns the node's counters and gauges.
func (n *Node) Stats() Stats {
	p, x, t := &n.paxos.Stats, &n.executor.Stats, n.paxos.Table.Usage()
	return Stats{
		Accepts: p.Accepts, RepairWrites: p.RepairWrites, Takeovers: p.Takeovers, Handovers: p.Handovers, CatchUps: p.CatchUps,
		HeldSlots: p.HeldSlots, OwnedSlots: p.OwnedSlots,
		Rounds: x.Rounds, Operations: x.Operations, Deferred: x.Deferred, TakenBack: x.TakenBack,
		Forwards: n.router.Forwards, Pending: n.router.Pending(), Shards: 1,
		Records: t.Records, Receipts: t.Receipts, ReceiptBytes: t.ReceiptBytes, LiveBytes: t.Bytes, Memory: n.paxos.Table.Memory(),
		Skew: time.Duration(n.clock.OwnWall-n.clock.Wall) * time.Microsecond, Benched: n.benched,
	}
}

// HotKeys returns the busiest registers of the last second, the busiest first.
// The caller may keep the slice.
func (n *Node) HotKeys() []HotKey { return n.executor.HotKeys() }

// Incarnation is the one that a Permit must name for this node.
func (n *Node) Incarnation() uint64 { return n.cfg.Incarnation }

// Hears reports whether a node is alive. One that is not needed may not be.
func (n *Node) Hears(id NodeID) bool {
	p := n.links.Peers.Find(id)
	return p != nil && p.Alive
}

// RoundTrip returns the last that is known of the path to a node, without its queues. It is zero if none is, or if waits for a CPU could explain it.
func (n *Node) RoundTrip(id NodeID) time.Duration {
	if p := n.links.Peers.Find(id); p != nil && n.links.RoundTrip(p) > n.clock.Starved() {
		return n.links.RoundTrip(p)
	}
	return 0
}

// Neighbours returns the nodes with which this one shares slots.
func (n *Node) Neighbours() (ids []NodeID) {
	for _, p := range n.links.Neighbours() {
		ids = append(ids, p.ID)
	}
	return ids
}

// Owner returns the node that serves a slot as far as this one knows, or zero.
func (n *Node) Owner(slot uint16) NodeID {
	if p := n.router.Owner(slot); p != nil {
		return p.ID
	}
	return 0
}

// Holding reports false if the node knows nothing of the slot.
func (n *Node) Holding(id uint16) (Holding, bool) {
	if s := n.paxos.Slot(id); s != nil {
		return s.Holding(), true
	}
	return Holding{}, false
}

// Report describes each slot that this engine holds.
func (n *Node) Report(visit func(*SlotReport)) { n.ReportSome(0, Slots, false, visit) }

// ReportSome is Report for some places in the list of known slots, which only grows. It reports
// whether there are more. Leaving out the slots that others own saves most of the work.
func (n *Node) ReportSome(from, count int, onlyServing bool, visit func(*SlotReport)) (more bool) {
	var report SlotReport
	known := n.paxos.Known()
	for _, s := range known[from:min(from+count, len(known))] {
		if s.Held() && (!onlyServing || s.Leader().Serves()) {
			n.describe(s, &report)
			visit(&report)
		}
	}
	return from+count < len(known)
}

func (n *Node) describe(s *paxos.Slot, report *SlotReport) {
	h, l := s.Header(), s.Leader()
	*report = SlotReport{
		Slot: s.ID(), Epoch: s.Promise(), Serving: l.Serves(), Stuck: n.elections.Stuck(s),
		Trusted: s.Trusted(), OnceTrusted: s.OnceTrusted(), Members: report.Members[:0], Registers: s.Registers(),
	}
	if s.Served() {
		report.Owner = s.Owner().ID
	}
	for _, m := range h.Members {
		member := MemberReport{ID: m.Peer.ID, Incarnation: m.Incarnation, Voter: m.Roles != 0, Reachable: m.Peer.Alive}
		member.OnlyBefore, member.OnlyAfter = m.Roles == quorum.InOld, m.Roles == quorum.InNew
		if l != nil {
			f := l.Follower(m.Peer)
			member.Trusted, member.CaughtUp = f.Trusted, f.State == paxos.Current && f.Stored > 0
			member.Awaited = f.Stored == 0 && m.Incarnation == m.Peer.Incarnation
			member.Spared = n.repair.Excused(l, m.Peer) && f.Stored > 0
			member.Slow, member.Ready = n.links.Health.Slower(m.Peer), n.links.MayGiveTo(m.Peer)
		}
		report.Members = append(report.Members, member)
	}
	if l != nil {
		wanted := n.placement(s.ID())
		report.Shedding = l.Shedding()
		report.Moving = h.Joint() || report.Shedding || len(wanted) > 0 && !h.Is(wanted)
		report.Operations = n.executor.Operations(s.ID())
	}
}
