#!/bin/bash
# Expected to fail.
# In the simulator, memories are full, and one of 100 nodes reaches an owner through a relay. The owner loses power while that
# tunnel is idle, and comes back. Half a minute later the node gets a write without an id. CONTROL=1 leaves them room.
. "$(dirname "$0")/../lib.sh"
sim=$(realpath "$KNOWN/../../internal/check/sim")
cat >"$W/known_test.go" <<GO
package sim

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/server/engine"
)

func TestKnown(t *testing.T) {
	tellWith(t, 100, 1, func(p *profile) { replicas(5)(p); withoutIDs(p) }, func(w *world) {
		owner := w.owner()
		if ${CONTROL:-0} == 0 {
			full := engine.Memory{Full: owner.core.Stats().Memory.Used, Brim: 1 << 30, Cache: 1}
			defer w.setAll(func(m *machine) { m.memory = full }, func(m *machine) { m.memory = engine.Memory{} })()
		}
		w.runFor(3 * time.Second)
		w.askThroughAll(read)
		w.runFor(5 * time.Second)
		far := w.find(func(p *process) bool { return !p.seen[0].held && p.links[owner.id] == nil })
		owner.losePower()
		w.runFor(30 * time.Second)
		a := w.ask(far, w.keys[0], history.Command{Kind: history.Del})
		if w.awaitAnswers(); a.record.Outcome != history.OK {
			t.Errorf("the delete got %v", a.record.Outcome)
		}
	})
}
GO
echo "{\"Replace\": {\"$sim/known_test.go\": \"$W/known_test.go\"}}" >"$W/overlay"
go test -C "$sim" -vet off -overlay "$W/overlay" -run '^TestKnown$' >"$W/out" 2>&1 && exit 0
grep 'delete got' "$W/out" || broken "$(tail -3 "$W/out")"
exit 1
