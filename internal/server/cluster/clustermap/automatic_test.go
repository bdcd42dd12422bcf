package clustermap

import (
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

func TestAMapOfAnEarlierReleaseIsStrictUnlessItChoseOn(t *testing.T) {
	for _, version := range []release.Version{release.V3, release.V4} {
		d := &Editor{Contents: Contents{Format: FormatOf(version)}}
		if d.Automatic() != engine.Strict {
			t.Errorf("version %d has the setting %d", version, d.Automatic())
		}
		if d.AutoResume, d.Strict = true, false; d.Automatic() != engine.BareMajority {
			t.Errorf("version %d has lost its choice", version)
		}
	}
}
