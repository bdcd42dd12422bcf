package execute

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/quota"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table/tally"
)

// This file keeps the large writes that other owners have yet to see within this node's share of what a prefix has left.
// A majority's answers do not end that: the member that is left may be an owner too.

// longestUnderWay keeps a member that is far behind from failing the next write, which waits for a little longer.
const longestUnderWay = (timing.AnswerWithin - forward.LeastTimeLeft) * 7 / 8

// underWay has the holds of the write that is running, and those of earlier ones, oldest first.
type underWay struct {
	running []quota.Hold
	sent    fifo.Queue[sentHold]
}

type sentHold struct {
	quota.Hold
	leader *paxos.Leader
	// at is by when its accepts have been sent.
	at time.Duration
}

// holdPrefixes counts a costly write before it runs, and reports false if it must wait. Its own size stands in for its growth.
func (x *Executor) holdPrefixes(t *tenure, reg *register.Register, o *forward.Operation) bool {
	encoded := o.Op
	if o.IsRun {
		encoded = nil
	}
	if !o.Kind.Writes() || !reg.Costly(encoded) {
		return true
	}
	for key := range o.Keys {
		if x.holdPrefix(t, key, len(o.Op)) {
			x.sendHolds(t, 0)
			return false
		}
	}
	return true
}

func (x *Executor) holdPrefix(t *tenure, key []byte, bytes int) (booked bool) {
	if key[0] != forward.UserSpace {
		return false
	}
	u, prefix := &x.underWay, x.Ledger.Find(key[1:])
	if prefix == tally.None || slices.ContainsFunc(u.running, func(h quota.Hold) bool { return h.IsOf(prefix) }) {
		return false
	}
	own := len(u.running) * bytes // One prefix may lie within another.
	hold, booked := x.Ledger.Hold(prefix, bytes, own+x.Limits.LargeChange, 2*t.leader.Members())
	u.running = append(u.running, hold)
	return booked
}

// sendHolds follows that write. Its scripts may have found keys with other prefixes.
func (x *Executor) sendHolds(t *tenure, growth int) {
	u := &x.underWay
	if growth < register.CostlyBytes { // Cheap writes add as much, and are not counted.
		growth = 0
	}
	for _, found := range x.working.pins.found {
		x.holdPrefix(t, found.key, 0)
	}
	for _, hold := range u.running {
		if hold.Resize(growth); growth > 0 {
			u.sent.Push(sentHold{hold, t.leader, x.Clock.Awake + timing.BusyTick})
		}
	}
	u.running = slices.Delete(u.running, 0, len(u.running))
}

// endHolds ends those of the writes that have reached every member.
func (x *Executor) endHolds() {
	for sent := &x.underWay.sent; sent.Len() > 0 && x.hasArrived(sent.Nth(0)); {
		hold := sent.Pop()
		hold.Resize(0)
	}
}

func (x *Executor) hasArrived(h *sentHold) bool {
	lacks := func(m quorum.Member) bool {
		if !m.Peer.Alive || m.Peer == x.Links.Self() {
			return false
		}
		return x.Links.Answered(m.Peer) < h.at || !h.leader.Ended() && h.leader.Lacks(m.Peer)
	}
	return x.Clock.Awake >= h.at+longestUnderWay || !slices.ContainsFunc(h.leader.Slot().Header().Members, lacks)
}
