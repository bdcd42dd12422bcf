package slotset

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestText(t *testing.T) {
	if got := Of(0, 1, 2, 63, 64, 100, 16383).String(); got != "0-2,63-64,100,16383" {
		t.Errorf("got %q", got)
	}
	if got := (Set{}).Complement().Without(Of(5)).String(); got != "0-4,6-16383" {
		t.Errorf("got %q", got)
	}
	for _, bad := range []string{"x", "16384", "5-4", "1,1", "1,", "-1", "0-99999"} {
		if err := new(Set).UnmarshalText([]byte(bad)); err == nil {
			t.Errorf("%q was accepted", bad)
		}
	}
}

func TestRoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{0, 1, 100, 50000} {
		var slots []uint16
		for range size {
			slots = append(slots, uint16(random.IntN(engine.Slots)))
		}
		var read Set
		err := read.UnmarshalText([]byte(Of(slots...).String()))
		slices.Sort(slots)
		slots = slices.Compact(slots)
		if err != nil || read.Len() != len(slots) || !slices.Equal(slices.Collect(read.All()), slots) {
			t.Errorf("%d slots came back as %d: %v", len(slots), read.Len(), err)
		}
	}
}
