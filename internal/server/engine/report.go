package engine

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/prefetch"
	"github.com/regrid/regrid/internal/server/engine/dense"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/register"
)

// Stats returns the node's counters and gauges.
func (n *Node) Stats() Stats {
	p, x, t := &n.paxos.Stats, &n.executor.Stats, n.paxos.Table.Usage()
	skew, split := n.skew()
	return Stats{
		Accepts: p.Accepts, RepairWrites: p.RepairWrites, Takeovers: p.Takeovers, Handovers: p.Handovers, CatchUps: p.CatchUps, CaughtUp: p.CaughtUp,
		HeldSlots: p.HeldSlots, OwnedSlots: p.OwnedSlots,
		Rounds: x.Rounds, Operations: x.Operations, Deferred: x.Deferred, TakenBack: x.TakenBack,
		Forwards: n.router.Forwards, Pending: n.router.Pending(), Shards: 1,
		Records: t.Records, Receipts: t.Receipts, ReceiptBytes: t.ReceiptBytes, LiveBytes: t.Bytes, Memory: n.paxos.Table.Memory(),
		Skew: skew, ClocksSplit: split, Benched: n.benched,
	}
}

// skew compares this node's clock with the agreed time, or if there is none, with the furthest that may be right.
func (n *Node) skew() (_ time.Duration, split bool) {
	c := n.clock
	env, right := register.Env{MayLead: c.Wall - c.Earliest, MayLag: c.Latest - c.Wall}, c.Wall
	if split = env.ClocksDisagree(); split && env.MayLead > env.MayLag {
		right = c.Earliest
	} else if split {
		right = c.Latest
	}
	return time.Duration(c.OwnWall-right) * time.Microsecond, split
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

// Memberships returns the slots whose headers here name this node.
func (n *Node) Memberships() keyslot.Set {
	return n.paxos.Where(func(_ *quorum.Peer, members *quorum.Header) bool { return members.Has(n.links.Self()) })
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
	known := n.paxos.Known()
	some := known[from:min(from+count, len(known))]
	n.report.calls++
	for group := range slices.Chunk(some, groupSize) {
		for _, s := range group {
			s.PrefetchRoles(nil)
		}
		for _, s := range group {
			if !onlyServing || s.Leader() != nil {
				s.PrefetchAll()
				s.PrefetchRole()
				prefetch.Slice(s.Header().Members)
			}
		}
		for _, s := range group {
			if s.Held() && (!onlyServing || s.Leader().Serves()) {
				n.describe(s, &n.report.SlotReport)
				visit(&n.report.SlotReport)
			}
		}
	}
	return from+count < len(known)
}

// report is scratch space for ReportSome.
type report struct {
	SlotReport
	// calls counts those so far, and ready has what the hub said of each peer in one of them.
	calls uint64
	ready dense.Map[struct {
		call uint64
		is   bool
	}]
}

func (n *Node) mayGiveTo(p *quorum.Peer) bool {
	ready := n.report.ready.At(p.Index)
	if ready.call != n.report.calls {
		ready.call, ready.is = n.report.calls, n.links.MayGiveTo(p)
	}
	return ready.is
}

func (n *Node) describe(s *paxos.Slot, report *SlotReport) {
	h, l := s.Header(), s.Leader()
	*report = SlotReport{
		Slot: s.ID(), Epoch: s.Promise(), Serving: l.Serves(), Stuck: n.elections.Stuck(s), AlwaysThree: h.AlwaysThree,
		Trusted: s.Trusted(), OnceTrusted: s.OnceTrusted(), Members: report.Members[:0], Registers: s.Registers(),
	}
	if s.Served() {
		report.Owner = s.Owner().ID
	}
	for _, m := range h.Members {
		member := MemberReport{ID: m.Peer.ID, Incarnation: m.Incarnation, Voter: m.Roles != 0, Reachable: m.Peer.Alive, Stalled: m.Peer.Stalled}
		member.OnlyBefore, member.OnlyAfter = m.Roles.Sets() == quorum.InOld, m.Roles.Sets() == quorum.InNew
		if l != nil {
			f := l.Follower(m.Peer)
			member.Trusted, member.CaughtUp = f.Trusted, f.State == paxos.Current && f.Stored > 0
			member.CaughtUp = member.CaughtUp && m.Roles&quorum.Away == 0 // Until then, some majorities with it do not count.
			member.Awaited = f.Stored == 0 && m.Incarnation == m.Peer.Incarnation
			member.Spared = n.repair.Excused(l, m.Peer) && f.Stored > 0
			sated := n.links.Health.Sated(m.Peer)
			member.Slow, member.Ready = sated || n.links.Health.Slower(m.Peer), !sated && n.mayGiveTo(m.Peer)
		}
		report.Members = append(report.Members, member)
	}
	if l != nil {
		wanted := n.placement(s.ID())
		report.Shedding, report.AbsenceNoted = l.Shedding(), h.Absence().Proven && l.HeaderChosen()
		report.Moving = h.Joint() || report.Shedding || len(wanted) > 0 && !h.Is(wanted)
		report.Operations = n.executor.Operations(s.ID())
	}
	if report.Serving && l.HeaderChosen() && l.Swept() {
		report.WindowChange = h.Window.Change
	}
}
