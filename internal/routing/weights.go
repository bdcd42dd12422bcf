package routing

import (
	"math/rand/v2"
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
)

// Most of what a lone call costs a node is reading it from one socket and writing its reply. So clients relieve a
// hot slot's owner by sending some of its calls through other members, which forward in batches. See journal/weights.md.

const (
	// An owner keeps its calls up to roomy of its capacity, since a forwarded call waits longer.
	roomy = 0.7
	// It also keeps them while it is over its slot's other members by no more than slack of that capacity.
	slack = 0.02
	// Crowd is the number of open calls from which a connection's calls share packets. They then
	// cost the owner no more than forwarded ones would, and one that was forwarded would hold up the rest.
	Crowd = 32
)

// Weights has the members that take a part of each hot slot's calls in place of its first choice.
type Weights map[uint16][]Weight

// Weight is the share of a slot's calls that goes through one of Table.Nodes.
type Weight struct {
	Node  int
	Share float64
}

// Draw returns the member for a call, or false for the slot's first choice.
func (w Weights) Draw(slot uint16) (node int, ok bool) {
	weights := w[slot]
	if len(weights) == 0 {
		return 0, false
	}
	left := rand.Float64()
	for _, weight := range weights {
		if left -= weight.Share; left < 0 {
			return weight.Node, true
		}
	}
	return 0, false
}

// Weigh levels the loads of the nodes that are up, given that all clients do the same. A client
// weighs again as soon as it finds a node down, so an heir is relieved before anyone has measured it.
// A member that owns nothing may be too slow or too far to be given slots. It takes calls only if it is named as returning.
func (t *Table) Weigh(l Loads, up func(node int) bool, returning ...int) Weights {
	if len(l.Hot) == 0 {
		return nil
	}
	loads, takes := t.loadsAtFirstChoices(l, up), make([]bool, len(t.Nodes))
	for _, run := range t.Runs {
		takes[run.Nodes[0]] = true
	}
	for _, n := range returning {
		takes[n] = true
	}
	weights := Weights{}
	for _, hot := range l.Hot {
		run := t.runOf(hot.Of)
		if first, ok := t.firstChoice(run, up); ok {
			takers := slices.DeleteFunc(slices.Clone(run.Nodes), func(n int) bool { return n == first || !up(n) || !takes[n] })
			if shares := relieve(loads, first, takers, float64(hot.PerSecond), float64(l.Capacity)); shares != nil {
				weights[uint16(hot.Of)] = shares
			}
		}
	}
	return weights
}

func (t *Table) loadsAtFirstChoices(l Loads, up func(int) bool) []float64 {
	loads := make([]float64, len(t.Nodes))
	for _, extra := range l.Extra {
		loads[extra.Of] = float64(extra.PerSecond)
	}
	add := func(run Run, perSecond float64) {
		if n, ok := t.firstChoice(run, up); ok {
			loads[n] += perSecond
		}
	}
	for _, run := range t.Runs {
		add(run, float64(l.Rest)*float64(run.Last+1-run.First)/keyslot.Count)
	}
	for _, hot := range l.Hot {
		add(t.runOf(hot.Of), float64(hot.PerSecond))
	}
	return loads
}

// relieve brings a node down toward the mean of itself and the takers, by the calls of one slot.
func relieve(loads []float64, from int, takers []int, perSecond, capacity float64) (shares []Weight) {
	sum, room := loads[from], 0.0
	for _, n := range takers {
		sum += loads[n]
	}
	level := max(sum/float64(1+len(takers)), roomy*capacity)
	if loads[from]-level <= slack*capacity {
		return nil
	}
	for _, n := range takers {
		room += max(level-loads[n], 0)
	}
	shed := min(loads[from]-level, perSecond)
	loads[from] -= shed
	for _, n := range takers {
		if part := shed * (level - loads[n]) / room; part > 0 {
			shares, loads[n] = append(shares, Weight{n, part / perSecond}), loads[n]+part
		}
	}
	return shares
}

func (t *Table) firstChoice(run Run, up func(int) bool) (node int, ok bool) {
	for n := range t.Choices(run) {
		if up(n) {
			return n, true
		}
	}
	return 0, false
}

func (t *Table) runOf(slot int) Run {
	i, _ := slices.BinarySearchFunc(t.Runs, slot, func(run Run, slot int) int { return run.Last - slot })
	return t.Runs[i]
}
