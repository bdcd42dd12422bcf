package lanes

import (
	"math/rand/v2"
	"slices"
	"testing"
)

const start = 1_799_152_840_000_000

// The rules of ids, under random overlap, abandonment, fences and steps of the clock.
func TestLanesKeepTheirRules(t *testing.T) {
	var p Pool
	var open []Lane
	random, now := rand.New(rand.NewPCG(1, 2)), int64(start)
	taken, last := map[uint64]bool{}, map[uint64]int64{}
	for range 100_000 {
		now += random.Int64N(3)
		if random.IntN(500) == 0 {
			p.SetClock(now+[]int64{-3600e6, -5000, 3600e6}[random.IntN(3)], now)
		}
		var l Lane
		switch i := random.IntN(len(open) + 8); {
		case i >= len(open):
			l = p.Take(now)
			if taken[l.Number] {
				t.Fatalf("lane %d has an operation with no outcome", l.Number)
			}
			open = append(open, l)
		case random.IntN(10) == 0:
			fence := open[i].Time + random.Int64N(1e6)
			l = p.Pass(open[i], fence, now)
			if l.Time <= fence {
				t.Fatalf("%d is not past the fence %d", l.Time, fence)
			}
			open[i] = l
		default:
			if random.IntN(50) > 0 {
				p.Give(open[i])
				taken[open[i].Number] = false
			}
			open = slices.Delete(open, i, i+1)
			continue
		}
		if l.Time <= last[l.Number] {
			t.Fatalf("%d follows %d in lane %d", l.Time, last[l.Number], l.Number)
		}
		taken[l.Number], last[l.Number] = true, l.Time
	}
}

func TestAsManyLanesAsOperationsInFlight(t *testing.T) {
	var p Pool
	for range 1000 {
		first, second := p.Take(start), p.Take(start)
		p.Give(first)
		p.Give(second)
	}
	if got := string(p.Take(start+5000).Append(nil, "a.")); p.made != 2 || got != "ack~a.1@1799152840005000" {
		t.Errorf("%d lanes were made, and the next id is %s", p.made, got)
	}
}

func TestIDsFollowAClockThatIsSetBack(t *testing.T) {
	var p Pool
	p.Give(p.Take(start))
	p.SetClock(start-3600e6, start)
	if l := p.Take(start); l.Time != start-3600e6 {
		t.Errorf("%d is still dated by the old clock", l.Time)
	}
}

// The fence of a busy register keeps a grace behind the owner's clock.
func TestSlowClockOnALongWayGetsThrough(t *testing.T) {
	for _, test := range []struct{ behind, oneWay int64 }{{60e6, 100}, {0, 400e3}, {60e6, 1e6}} {
		var p Pool
		wall := int64(start)
		l := p.Take(wall - test.behind)
		for l.Time <= wall+test.oneWay-grace {
			fence := wall + test.oneWay - grace
			wall += 2 * test.oneWay
			l = p.Pass(l, fence, wall-test.behind)
			if l.Passes > MaxPasses {
				t.Fatalf("%+v: never through", test)
			}
		}
		if p.offset > test.behind {
			t.Errorf("%+v: the clock is now %d µs ahead", test, p.offset-test.behind)
		}
	}
}
