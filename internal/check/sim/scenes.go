package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

// A storm strikes at random times, so it seldom hits the few microseconds that
// matter, and its busy clients soon overwrite whatever went wrong. Scenes are
// the opposite. In each, only the machines on stage hear each other, and those
// off it are frozen in the middle of whatever they were doing. A few things
// happen, one at a time, and the scene is often cut after a random number of
// frames. Whoever claims to serve is asked for every key.

func (w *world) playScenes() {
	w.stormy = true
	healLast := func() {}
	for range w.profile.scenes {
		heal := w.setStage()
		healLast()
		healLast = heal
		w.scene()
		for _, p := range w.running() {
			p.setReadsAside()
		}
	}
	healLast()
	w.stormy = false
}

// pickOffStage often takes those who have changed last, so that the others must
// go on without what they know.
func (w *world) pickOffStage() (off []*machine) {
	count := min(w.rng.IntN(len(w.machines)/2+2), len(w.machines))
	if w.chance(0.5) {
		return w.latestChanged()[:count]
	}
	for range count {
		off = append(off, w.pickTarget())
	}
	return off
}

func (w *world) latestChanged() []*machine {
	return slices.SortedStableFunc(slices.Values(w.machines), func(a, b *machine) int { return cmp.Compare(b.changed, a.changed) })
}

// setStage makes a scene's partition, and returns what ends it.
func (w *world) setStage() (heal func()) {
	off := w.pickOffStage()
	w.logf("SCENE without %v", off)
	for _, m := range w.machines {
		m.clock.frozen = w.chance(0.15) || slices.Contains(off, m) && w.chance(0.8)
		w.perhapsBackUp(m, 0.2)
	}
	apart := w.chance(0.5)
	routes := w.routesWhere(func(r route) bool {
		from, to := slices.Contains(off, r.from), slices.Contains(off, r.to)
		return from != to || from && apart
	})
	// A link is left to go silent, or breaks at one end or both.
	notice := pick(w.rng, 0, 0.5, 1, 1)
	for _, r := range routes {
		if p := r.from.process; p != nil && p.links[r.to.id] != nil && w.chance(notice) && (!r.from.clock.frozen || w.chance(0.2)) {
			w.net.abort(p.links[r.to.id])
		}
	}
	return w.net.cut(routes)
}

func (w *world) scene() {
	for beat := 0; w.watch(); beat++ {
		w.audit()
		if beat > 0 && w.chance(0.3) {
			w.runFor(20 * w.profile.latency)
			return
		}
		w.act()
	}
}

// watch lets the nodes work for a while. Some frames after some change of a node's
// standing it may strike, or cut the scene and report false.
func (w *world) watch() bool {
	// Silence is noticed after a fifth of a second, and a move starts within one.
	end := w.now + pick[time.Duration](w.rng, 50, 300, 300)*time.Millisecond
	if w.moving() && w.chance(0.5) {
		end += time.Second
	}
	if !w.chance(w.profile.cuts) {
		w.runFor(end - w.now)
		return true
	}
	changes := w.changes + pick(w.rng, 0, 1, w.rng.IntN(6), w.rng.IntN(20))
	w.runWhile(end-w.now, func() bool { return w.changes < changes })
	frames := w.net.delivered + w.rng.IntN(pick(w.rng, 1, 4, 12, 30))
	w.runWhile(end-w.now, func() bool { return w.net.delivered < frames })
	if w.now < end && w.chance(0.4) {
		w.strike(w.latestChanged()[0])
		return w.watch()
	}
	return w.now >= end
}

func (w *world) moving() bool {
	return slices.ContainsFunc(w.running(), func(p *process) bool {
		return slices.ContainsFunc(p.seen, func(v slotView) bool { return v.moving })
	})
}

func (w *world) act() {
	switch n := w.rng.IntN(10); {
	case n < 5:
		for range 1 + w.rng.IntN(2) {
			w.writeSomething()
		}
		if w.chance(0.3) {
			w.after(w.between(w.profile.batching, w.profile.syncTime+w.profile.latency), w.audit)
		}
	case n < 7 && w.profile.deletes > 0:
		w.age()
	default:
		w.strike(w.pickTarget())
	}
}

func (w *world) writeSomething() {
	c, k := pick(w.rng, w.clients...), pick(w.rng, w.keys...)
	to := w.pickTarget().process
	if owners := w.owners(k.slot); len(owners) > 0 && w.chance(0.7) {
		to = pick(w.rng, owners...)
	}
	if to == nil {
		return
	}
	c.connect(to)
	if old := c.pickRepeat(); old != nil {
		c.send(old, c.chance(0.3))
	}
	c.send(c.newOperation(k, k.draw(w, 0)), false)
}

// age moves the monotonic clocks on, so that owners collect what is deleted.
func (w *world) age() {
	w.logf("time leaps")
	for i := range 3 {
		w.leapsDue++
		w.after(time.Duration(i)*70*time.Millisecond, func() {
			w.leapsDue--
			for _, p := range w.running() {
				if !p.clock.frozen {
					p.mono += 2 * time.Second
				}
			}
		})
	}
}

// audit reads each key at every node that claims to serve it.
func (w *world) audit() {
	for _, k := range w.keys {
		w.auditKey(k)
	}
}

func (w *world) auditKey(k *key) {
	for _, p := range w.owners(k.slot) {
		if k.inFlight >= maxInFlight {
			if w.profile.scenes == 0 {
				return
			}
			p.setReadsAside()
		}
		c := &client{world: w}
		c.connect(p)
		c.send(c.newOperation(k, history.Command{Kind: history.Get}), false)
	}
}

// setReadsAside keeps the reads that pile up at a frozen node out of the history,
// where each would double the search. Their answers are checked a few at a time.
func (p *process) setReadsAside() {
	for _, a := range p.attempts {
		a.setAside = a.Kind == history.Get
	}
}

func (w *world) owners(slot uint16) []*process {
	return slices.DeleteFunc(w.running(), func(p *process) bool { return !p.seen[slot].serving })
}
