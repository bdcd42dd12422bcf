package execute

import (
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/limit"
)

func TestAShardSeesAnothersReservationWithinTheStep(t *testing.T) {
	limits := limit.Default().Divided(4)
	parts := Parts{Limits: &limits, Reservations: new(Reservations)}
	first, second := New(parts), New(parts)
	first.Window, second.Window = op.MaxValue/2, op.MaxValue/2
	if first.settle(op.MaxValue); !second.windowFull() {
		t.Error("the second shard may run a costly operation beside that of the first")
	}
	first.rounds.waitingBytes = op.MaxValue
	if first.settle(0); !second.windowFull() {
		t.Error("the reservation has ended before the value has its majority")
	}
	first.Window = 1 << 30
	if first.settle(0); second.windowFull() {
		t.Error("the reservation has outlasted the need for any")
	}
}
