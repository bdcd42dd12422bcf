package sim

import (
	"bytes"
	"fmt"
	"testing"
)

func TestSeeds(t *testing.T) {
	const groups, each = 8, 150
	for group := range uint64(groups) {
		t.Run(fmt.Sprint("from ", group*each), func(t *testing.T) {
			t.Parallel()
			var sum Totals
			for seed := group * each; seed < (group+1)*each; seed++ {
				totals, err := Run(seed, Options{})
				if err != nil {
					t.Fatal(err)
				}
				sum.Add(totals)
			}
			if sum.Results < sum.Attempts/2 || sum.Faults < each {
				t.Errorf("the runs show little: %+v", sum)
			}
		})
	}
}

func TestASeedDecidesEverything(t *testing.T) {
	for seed := range uint64(40) {
		var first, second bytes.Buffer
		traced, _ := Run(seed, Options{Trace: &first})
		_, _ = Run(seed, Options{Trace: &second})
		untraced, _ := Run(seed, Options{})
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) || traced != untraced {
			t.Fatalf("seed %d plays differently each time", seed)
		}
	}
}
