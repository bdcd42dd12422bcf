package cluster

import (
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
)

// After a power cut no node remembers the revisions for load, but the salvaged register has the last.
func TestTheRegisterDoesNotUndoARecoverysRevision(t *testing.T) {
	for _, revisions := range []int{3, 1500} {
		s := newStage(t)
		for range revisions {
			must(t, s.steward.swapMap(t.Context(), func(d *clustermap.Editor) { d.Prefer(7, s.steward.self.ID) }))
			must(t, s.steward.file.Flush())
		}
		s.steward = s.launch("steward", "steward:1", s.steward.copyOfDir())
		newcomer := s.launch("newcomer", "newcomer:1", t.TempDir()).self
		_, err := s.steward.reviseForRecovery([]clustermap.Node{newcomer})
		must(t, err)
		if _, listed := s.stewardsMap().Node(newcomer.ID); !listed {
			t.Errorf("after %d revisions for load, a node that has been given slots is not in the map", revisions)
		}
	}
}
