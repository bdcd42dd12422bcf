//go:build !race

package admission

import (
	"fmt"
	"testing"
	"time"
)

const (
	capacity = 100_000
	prompt   = 100 * time.Millisecond
)

func (cr *crowd) String() string {
	return fmt.Sprintf("%d served with a p99 of %v, and %d refused with one of %v", len(cr.served), cr.served.p99(), len(cr.refused), cr.refused.p99())
}

func (cr *crowd) spared(longest time.Duration) bool {
	return len(cr.served) > 0 && len(cr.refused) == 0 && cr.served.p99() <= longest
}

// warmModel has light clients, who have been served for a second.
func warmModel() (m *model, light *crowd) {
	m = newModel(capacity)
	light = m.add(crowd{conns: 2000, rate: 2000})
	m.run(time.Second)
	return m, light
}

func TestAFloodIsServedToCapacityAndTheRestRefusedAtOnce(t *testing.T) {
	for _, conns := range []int{1, 20, 1000, 10_000} {
		m, light := warmModel()
		flood := m.add(crowd{conns: conns, rate: 4 * capacity})
		m.run(400 * time.Millisecond)
		if len(flood.refused) == 0 || flood.refused.p99() > 2*prompt {
			t.Errorf("at the start of a flood on %d connections: %v", conns, flood)
		}
		m.run(time.Second)
		if len(flood.served) < capacity*95/100 || flood.served.p99() > prompt || flood.refused.p99() > prompt || !light.spared(prompt) {
			t.Errorf("a flood on %d connections: %v; light clients: %v", conns, flood, light)
		}
		flood.rate = 0
		m.run(time.Second)
		if m.run(time.Second); m.gate.pacer.crowded || !light.spared(m.path+tick) {
			t.Errorf("after a flood on %d connections: %v, %+v", conns, light, m.gate.pacer)
		}
	}
}

func TestAClosedLoopWaitsBehindLightClientsAndIsNotRefused(t *testing.T) {
	const many = capacity * 3 / 10
	for conns, callers := range map[int]int{10: many, 1000: many, many / 4: many, 20_000: 20_000} {
		m, light := warmModel()
		loop := m.add(crowd{conns: conns, depth: callers / conns})
		if m.run(2 * time.Second); len(loop.refused) > 0 {
			t.Errorf("at the start of a loop on %d connections: %v", conns, loop)
		}
		if m.run(time.Second); len(loop.served) < capacity*95/100 || len(loop.refused) > 0 || !light.spared(prompt) {
			t.Errorf("a loop on %d connections: %v; light clients: %v", conns, loop, light)
		}
	}
}

// A wait for other nodes widens the window. One in the node's own queue does not, so the backlog stands in line, where light connections pass it.
func TestTheBacklogOfAFailoverIsNotRefused(t *testing.T) {
	for _, c := range []struct {
		conns    int
		ownQueue bool
	}{{20, false}, {10_000, false}, {20, true}, {2000, true}, {10_000, true}} {
		m := newModel(capacity)
		m.ownQueue = c.ownQueue
		load := m.add(crowd{conns: c.conns, rate: capacity * 9 / 10})
		m.run(time.Second)
		m.stall(300 * time.Millisecond)
		refused := len(load.refused)
		m.run(3 * time.Second) // It has a tenth to spare.
		if refused += len(load.refused); refused > 0 {
			t.Errorf("with %+v, %d were refused", c, refused)
		}
		if m.run(time.Second); !load.spared(m.path + 2*tick) {
			t.Errorf("with %+v, it was not worked off: %v", c, load)
		}
	}
}

func TestRefusalsEndThoughCallersRetryAtOnce(t *testing.T) {
	m := newModel(capacity / 4)
	loop, flood := m.add(crowd{conns: 4, depth: 400}), m.add(crowd{conns: 4, rate: capacity})
	if m.run(time.Second); len(loop.refused) == 0 {
		t.Fatalf("beside its user's flood: %v", loop)
	}
	flood.rate = 0
	m.run(refusalSpell)
	if m.run(time.Second); !loop.spared(maxWait) {
		t.Errorf("after the flood: %v", loop)
	}
}

func TestSendersThatNeverWaitGetNoEndlessRefusals(t *testing.T) {
	m, light := warmModel()
	flood := m.add(crowd{conns: 20, depth: capacity / 20})
	m.run(time.Second)
	if m.run(time.Second / 4); len(flood.refused) == 0 || len(flood.refused) > 2*refusalsEach*len(flood.served) || !light.spared(prompt) {
		t.Errorf("the flood: %v; light clients: %v", flood, light)
	}
}

