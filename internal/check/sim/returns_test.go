package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/wire"
)

// The slot is small at its owner, but the member's catch-up takes hundreds of pages.
func TestAnEmptiedSlotServesWhileItsMajorityNeedsAMemberWithTheOldKeys(t *testing.T) {
	for dies := range 2 {
		tellWith(t, 3, 1, func(p *profile) { p.limits.PageRecords = 8 }, func(w *world) {
			m, names := slices.Clone(w.machines), manyNames(4000)
			w.placeAll(w.running()...)
			w.runFor(3 * time.Second)
			for _, name := range names {
				w.write(name, op.Op{Code: op.Set, Value: []byte("v")})
			}
			m[2].kill(false)
			for _, name := range names {
				w.write(name, op.Op{Code: op.Delete})
			}
			expectEmptied := func(m *machine) {
				w.runFor(time.Minute)
				if records := m.process.core.Stats().Records; records > 8 {
					w.failf("%d records are left", records)
				}
			}
			expectEmptied(m[0])
			m[2].boot()
			w.runFor(200 * time.Millisecond)
			m[dies].kill(false)
			w.expectWithin(700*time.Millisecond, history.OK, w.ask(m[1-dies].process, w.keys[0], increment))
			m[dies].boot()
			expectEmptied(m[2])
		})
	}
}

// Any one node is restarted at some time during the refill.
func TestAMemberReturnsToACollectionThatItCannotHoldTwice(t *testing.T) {
	for seed := range uint64(24) {
		tellSeeded(t, seed+1, 3+2*int(seed%2), 1, func(p *profile) { p.limits.PageBytes = 16 << 10 }, func(w *world) {
			rewrite := func(letter string) {
				for i := range 500 {
					args := words(fmt.Sprint("hset k ", i, " ", strings.Repeat(letter, 1000)))
					o, _ := command.Lookup(args[0]).Parse(args, nil, nil)
					w.doIn(0, w.owner(), "hash", engine.Write, op.Op{Code: op.Multi, Items: wire.AppendBytes(nil, o.Op)})
				}
			}
			rewrite("a")
			away, used := w.follower().machine, w.owner().core.Stats().Memory.Used
			away.kill(false)
			rewrite("b")
			for _, m := range w.machines {
				m.memory = engine.Memory{Full: used * 11 / 8, Brim: used * 12 / 8}
			}
			away.boot()
			for range w.rng.IntN(60) {
				w.expect(history.OK, w.ask(w.owner(), w.keys[0], read))
			}
			victim := pick(w.rng, w.machines...)
			victim.kill(false)
			victim.boot()
			w.runFor(20 * time.Second)
			if now := away.process.core.Stats().Memory.Used; now > used*9/8 || now < used*7/8 {
				w.failf("the member uses %d bytes, and the slot takes %d", now, used)
			}
			w.expect(history.OK, w.ask(away.process, w.keys[0], increment))
		})
	}
}
