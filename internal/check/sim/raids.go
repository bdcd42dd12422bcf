package sim

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/server/engine/link"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/wire"
)

// The losses in the rules of trust have each needed several kinds of fault at once, and one more
// at a certain step of the takeover that followed. Faults that are drawn one by one seldom fall
// so. A raid weakens a slot in several ways, unseats its owner, and waits for a message of the
// takeover. It then strikes before that message arrives, and lets every side go on by itself.

// raidLength is time enough for a takeover that needs the grace or a permit.
const raidLength = 2 * time.Second

// weakenings leave a slot short of trusted members, or with members that disagree.
var weakenings = []fault{
	{"twin", (*machine).replaceByTwin},
	{"twin", (*machine).replaceByTwin},
	{"reboot", (*machine).reboot},
	{"reboot", (*machine).reboot},
	{"wide-reboot", func(m *machine) { m.widely((*machine).reboot) }},
	{"old-disk", func(m *machine) { pick(m.rng, m.revertVolume, m.restoreCopy, m.wipeFile)(); m.boot() }},
	{"missed-write", (*machine).missWrite},
	{"move", (*machine).move},
	{"resume", (*machine).orderResume},
	{"fault", func(m *machine) { m.strike(m) }},
}

// takeoverSteps are the messages at which a raid strikes. Those that decide come up more often.
var takeoverSteps = []msg.Kind{
	msg.KindPrepare, msg.KindPromise, msg.KindSurvey, msg.KindSurveyed, msg.KindList, msg.KindFetched,
	msg.KindRepair, msg.KindRepair, msg.KindSweep, msg.KindSweep, msg.KindAccepted, msg.KindAccept, msg.KindDrop,
}

func (w *world) playRaids() {
	w.stormy = true
	for range w.profile.raids {
		for _, m := range w.machines {
			w.perhapsBackUp(m, 0.3)
		}
		w.raid()
		w.endFaults()
		if w.chance(0.8) {
			w.runUntil(settlingTime, 50*time.Millisecond, func() bool { return w.ailment() == nil })
		}
		w.useKeys()
	}
	w.stormy = false
}

func (w *world) raid() {
	for range 2 + w.rng.IntN(3) {
		f, m := pick(w.rng, weakenings...), w.pickMember()
		w.logf("RAID %v at %v", f, m)
		w.totals.Faults++
		f.inject(m)
	}
	for _, p := range w.owners(0) {
		p.crash()
		p.boot()
	}
	for _, p := range w.running() {
		if p.seen[0].trusted && w.chance(0.5) {
			p.drain() // It would otherwise always be first to campaign.
		}
	}
	step, passing, struck := pick(w.rng, takeoverSteps...), pick(w.rng, 0, 0, 0, 1, 3), false
	w.net.tap = func(e *end, frame []byte) (lost bool) {
		if !struck && (carries(frame, step) || step == msg.KindSweep && carries(frame, msg.KindAdopt)) {
			if passing--; passing < 0 {
				struck = true
				w.after(0, func() { w.strikeBetween(e.owner.machine, e.other.owner.machine) })
			}
		}
		return false
	}
	w.runUntil(raidLength, w.profile.latency, func() bool { return struck || len(w.owners(0)) > 0 })
	w.net.tap = nil
	if struck {
		w.runFor(w.between(200*time.Millisecond, raidLength))
	}
	w.useKeys()
}

// carries reports whether a frame has a message of some kind.
func carries(frame []byte, kind msg.Kind) bool {
	for r := wire.NewReader(frame[min(link.FramePrefix, len(frame)):]); r.Len() > 0; {
		if message := wire.NewReader(r.Bytes()); msg.ReadEnvelope(&message).Kind == kind {
			return true
		}
	}
	return false
}

// strikeBetween hits a frame's route, or one of its ends.
func (w *world) strikeBetween(from, to *machine) {
	if from.unplugged || to.unplugged {
		return
	}
	w.logf("RAID strikes between %v and %v", from, to)
	w.totals.Faults++
	switch m := pick(w.rng, from, to); w.rng.IntN(6) {
	case 0:
		m.reboot()
	case 1:
		pick(w.rng, m.crash, m.pause, m.revertVolume)()
	case 2:
		w.strike(m)
	default:
		w.split(from)
	}
}

// split replaces all partitions by one into two sides. A copy is kept from its original.
func (w *world) split(first *machine) {
	side := []*machine{first}
	for _, m := range w.machines {
		if m.id != first.id && w.chance(0.3) {
			side = append(side, m)
		}
	}
	if twin := w.machines[len(w.machines)-1]; w.twins > 0 && twin.id != first.id {
		side = append(slices.DeleteFunc(side, func(m *machine) bool { return m.id == twin.id }), twin)
	}
	heals := w.isolations
	w.isolations = nil
	w.cut(w.routesWhere(func(r route) bool { return slices.Contains(side, r.from) != slices.Contains(side, r.to) }))
	for _, heal := range heals {
		heal()
	}
}

func (m *machine) reboot() {
	m.powerOff()
	m.boot()
}

// isolateUntilSplit cuts a machine off, so that it can turn up on a side of the next split.
func (m *machine) isolateUntilSplit() {
	routes := m.routesWhere(func(r route) bool { return r.from == m || r.to == m })
	m.logf("cut %v", routes)
	m.isolations = append(m.isolations, m.later(m.net.cut(routes)))
	m.net.timeOut(routes)
}

// replaceByTwin is an operator who takes a machine that is cut off for dead, and starts a copy of its disk.
func (m *machine) replaceByTwin() {
	if m.twins == 0 && m.mayImpair(m, hidden) {
		m.startTwinOn(pick(m.rng, m.file.Clone, m.file.Copy)())
		m.isolateUntilSplit()
	}
}

func (m *machine) missWrite() {
	m.isolateUntilSplit()
	m.useKeys()
}
