package rebalance

import (
	"testing"

	"github.com/regrid/regrid/internal/keyslot"
)

func TestSlotsTakeTurns(t *testing.T) {
	var q slotQueue
	for _, id := range []uint16{keyslot.Count - 1, 64, 63, 64} {
		q.Add(id)
	}
	for _, want := range []uint16{63, 64, keyslot.Count - 1, 63} {
		if got := q.take(); got != want || q.Len() != 2 {
			t.Fatalf("took %d, want %d, leaving %d", got, want, q.Len())
		}
		q.Add(want)
	}
}
