package status

import (
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// header has a letter for each member: v votes, l learns, and b and a vote only before and after
// a move. A capital is a member that is sound.
func header(letters string) *engine.SlotReport {
	r := &engine.SlotReport{Serving: true, Trusted: true}
	for i, role := range strings.ToLower(letters) {
		sound := rune(letters[i]) != role
		r.Members = append(r.Members, engine.MemberReport{
			ID: engine.NodeID(i + 1), Voter: role != 'l', OnlyBefore: role == 'b', OnlyAfter: role == 'a', Reachable: true, Trusted: sound, CaughtUp: sound,
		})
	}
	return r
}

func TestOnlyVotersMakeAMajorityToSpare(t *testing.T) {
	m := founded(t, 5)
	for letters, want := range map[string]string{
		"VVV": "", "VVVVv": "", "VVVl": "", "VVVV": "", "VVBA": "",
		"VV": "bare", "VVv": "bare", "VVvLL": "bare", "VVVvv": "bare", "VVbA": "bare", "VBbAA": "bare", "VBBAa": "bare",
		"Vv": "bare short", "VvvLL": "bare short", "VBBaa": "bare short",
	} {
		tally := NewTally(m, 1)
		tally.Add(header(letters))
		r := tally.Report(nil)
		if r.Bare.Has(0) != strings.Contains(want, "bare") || r.Short.Has(0) != strings.Contains(want, "short") {
			t.Errorf("%s: bare %v and short %v, want %q", letters, r.Bare.Has(0), r.Short.Has(0), want)
		}
	}
}

func TestAnEmptyDiskIsAdvisedOnlyWhereNoSlotNeedsTheOldOne(t *testing.T) {
	m := founded(t, 5)
	const advice = "an empty disk will do"
	expect(t, surveyOf(m, m, 2), false, advice)
	for name, spoil := range map[string]func(Survey){
		"a slot has no owner just now": func(s Survey) { s.Reports[1].Serving = slotset.Set{} },
		"an owner gave no report":      func(s Survey) { delete(s.Reports, 1); s.Slow[1] = true },
		"the others are behind":        func(s Survey) { s.Reports[1].Short.Add(0) },
		"a header is not chosen":       func(s Survey) { s.Reports[1].Shedding = true },
	} {
		s := surveyOf(m, m, 5)
		s.Slow = map[engine.NodeID]bool{}
		spoil(s)
		if out := expect(t, s, false, keepDisk); strings.Contains(out, advice) {
			t.Errorf("%s:\n%s", name, out)
		}
	}

	d, successor := m.Edit(), node(2)
	successor.ID = 9
	if err := d.Join(successor, node(2)); err != nil {
		t.Fatal(err)
	}
	replaced, err := d.Finish()
	if err != nil {
		t.Fatal(err)
	}
	if out := expect(t, surveyOf(m, replaced, 9), false, "Keep the disk that runs"); strings.Contains(out, advice) {
		t.Errorf("the disk that runs is needed:\n%s", out)
	}
}

func TestANodeIsNotDrainedUntilTheHeadersWithoutItAreChosen(t *testing.T) {
	d := founded(t, 6).Edit()
	d.Nodes[5].State = clustermap.Leaving
	m, err := d.Finish()
	if err != nil {
		t.Fatal(err)
	}
	s, tally := surveyOf(m, m), NewTally(m, 6)
	last := header("VVVVV")
	last.Shedding = true
	tally.Add(last)
	if s.Reports[6] = tally.Report(nil); len(s.Drained()) > 0 {
		t.Error("it may be stopped, though a crash would make it count again")
	}
}

func TestAMemberThatHasYetToAnswerANewOwnerIsBehind(t *testing.T) {
	tally, slot := NewTally(founded(t, 5), 1), header("VVVvv")
	slot.Members[3].Awaited = true
	tally.Add(slot)
	if got := tally.Report(nil).Members; *got[4] != (Member{Slots: 1, Behind: 1}) || *got[5] != (Member{Slots: 1, Untrusted: 1}) {
		t.Errorf("got %+v and %+v", got[4], got[5])
	}
}
