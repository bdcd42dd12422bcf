package status

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// unreached is a survey in which n2 answers, but no owner reaches it.
func unreached(m *clustermap.Map) Survey {
	s := surveyOf(m, m, 2)
	s.Reports[2] = &Report{Revision: m.Revision(), Held: slotset.Set{}.Complement()}
	return s
}

func TestTheNetworkIsBlamedOnlyWhenNothingElseExplains(t *testing.T) {
	m := founded(t, 5)
	expect(t, unreached(m), false, "Some owners cannot reach n2", "network")
	for want, spoil := range map[string]func(*Report){
		"Mismatch of versions: peer protocol 3 on n2, and an older one on n1, n3, n4, n5.": func(r *Report) { r.Protocol = 3 },
		"The disk is full on n2.":            func(r *Report) { r.Disk.Full = true },
		"The disk is slow or stalled on n2.": func(r *Report) { r.Disk.CommitSeconds = 0.3 },
	} {
		s := unreached(m)
		spoil(s.Reports[2])
		s.Reports[1].Serving = slotset.Set{}
		if out := expect(t, s, false, want, "no owner"); strings.Contains(out, "network") {
			t.Errorf("the network is blamed in:\n%s", out)
		}
	}
}

func TestSplitClocksAreAProblem(t *testing.T) {
	m := founded(t, 5)
	s := surveyOf(m, m)
	s.Reports[2].ClocksSplit = true
	expect(t, s, false, "No majority of the clocks agrees, as seen from n2.")
}

func TestDisksThatAreAllSlowAreBlamed(t *testing.T) {
	m := founded(t, 5)
	withCommits := func(seconds ...float64) Survey {
		s := surveyOf(m, m)
		for i, took := range seconds {
			s.Reports[engine.NodeID(i+1)].Disk.CommitSeconds = took
		}
		return s
	}
	expect(t, withCommits(0.3, 0.3, 0.3, 0.3, 0.3), true)
	expect(t, withCommits(0.8, 0.8), true)
	expect(t, withCommits(0.8, 0.8, 0.8), false, "16384 too slow for writes", "slow or stalled on n1, n2, n3.", "16384 slots have too few disks")
	s := withCommits(0.3, 0.3, 0.3, 0.3, 0.3)
	s.Reports[1].Serving = slotset.Set{}
	if out := expect(t, s, false, "slow or stalled on n1, n2, n3, n4, n5.", "no owner"); strings.Contains(out, "network") {
		t.Errorf("the network is blamed in:\n%s", out)
	}
}

func TestADiskIsNotedBeforeItHurts(t *testing.T) {
	m := founded(t, 5)
	s := surveyOf(m, m)
	s.Reports[1].Disk = Disk{Bytes: 79, FreeBytes: 21, CommitSeconds: 0.05}
	s.Reports[2].Disk = Disk{Bytes: 81, FreeBytes: 19}
	s.Reports[3].Disk = Disk{SetAside: 1}
	expect(t, s, true, "over 80% of the room that it can get on n2.", "set aside on n3.")
	s.Reports[3].Disk.Old = "the data file was damaged"
	expect(t, s, false, "On n3 the data file was damaged.")
}

func TestHoldsIsKnownWithoutOwners(t *testing.T) {
	m := founded(t, 5)
	for _, n := range surveyOf(m, m, 1, 2, 3).Status().Nodes {
		if n.Holds != engine.Slots {
			t.Errorf("%s holds %d", n.Name, n.Holds)
		}
	}
}

func TestThreeCopiesOfFiveAreNotCalledHealthy(t *testing.T) {
	editor := founded(t, 5).Edit()
	for _, id := range []engine.NodeID{4, 5} {
		if err := editor.Remove(id, true); err != nil {
			t.Fatal(err)
		}
	}
	m := released(t, finished(t, editor))
	if out := expect(t, surveyOf(m, m), true, "3 copies of 5, and survives the loss of one node"); strings.Contains(out, "Healthy") {
		t.Error(out)
	}
}

func TestTheNextNodeMayGoOnlyWhenItCanBeSpared(t *testing.T) {
	m := founded(t, 5)
	editor := m.Edit()
	successor := node(6)
	successor.Name = "n1"
	if err := editor.Join(successor, node(1)); err != nil {
		t.Fatal(err)
	}
	replaced, err := editor.Finish()
	if err != nil {
		t.Fatal(err)
	}
	for want, c := range map[string]struct {
		survey Survey
		node   engine.NodeID
	}{
		"<nil>":                 {surveyOf(m, m, 5), 1},
		"a bare majority":       {surveyOf(m, m, 4, 5), 1},
		"without an owner":      {surveyOf(m, m, 3, 4, 5), 1},
		"16384 slots are still": {surveyOf(m, replaced, 1), 6},
		"catching up":           {unreached(m), 2},
		"moving":                {surveyOf(m, replaced, 1), 2},
	} {
		if got := fmt.Sprint(c.survey.NextMayGo(c.node)); !strings.Contains(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
