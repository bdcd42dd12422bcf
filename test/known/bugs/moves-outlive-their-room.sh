#!/bin/bash
# Expected to fail.
# In the model of package room, a removal fits and is released. Clients then write, so that it does not. It must not fill a node. CONTROL=1 writes first.
. "$(dirname "$0")/../lib.sh"
room=$(realpath "$KNOWN/../../internal/server/cluster/room")
cat >"$W/known_test.go" <<GO
package room

import "testing"

func TestKnown(t *testing.T) {
	w := newWorld(t, "aaaa", Memory, 0.6)
	if w.remove(4); ${CONTROL:-0} == 0 {
		w.look()
	}
	w.sizes = newWorld(t, "aaaa", Memory, 0.78).sizes
	if _, peak := w.settle(); peak > Mark {
		t.Errorf("a node is filled to %.2f", peak)
	}
}
GO
echo "{\"Replace\": {\"$room/known_test.go\": \"$W/known_test.go\"}}" >"$W/overlay"
go test -C "$room" -vet off -overlay "$W/overlay" -run '^TestKnown$' >"$W/out" 2>&1 && exit 0
grep 'is filled to' "$W/out" || broken "$(tail -3 "$W/out")"
exit 1
