package rebalance

import (
	"testing"
	"time"
)

func TestANodeThatStaysSlowIsSeldomGivenTooMuchAgain(t *testing.T) {
	const step, share, capacity = 10 * time.Millisecond, 1000, 700
	var b Burden
	var last verdict
	var queued time.Duration
	owned := share
	for now := time.Duration(0); now < 3*time.Minute; now += step {
		b.Note(min(float64(owned)/capacity, 1), owned > capacity, step)
		if v := b.review(now, owned, false); v != last && v.give {
			last, owned = v, owned-owned/givenParts
			b.gave(now)
		}
		if owned < share && !b.Sated(owned) {
			owned++
		}
		if owned > capacity && now > time.Minute {
			queued += step
		}
	}
	if queued == 0 || queued > 3*time.Second {
		t.Errorf("in two minutes, requests queued for %v", queued)
	}
}
