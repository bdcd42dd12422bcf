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
	{"drain", (*machine).drain},
	{"isolation", (*machine).isolate},
	{"partition", (*machine).partition},
	{"partial-cut", (*machine).cutSomeRoutes},
	{"link-reset", (*machine).resetLinks},
	{"slow-routes", (*machine).slowRoutes},
	{"congestion", (*machine).congest},
	{"old-disk", (*machine).restoreBackup},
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
}

// maxFaults keeps ambushes, which cause further ambushes, from taking over.
const maxFaults = 80

func (w *world) breakThings() {
	if !w.stormy {
		return
	}
	w.after(w.between(w.profile.faultGap/30, 4*w.profile.faultGap), w.breakThings)
	w.backUp(pick(w.rng, w.machines...), 0.4)
	w.strike(w.pickTarget())
}

func (w *world) backUp(m *machine, chance float64) {
	if w.chance(chance) {
		m.backups = append(m.backups, m.file.Clone())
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
func (w *world) later(repair func()) {
	repair = sync.OnceFunc(repair)
	w.repairs = append(w.repairs, repair)
	w.after(w.between(w.profile.outage/100, w.profile.outage), repair)
}

// heal ends all faults, and does what an operator would about lost disks.
func (w *world) heal() {
	w.logf("HEAL")
	for i := 0; i < len(w.repairs); i++ {
		w.repairs[i]()
	}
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
		m.later(func() { delete(m.net.lag, r) })
	}
}

func (m *machine) congest() {
	m.net.frameCost = m.between(200*time.Microsecond, 10*time.Millisecond)
	m.later(func() { m.net.frameCost = 0 })
}

// stop ends the process, with or without its machine.
func (m *machine) stop() {
	if m.chance(0.5) {
		m.crash()
	} else {
		m.losePower()
	}
}

func (m *machine) restoreBackup() {
	if m.mayImpair(m) {
		m.stop()
		m.file = pick(m.rng, m.backups...).Clone()
	}
}

func (m *machine) damageDisk() {
	if !m.mayImpair(m) {
		return
	}
	m.stop()
	m.file = m.file.Clone()
	size, _ := m.file.Size()
	if size == 0 || m.chance(0.3) {
		_ = m.file.Truncate(m.rng.Int64N(size/extentSize+1) * extentSize) // a clone has no fault
		return
	}
	for range 1 + m.rng.IntN(20) {
		m.file.Flip(m.rng.Int64N(size)&^0xf00, 1<<m.rng.IntN(8)) // commits start their blocks
	}
}

// replaceDisk gives the machine a new node, which takes the old one's places.
func (m *machine) replaceDisk() {
	if len(m.machines) > m.profile.nodes || !m.mayImpair(m) {
		return
	}
	m.stop()
	m.gone = append(m.gone, m.id)
	m.ids = slices.DeleteFunc(m.ids, m.isGone)
	m.id, m.file, m.backups = m.newID(), &fakedisk.File{}, []*fakedisk.File{{}}
	m.name = nodeName(m.id)
	m.later(func() { m.replace(m.isGone) })
	if m.chance(0.5) {
		m.later(m.declareLosses)
	}
}

// startTwin runs a copy of the disk on another machine, until one of them is
// taken away.
func (m *machine) startTwin() {
	if len(m.machines) > m.profile.nodes || !m.mayImpair(m) {
		return
	}
	twin := m.addMachine(m.id, pick(m.rng, m.file, pick(m.rng, m.backups...)).Clone())
	twin.name = m.name + "'"
	twin.boot()
	m.later(func() {
		loser := pick(m.rng, twin, twin, m)
		loser.kill(false)
		loser.scrapped = true
		m.machines = slices.DeleteFunc(m.machines, func(other *machine) bool { return other == loser })
	})
}

func (m *machine) stallDisk() {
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
	if file := m.file; m.process != nil {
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
	if m.profile.wrongClocks {
		m.clock.skew = pick(m.rng, time.Hour, -time.Hour, time.Second, -time.Second)
		m.later(func() { m.clock.skew = 0 })
	}
}

// move changes some of the members, and perhaps how many there are.
func (m *machine) move() {
	m.size = m.profile.replicas
	if m.size+2 <= len(m.ids) && m.chance(0.2) {
		m.size += 2
	}
	share := pick(m.rng, 0, 0.3, 1)
	m.replace(func(id engine.NodeID) bool { return id == m.id || m.chance(share) })
}
