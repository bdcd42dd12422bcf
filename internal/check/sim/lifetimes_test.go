package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// Random runs have terms too short to outlast several faults, and do not look for late ends. These do both.

const lifetimeSeeds = 16

// lifetimes are leases and expiries that several owners have set, each with its true end.
type lifetimes struct {
	*world
	locks map[string]*lifetime
	skew  time.Duration
	// cuts says that all machines may lose power together, and outages is for how long they have.
	cuts    bool
	outages time.Duration
}

type lifetime struct {
	end time.Duration
	// token is zero for an expiry.
	token uint64
}

func TestLocksKeepTheirEndsThroughRandomFaults(t *testing.T) {
	for seed := range uint64(lifetimeSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			tellSeeded(t, seed, 6, 0, replicas(3), func(w *world) {
				l := &lifetimes{world: w, locks: map[string]*lifetime{}, cuts: seed%2 == 1}
				for i := range 8 {
					l.take(fmt.Sprint("lock", i))
					l.write()
					l.strike()
					w.awaitHealth()
					w.runFor(3 * time.Second)
				}
				l.expectEnds()
			})
		})
	}
}

// take gives each lock an end of its own, after all faults.
func (l *lifetimes) take(name string) {
	lock := &lifetime{end: 3*time.Minute + time.Duration(len(l.locks))*time.Minute/2}
	o := op.Op{Code: op.Set, Expiry: op.ExpireIn, Millis: (lock.end - l.now).Milliseconds()}
	if l.chance(0.5) {
		o = op.Op{Code: op.Acquire, Shape: op.Verdict, Millis: o.Millis * 100 / 101}
	}
	if reply := l.doIn(0, l.owner(), name, engine.Write, o); o.Code == op.Acquire {
		lock.token = uint64(reply.Items[1].Int)
	}
	l.locks[name] = lock
}

// write changes some lock, but not its end. An overdue one refuses.
func (l *lifetimes) write() {
	name := pick(l.rng, slices.Sorted(maps.Keys(l.locks))...)
	o := op.Op{Code: op.Patch, Flags: op.AtEnd, Value: []byte("s")}
	if token := l.locks[name].token; token != 0 {
		o = op.Op{Code: op.Renew, Token: token, Millis: 1000}
	}
	l.tryIn(0, l.owner(), name, engine.Write, o)
}

func (l *lifetimes) strike() {
	member := l.find(func(p *process) bool { return p != l.owner() && slices.Contains(l.placement[0], p.id) })
	switch some := pick(l.rng, l.owner(), member); l.rng.IntN(7) {
	case 0:
		l.interrupt(kill, l.machines...)
	case 1:
		l.interrupt((*machine).powerOff, some.machine)
	case 2:
		l.replace(func(engine.NodeID) bool { return true })
	case 3:
		some.paused = true
		l.runFor(l.between(100*time.Millisecond, 3*time.Second))
		some.resume()
	case 4:
		if l.skew += time.Hour; !l.cuts { // After a step back, nothing could tell an outage.
			l.skew *= -1
		}
		l.setClocks(l.skew)
	default:
		if l.cuts {
			l.outages += 4 * time.Second // with the time since the last commit
			l.interrupt((*machine).powerOff, l.machines...)
		} else {
			l.rebootBeside(some, 2*time.Second)
			some.resume()
		}
	}
}

func (l *lifetimes) expectEnds() {
	for _, name := range slices.SortedFunc(maps.Keys(l.locks), func(a, b string) int { return cmp.Compare(l.locks[a].end, l.locks[b].end) }) {
		lock := l.locks[name]
		if l.now > lock.end-time.Second {
			l.failf("the faults have outlasted %s", name)
		}
		expect := func(offset time.Duration, held, mayRefuse bool) {
			l.runFor(lock.end + offset - l.now)
			reply := l.tryIn(0, l.owner(), name, engine.Read, versionedGet)
			if refused := isOverdue(reply); refused && !mayRefuse || !refused && held != (reply.Items[0].Int != 0) {
				l.failf("%w: %v from the end of %s, %+v, the reply is %v", ErrUnsafe, offset, name, lock, reply)
			}
		}
		inDoubt := lock.token == 0 && l.outages > 0 && l.skew != 0
		expect(-100*time.Millisecond, true, inDoubt)
		if lock.token == 0 {
			expect(1100*time.Millisecond, false, inDoubt)
		}
		expect(1200*time.Millisecond+l.outages, false, false)
	}
}
