// Package status turns what each node says of its slots into one account of the
// cluster: whether all is well, and if not, what to do. It does no I/O.
package status

import (
	"cmp"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/generation"
	"github.com/regrid/regrid/internal/server/table/tally"
)

// maxHotKeys bounds the busy registers of a report, and of a status.
const maxHotKeys = 10

// Report is what one node says of itself. Its size follows the node's neighbours,
// not its slots.
type Report struct {
	Revision clustermap.Revision `json:"revision"`
	// Protocol is the version that the node runs at, and NewestProtocol the newest that it could.
	// Releases before 3 leave out the first, and those before 4 the second.
	Protocol       int         `json:"protocol,omitempty"`
	NewestProtocol int         `json:"newestProtocol,omitempty"`
	Version        string      `json:"version,omitempty"`
	Disk           Disk        `json:"disk,omitzero"`
	Memory         Memory      `json:"memory,omitzero"`
	Credentials    Credentials `json:"credentials,omitzero"`
	Datagrams      Datagrams   `json:"datagrams,omitzero"`
	// Generation is how it would notice a revert with memory. Releases before 6 leave it out.
	Generation generation.Source `json:"generation,omitzero"`
	// Finishing says that an upgrade finish has begun here, so that the node cannot go back.
	Finishing bool `json:"finishing,omitempty"`
	// Shards is the number among which its slots are divided.
	Shards int `json:"shards,omitempty"`
	// Benched says that it gives up its slots, because it has answered late.
	Benched bool `json:"benched,omitempty"`
	// SkewSeconds is how far its wall clock is ahead of the time that most of its neighbours keep.
	SkewSeconds float64 `json:"skewSeconds,omitempty"`
	// ClocksSplit says that there is no such time.
	ClocksSplit bool `json:"clocksSplit,omitempty"`

	Held slotset.Set `json:"held,omitzero"`
	// Untrusted counts the slots that the node should hold but has no vote in.
	Untrusted int `json:"untrusted,omitempty"`

	Serving slotset.Set `json:"serving,omitzero"`
	// Moving, Degraded and Members are about the slots that it serves.
	Moving   slotset.Set               `json:"moving,omitzero"`
	Degraded slotset.Set               `json:"degraded,omitzero"`
	Members  map[engine.NodeID]*Member `json:"members,omitempty"`
	// Bare holds those that would stop if one more voter went, and Short those whose sound voters
	// are no majority as it is. Releases before 5 leave out Short and Shedding.
	Bare  slotset.Set `json:"bare,omitzero"`
	Short slotset.Set `json:"short,omitzero"`
	// Stuck lists the members that are heard, but have long caught up in none of the slots that lack them.
	Stuck []engine.NodeID `json:"stuck,omitempty"`
	// AbsenceNoted holds those that have noted members as away.
	AbsenceNoted slotset.Set `json:"absenceNoted,omitzero"`
	// Shedding says that a crash could make some slot count on a node again that Members lacks.
	Shedding bool `json:"shedding,omitempty"`
	// OnceTwo says that one of them may at some time have had fewer than three voters. Releases before 7 leave it out.
	OnceTwo bool `json:"onceTwo,omitempty"`
	// StandIn holds those whose preferred owner is another node, unless that one is slow.
	StandIn slotset.Set `json:"standIn,omitzero"`

	// Of the slots with no owner, Restarted holds those in which the node counts but is not
	// trusted, and Disowned those in which its copy does not count at all.
	Restarted slotset.Set `json:"restarted,omitzero"`
	Disowned  slotset.Set `json:"disowned,omitzero"`

	Stalled []*Stall          `json:"stalled,omitempty"`
	Joining []clustermap.Node `json:"joining,omitempty"`
	HotKeys []HotKey          `json:"hotKeys,omitempty"`
	Users   []User            `json:"users,omitempty"`
	Peaks   []Peak            `json:"peaks,omitempty"`
	// Prefixes has what the configured ones take here.
	Prefixes map[string]tally.Use `json:"prefixes,omitempty"`
}

// Member counts the slots in which one node is a member, and those in which it
// falls short. Of the first three faults, a slot counts for its worst only.
type Member struct {
	Slots       int `json:"slots"`
	Unreachable int `json:"unreachable,omitempty"`
	Untrusted   int `json:"untrusted,omitempty"`
	Behind      int `json:"behind,omitempty"`
	// Withheld counts those that it should own, but is not given because it is slow or has been overloaded.
	Withheld int `json:"withheld,omitempty"`
}

// Stall is slots with the same voting members, for which a node hears no owner.
type Stall struct {
	Members []engine.NodeID `json:"members"`
	Slots   slotset.Set     `json:"slots"`
}

// HotKey is a busy register.
type HotKey struct {
	Key       string  `json:"key"`
	Slot      uint16  `json:"slot"`
	Owner     string  `json:"owner"`
	PerSecond float64 `json:"perSecond"`
}

