package sim

import (
	"bytes"
	"fmt"
	"testing"
)

func TestSeeds(t *testing.T) {
	const groups, each = 8, 150
	for group := range uint64(groups) {
		t.Run(fmt.Sprint("from ", group*each), func(t *testing.T) { playSeeds(t, group*each, each) })
	}
}

func TestSeedsWithShopsAndSqueezes(t *testing.T) {
	const groups, each = 8, 40
	for group := range uint64(groups) {
		from := firstShopSeed + group*each
		t.Run(fmt.Sprint("from ", from), func(t *testing.T) {
			if sum := playSeeds(t, from, each); sum.Exports < each {
				t.Errorf("few exports get to their end: %+v", sum)
			}
		})
	}
}

// Other runs seldom tear a script from the keys that it has found.
func TestShopsThroughTears(t *testing.T) {
	t.Parallel()
	for i := range uint64(40) {
		if _, err := Run(firstShopSeed+i, Options{Shops: true, Tears: true}); err != nil {
			t.Fatal(err)
		}
	}
}

func playSeeds(t *testing.T, from uint64, count int) (sum Totals) {
	t.Parallel()
	for i := range uint64(count) {
		totals, err := Run(from+i, Options{})
		if err != nil {
			t.Fatal(err)
		}
		sum.Add(totals)
	}
	if sum.Results < sum.Attempts/2 || sum.Faults < count {
		t.Errorf("the runs show little: %+v", sum)
	}
	return sum
}

func TestASeedDecidesEverything(t *testing.T) {
	for seed := range uint64(52) {
		if seed >= 40 {
			seed += firstShopSeed
		}
		var first, second bytes.Buffer
		traced, _ := Run(seed, Options{Trace: &first})
		_, _ = Run(seed, Options{Trace: &second})
		untraced, _ := Run(seed, Options{})
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) || traced != untraced {
			t.Fatalf("seed %d plays differently each time", seed)
		}
	}
}
