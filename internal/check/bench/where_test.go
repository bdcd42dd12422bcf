//go:build linux

package bench

import (
	"fmt"
	"testing"
	"time"
)

func TestAStretchHasOnlyWhatWasCountedWithinIt(t *testing.T) {
	page := func(commands, quick, all int, seconds float64) string {
		return fmt.Sprintf(`
regrid_commands_total %d
regrid_stage_seconds_bucket{stage="unread",le="0.001024"} %d
regrid_stage_seconds_bucket{stage="unread",le="0.002048"} %d
regrid_stage_seconds_bucket{stage="unread",le="+Inf"} %[3]d
regrid_stage_seconds_sum{stage="unread"} %g
regrid_stage_seconds_count{stage="unread"} %[3]d
`, commands, quick, all, seconds)
	}
	s := newStretch("n1", time.Second, 3*time.Second, page(1000, 0, 500, 9), page(5000, 98, 600, 9.05))
	if unread := s.Stages[0]; s.Commands != 2000 || unread.Mean != 0.5 || unread.P99.String() != "1.54" {
		t.Errorf("got %+v", s)
	}
	if idle := s.Stages[1]; idle != (StageWaits{}) {
		t.Errorf("a stage that nothing has passed has %+v", idle)
	}
}
