package bar

import (
	"fmt"
	"testing"
)

func claimOn(role Role, like Likeness, place uint64, keys ...string) *Claim {
	c := &Claim{Role: role, Like: like, Place: place}
	for _, name := range keys {
		c.AddKey([]byte(name))
	}
	return c
}

func TestOnABusyConnectionABarOutlastsAllThatHadArrivedAndThenEnds(t *testing.T) {
	var b Bars
	b.Raise(claimOn(Tells, 1, 1, "a"))
	for i, p := range []Progress{
		{Now: 0, Arrived: 50, Run: 50, Begun: 5},
		{Now: 2 * busyTime, Arrived: 100, Run: 50, Begun: 5, Sent: 5},
		{Now: 2 * busyTime, Arrived: 100, Run: 100, Begun: 9, Sent: 9},
		{Now: 9 * busyTime, Arrived: 200, Run: 150, Begun: 12, Sent: 11},
	} {
		// Two scripts that are refused in turn must not keep it up.
		if !b.Advance(p) || !b.Stops(claimOn(Tells|Destroys, Likeness(2+i%2), p.Begun, "a", "b")) {
			t.Fatalf("it was down at %+v", p)
		}
	}
	if b.Advance(Progress{Now: 9 * busyTime, Arrived: 300, Run: 200, Begun: 20, Sent: 12}) {
		t.Error("it has stayed up")
	}
}

func TestTooManyBarsStandForAllKeys(t *testing.T) {
	var b Bars
	for n := range 2 * maxKeys {
		b.Raise(claimOn(Tells, 1, 1, fmt.Sprint(n)))
	}
	if !b.Stops(claimOn(Destroys, 2, 2, fmt.Sprint(2*maxKeys-1))) || b.Bytes() > 1<<19 {
		t.Errorf("the last key is not barred, or they take %d bytes", b.Bytes())
	}
}
