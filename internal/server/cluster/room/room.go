// Package room decides which of the slots that the map holds back may move. It does no I/O.
//
// A node that is full stops the growth of all its slots. So a move is counted against its receivers
// before it starts, and may fill one only so far:
//
//   - up to Mark, if the node's whole share fits below that, or the slot lacks a copy;
//   - otherwise until it is as full as the slot's present members, which costs clients nothing.
//
// See journal/room.md.
package room

import (
	"cmp"
	"maps"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// Mark is the share of a node's limit that moves may fill. The rest is for what clients write meanwhile.
const Mark = 0.9

// maxSkips is how many of an owner's slots a node may refuse and still be given later ones. So one large slot
// holds up no others, but the slots do not fall into thousands of runs, each of which every client must learn.
const maxSkips = 4

// Verdict is what can be done about the held slots.
type Verdict struct {
	// Fit has those that may move now, all together.
	Fit slotset.Set
	// Interim has those of them that move only to the members of the interim layout, and so stay held.
	Interim slotset.Set
	// NoRoom has those that a node of Short cannot take. The rest wait for other moves, or for an answer.
	NoRoom slotset.Set
	// Short has the nodes whose planned share does not fit, the tightest first.
	Short []Shortage
}

// Apply lets the slots move that fit.
func (v Verdict) Apply(d *clustermap.Editor) {
	d.Release(v.Fit.Without(v.Interim))
	d.ReleaseToInterim(v.Interim)
}

// Shortage is the share of one of its limits that a node would use with all its planned slots.
type Shortage struct {
	Node     engine.NodeID
	Resource Resource
	Share    float64
}

// ledger is one node's room.
type ledger struct {
	*Account
	// promised is its use once the slots that are on their way have come, and before any has gone.
	// planned is that once every slot is in its place.
	promised, planned Size
}

type reckoning struct {
	m       *clustermap.Map
	ledgers map[engine.NodeID]*ledger
	// sized are the slots whose owners have told their sizes.
	sizes [engine.Slots]Size
	sized slotset.Set
	gone  map[engine.NodeID]bool
	// goal gives each slot the members that it is to have.
	goal func(uint16) []engine.NodeID
}

// Reckon goes by the accounts of the nodes that have answered, and by the disks that are lost or given up.
// No owner misses those in a slot that a recovery has left without them.
func Reckon(m *clustermap.Map, accounts map[engine.NodeID]*Account, lost []engine.NodeID) Verdict {
	v := newReckoning(m, m.Planned, accounts, lost).verdict()
	if !m.Growing() || len(v.Short) == 0 {
		return v
	}
	// A growth that does not fit must not take the room of a repair, or hold up any other move.
	small, interim := m.Interim()
	goal := func(slot uint16) []engine.NodeID {
		if small.Has(slot) {
			return interim.Members(slot)
		}
		return m.Planned(slot)
	}
	repairs := Verdict{Short: v.Short}
	for slot := range newReckoning(m, goal, accounts, lost).verdict().Fit.All() {
		isNew := func(id engine.NodeID) bool { return !slices.Contains(m.Members(slot), id) }
		if !small.Has(slot) || slices.ContainsFunc(goal(slot), isNew) {
			repairs.Fit.Add(slot)
		}
	}
	v.NoRoom.AddAll(v.Fit)
	repairs.Interim, repairs.NoRoom = repairs.Fit.Without(small.Complement()), v.NoRoom.Without(repairs.Fit)
	return repairs
}

func (r *reckoning) verdict() (v Verdict) {
	short, skips := map[engine.NodeID]Shortage{}, map[[2]engine.NodeID]int{}
	for _, slot := range r.neediestFirst() {
		size := r.sizes[slot]
		receivers := slices.DeleteFunc(slices.Clone(r.goal(slot)), func(id engine.NodeID) bool { return r.has(id, slot) })
		fits := r.sized.Has(slot) || len(receivers) == 0
		for _, id := range receivers {
			l, way := r.ledgers[id], [2]engine.NodeID{r.m.Members(slot)[0], id}
			if l != nil && skips[way] <= maxSkips && r.takes(l, slot, size) {
				continue
			}
			skips[way]++
			if fits = false; l != nil && !l.shareFits() {
				resource, share := l.tightest(l.planned)
				short[id] = Shortage{id, resource, share}
				v.NoRoom.Add(slot)
			}
		}
		if fits {
			v.Fit.Add(slot)
			for _, id := range receivers {
				r.ledgers[id].promised.add(size, 1)
			}
		}
	}
	v.Short = slices.SortedFunc(maps.Values(short), func(a, b Shortage) int {
		return cmp.Or(cmp.Compare(b.Share, a.Share), cmp.Compare(a.Node, b.Node))
	})
	return v
}

func newReckoning(m *clustermap.Map, goal func(uint16) []engine.NodeID, accounts map[engine.NodeID]*Account, lost []engine.NodeID) *reckoning {
	r := &reckoning{m: m, gone: map[engine.NodeID]bool{}, goal: goal}
	for _, a := range accounts {
		if a == nil {
			continue
		}
		for slot, size := range a.Sizes {
			r.sizes[slot%engine.Slots] = size
			r.sized.Add(slot % engine.Slots)
		}
		for _, member := range a.Unreachable {
			n, _ := m.Node(member)
			r.gone[member] = n.State != clustermap.Active && n.State != clustermap.Leaving
		}
	}
	for _, id := range lost {
		r.gone[id] = true
	}
	r.guessSizes()
	r.ledgers = newLedgers(m, goal, accounts, func(slot uint16) Size { return r.sizes[slot] })
	return r
}

func newLedgers(m *clustermap.Map, goal func(uint16) []engine.NodeID, accounts map[engine.NodeID]*Account, size func(uint16) Size) map[engine.NodeID]*ledger {
	ledgers := map[engine.NodeID]*ledger{}
	for id, a := range accounts {
		if a != nil {
			ledgers[id] = &ledger{a, a.Used, a.Used}
		}
	}
	for slot := range uint16(engine.Slots) {
		for _, id := range m.Members(slot) {
			if l := ledgers[id]; l != nil && !l.Has.Has(slot) {
				l.promised.add(size(slot), 1)
			}
		}
		for _, id := range goal(slot) {
			if l := ledgers[id]; l != nil {
				l.planned.add(size(slot), 1)
			}
		}
	}
	for _, l := range ledgers {
		for slot := range l.Has.All() {
			l.planned.add(size(slot), -1)
		}
	}
	return ledgers
}

// guessSizes takes a slot whose owner has not answered to be like the others.
func (r *reckoning) guessSizes() {
	var mean Size
	for _, size := range &r.sizes {
		mean.add(size, 1)
	}
	for resource := range mean {
		mean[resource] /= int64(max(r.sized.Len(), 1))
	}
	for slot := range r.sized.Complement().All() {
		r.sizes[slot] = mean
	}
}

// has reports whether a slot would take no more of a node's room than is counted already.
func (r *reckoning) has(id engine.NodeID, slot uint16) bool {
	l := r.ledgers[id]
	return slices.Contains(r.m.Members(slot), id) || l != nil && l.Has.Has(slot)
}

func (r *reckoning) neediestFirst() []uint16 {
	return slices.SortedStableFunc(r.m.Held().All(), func(a, b uint16) int { return cmp.Compare(r.lacks(b), r.lacks(a)) })
}

// lacks counts the copies that a slot would gain. A member that is down, but not given up, is expected back.
// Nor does a slot lack those of a rise of the replicas, which can wait until all of it fits.
func (r *reckoning) lacks(slot uint16) int {
	copies := 0
	for _, id := range r.m.Members(slot) {
		if !r.gone[id] {
			copies++
		}
	}
	return max(min(len(r.m.Planned(slot)), r.m.Assured())-copies, 0)
}

func (r *reckoning) takes(l *ledger, slot uint16, size Size) bool {
	after := l.promised
	after.add(size, 1)
	for resource := range resources {
		share := l.share(after, resource)
		upToMark := l.share(l.planned, resource) <= Mark || r.lacks(slot) > 0
		if (!upToMark || share > Mark) && share > r.level(slot, resource) {
			return false
		}
	}
	return true
}

// level is how full most of a slot's members are. One small node among them says nothing of the others.
// Nor does one that the plan is filling, which counts as empty: such nodes would lift each other without end.
func (r *reckoning) level(slot uint16, resource Resource) float64 {
	var shares []float64
	for _, id := range r.m.Members(slot) {
		if l := r.ledgers[id]; l != nil && l.planned[resource] > l.Used[resource] {
			shares = append(shares, 0)
		} else if l != nil {
			shares = append(shares, l.share(l.Used, resource))
		}
	}
	if len(shares) == 0 {
		return 0
	}
	slices.Sort(shares)
	return min(shares[len(shares)/2], 1)
}

func (l *ledger) shareFits() bool {
	_, share := l.tightest(l.planned)
	return share <= Mark
}
