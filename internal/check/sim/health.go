package sim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// recoveryTime is how long a healed cluster may take to be whole again.
const recoveryTime = 15 * time.Second

// tenure is one epoch of one slot.
type tenure struct {
	slot  uint16
	epoch uint32
}

// slotView is the part of a slot's report whose changes are worth an ambush.
type slotView struct {
	held, serving, trusted, moving bool
	epoch                          uint32
	members, voters                int
}

// observe checks a node after each step, and may strike when something changed.
func (w *world) observe(p *process) {
	views := make([]slotView, len(p.seen))
	p.core.Report(func(r *engine.SlotReport) {
		view := slotView{held: true, serving: r.Serving, trusted: r.Trusted, moving: r.Moving, epoch: r.Epoch, members: len(r.Members)}
		for _, m := range r.Members {
			if m.Voter {
				view.voters++
			}
		}
		views[r.Slot] = view
	})
	if slices.Equal(views, p.seen) {
		return
	}
	for slot, view := range views {
		if view != p.seen[slot] {
			w.logf("%v slot %d: %+v", p, slot, view)
		}
		if view.serving {
			w.checkSoleOwner(p, tenure{uint16(slot), view.epoch})
		}
		if view.serving && !p.seen[slot].serving && w.stormy && w.chance(w.profile.audits) {
			w.after(0, w.audit)
		}
	}
	p.seen, p.changed = views, w.now
	w.changes++
	if w.stormy && w.chance(w.profile.ambush) {
		w.after(w.between(time.Microsecond, 4*(w.profile.latency+w.profile.syncTime)), func() { w.strike(p.machine) })
	}
}

// checkSoleOwner guards what all else rests on: a ballot names one state.
func (w *world) checkSoleOwner(p *process, t tenure) {
	if other, ok := w.tenures[t]; ok && other != p {
		w.failf("%w: both %v and %v serve epoch %d of slot %d", ErrUnsafe, other, p, t.epoch, t.slot)
	}
	w.tenures[t] = p
}

// ailment says what keeps the cluster from being whole, or returns nil. In a
// whole cluster each slot is served, and held by just the members that the
// placement names. All of them are trusted and caught up, by the owner's account
// and by their own.
func (w *world) ailment() error {
	running := w.running()
	for slot := range w.placement {
		if err := w.slotAilment(uint16(slot), running); err != nil {
			return err
		}
	}
	for _, p := range running {
		if err := w.ownerAilment(p, running); err != nil {
			return err
		}
	}
	return nil
}

var errUnserved = errors.New("a slot is not served")

func (w *world) slotAilment(slot uint16, running []*process) error {
	i := slices.IndexFunc(running, func(p *process) bool { return p.seen[slot].serving })
	if i < 0 {
		return errUnserved
	}
	owner, members := running[i], w.placement[slot]
	want := slotView{held: true, trusted: true, epoch: owner.seen[slot].epoch, members: len(members), voters: len(members)}
	for _, id := range members {
		agrees := func(p *process) bool { want.serving = p == owner; return p.id == id && p.seen[slot] == want }
		if !slices.ContainsFunc(running, agrees) {
			return fmt.Errorf("n%d does not follow the owner of slot %d", id, slot)
		}
	}
	for _, p := range running {
		if p.seen[slot].held && !slices.Contains(members, p.id) {
			return fmt.Errorf("%v has not dropped slot %d", p, slot)
		}
	}
	return nil
}

func (w *world) ownerAilment(owner *process, running []*process) (err error) {
	owner.core.Report(func(r *engine.SlotReport) {
		members := w.placement[r.Slot]
		for _, m := range r.Members {
			// The owner may mean a copy of the member, which has just been taken away.
			named := func(p *process) bool { return p.id == m.ID && p.store.Incarnation() == m.Incarnation }
			if r.Serving && (!m.Trusted || !m.CaughtUp || !slices.Contains(members, m.ID) || !slices.ContainsFunc(running, named)) {
				err = fmt.Errorf("the owner of slot %d reports %+v", r.Slot, m)
			}
		}
	})
	return err
}

func (w *world) awaitHealth() {
	if obstacle := w.runUntilWhole(); obstacle != nil {
		w.stuck(obstacle)
	}
}

// runUntilWhole does not count a congestion or a narrow route as mended while frames still wait in its queue.
func (w *world) runUntilWhole() error {
	obstacle := func() error {
		if w.leapsDue > 0 {
			return errors.New("a leap of time is due")
		}
		return cmp.Or(w.net.undrained(), w.ailment())
	}
	if !w.runUntil(recoveryTime, 10*time.Millisecond, func() bool { return obstacle() == nil }) {
		return obstacle()
	}
	return nil
}

func (w *world) stuck(reason error) {
	var state strings.Builder
	for _, p := range w.running() {
		p.core.Report(func(r *engine.SlotReport) { fmt.Fprintf(&state, "\n\t%v: %+v", p, *r) })
	}
	w.failf("no progress: %w; the placement is %v%s", reason, w.placement, state.String())
}
