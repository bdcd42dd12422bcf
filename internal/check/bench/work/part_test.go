package work

import (
	"math"
	"testing"
	"time"
)

func TestPartsAddUpToTheWhole(t *testing.T) {
	const rate, parts = 1_500_000, 7
	for _, name := range []string{Peak, "rush"} {
		o := Options{Name: name, Registers: 1000, HotShare: 1.0 / 3, ValueSize: stampSize, MoveEvery: time.Second}
		whole, err := NewPlan(o)
		if err != nil {
			t.Fatal(err)
		}
		left, prefixes := whole.mixAt(rate), map[string]bool{}
		for number := range parts {
			o.Part = Part{number + 1, parts}
			plan, err := NewPlan(o)
			if err != nil {
				t.Fatal(err)
			}
			s := NewSource(plan, Ledger{}, 0)
			own := s.SetRate(rate)
			for i, st := range s.streams {
				left[i].count -= st.count
				left[i].share -= st.share / totalShare(s.streams) * own / rate
				prefixes[st.prefix] = true
			}
		}
		for _, st := range left {
			if st.count != 0 || math.Abs(st.share) > 1e-9 || len(prefixes) != parts*len(left) {
				t.Errorf("%s: %d registers and %g of the load are left of %s, with %d prefixes", name, st.count, st.share, st.prefix, len(prefixes))
			}
		}
	}
}

func TestBadParts(t *testing.T) {
	for _, text := range []string{"", "2", "0/3", "4/3", "1/3x", "1/1001", "-1/-1"} {
		if new(Part).UnmarshalText([]byte(text)) == nil {
			t.Errorf("%q passed as a part", text)
		}
	}
	for _, name := range []string{"hot", "moving", "tag", "churn", "zones"} {
		if _, err := NewPlan(Options{Name: name, Registers: 1, ValueSize: stampSize, MoveEvery: time.Second, Part: Part{2, 2}}); err == nil {
			t.Errorf("%s was divided", name)
		}
	}
}

func TestOnlyARushTakesMoreHotCounters(t *testing.T) {
	for name, takes := range map[string]bool{"rush": true, "moving": false, "spread": false, Peak: false} {
		plan, err := NewPlan(Options{Name: name, Registers: 1000, Hot: 100, ValueSize: stampSize, MoveEvery: time.Second, Part: Part{1, 4}})
		if (err == nil) != takes || takes && plan.streams[0].count != 25 {
			t.Errorf("%s: %v, %+v", name, err, plan)
		}
	}
}
