package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

// Replies come in order, so each refusal's wait is also that of the sound keys behind it. Requests here
// are so far apart that each meets a new search, as it would among thousands of slots.
func TestAStrangerSoonRefusesASlotThatIsDown(t *testing.T) {
	for name, fault := range map[string]func(w *world, members []*machine){
		"dead": func(w *world, members []*machine) { w.kill(members[:3]...) },
		"hung": func(w *world, members []*machine) {
			for _, m := range members[:3] {
				m.stallDisk()
			}
			w.ask(members[4].process, w.keys[0], increment)
		},
		"rebooted": func(w *world, members []*machine) {
			for _, m := range members {
				m.powerOff()
			}
			w.boot(members[1:]...)
		},
	} {
		for _, nodes := range []int{9, 70} {
			t.Run(fmt.Sprint(name, " among ", nodes), func(t *testing.T) {
				tellWith(t, nodes, 1, func(p *profile) { p.replicas, p.slots = 5, nodes }, func(w *world) {
					w.setRoundTrip(time.Millisecond)
					strangers := w.strangers()[:4]
					fault(w, slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool { return !m.process.seen[0].held }))
					w.readEvery(400*time.Millisecond, 4*time.Second, strangers...)
					w.expectWithin(10*time.Millisecond, history.Refused, w.readEvery(400*time.Millisecond, 4*time.Second, strangers...)...)
				})
			})
		}
	}
}

func TestAnIdleSlotOnHungDisksRefusesWritesAtOnceAndGoesOnReading(t *testing.T) {
	tellWith(t, 3, 0, func(p *profile) { p.slots = 30 }, func(w *world) {
		w.setRoundTrip(time.Millisecond)
		w.addKeys(w.profile.slots)
		sound := w.machines[0].process
		owned := slices.DeleteFunc(slices.Clone(w.keys), func(k *key) bool { return !sound.seen[k.slot].serving })
		w.machines[1].stallDisk()
		w.machines[2].stallDisk()
		w.ask(sound, owned[0], increment) // Only a commit shows that they hang.
		w.runFor(3 * time.Second)
		w.expectWithin(10*time.Millisecond, history.Refused, w.ask(sound, owned[1], increment))
		w.runFor(2 * time.Second)
		w.expect(history.OK, w.ask(sound, owned[1], read))
	})
}
