package sim

import (
	"bytes"
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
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
		want, cuts := rewrite(0), make([]struct {
			op.Op
			got []byte
		}, 2) // The first shares the parts, and the second has to copy them.
		for i := range cuts {
			id := w.doIn(0, w.owner(), "", engine.Read, op.Op{Code: op.Get, Shape: op.Floor, Number: op.BeginCut}).Items[0].Int
			cuts[i].Op = op.Op{Code: op.Get, Shape: op.Dump, Flags: op.HasMin, Token: uint64(id)}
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
		w.runFor(70 * time.Second)
		w.expectStored(w.follower().core.Stats().Records, w.follower().core.Stats().LiveBytes)
	})
}
