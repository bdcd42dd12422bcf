package cluster

import (
	"os"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestADiskThatTakesNothingHoldsUpASalvageButNoResume(t *testing.T) {
	s := newStage(t)
	must(t, os.RemoveAll(s.steward.dir))
	for kind, allowed := range map[engine.PermitKind]bool{engine.Resume: true, engine.Salvage: false} {
		_, err := s.steward.allow(t.Context(), allowance{Map: s.stewardsMap(), Lost: []engine.NodeID{7}, Permits: []engine.Permit{{Kind: kind}}})
		if (err == nil) != allowed {
			t.Errorf("a permit of kind %d gives %v", kind, err)
		}
	}
}
