package engine

import (
	"cmp"
	"slices"
	"time"
)

// Stats returns the node's counters and gauges.
func (n *Node) Stats() Stats {
	stats, t := n.stats, &n.table
	stats.Records, stats.Receipts, stats.ReceiptBytes, stats.LiveBytes = t.Records, t.Receipts, t.ReceiptBytes, t.Bytes
	stats.Pending, stats.Memory = n.router.pending, t.Memory()
	return stats
}

// Hears reports whether a node is heard. One that is not needed may not be.
func (n *Node) Hears(id NodeID) bool { return n.peers[id] != nil && n.peers[id].alive }

// Report describes each slot that this node holds. With all 16,384 that takes
// milliseconds, so a node that serves clients should use ReportInSteps.
func (n *Node) Report(visit func(*SlotReport)) {
	ReportInSteps(func(f func(*Node)) { f(n) }, visit)
}

// ReportInSteps is Report in short steps, each of which it has do run on the core.
func ReportInSteps(do func(func(*Node)), visit func(*SlotReport)) {
	reportInSteps(do, (*slot).held, visit)
}

// ReportServingInSteps leaves out the slots that others own, and so most of the work.
func ReportServingInSteps(do func(func(*Node)), visit func(*SlotReport)) {
	reportInSteps(do, func(s *slot) bool { return s.lead.admits() }, visit)
}

func reportInSteps(do func(func(*Node)), wanted func(*slot) bool, visit func(*SlotReport)) {
	const slotsInStep = 512
	var report SlotReport
	for next, more := 0, true; more; next += slotsInStep {
		more = false // as it stays if the core has stopped
		do(func(n *Node) {
			more = next+slotsInStep < len(n.known)
			for _, s := range n.known[next:min(next+slotsInStep, len(n.known))] {
				if wanted(s) {
					n.describe(s, &report)
					visit(&report)
				}
			}
		})
	}
}

func (n *Node) describe(s *slot, report *SlotReport) {
	h, l := &s.header, s.lead
	*report = SlotReport{Slot: s.id, Epoch: s.promise, Serving: l.admits(), Members: report.Members[:0]}
	report.Stuck, report.Witness = s.vacant() && s.vacancy.stuck, s.witness()
	if s.owner != nil && s.isServed {
		report.Owner = s.owner.id
	}
	if i := h.index(n.self); i >= 0 {
		report.Trusted = h.members[i].trusts(n.grantOf(s))
	}
	for i, m := range h.members {
		member := MemberReport{ID: m.peer.id, Incarnation: m.incarnation, Voter: m.roles != 0, Reachable: m.peer.alive}
		if l != nil {
			f := &l.followers[i]
			member.Trusted, member.CaughtUp = f.trusted, f.state == current && f.stored > 0
			member.Spared = n.awake < f.excusedUntil && f.stored > 0
			member.Slow, member.Ready = n.slower(m.peer), n.mayGiveTo(m.peer)
		}
		report.Members = append(report.Members, member)
	}
	if l != nil {
		wanted := n.placement(s.id)
		// Until their leaving is chosen, a crash can make former members count again.
		leaving := len(l.departed) > 0 && l.headerSeq > l.chosen
		report.Moving = h.joint() || leaving || len(wanted) > 0 && !h.is(wanted)
		report.Operations = l.operations
	}
}

const (
	// One operation in sampleEvery, on average, is counted toward its key.
	sampleEvery = 64
	// sampledKeys bounds the keys counted in one period, and hotKeys those reported.
	sampledKeys = 4096
	hotKeys     = 16
	heatPeriod  = time.Second
)

// heat estimates which of the registers owned here are the busiest.
type heat struct {
	skip   int
	counts map[string]*HotKey
	since  time.Duration
	last   []HotKey
}

func (n *Node) sample(s *slot, key []byte) {
	h := &n.heat
	if h.skip--; h.skip > 0 || key[0] != UserSpace {
		return
	}
	h.skip = 1 + n.random.IntN(2*sampleEvery-1)
	if hot := h.counts[string(key[1:])]; hot != nil {
		hot.PerSecond++
	} else if len(h.counts) < sampledKeys {
		if h.counts == nil {
			h.counts = map[string]*HotKey{}
		}
		hot = &HotKey{Key: string(key[1:]), Slot: s.id, PerSecond: 1}
		h.counts[hot.Key] = hot
	}
}

func (n *Node) tickHeat() {
	h := &n.heat
	elapsed := n.now - h.since
	if elapsed < heatPeriod {
		return
	}
	h.last = nil
	for _, hot := range h.counts {
		if hot.PerSecond > 1 { // a single sample says little
			h.last = append(h.last, HotKey{hot.Key, hot.Slot, hot.PerSecond * sampleEvery / elapsed.Seconds()})
		}
	}
	slices.SortFunc(h.last, func(a, b HotKey) int {
		return cmp.Or(cmp.Compare(b.PerSecond, a.PerSecond), cmp.Compare(a.Key, b.Key))
	})
	h.last, h.since = h.last[:min(len(h.last), hotKeys)], n.now
	clear(h.counts)
}

// HotKeys returns the busiest registers of the last second, the busiest first.
// The caller may keep the slice.
func (n *Node) HotKeys() []HotKey { return n.heat.last }
