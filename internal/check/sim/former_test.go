package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// holders returns the machines that the placement names for the first slot, and the rest.
func (w *world) holders() (members, others []*machine) {
	for _, m := range w.machines {
		if slices.Contains(w.placement[0], m.id) {
			members = append(members, m)
		} else {
			others = append(others, m)
		}
	}
	return members, others
}

func (w *world) moveTo(members ...*machine) {
	w.placement = placement{nil}
	for _, m := range members {
		w.placement[0] = append(w.placement[0], m.id)
	}
	w.spread()
	w.awaitHealth()
}

// A slot moves on while a minority of its members is off. Another minority later loses its
// disks. Then the absent return, and the last of the first members has an old disk. By the
// header that those know, every member is accounted for. The real ones are out of their reach.
func TestFormerMembersDoNotFoundASlotAgain(t *testing.T) {
	for _, copies := range []int{3, 5} {
		for _, ruin := range []func(*machine){
			func(m *machine) { m.giveNewDisk(); m.declareLosses() },
			func(m *machine) { m.file = &fakedisk.File{} },
		} {
			tellWith(t, 2*copies, 1, func(p *profile) { p.replicas, p.automatic = copies, engine.FourOfFive }, func(w *world) {
				first, second := w.holders()
				absent, ruined, reverted := first[:copies/2], first[copies/2:copies-1], first[copies-1]
				snapshot := reverted.file.Clone()
				for _, m := range absent {
					m.powerOff()
				}
				w.moveTo(second...)
				for _, m := range ruined {
					m.powerOff()
					ruin(m)
				}
				w.expect(history.OK, w.ask(w.owner(), w.keys[0], increment))

				reverted.powerOff()
				reverted.file = snapshot
				w.cut(w.routesWhere(func(r route) bool { return slices.Contains(first, r.from) != slices.Contains(first, r.to) }))
				for _, m := range first {
					m.boot()
				}
				w.runFor(3 * grace)
				w.ask(reverted.process, w.keys[0], read)
				w.awaitAnswers()
			})
		}
	}
}

// One member is away while the slot moves on, and returns once all but one of the new members
// are lost. Each of the two then holds a header that has lost its majority.
func TestRecoveryPrefersTheSurvivorToAFormerMember(t *testing.T) {
	for _, copies := range []int{3, 5} {
		tellWith(t, copies+1, 1, replicas(copies), func(w *world) {
			first, others := w.holders()
			former, doomed, survivor := first[0], first[1:], others[0]
			former.powerOff()
			w.moveTo(append(others, doomed...)...)
			w.expect(history.OK, w.ask(survivor.process, w.keys[0], increment))
			w.runFor(time.Second)
			for _, m := range doomed {
				m.powerOff()
				m.giveNewDisk()
			}
			w.overwhelmed, w.profile.latency = true, oneWay/2
			w.followTheManual()
		})
	}
}

// A member returns after its slot has moved on, and its fellows have forgotten where to. Only the
// placement's nodes can tell it, and it must still be in touch with them when its turn comes to ask.
// Hasty suspicion keeps putting that turn off.
func TestAFormerMemberAmongEmptyFellowsDropsItsSlot(t *testing.T) {
	lags := []time.Duration{50 * time.Microsecond, 60 * time.Millisecond, 110 * time.Millisecond}
	for play := range 8 * len(lags) { // Whether its turn falls outside a link's life depends on the seed.
		seed, lag := uint64(1+play/len(lags)), lags[play%len(lags)]
		tellSeeded(t, seed, 10, 1, func(p *profile) { p.replicas, p.limits.Suspicion = 5, 5*time.Millisecond }, func(w *world) {
			first, second := w.holders()
			first[0].powerOff()
			w.moveTo(second...)
			for _, m := range first[1:] {
				m.powerOff()
				m.file = &fakedisk.File{}
			}
			for _, r := range w.routesWhere(func(route) bool { return true }) {
				w.net.lag[r] = lag
			}
			for _, m := range first {
				m.boot()
			}
			w.awaitHealth()
		})
	}
}
