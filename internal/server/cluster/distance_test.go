package cluster

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/placement"
	"github.com/regrid/regrid/internal/server/engine"
)

func TestADistanceIsRecordedWithoutFlapping(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	during := func(length, every time.Duration) func(time.Duration) placement.Distance {
		return func(at time.Duration) placement.Distance {
			if at%every < length {
				return 60
			}
			return 0
		}
	}
	for name, c := range map[string]struct {
		measure     func(time.Duration) placement.Distance
		least, most int
	}{
		"noise nearby":    {func(time.Duration) placement.Distance { return placement.Distance(random.IntN(4)) }, 0, 0},
		"noise afar":      {func(time.Duration) placement.Distance { return placement.Distance(55 + random.IntN(15)) }, 1, 1},
		"a busy machine":  {func(time.Duration) placement.Distance { return placement.Distance(10 + random.IntN(100)) }, 0, 1},
		"hiccups":         {during(time.Second, 5*time.Second), 0, 0},
		"a detour":        {during(time.Minute, time.Hour), 2, 2},
		"a swinging path": {during(10*time.Second, 20*time.Second), 2, 10},
	} {
		var g gauge
		var recorded placement.Distance
		changes := 0
		for at := time.Duration(0); at < time.Hour; at += glanceEvery {
			if distance := g.observe(time.Unix(0, 0).Add(at), recorded, c.measure(at)); distance != nil {
				recorded = *distance
				changes++
			}
		}
		if changes < c.least || changes > c.most {
			t.Errorf("%s: %d changes in an hour", name, changes)
		}
	}
}

func TestHotSlotsGoToNoFarNode(t *testing.T) {
	m, b := testMap(t, 5), &balancer{slots: map[uint16]*slotHistory{}}
	far, owners := m.Layout.Ring[1], map[engine.NodeID]bool{}
	for second := range 30 {
		p := posted{pulse: pulse{From: far, Distance: new(placement.Distance(60))}}
		for slot := range uint16(20) {
			members := m.Members(slot)
			if second > 1 && (members[0] == far || members[1] == far) {
				t.Fatalf("after %d s slot %d has the order %v", second, slot, members)
			}
			owners[members[0]] = true
			p.Hot = append(p.Hot, placement.HotSlot{Slot: slot, Owner: members[0], PerSecond: 1000, Takers: members[1:]})
		}
		d := m.Edit()
		b.decide(time.Unix(int64(second), 0), m, []posted{p}).apply(d)
		var err error
		if m, err = d.Finish(); err != nil {
			t.Fatal(err)
		}
	}
	if len(owners) != 4 {
		t.Errorf("the hot slots have had %d owners", len(owners))
	}
}

// Were only the first recorded, that node would seem far, and its slots would move.
func TestDistancesThatChangeAtAboutOneTimeAreRecordedTogether(t *testing.T) {
	m, b := testMap(t, 5), &balancer{slots: map[uint16]*slotHistory{}}
	var pulses []posted
	for _, id := range m.Layout.Ring {
		pulses = append(pulses, posted{pulse: pulse{From: id, Distance: new(placement.Distance(60))}})
	}
	first, second := b.decide(time.Unix(1, 0), m, pulses[:1]), b.decide(time.Unix(2, 0), m, pulses)
	if len(first.distances) != 0 || len(second.distances) != len(pulses) {
		t.Errorf("it records %v, and then %v", first.distances, second.distances)
	}
}
