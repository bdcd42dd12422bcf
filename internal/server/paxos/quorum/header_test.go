package quorum

import (
	"math/bits"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/regrid/regrid/internal/server/table"
)

// In these tests a set of nodes is a number, in which node n is bit n-1.

func has(set uint, p *Peer) bool { return set>>(p.ID-1)&1 != 0 }

func headerOf(d *Directory, oldSet, newSet, learners uint) *Header {
	h := new(Header)
	for i := range bits.Len(oldSet | newSet | learners) {
		if (oldSet|newSet|learners)>>i&1 != 0 {
			h.Members = append(h.Members, Member{Peer: d.Peer(NodeID(i + 1)), Roles: Roles(oldSet>>i&1)*InOld | Roles(newSet>>i&1)*InNew})
		}
	}
	return h
}

func isQuorum(h *Header, agreeing uint) bool {
	return h.Majority(func(m *Member) bool { return has(agreeing, m.Peer) })
}

func TestAMajorityIsMostOfBothSets(t *testing.T) {
	const all = 1<<5 - 1
	most := func(agreeing, set uint) bool { return 2*bits.OnesCount(agreeing&set) > bits.OnesCount(set) }
	var d Directory
	for oldSet := range uint(all + 1) {
		for newSet := range uint(all + 1) {
			h := headerOf(&d, oldSet, newSet, all)
			if h.Joint() != (oldSet != newSet) {
				t.Fatalf("sets %05b and %05b: joint is %t", oldSet, newSet, h.Joint())
			}
			for agreeing := range uint(all + 1) {
				if want := most(agreeing, oldSet) && most(agreeing, newSet); isQuorum(h, agreeing) != want {
					t.Fatalf("sets %05b and %05b, with %05b agreeing: want %t", oldSet, newSet, agreeing, want)
				}
			}
		}
	}
}

// If some nodes are a quorum before a step of a move, the rest are none, before it or after.
func TestQuorumsOverlapAcrossEachStepOfAMove(t *testing.T) {
	const all = 1<<8 - 1
	random := rand.New(rand.NewPCG(1, 2))
	var d Directory
	for range 300 {
		from, to := 1+random.UintN(all), 1+random.UintN(all)
		steps := []*Header{headerOf(&d, from, from, 0), headerOf(&d, from, from, to), headerOf(&d, from, to, 0), headerOf(&d, to, to, 0)}
		for i, h := range steps {
			next := steps[min(i+1, len(steps)-1)]
			for some := range uint(all + 1) {
				if isQuorum(h, some) && (isQuorum(h, all&^some) || isQuorum(next, all&^some)) {
					t.Fatalf("at step %d from %08b to %08b, both %08b and the rest are a quorum", i, from, to, some)
				}
			}
		}
	}
}

func TestEveryoneLeavesOutLearnersAndTheLost(t *testing.T) {
	var d Directory
	h := headerOf(&d, 0b0011, 0b0110, 0b1000)
	d.Peer(1).Decommissioned = true
	for agreeing := range uint(16) {
		if got := h.Everyone(func(m *Member) bool { return has(agreeing, m.Peer) }); got != (agreeing&0b0110 == 0b0110) {
			t.Errorf("with %04b agreeing it is %t", agreeing, got)
		}
	}
	if new(Header).Everyone(func(*Member) bool { return true }) {
		t.Error("everyone agrees in a header with no members")
	}
}

func TestTrustNeedsTheNamedIncarnationAndItsGrant(t *testing.T) {
	named := table.Ballot{Epoch: 3, Seq: 7}
	for _, test := range []struct {
		named, grant table.Ballot
		incarnation  uint64
		trusted      bool
	}{
		{named, named, 1, true},
		{named, named, 2, false},
		{named, table.Ballot{Epoch: 3, Seq: 6}, 1, false},
		{named, table.Ballot{Epoch: 4, Seq: 7}, 1, false},
		{named, table.Ballot{}, 1, false},
		{table.Ballot{}, table.Ballot{}, 1, false},
	} {
		m := Member{Peer: &Peer{Incarnation: test.incarnation}, Incarnation: 1, Named: test.named}
		if m.Trusts(test.grant) != test.trusted {
			t.Errorf("%+v does not hold", test)
		}
	}
}

func TestAHeaderIsReadAsItWasWritten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var d Directory
	for range 200 {
		h := headerOf(&d, 1|random.UintN(1<<MaxMembers), random.UintN(1<<MaxMembers), random.UintN(1<<MaxMembers))
		h.Version, h.Horizon = random.Uint64(), int64(random.Uint64())
		for i := range h.Members {
			h.Members[i].Incarnation, h.Members[i].Named = random.Uint64(), table.Ballot{Epoch: random.Uint32(), Seq: random.Uint64()}
		}
		data := h.Append(nil)
		if got, err := d.ParseHeader(data); err != nil || !reflect.DeepEqual(got, *h) || len(data) > table.MaxHead {
			t.Fatalf("%+v takes %d bytes, and is read as %+v: %v", h, len(data), got, err)
		}
		if _, err := d.ParseHeader(data[:random.IntN(len(data))]); err == nil {
			t.Fatalf("a piece of %+v passes for a header", h)
		}
	}
}

func TestAMalformedHeaderIsRefused(t *testing.T) {
	var d Directory
	for name, members := range map[string][]Member{
		"no id":        {{Peer: &Peer{}}},
		"a third role": {{Peer: d.Peer(1), Roles: InBoth + 1}},
		"a twin":       {{Peer: d.Peer(1)}, {Peer: d.Peer(2)}, {Peer: d.Peer(1)}},
		"too many":     headerOf(&d, 0, 0, 1<<(MaxMembers+1)-1).Members,
	} {
		if _, err := d.ParseHeader((&Header{Members: members}).Append(nil)); err == nil {
			t.Errorf("a header with %s is read", name)
		}
	}
}

func TestAHeaderKeepsItsOutage(t *testing.T) {
	want := table.Ballot{Epoch: 3, Seq: 7}
	got, err := new(Directory).ParseHeader((&Header{Bases: Bases{Outage: want}}).Append(nil))
	if err != nil || got.Outage != want {
		t.Errorf("the outage is %v: %v", got.Outage, err)
	}
}