func TestCapacityIsSharedAmongUsersBeforeConnections(t *testing.T) {
	m, _ := warmModel()
	wide := m.add(crowd{user: "wide", conns: 10_000, rate: 3 * capacity})
	deep := m.add(crowd{user: "deep", conns: 2, rate: capacity})
	// Each of its connections asks for far more than one of the wide flood's.
	modest := m.add(crowd{user: "modest", conns: 4, rate: capacity / 5})
	m.run(time.Second)
	m.run(time.Second)
	if modest.yielded > 0 || wide.yielded < len(wide.served) {
		t.Errorf("the modest user was read last %d times, and the wide one %d", modest.yielded, wide.yielded)
	}
	if !modest.spared(prompt) || min(len(wide.served), len(deep.served)) < capacity/4 {
		t.Errorf("wide: %v; deep: %v; modest: %v", wide, deep, modest)
	}
}

func TestAUserKeepsToItsRate(t *testing.T) {
	const allowed = 5000
	m, light := warmModel()
	limited := m.add(crowd{user: "limited", conns: 100, rate: 4 * allowed, allowed: allowed})
	for _, want := range []int{2 * allowed, allowed} { // It starts with a second's worth saved up.
		if m.run(time.Second); len(limited.served) > want+50 || len(limited.served) < want-50 || limited.refused.p99() > 0 || !light.spared(prompt) {
			t.Errorf("want %d served: %v; light clients: %v", want, limited, light)
		}
	}
}

func TestAFloodOfCommandsThatNeverRunIsReadLast(t *testing.T) {
	m, light := warmModel()
	m.add(crowd{conns: 10, depth: 2000})
	limited := m.add(crowd{user: "limited", conns: 100, rate: capacity, allowed: 10})
	m.run(time.Second)
	if m.run(time.Second); limited.yielded < len(limited.refused)/2 || light.yielded > 0 {
		t.Errorf("the flood was read last %d times, and light clients %d", limited.yielded, light.yielded)
	}
}

func TestPlainCommandsAreRefusedOnlyAtTheirDeadline(t *testing.T) {
	m, light := warmModel()
	flood := m.add(crowd{conns: 5000, rate: 2 * capacity, plain: true})
	m.run(time.Second)
	m.run(time.Second)
	for _, wait := range flood.refused {
		if wait <= maxWait {
			t.Fatalf("one was refused after %v", wait)
		}
	}
	if len(flood.served) < capacity*95/100 || !light.spared(prompt) {
		t.Errorf("the flood: %v; light clients: %v", flood, light)
	}
}

func TestNoOneIsLeftInLineInAnOutage(t *testing.T) {
	m := newModel(capacity)
	loop := m.add(crowd{conns: 20_000, depth: 1})
	if m.run(2 * time.Second); m.queue.Len() > loop.conns/2 {
		t.Fatalf("%d are in flight, so few are in line", m.queue.Len())
	}
	loop.depth = 0
	m.stall(maxWait)
	if open := loop.conns - len(loop.served) - len(loop.refused); open != m.queue.Len() {
		t.Errorf("%d are unanswered, and %d in flight: %v", open, m.queue.Len(), loop)
	}
}

func TestASlowSpellInAFloodLeavesNoLongQueue(t *testing.T) {
	for _, full := range []bool{true, false} {
		m, light := warmModel()
		m.full = full
		m.add(crowd{conns: 20, rate: 2 * capacity})
		m.ownQueue, m.path = true, 100*time.Millisecond
		m.run(4 * time.Second)
		m.path = 2 * tick
		m.run(time.Second)
		if m.run(time.Second); !light.spared(prompt) {
			t.Errorf("light clients: %v; %+v", light, m.gate.pacer)
		}
	}
}

func TestDisksThatWereSlowLeaveAFloodNoLongQueue(t *testing.T) {
	m, light := warmModel()
	m.ownQueue, m.path = true, 60*time.Millisecond
	m.run(15 * time.Second)
	m.add(crowd{conns: 20, rate: 2 * capacity})
	m.run(500 * time.Millisecond)
	m.path = 2 * tick
	m.run(time.Second)
	if m.run(time.Second); !light.spared(prompt) {
		t.Errorf("light clients: %v; %+v", light, m.gate.pacer)
	}
}

