package sim

import (
	"slices"
	"time"
)

// A slot of five outlasts a reboot beside two absent members by a note in its header. That could lose a write if the
// absent go on with a third member, which then forgets it and returns to the others. In flips, three members at a
// time are in touch, and each side shares few of them with the last. Those few reboot, or go back to old disks.

// One seed in flipEvery plays flips.
const flipEvery = 29

// flip makes the run one of flips. No rule depends on how long an absence must last, so it is far shorter than the real one.
func (p *profile) flip(t *timeline) {
	p.flips, p.replicas, p.slots, p.keys = 6+t.rng.IntN(10), 5, pick(t.rng, 1, 1, 2), 1+t.rng.IntN(4)
	p.nodes = p.replicas + pick(t.rng, 0, 0, 0, 1, 2)
	p.latency, p.syncTime, p.ambush, p.outage = p.latency/4, p.syncTime/4, p.ambush/4, time.Hour
	p.limits.ShortAbsence, p.limits.LongAbsence = 0, pick(t.rng, 0, 0, 300*time.Millisecond, time.Hour)
	p.drawAssumption(t)
}

func (w *world) playFlips() {
	w.stormy = true
	side := slices.Clone(w.machines)
	for range w.profile.flips {
		w.endFaults()
		side = w.nextSide(side)
		w.logf("FLIP to %v", side)
		w.totals.Faults++
		routes := w.routesWhere(func(r route) bool { return slices.Contains(side, r.from) != slices.Contains(side, r.to) })
		w.cut(routes)
		w.net.timeOut(routes)
		w.perhapsBackUp(side[0], 0.5)
		pick(w.rng, flipFaults...).inject(side[0])
		w.runFor(w.between(20*time.Millisecond, raidLength))
		w.useKeys()
		for _, m := range w.machines {
			w.perhapsBackUp(m, 0.1)
		}
	}
	w.stormy = false
	w.endFaults()
}

// nextSide returns some machines of the last side, and then others. It is now and then all of them.
func (w *world) nextSide(last []*machine) []*machine {
	others := slices.Clone(w.machines)
	w.rng.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	if w.chance(0.15) {
		return others
	}
	wasIn := func(m *machine) bool { return slices.Contains(last, m) }
	kept := slices.DeleteFunc(slices.Clone(others), func(m *machine) bool { return !wasIn(m) })
	others = slices.DeleteFunc(others, wasIn)
	stay := min(pick(w.rng, 1, 1, 2, 3), len(kept))
	return slices.Concat(kept[:stay], others, kept[stay:])[:len(w.machines)-2]
}

// flipFaults strike a machine that has been on the last side too.
var flipFaults = []fault{
	{"none", func(*machine) {}},
	{"none", func(*machine) {}},
	{"none", func(*machine) {}},
	{"reboot", (*machine).reboot},
	{"old-disk", func(m *machine) { m.revertVolume(); m.boot() }},
	{"old-disk", func(m *machine) { m.revertVolume(); m.boot() }},
	{"drain", (*machine).drain},
	{"twin", (*machine).replaceByTwin},
	{"move", (*machine).move},
	{"resume", func(m *machine) { m.after(m.between(time.Millisecond, time.Second), m.orderResume) }},
	{"fault", func(m *machine) { m.strike(m) }},
}
