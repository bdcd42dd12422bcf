package status

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/release"
)

func TestARollingUpgradeIsAdvisedOnlyFromReleasesThatAllowIt(t *testing.T) {
	d := founded(t, 5).Edit()
	d.Format = clustermap.FormatOf(release.Oldest)
	m, err := d.Finish()
	if err != nil {
		t.Fatal(err)
	}
	for protocol, want := range map[int]string{0: fullStop, 3: upgradeSteps} {
		s := surveyOf(m, m)
		for _, r := range s.Reports {
			r.Protocol = protocol
		}
		s.Reports[1].Protocol, s.Reports[1].NewestProtocol = int(release.Oldest), int(release.Current)
		st := s.Status()
		st.NewestProtocol = 0
		st.NoteOlderRelease()
		if notes := fmt.Sprint(st.Notes); strings.Count(notes, want) != 2 {
			t.Errorf("beside protocol %d: %s", protocol, notes)
		}
	}
}
