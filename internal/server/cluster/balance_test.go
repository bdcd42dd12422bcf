package cluster

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/placement"
	"github.com/regrid/regrid/internal/server/engine"
)

// runBalancer feeds a balancer each second's rates for slots 0 to 9, which start
// on one node, and returns the last map and the number of moves.
func runBalancer(t *testing.T, seconds int, rate func(second int, slot uint16, owner engine.NodeID) float64) (*clustermap.Map, int) {
	t.Helper()
	m, b, moves := testMap(t, 5), &balancer{slots: map[uint16]*slotHistory{}}, 0
	for second := range seconds {
		var p posted
		for slot := range uint16(10) {
			members := m.Members(slot)
			if r := rate(second, slot, members[0]); r > 0 {
				p.Hot = append(p.Hot, placement.HotSlot{Slot: slot, Owner: members[0], PerSecond: r, Takers: members[1:]})
			}
		}
		c := b.decide(time.Unix(int64(second), 0), m, []posted{p})
		d := m.Edit()
		c.apply(d)
		next, err := d.Finish()
		if err != nil {
			t.Fatal(err)
		}
		for slot := range c.owners {
			if next.Members(slot)[0] != m.Members(slot)[0] {
				moves++
			}
		}
		m = next
	}
	return m, moves
}

func TestBalancer(t *testing.T) {
	burst := func(length int) func(int, uint16, engine.NodeID) float64 {
		return func(second int, slot uint16, _ engine.NodeID) float64 {
			if second >= length {
				return 0
			}
			return float64(19000 + (second*7+int(slot)*13)%20*100)
		}
	}
	for _, c := range []struct {
		name                          string
		seconds, hotFor, moves, moved int
	}{
		{"a steady rush is spread at once", 2, 2, 8, 8},
		{"and then left alone", 300, 300, 8, 8},
		{"a burst moves nothing", 10, 1, 0, 0},
		{"slots that have cooled go home", 700, 5, 16, 0},
	} {
		if m, moves := runBalancer(t, c.seconds, burst(c.hotFor)); moves != c.moves || len(m.Owners) != c.moved {
			t.Errorf("%s: %d moves, and %d slots away from home", c.name, moves, len(m.Owners))
		}
	}
}

func TestASwingingLoadIsNotChased(t *testing.T) {
	_, moves := runBalancer(t, 600, func(second int, _ uint16, owner engine.NodeID) float64 {
		if int(owner) == second/5%5+1 {
			return 20000
		}
		return 1000
	})
	if moves > 10*6 { // stays of 10, 20, ... 320 s fill the ten minutes
		t.Errorf("%d moves", moves)
	}
}

// settled is the seconds that two looks, a move and the rest after it take.
const settled = int((2*scanEvery + restAfterMove) / time.Second)

func steadyRush(int, uint16, engine.NodeID) float64 { return 20000 }

func expectDistinctHeirs(t *testing.T, m *clustermap.Map) {
	t.Helper()
	seen := map[[2]engine.NodeID]bool{}
	for slot := range uint16(10) {
		line := [2]engine.NodeID(m.Members(slot))
		if seen[line] {
			t.Errorf("node %d would inherit two hot slots from node %d", line[1], line[0])
		}
		seen[line] = true
	}
}

func TestNoSurvivorInheritsTwoHotSlots(t *testing.T) {
	for seconds := 2; seconds <= settled; seconds++ {
		for newOwner := range engine.NodeID(6) { // 0 is none
			m, _ := runBalancer(t, seconds, func(second int, _ uint16, owner engine.NodeID) float64 {
				if second == 2 && owner == newOwner {
					return 2000 // it has had its slots for a tenth of that second
				}
				return 20000
			})
			expectDistinctHeirs(t, m)
		}
	}
}

func TestASteadyLoadLeavesTheMapAlone(t *testing.T) {
	m, _ := runBalancer(t, settled, steadyRush)
	if later, _ := runBalancer(t, 300, steadyRush); later.Revision() != m.Revision() {
		t.Errorf("under a steady load the map went on from revision %d to %d", m.Number, later.Number)
	}
}

func TestHeirsAreForgottenWhenTheirSlotsCool(t *testing.T) {
	m, _ := runBalancer(t, 700, func(second int, _ uint16, _ engine.NodeID) float64 { return float64(20000 * max(0, min(1, 9-second))) })
	if len(m.Overridden()) > 0 {
		t.Errorf("owners %v and heirs %v are left", m.Owners, m.Heirs)
	}
}

