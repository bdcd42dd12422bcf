package timing

import (
	"testing"
	"time"
)

func TestNodesAtRestTickTogether(t *testing.T) {
	nextTick := func(wall time.Time) time.Time {
		var c Clock
		c.Advance(time.Hour, wall)
		c.PlanIdleTick()
		return wall.Add(c.NextTick - c.Awake)
	}
	beat := time.Unix(1_800_000_000, 0)
	if a, b := nextTick(beat.Add(3*time.Millisecond)), nextTick(beat.Add(31*time.Millisecond)); !a.Equal(b) {
		t.Errorf("their ticks are %v apart", b.Sub(a))
	}
}