// The node knows when its majority is suddenly far away, but not when the disks become slow.
func TestALongerPathIsNoOverload(t *testing.T) {
	for _, c := range []struct{ known, full bool }{{true, false}, {false, false}, {true, true}, {false, true}} {
		const rate, longer = 150_000, 65 * time.Millisecond
		m, known := newModel(2*rate), c.known
		m.full = c.full
		load := m.add(crowd{conns: 20, rate: rate})
		m.run(time.Second)
		m.stall(100 * time.Millisecond)
		if known {
			m.distance = longer
		} else {
			m.path = longer
		}
		if m.run(3 * time.Second); known && len(load.refused) > 0 {
			t.Errorf("at a distance: %v", load)
		}
		if m.run(time.Second); !load.spared(prompt) {
			t.Errorf("later, with %+v: %v", c, load)
		}
	}
}

// With a zone away a majority may need a slow node, for which each request waits however few others there are.
func TestASlowPeerIsNoOverload(t *testing.T) {
	const rate, spell, usual, slow = 200_000, 25 * time.Millisecond, 12, 55
	for name, millis := range map[string]func(m *model, spells int) int{
		"steadily":   func(*model, int) int { return slow },
		"at random":  func(m *model, _ int) int { return slow*3/4 + m.random.IntN(slow/2) },
		"by degrees": func(_ *model, spells int) int { return min(usual+spells, slow) },
		"in bursts":  func(_ *model, spells int) int { return usual + 25*(3-spells%4) },
		"in spells":  func(_ *model, spells int) int { return []int{slow, slow, slow, usual}[spells/6%4] },
	} {
		m := newModel(rate * 3 / 2)
		m.path = usual * tick
		load := m.add(crowd{conns: 20, rate: rate})
		m.run(3 * time.Second)
		var all crowd
		for spells := range 120 {
			m.path = time.Duration(millis(m, spells)) * tick
			m.run(spell)
			all.served, all.refused = append(all.served, load.served...), append(all.refused, load.refused...)
		}
		if !all.spared(3 * slow * tick) {
			t.Errorf("%s: %v; %+v", name, &all, m.gate.pacer)
		}
	}
}

// A node with idle cores cannot tell at once that it is a queue for which its requests wait.
func TestAFloodWhoseCapacityFallsSoonHasAShortQueueAgain(t *testing.T) {
	for full, longest := range map[bool]time.Duration{true: prompt, false: 3 * prompt} {
		m, light := warmModel()
		m.full = full
		m.add(crowd{conns: 20, rate: 2 * capacity})
		m.run(3 * time.Second)
		m.rate /= 2
		if m.run(time.Second); !light.spared(longest) {
			t.Errorf("with full cores (%v), at first: %v", full, light)
		}
		if m.run(time.Second); !light.spared(prompt) {
			t.Errorf("with full cores (%v), a second later: %v", full, light)
		}
	}
}

// A small node's least window takes about the target time, so any dip makes it seem too small.
func TestADipInAFloodOnFullCoresWidensNoWindow(t *testing.T) {
	const rate = capacity * 3 / 10
	m, light := warmModel()
	m.full, m.rate = true, rate
	m.add(crowd{conns: 20, rate: 4 * rate})
	m.run(4 * time.Second)
	for range 4 {
		m.rate = rate / 3
		m.run(150 * time.Millisecond)
		m.rate = rate
		m.run(prompt)
		if m.run(500 * time.Millisecond); !light.spared(prompt / 2) {
			t.Errorf("at %v, light clients: %v", m.now, light)
		}
	}
}

// On a busy host a request waits at each of its stages for a CPU, however few others there are.
func TestStallsAreNoOverload(t *testing.T) {
	const spell = 25 * time.Millisecond
	m := newModel(capacity)
	load := m.add(crowd{conns: 10, rate: capacity * 7 / 10})
	m.run(time.Second)
	m.stall(150 * time.Millisecond)
	var all crowd
	for range 10 * time.Second / spell {
		m.path = time.Duration(2+m.random.IntN(50)) * tick
		if m.random.IntN(8) == 0 {
			m.stall(spell)
		} else {
			m.run(spell)
		}
		all.served, all.refused = append(all.served, load.served...), append(all.refused, load.refused...)
	}
	if !all.spared(3 * prompt) {
		t.Errorf("%v; %+v", &all, m.gate.pacer)
	}
}
