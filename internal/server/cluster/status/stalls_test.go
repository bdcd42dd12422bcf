package status

import (
	"fmt"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// rebooted is the survey of a cluster with no owners, in which all nodes that answer have restarted.
func rebooted(m *clustermap.Map, down ...engine.NodeID) Survey {
	s := surveyOf(m, m, down...)
	for id := range s.Reports {
		tally := NewTally(m, id)
		for slot := range share(m, id).All() {
			r := engine.SlotReport{Slot: slot, Stuck: true, OnceTrusted: true}
			for _, member := range m.Members(slot) {
				r.Members = append(r.Members, engine.MemberReport{ID: member, Voter: true})
			}
			tally.Add(&r)
		}
		s.Reports[id] = tally.Report(nil)
	}
	return s
}

func TestResumeIsAdvisedOnlyWhereItIsNeededAndEnough(t *testing.T) {
	m := founded(t, 5)
	expect(t, rebooted(m, 4, 5), false, "after reboots, waiting for n4, n5.", "regrid resume")

	moved := rebooted(m)
	for _, r := range moved.Reports {
		r.Restarted, r.Disowned = r.Disowned, r.Restarted
	}
	expect(t, moved, false, "the data on n1, n2, n3, n4, n5 is a copy", "regrid resume", "regrid recover")

	expect(t, rebooted(m, 5), false, "after reboots, waiting for n5.", "regrid resume")

	doubted := rebooted(m, 5)
	doubted.Reports[1].Disk.Doubt, doubted.Reports[2].Disk.Doubt = "it is torn", "it is torn"
	expect(t, doubted, false, "without the disk of n1, n2, which is in doubt", "may lack saved writes: regrid resume --accept-data-loss", "On n1, n2 it is torn.")

	editor := m.Edit()
	editor.SetAutomatic(engine.FourOfFive)
	m, err := editor.Finish()
	if err != nil {
		t.Fatal(err)
	}
	declared := rebooted(m, 4, 5)
	declared.Lost = []engine.NodeID{4, 5}
	for want, s := range map[string]Survey{
		"giving n5 a few seconds": rebooted(m, 5),
		"waiting for n3, n4, n5.": rebooted(m, 3, 4, 5),
		"just now":                declared,
	} {
		if out := expect(t, s, false, want); strings.Contains(out, "'regrid resume'") || strings.Contains(out, ": regrid resume\n") {
			t.Errorf("resume is advised in:\n%s", out)
		}
	}
}

// The dry run counts their nodes as silent.
func TestStatusAdvisesAResumeBesideHungDisks(t *testing.T) {
	m := founded(t, 5)
	s := rebooted(m)
	s.Reports[4].Disk.CommitSeconds, s.Reports[5].Disk.CommitSeconds = 20, 20
	s.Cases = rescueOf(rebooted(m, 4, 5), s.Stuck()).Cases()
	if problems := fmt.Sprint(s.Status().Problems); !strings.Contains(problems, "run 'regrid resume'") {
		t.Error(problems)
	}
}

// Campaigns take turns, so only some slots have been found stuck.
func TestEverySlotWithoutAnOwnerIsCounted(t *testing.T) {
	s := rebooted(founded(t, 5), 4, 5)
	for _, r := range s.Reports {
		r.Stalled[0].Slots = slotset.Of(0)
	}
	expect(t, s, false, "16384 slots have no owner (0-16383) after reboots")

	s.Cases = rescueOf(s, slotset.Of(0)).Cases()
	if problems := fmt.Sprint(s.Status().Problems); !strings.Contains(problems, "16383 slots have no owner (1-16383) just now") {
		t.Errorf("with one slot explained: %s", problems)
	}
}