// Tally builds a Report slot by slot.
type Tally struct {
	m       *clustermap.Map
	self    engine.NodeID
	report  Report
	members []engine.NodeID
}

// NewTally starts a node's report.
func NewTally(m *clustermap.Map, self engine.NodeID) *Tally {
	return &Tally{m: m, self: self, report: Report{Revision: m.Revision(), Members: map[engine.NodeID]*Member{}}}
}

// Add counts one slot. It holds up the core, so it is quick.
func (t *Tally) Add(r *engine.SlotReport) {
	t.report.Held.Add(r.Slot)
	if !r.Trusted && slices.Contains(t.m.Members(r.Slot), t.self) {
		t.report.Untrusted++
	}
	if r.Serving {
		t.addServing(r)
		return
	}
	if r.Stuck {
		t.addStalled(r)
	}
	if r.Owner == 0 && !r.Trusted && r.OnceTrusted {
		t.report.Restarted.Add(r.Slot)
	} else if r.Owner == 0 && !r.Trusted {
		t.report.Disowned.Add(r.Slot)
	}
}

// addServing compares the members with the map itself, since the core may not
// have got round to this slot since the map changed.
func (t *Tally) addServing(r *engine.SlotReport) {
	wanted := t.m.Members(r.Slot)
	t.report.Serving.Add(r.Slot)
	withheld := func(m engine.MemberReport) bool { return m.ID == wanted[0] && m.Slow }
	if slices.ContainsFunc(r.Members, withheld) {
		t.member(wanted[0]).Withheld++
	} else if wanted[0] != t.self {
		t.report.StandIn.Add(r.Slot)
	}
	moving := r.Moving || len(r.Members) != len(wanted)
	var before, after voters
	for _, m := range r.Members {
		moving = moving || !m.Voter || !slices.Contains(wanted, m.ID)
		sound := t.member(m.ID).count(m)
		if !sound {
			t.report.Degraded.Add(r.Slot)
		}
		before.count(m.Voter && !m.OnlyAfter, sound)
		after.count(m.Voter && !m.OnlyBefore, sound)
	}
	spare := min(before.spare(), after.spare())
	if spare < 1 {
		t.report.Bare.Add(r.Slot)
	}
	if spare < 0 {
		t.report.Short.Add(r.Slot)
	}
	if moving {
		t.report.Moving.Add(r.Slot)
	}
	if r.AbsenceNoted {
		t.report.AbsenceNoted.Add(r.Slot)
	}
	t.report.Shedding = t.report.Shedding || r.Shedding
	t.report.OnceTwo = t.report.OnceTwo || !r.AlwaysThree
}

// voters is one of a header's sets.
type voters struct{ all, sound int }

func (v *voters) count(votes, sound bool) {
	if votes {
		v.all++
	}
	if votes && sound {
		v.sound++
	}
}

// spare is how many of the sound ones a majority can do without.
func (v voters) spare() int { return v.sound - (v.all/2 + 1) }

func (t *Tally) member(id engine.NodeID) *Member {
	if t.report.Members[id] == nil {
		t.report.Members[id] = new(Member)
	}
	return t.report.Members[id]
}

// count reports whether all is well with the member in this slot.
func (m *Member) count(r engine.MemberReport) bool {
	m.Slots++
	switch {
	case r.Sound():
		return true
	case !r.Reachable:
		m.Unreachable++
	case !r.Trusted && !r.Awaited:
		m.Untrusted++
	default:
		m.Behind++
	}
	return false
}

func (t *Tally) addStalled(r *engine.SlotReport) {
	t.members = t.members[:0]
	for _, m := range r.Members {
		if m.Voter {
			t.members = append(t.members, m.ID)
		}
	}
	slices.Sort(t.members)
	i := slices.IndexFunc(t.report.Stalled, func(s *Stall) bool { return slices.Equal(s.Members, t.members) })
	if i < 0 {
		i = len(t.report.Stalled)
		t.report.Stalled = append(t.report.Stalled, &Stall{Members: slices.Clone(t.members)})
	}
	t.report.Stalled[i].Slots.Add(r.Slot)
}

// Report ends the tally.
func (t *Tally) Report(hot []engine.HotKey) *Report {
	self, _ := t.m.Node(t.self)
	for _, h := range hot {
		t.report.HotKeys = append(t.report.HotKeys, HotKey{h.Key, h.Slot, self.Name, h.PerSecond})
	}
	t.report.HotKeys = hottest(t.report.HotKeys)
	return &t.report
}

func hottest(keys []HotKey) []HotKey {
	slices.SortStableFunc(keys, func(a, b HotKey) int { return cmp.Compare(b.PerSecond, a.PerSecond) })
	return keys[:min(len(keys), maxHotKeys)]
}
