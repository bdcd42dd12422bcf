package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

func withoutIDs(p *profile) { p.withoutID = 1 }

// The owner fails in every way, at every stage of three pipelined writes. One of the two
// forwarders becomes its successor.
func TestForwardedWritesWithoutIDsRideOutAFailover(t *testing.T) {
	for _, fail := range []func(*machine){kill, (*machine).powerOff, (*machine).pause} {
		for after := time.Duration(0); after < 6*oneWay; after += oneWay / 2 {
			for forwarder := range 2 {
				tellWith(t, 3, 1, withoutIDs, func(w *world) {
					owner := w.owner()
					w.after(after, func() { fail(owner.machine) })
					w.addThrice(slices.DeleteFunc(w.running(), func(p *process) bool { return p == owner })[forwarder])
					w.runFor(time.Second)
				})
			}
		}
	}
}

func (w *world) addThrice(to *process) {
	c := &client{world: w}
	c.connect(to)
	var attempts []*attempt
	for range 3 {
		attempts = append(attempts, c.send(c.newOperation(w.keys[0], increment), false))
		w.runFor(oneWay / 2)
	}
	w.awaitAnswers()
	for i, a := range attempts {
		if a.number != 0 || a.record.Outcome != history.OK || a.record.Seen != int64(i+1) {
			w.failf("%w: write %d: %v", ErrUnsafe, i+1, a.record)
		}
	}
}

// A node that has no link to the owner forwards in its first frame, before it can have heard that there is no room.
func TestADeleteIsNotRefusedForItsLentID(t *testing.T) {
	for name, fill := range map[string]func(*machine){
		"memory": func(m *machine) { m.memory = engine.Memory{Full: 1, Brim: 1 << 30} },
		"disks":  func(m *machine) { m.capacity = 20_000 },
	} {
		t.Run(name, func(t *testing.T) {
			tellWith(t, 5, 0, func(p *profile) { p.replicas, p.limits.Mesh = 3, 1 }, func(w *world) {
				stranger := w.strangers()[0]
				w.doIn(0, stranger, "ballast", engine.Write, op.Op{Code: op.Set, Value: make([]byte, 10_000)})
				for lane := range uint64(20) {
					w.doIn(0, w.owner(), "small", engine.WriteOnce, op.Op{Code: op.Add, Number: 1, ID: op.ID{Lane: lane + 1, Time: epoch.Add(w.now).UnixMicro()}})
				}
				w.runFor(30 * time.Second)
				for _, p := range w.running() {
					if p.seen[0].held {
						fill(p.machine)
					}
				}
				w.runFor(time.Second)
				w.doIn(0, stranger, "small", engine.Write, op.Op{Code: op.Delete})
				w.expectValues(`[""]`, "small")
			})
		})
	}
}
