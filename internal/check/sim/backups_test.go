package sim

import (
	"bytes"
	"errors"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/wire"
)

func TestACutHoldsALargeCollectionStill(t *testing.T) {
	tellWith(t, 3, 0, func(p *profile) { p.limits = engine.DefaultLimits() }, func(w *world) {
		rewrite := func(round int) (dump []byte) {
			for i := range 3000 {
				dump = wire.AppendBytes(dump, fmt.Appendf(nil, "%100d%100d", i, round))
			}
			w.write("list", op.Op{Code: op.Restore, Type: op.List, Value: dump})
			return dump
		}
		firstPage := func() op.Op {
			id := w.doIn(0, w.owner(), "", engine.Read, op.Op{Code: op.Get, Shape: op.Floor, Number: op.BeginCut}).Items[0].Int
			return op.Op{Code: op.Get, Shape: op.Dump, Flags: op.HasMin, Token: uint64(id)}
		}
		want, cuts := rewrite(0), make([]struct {
			op.Op
			got []byte
		}, 2) // The first shares the parts, and the second has to copy them.
		for i := range cuts {
			cuts[i].Op = firstPage()
		}
		for round := 1; round == 1 || cuts[0].Min != 0; round++ {
			for i := range cuts {
				page := w.doIn(0, w.owner(), "list", engine.Read, cuts[i].Op).Items
				next, _ := strconv.ParseUint(string(page[0].Text), 10, 64)
				cuts[i].Min, cuts[i].got = int64(next), append(cuts[i].got, page[1].Items[1].Text...)
			}
			rewrite(round)
		}
		if !bytes.Equal(cuts[0].got, want) || !bytes.Equal(cuts[1].got, want) {
			w.failf("%w: the pages are not those of the first state", ErrUnsafe)
		}
		owner := w.owner()
		owner.memory = engine.Memory{Full: 1, Brim: 1}
		w.runFor(time.Second)
		if err := w.tryIn(0, owner, "list", engine.Read, cuts[0].Op).Err(); !errors.Is(err, op.CutEnded) {
			w.failf("a cut keeps the leaves that it has inherited in a full memory: %w", err)
		}
		w.doIn(0, owner, "list", engine.Read, firstPage()) // A full cluster can still be backed up.
		owner.memory = engine.Memory{}
		w.runFor(70 * time.Second)
		w.expectStored(w.follower().core.Stats().Records, w.follower().core.Stats().LiveBytes)
	})
}

// refuseIDsUnder does what the import of a prefix does first.
func (w *world) refuseIDsUnder(prefix string) (applied bool) {
	upTo := epoch.Add(w.now).UnixMilli() + 1
	for try := 0; try < 10 && !applied; try++ {
		w.runFor(50 * time.Millisecond) // The time must surely have come.
		reply := w.write("floor", op.Op{Code: op.RaiseFloor, Millis: upTo, Value: []byte(prefix)})
		applied = reply.Items[0].Int == 1
	}
	return applied
}

func TestTheImportOfAPrefixRefusesOnlyItsOwnOldIDs(t *testing.T) {
	tellWith(t, 5, 0, func(p *profile) { p.window = time.Minute }, func(w *world) {
		old := op.ID{Time: epoch.Add(w.now).UnixMicro(), Form: op.Plain}
		runs := func(name string, o op.Op) bool {
			old.Lane++
			o.ID = old
			return !errors.Is(w.tryIn(0, w.owner(), name, engine.WriteOnce, o).Err(), op.IDExpired)
		}
		expect := func(othersRun bool) {
			if runs("pay:1", addOne) || runs("pay:", addOne) || runs("ride:1", onEach(addOne, "ride:1", "pay:1")) {
				w.failf("%w: an old id runs on a key of the prefix", ErrUnsafe)
			}
			if runs("pay", addOne) != othersRun || runs("ride:1", onEach(addOne, "ride:1", "ride:2")) != othersRun {
				w.failf("other keys' old ids should run: %t", othersRun)
			}
		}
		for range 2 * quorum.MostPrefixHorizons {
			w.refuseIDsUnder("pay:")
		}
		expect(true)
		w.replaceOwner()
		expect(true)
		w.write("removed", addOne)
		w.write("removed", op.Op{Code: op.Delete})
		w.runFor(5 * time.Second)
		for team := range quorum.MostPrefixHorizons {
			expect(true)
			if !w.refuseIDsUnder(fmt.Sprint("team", team)) {
				w.failf("the import of team %d is refused", team)
			}
		}
		w.replaceOwner()
		expect(false)
		if old.Time = epoch.Add(w.now).UnixMicro(); !runs("pay:1", addOne) {
			w.failf("a new id is refused")
		}
	})
}
