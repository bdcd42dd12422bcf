package spans

import (
	"math/rand/v2"
	"testing"
)

func TestASetKeepsEveryTime(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set Set
	var given []Set
	for range 300 {
		first := random.Int64N(2 << random.IntN(50))
		given = append(given, Of(first, first+random.Int64N(3)))
		set = set.Union(given[len(given)-1])
		for _, one := range given {
			if !set.Valid() || !set.Has(one.Last()) || set.Last() < one.Last() || set.Union(one) != set {
				t.Fatalf("%x lacks %x", set, one)
			}
		}
	}
}

func TestAStepOfAnHourStaysOpenForAnother(t *testing.T) {
	const day, hour = 86400, 3600
	var set Set
	for now := int64(0); now < day+2*hour; now += 10 {
		if now <= day || now >= day+hour {
			set = set.Union(Of(now, now))
		}
	}
	if set.Has(day+1) || set.Has(day+hour-1) {
		t.Errorf("%x covers the step", set)
	}
}
