package sim

import "testing"

func TestEachElementHasOneTakerThroughFaults(t *testing.T) {
	t.Parallel()
	var sum Totals
	for i := range uint64(40) {
		totals, err := Run(firstPopSeed+i, Options{Pops: true, Tears: i%4 == 0})
		if err != nil {
			t.Fatal(err)
		}
		sum.Add(totals)
	}
	if sum.Taken < 500 {
		t.Errorf("few elements were taken: %+v", sum)
	}
}
