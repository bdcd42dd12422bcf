#!/bin/bash
# Expected to fail.
# In the model of package room, twelve nodes join, and each time only some slots are released. No other may move. CONTROL=1 has six join.
. "$(dirname "$0")/../lib.sh"
room=$(realpath "$KNOWN/../../internal/server/cluster/room")
cat >"$W/known_test.go" <<GO
package room

import (
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

func TestKnown(t *testing.T) {
	w := newWorld(t, "aaaa", Memory, 0.6)
	for i := range 12 - 6*${CONTROL:-0} {
		before := w.m
		w.join(engine.NodeID(5+i), 'a')
		var some slotset.Set
		for slot := range uint16(engine.Slots) {
			if !slices.Equal(slices.Sorted(slices.Values(w.m.Members(slot))), slices.Sorted(slices.Values(before.Members(slot)))) {
				t.Fatalf("at change %d, slot %d moves unasked", i+1, slot)
			}
			if int(slot)%13 == i {
				some.Add(slot)
			}
		}
		w.edit(func(d *clustermap.Editor) error { d.Release(some); return nil })
	}
}
GO
echo "{\"Replace\": {\"$room/known_test.go\": \"$W/known_test.go\"}}" >"$W/overlay"
go test -C "$room" -vet off -overlay "$W/overlay" -run '^TestKnown$' >"$W/out" 2>&1 && exit 0
grep 'moves unasked' "$W/out" || broken "$(tail -3 "$W/out")"
exit 1