func TestAReturningNodeGetsOnlyItsOwnHotSlots(t *testing.T) {
	m, _ := runBalancer(t, settled, steadyRush)
	for _, n := range m.Nodes {
		var p posted
		for slot := range uint16(10) {
			members, owner := m.Members(slot), 0
			if members[0] == n.ID {
				owner = 1
			}
			takers := slices.Delete(slices.Clone(members), owner, owner+1)
			p.Hot = append(p.Hot, placement.HotSlot{Slot: slot, Owner: members[owner], PerSecond: 20000, Takers: takers})
		}
		b := &balancer{slots: map[uint16]*slotHistory{}}
		for second := range int64(5) {
			if c := b.decide(time.Unix(second, 0), m, []posted{p}); len(c.owners) > 0 {
				t.Fatalf("while %s awaits its slots, these move: %v", n.Name, c.owners)
			}
		}
	}
}

func TestANoisyLoadChangesHeirsSeldom(t *testing.T) {
	const seconds = 600
	random := rand.New(rand.NewPCG(1, 2))
	m, moves := runBalancer(t, seconds, func(int, uint16, engine.NodeID) float64 { return 10000 + 20000*random.Float64() })
	if most := 1 + 2*moves + seconds/int(firstStay/time.Second); int(m.Number) > most {
		t.Errorf("%d revisions of the map for %d moves", m.Number, moves)
	}
}

// Node 1 has every slot, and only its pulse has come.
func TestOnlyAStrainedNodeIsRelievedAtTheFirstLook(t *testing.T) {
	m := testMap(t, 5)
	owner := m.Members(0)[0]
	for busy, atOnce := range map[float64]bool{0.5: false, 1: true} {
		p := posted{pulse: pulse{From: owner, Load: &placement.Load{Busy: busy, PerSecond: 200_000}}}
		for slot := range uint16(10) {
			p.Hot = append(p.Hot, placement.HotSlot{Slot: slot, Owner: owner, PerSecond: 20000, Takers: m.Members(slot)[1:]})
		}
		b, pulses := &balancer{slots: map[uint16]*slotHistory{}}, []posted{p}
		ask := b.unknownTakers(time.Unix(0, 0), m, pulses)
		if len(ask) != 4 {
			t.Fatalf("it would ask %v", ask)
		}
		b.asked = map[engine.NodeID]placement.Load{ask[0]: {}}
		c := b.decide(time.Unix(0, 0), m, pulses)
		if len(c.owners) > 0 != atOnce {
			t.Errorf("at %v busy, the first look moves %v", busy, c.owners)
		}
		for slot, to := range c.owners {
			if to != ask[0] {
				t.Errorf("slot %d goes to node %d, which has not answered", slot, to)
			}
		}
	}
}

func TestARefusingNodeIsFullyBusy(t *testing.T) {
	var m loadMeter
	m.read(time.Unix(0, 0), Effort{}, 0)
	m.read(time.Unix(2, 0), Effort{Busy: time.Second, Refused: 5}, 1000)
	first := m.latest()
	m.read(time.Unix(4, 0), Effort{Busy: 2 * time.Second, Refused: 105}, 2000)
	if second := m.latest(); first != (placement.Load{Busy: 0.5, PerSecond: 500}) || second.Busy != 1 || second.Refused != 50 {
		t.Errorf("%+v, and then %+v", first, second)
	}
}

// Other slots are hot every five seconds, all with one owner.
func TestALargeClustersMapIsSeldomChangedForLoad(t *testing.T) {
	m, b, revisions := testMap(t, 500), &balancer{slots: map[uint16]*slotHistory{}}, 0
	for second := range 25 {
		var p posted
		for slot := range uint16(4) {
			members := m.Members(slot + uint16(second/5*4))
			p.Hot = append(p.Hot, placement.HotSlot{Slot: slot + uint16(second/5*4), Owner: members[0], PerSecond: 20000, Takers: members[1:]})
		}
		if c := b.decide(time.Unix(int64(second), 0), m, []posted{p}); len(c.owners) > 0 {
			revisions++
		}
	}
	if revisions != 1 {
		t.Errorf("slots were moved %d times", revisions)
	}
}
