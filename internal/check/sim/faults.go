package sim

import (
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// fault does something to a machine, or around it.
type fault struct {
	name   string
	inject func(*machine)
}

func (f fault) String() string { return f.name }

var faults = []fault{
	{"crash", (*machine).crash},
	{"wide-crash", func(m *machine) { m.widely((*machine).crash) }},
	{"power-loss", (*machine).losePower},
	{"wide-power-loss", func(m *machine) { m.widely((*machine).losePower) }},
	{"pause", (*machine).pause},
	{"slow-cpu", (*machine).starve},
	{"drain", (*machine).drain},
	{"isolation", (*machine).isolate},
	{"partition", (*machine).partition},
	{"partial-cut", (*machine).cutSomeRoutes},
	{"link-reset", (*machine).resetLinks},
	{"slow-routes", (*machine).slowRoutes},
	{"lost-packets", (*machine).losePackets},
	{"congestion", (*machine).congest},
	{"old-disk", (*machine).revertVolume},
	{"old-disk-under-marker", (*machine).revertUnderMarker},
	{"copied-disk", (*machine).restoreCopy},
	{"overwritten-disk", (*machine).overwriteFile},
	{"wiped-disk", (*machine).wipeFile},
	{"damaged-disk", (*machine).damageDisk},
	{"empty-disk", (*machine).replaceDisk},
	{"twin", (*machine).startTwin},
	{"disk-stall", (*machine).stallDisk},
	{"disk-error", (*machine).failDisk},
	{"full-disk", (*machine).fillDisk},
	{"full-memory", (*machine).fillMemory},
	{"clock-jump", (*machine).jumpClock},
	{"move", (*machine).move},
	{"move", (*machine).move},
	{"resume", (*machine).orderResume},
	{"recover", (*machine).orderRecover},
}

// maxFaults keeps ambushes, which cause further ambushes, from taking over.
const maxFaults = 80

func (w *world) breakThings() {
	if !w.stormy {
		return
	}
	w.after(w.between(w.profile.faultGap/30, 4*w.profile.faultGap), w.breakThings)
	w.perhapsBackUp(pick(w.rng, w.machines...), 0.4)
	w.strike(w.pickTarget())
}

func (w *world) perhapsBackUp(m *machine, chance float64) {
	if w.chance(chance) {
		m.backUp()
	}
}

// pickTarget favours owners.
func (w *world) pickTarget() *machine {
	if owners := w.owners(uint16(w.rng.IntN(w.profile.slots))); len(owners) > 0 && w.chance(0.25) {
		return pick(w.rng, owners...).machine
	}
	return pick(w.rng, w.machines...)
}

func (w *world) strike(m *machine) {
	if !w.stormy || w.totals.Faults >= maxFaults || !slices.Contains(w.machines, m) {
		return
	}
	f := pick(w.rng, w.faults...)
	w.logf("FAULT %v at %v", f, m)
	w.totals.Faults++
	f.inject(m)
}

// later schedules the end of a fault, which comes with the healing at the latest.
// The function that it returns ends the fault early.
func (w *world) later(repair func()) func() {
	repair = sync.OnceFunc(repair)
	w.repairs = append(w.repairs, repair)
	w.after(w.between(w.profile.outage/100, w.profile.outage), repair)
	return repair
}

func (w *world) endFaults() {
	for i := 0; i < len(w.repairs); i++ {
		w.repairs[i]()
	}
}

// heal ends all faults, and does what an operator would about lost disks.
func (w *world) heal() {
	w.logf("HEAL")
	w.endFaults()
	for _, m := range w.machines {
		m.clock.frozen = false
		m.boot()
	}
	w.declareLosses()
}

func (m *machine) crash() {
	m.kill(false)
	m.later(m.boot)
}

func (m *machine) losePower() {
	m.powerOff()
	m.later(m.boot)
}

// widely strikes about half of the other machines too, or all of them.
func (m *machine) widely(inject func(*machine)) {
	all := m.chance(0.4)
	for _, other := range m.machines {
		if other == m || all || m.chance(0.5) {
			inject(other)
		}
	}
}

func (m *machine) pause() {
	if p := m.process; p != nil {
		p.paused = true
		m.later(p.resume)
	}
}

func (m *machine) starve() {
	period := m.between(10*time.Millisecond, 200*time.Millisecond)
	m.later(m.throttle(period/time.Duration(2+m.rng.IntN(7)), period))
}

// throttle lets the machine's process run only for a part of each period, as a quota or other programs would.
func (m *machine) throttle(runs, period time.Duration) (end func()) {
	m.quota = quota{runs, period}
	return func() { m.quota = quota{} }
}

// drain is a clean shutdown, which may be cut short.
func (m *machine) drain() {
	if p := m.process; p != nil {
		p.input(p.core.Drain)
		m.later(func() {
			if m.process == p {
				m.crash()
			}
		})
	}
}

// routesWhere lists the routes between different machines that choose picks.
func (w *world) routesWhere(choose func(route) bool) []route {
	var routes []route
	for _, from := range w.machines {
		for _, to := range w.machines {
			if r := (route{from, to}); from != to && choose(r) {
				routes = append(routes, r)
			}
		}
	}
	return routes
}

// divide cuts some machines off from the rest, both ways or only one.
func (w *world) divide(side ...*machine) {
	way := w.rng.IntN(4)
	w.cut(w.routesWhere(func(r route) bool {
		from, to := slices.Contains(side, r.from), slices.Contains(side, r.to)
		return from && !to && way != 0 || to && !from && way != 1
	}))
}

func (w *world) cut(routes []route) {
	w.logf("cut %v", routes)
	w.later(w.net.cut(routes))
}

func (m *machine) isolate() { m.divide(m) }

func (m *machine) partition() { m.divide(m, pick(m.rng, m.machines...), pick(m.rng, m.machines...)) }

func (m *machine) cutSomeRoutes() {
	m.cut(m.routesWhere(func(r route) bool { return (r.from == m || r.to == m) && m.chance(0.4) }))
}

func (m *machine) resetLinks() {
	for _, other := range m.machines {
		if p := m.process; p != nil && p.links[other.id] != nil && m.chance(0.7) {
			m.net.sever(p.links[other.id], 300*time.Millisecond)
		}
	}
}

func (m *machine) slowRoutes() {
	for _, r := range m.routesWhere(func(r route) bool { return (r.from == m || r.to == m) && m.chance(0.6) }) {
		m.net.lag[r] = m.between(5*time.Millisecond, 300*time.Millisecond)
		if m.net.lag[r]%3 == 0 { // A document then takes up to a second.
			m.net.byteCost[r] = m.net.lag[r] / 1200
		}
		m.later(func() { delete(m.net.lag, r); delete(m.net.byteCost, r) })
	}
}

func (m *machine) losePackets() {
	for _, r := range m.routesWhere(func(r route) bool { return (r.from == m || r.to == m) && m.chance(0.8) }) {
		m.net.loss[r] = pick(m.rng, 0.01, 0.05, 0.2)
		m.later(func() { delete(m.net.loss, r) })
	}
}

func (m *machine) congest() {
	m.net.frameCost = m.between(200*time.Microsecond, 10*time.Millisecond)
	m.later(func() { m.net.frameCost = 0 })
}

func (m *machine) stallDisk() {
	if m.stalls == 0 {
		m.stalledSince = m.now
	}
	m.stalls++
	m.later(func() { m.stalls-- })
}

func (m *machine) failDisk() {
	m.file.Fault = fakedisk.FailAfter(m.rng.IntN(6), syscall.EIO)
	m.later(func() {
		m.file.Fault = nil
		m.boot()
	})
}

func (m *machine) fillDisk() {
	if m.process != nil {
		file := m.file
		file.Capacity = max(file.Allocated()-extentSize, 1)
		m.later(func() { file.Capacity = 0 })
	}
}

// fillMemory leaves the node little room or none, also after a restart.
func (m *machine) fillMemory() {
	if m.process != nil {
		full := max(m.process.core.Stats().Memory.Used+pick[int64](m.rng, -1000, 0, 200, 2000), 1)
		m.memory = engine.Memory{Full: full, Brim: full + pick[int64](m.rng, 0, 1000), Cache: 1}
		m.later(func() { m.memory = engine.Memory{} })
	}
}

func (m *machine) jumpClock() {
	if m.profile.wrongClocks && (m.profile.manyWrong || m.wrongOne == nil || m.wrongOne == m) {
		m.wrongOne = m
		m.clock.skew = pick(m.rng, time.Hour, -time.Hour, time.Second, -time.Second)
		m.later(func() { m.clock.skew = 0 })
	}
}

// move changes some of the members, and perhaps how many there are.
func (m *machine) move() {
	m.size = max(m.profile.replicas, m.set.Replicas)
	if m.size+2 <= len(m.ids) && m.chance(0.2) {
		m.size += 2
	}
	share := pick(m.rng, 0, 0.3, 1)
	m.replace(func(id engine.NodeID) bool { return id == m.id || m.chance(share) })
}
