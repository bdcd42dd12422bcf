package routing

import (
	"math"
	"reflect"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

// ring gives each of five runs an owner, and the following nodes as its other members.
func ring(owners ...int) *Table {
	t := &Table{Nodes: make([]Node, 5)}
	for i, n := range owners {
		t.Runs = append(t.Runs, Run{i * keyslot.Count / 5, (i+1)*keyslot.Count/5 - 1, []int{n, (n + 1) % 5, (n + 2) % 5, (n + 3) % 5, (n + 4) % 5}})
	}
	return t
}

func TestWeightsLevelTheNodesThatAreUp(t *testing.T) {
	even, hot := ring(0, 1, 2, 3, 4), []Rate{{0, 100}, {4000, 20}, {8000, 20}}
	for name, c := range map[string]struct {
		table *Table
		loads Loads
		down  []int
		want  []float64
	}{
		"a top register":               {even, Loads{100, 310, hot, nil}, nil, []float64{90, 90, 90, 90, 90}},
		"only as far as need be":       {even, Loads{200, 0, []Rate{{0, 180}}, nil}, nil, []float64{140, 10, 10, 10, 10}},
		"not while there is room":      {even, Loads{300, 310, hot, nil}, nil, []float64{162, 82, 82, 62, 62}},
		"not for a slight difference":  {even, Loads{100, 500, []Rate{{0, 2}}, nil}, nil, []float64{102, 100, 100, 100, 100}},
		"a slow node takes less":       {even, Loads{100, 310, hot, []Rate{{4, 20}}}, nil, []float64{94, 94, 94, 94, 94}},
		"an heir is relieved at once":  {even, Loads{10, 0, []Rate{{0, 90}}, nil}, []int{0, 1}, []float64{0, 0, 30, 30, 30}},
		"at most the whole slot goes":  {even, Loads{10, 500, []Rate{{0, 30}}, nil}, []int{0}, []float64{0, 200, 110, 110, 110}},
		"a node without slots is idle": {ring(0, 1, 2, 3, 3), Loads{10, 0, []Rate{{0, 80}}, nil}, nil, []float64{20, 20, 20, 20, 0}},
		"the last node keeps all":      {even, Loads{10, 0, hot, nil}, []int{0, 1, 2, 3}, []float64{0, 0, 0, 0, 140}},
		"all are down":                 {even, Loads{10, 0, hot, nil}, []int{0, 1, 2, 3, 4}, []float64{0, 0, 0, 0, 0}},
	} {
		up := func(n int) bool { return !slices.Contains(c.down, n) }
		got, weights := c.table.loadsAtFirstChoices(c.loads, up), c.table.Weigh(c.loads, up)
		for _, h := range c.loads.Hot {
			first, _ := c.table.firstChoice(c.table.runOf(h.Of), up)
			for _, w := range weights[uint16(h.Of)] {
				got[first] -= w.Share * float64(h.PerSecond)
				got[w.Node] += w.Share * float64(h.PerSecond)
			}
		}
		if !slices.EqualFunc(got, c.want, func(a, b float64) bool { return math.Abs(a-b) < 0.1 }) {
			t.Errorf("%s: %.1f", name, got)
		}
	}
}

func TestDrawsFollowTheWeights(t *testing.T) {
	const draws = 100_000
	weights, shares := Weights{7: {{1, 0.2}, {2, 0.5}}}, make([]float64, 3)
	for range draws {
		n, _ := weights.Draw(7)
		shares[n] += 1.0 / draws
	}
	_, other := weights.Draw(8)
	if other || !slices.EqualFunc(shares, []float64{0.3, 0.2, 0.5}, func(a, b float64) bool { return math.Abs(a-b) < 0.03 }) {
		t.Errorf("%.2f, and %v for another slot", shares, other)
	}
}

func TestNewsIsParsedOrRefused(t *testing.T) {
	known, other := ring(0, 1, 2, 3, 4), ring(1, 1, 2, 3, 4)
	parse := func(table []byte, l Loads) (*Table, Loads, error) {
		reply, _, _ := new(resp.Decoder).Decode(AppendNews(nil, table, l))
		return known.ParseNews(reply)
	}
	loads, null := Loads{100, 310, []Rate{{9, 100}}, []Rate{{4, -20}}}, resp.AppendNull(nil, false)
	if table, got, err := parse(null, loads); table != known || !reflect.DeepEqual(got, loads) {
		t.Errorf("with the same table: %v, %v", got, err)
	}
	if table, _, err := parse(other.Encode(), loads); !reflect.DeepEqual(table, other) {
		t.Errorf("with another: %v, %v", table, err)
	}
	for _, bad := range []Loads{{Hot: []Rate{{keyslot.Count, 1}}}, {Hot: []Rate{{-1, 1}}}, {Extra: []Rate{{5, 1}}}} {
		if _, _, err := parse(null, bad); err == nil {
			t.Errorf("%v is taken", bad)
		}
	}
}

type member struct {
	detour Detour
	open   int
	down   bool
}

func (m *member) Detour() *Detour   { return &m.detour }
func (m *member) Load() (int, bool) { return m.open, !m.down }

func TestWhichCallsGoRound(t *testing.T) {
	type state struct {
		open       int
		late, down bool
	}
	for name, c := range map[string]struct {
		owner, other state
		drawn        bool
		share        float64
	}{
		"none by default":                          {},
		"all that are drawn":                       {state{open: 5}, state{open: 5}, true, 1},
		"but half, if that member is late":         {state{}, state{late: true}, true, 0.5},
		"and none if it is down":                   {state{late: true}, state{down: true}, true, 0},
		"or has a crowd":                           {state{}, state{open: Crowd}, true, 0},
		"none leave a crowd":                       {state{open: Crowd, late: true}, state{}, true, 0},
		"half of a late owner's, even a busy one":  {state{open: 5, late: true}, state{}, false, 0.5},
		"but only through an idle connection":      {state{late: true}, state{open: 1}, false, 0},
		"and not through one that has just thawed": {state{late: true}, state{late: true}, false, 0},
	} {
		var members []*member
		for _, s := range []state{c.owner, c.other} {
			if members = append(members, &member{open: s.open, down: s.down}); s.late {
				members[len(members)-1].detour.Lost()
			}
		}
		drawn, share := map[bool]*member{true: members[1]}[c.drawn], 0.0
		for range 10_000 {
			if GoRound(members[0], drawn, 2, func(i int) *member { return members[i] }) == members[1] {
				share += 1e-4
			}
		}
		if math.Abs(share-c.share) > 0.05 {
			t.Errorf("%s: %.2f", name, share)
		}
	}
}
