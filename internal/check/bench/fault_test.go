//go:build linux

package bench

import (
	"slices"
	"testing"
)

func TestVictimsAreTheBusiestNodesOrALargestZone(t *testing.T) {
	cores := []float64{1, 2, 9, 1.5, 1}
	for _, test := range []struct {
		count, zones int
		want         []int
		zone         string
	}{
		{0, 0, []int{2}, ""},
		{0, 1, []int{2}, ""},
		{2, 3, []int{2, 1}, ""},
		{0, 3, []int{1, 4}, "z2"},
		{0, 5, []int{2}, "z3"},
	} {
		if got, zone := chooseVictims(cores, test.count, test.zones); !slices.Equal(got, test.want) || zone != test.zone {
			t.Errorf("%+v: got %v of zone %q", test, got, zone)
		}
	}
}
