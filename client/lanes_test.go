package client

import (
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
)

func laneOf(id string) string { return id[:strings.LastIndexByte(id, ':')] }

func newLanes() *lanes {
	l := new(lanes)
	l.init(time.Now())
	return l
}

// The rules of ids, under random overlap, abandonment and steps of the clock.
func TestLanesKeepTheirRules(t *testing.T) {
	type use struct {
		lane lane
		name string // with the key
	}
	l, random := newLanes(), rand.New(rand.NewPCG(1, 2))
	var open []use
	unsettled, last := map[string]bool{}, map[string]int64{}
	for range 100_000 {
		if random.IntN(500) == 0 {
			l.offset.Add([]int64{-3600e6, -5000, 3600e6}[random.IntN(3)])
		}
		if i := random.IntN(len(open) + 8); i < len(open) && random.IntN(2) == 0 || len(open) > 40 {
			i %= len(open)
			settled := random.IntN(50) > 0
			l.give(open[i].lane, settled)
			unsettled[open[i].name] = !settled
			open = append(open[:i], open[i+1:]...)
			continue
		}
		key := strconv.Itoa(random.IntN(3))
		taken, text := l.take(key, nil)
		id, err := op.ParseID(text)
		must(t, err)
		name := key + " " + laneOf(string(text))
		if unsettled[name] || id.Time <= last[name] {
			t.Fatalf("%s follows %d in a lane with unsettled = %v", text, last[name], unsettled[name])
		}
		unsettled[name], last[name] = true, id.Time
		open = append(open, use{taken, name})
	}
}

func TestKeySeesOnlyAsManyLanesAsItHasWritesInFlight(t *testing.T) {
	l, seen := newLanes(), map[string]bool{}
	for round := range 1000 {
		l.take("busy elsewhere "+strconv.Itoa(round), nil)
		first, a := l.take("hot", nil)
		second, b := l.take("hot", nil)
		seen[laneOf(string(a))], seen[laneOf(string(b))] = true, true
		l.give(first, true)
		l.give(second, true)
	}
	if len(seen) != 2 {
		t.Errorf("the key saw %d lanes", len(seen))
	}
}

func TestIDsFollowAClockThatIsSetBack(t *testing.T) {
	l := newLanes()
	taken, _ := l.take("k", nil)
	l.give(taken, true)
	l.setClock(time.Now().Add(-time.Hour).UnixMicro())
	_, text := l.take("k", nil)
	if id, _ := op.ParseID(text); time.Since(time.UnixMicro(id.Time)) < 59*time.Minute {
		t.Errorf("%s is still dated by the old clock", text)
	}
}
