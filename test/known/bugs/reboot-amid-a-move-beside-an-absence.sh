#!/bin/bash
# Expected to fail.
# In the model of package paxos, two of five members are noted as away, and a move replaces one of the others. Its owner reboots
# at each step in turn. CONTROL=1 has the move replace the two instead.
. "$(dirname "$0")/../lib.sh"
paxos=$(realpath "$KNOWN/../../internal/server/paxos")
cat >"$W/known_test.go" <<GO
package paxos

import (
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

func TestKnown(t *testing.T) {
	wanted := [][]quorum.NodeID{{1, 2, 6, 4, 5}, {1, 2, 3, 6, 7}}[${CONTROL:-0}]
	for last := range 100 {
		messages := 0
		c := rebootAmidAMove(t, wanted, 1, func(*node) bool { messages++; return messages > last })
		c.expect(c.campaign(2), "after %d messages, the slot is down", last)
	}
}
GO
echo "{\"Replace\": {\"$paxos/known_test.go\": \"$W/known_test.go\"}}" >"$W/overlay"
go test -C "$paxos" -vet off -overlay "$W/overlay" -run '^TestKnown$' >"$W/out" 2>&1 && exit 0
grep 'is down' "$W/out" || broken "$(tail -3 "$W/out")"
exit 1
