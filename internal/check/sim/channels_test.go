package sim

import "testing"

func TestListenersHearEachMessageOnceThroughFaults(t *testing.T) {
	t.Parallel()
	var sum Totals
	for i := range uint64(60) {
		totals, err := Run(firstChannelSeed+i, Options{Channels: true, Tears: i%4 == 0})
		if err != nil {
			t.Fatal(err)
		}
		sum.Add(totals)
	}
	if sum.Heard < 1000 {
		t.Errorf("few messages were heard: %+v", sum)
	}
}
