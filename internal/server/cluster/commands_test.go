package cluster

import (
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/status"
)

// The stage's cores never get round to a report.
func TestOnlyANodeThatCannotBeReachedIsDown(t *testing.T) {
	s := newStage(t)
	busy := s.start("busy", "busy:1", t.TempDir())
	must(t, busy.try())
	s.expectHolder(busy)
	for _, want := range []string{status.Slow, status.Down} {
		s.setReachable(busy, want == status.Slow, s.steward)
		st, err := s.steward.Status(t.Context())
		must(t, err)
		if line := st.Nodes[0]; line.Name != "busy" || line.State != want {
			t.Errorf("%s is %s, not %s", line.Name, line.State, want)
		}
	}
}
