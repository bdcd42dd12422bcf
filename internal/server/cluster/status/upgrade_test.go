package status

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/release"
)

func TestARollingUpgradeIsAdvisedOnlyFromReleasesThatAllowIt(t *testing.T) {
	for version, want := range map[release.Version]string{release.V3: fullStop, release.V5: fullStop, release.V6: fullStop, release.V7: upgradeSteps} {
		d := founded(t, 5).Edit()
		d.Format = clustermap.FormatOf(version)
		m, err := d.Finish()
		if err != nil {
			t.Fatal(err)
		}
		s := surveyOf(m, m)
		for _, r := range s.Reports {
			r.Protocol, r.NewestProtocol = int(version), int(release.V7)
		}
		s.Reports[1].Protocol, s.Reports[1].NewestProtocol = int(release.Oldest), int(release.Current)
		st := s.Status()
		st.NewestProtocol = int(release.V7)
		st.NoteOlderRelease()
		if said := fmt.Sprint(st.Problems, st.Notes); strings.Count(said, want) != 2 || st.Healthy != (version == release.V7) {
			t.Errorf("at version %d: %s", version, said)
		}
	}
}
