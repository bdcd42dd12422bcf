package rescue

import (
	"testing"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

func TestATornCopyIsNotServedUnaskedBesideDisksThatMayLackWrites(t *testing.T) {
	members := ids{1, 2, 3}
	sound, torn, doubted := onceTrusted(2, members), onceTrusted(2, members), onceTrusted(2, members)
	torn.Torn, doubted.InDoubt = true, true
	tornCopy := copied(2, members)
	tornCopy.Torn = true
	damaged := surveyOf(holdings{1: tornCopy, 2: copied(2, members)})
	answer := damaged.Answers[2]
	answer.Lacks = true
	damaged.Answers[2] = answer

	for name, c := range map[string]struct {
		survey Survey
		risky  bool
	}{
		"the other is in doubt":     {surveyOf(holdings{1: torn, 2: doubted}), true},
		"the other shows a loss":    {damaged, true},
		"the other is sound":        {surveyOf(holdings{1: torn, 2: sound}), false},
		"the torn one is no member": {surveyOf(holdings{1: sound, 2: doubted, 4: tornCopy}), false},
	} {
		for _, decide := range []func(Survey) Plan{Survey.ResumeAtRisk, Survey.Recover} {
			plan := c.survey.UnlessTorn(decide)
			if left := len(plan.Permits) == 0; left != c.risky || plan.Torn.Has(0) != c.risky {
				t.Errorf("%s: the plan is %s, and lists %q as torn", name, describe(plan), plan.Torn)
			}
		}
		if kept := c.survey.EvenIfTorn(Survey.ResumeAtRisk); len(kept.Permits) == 0 || kept.Torn.Has(0) != c.risky {
			t.Errorf("%s: the plan to keep it is %s, and lists %q as torn", name, describe(kept), kept.Torn)
		}
		if dropped := len(c.survey.DiscardTorn().Permits) > 0; dropped != c.risky {
			t.Errorf("%s: it is dropped: %v", name, dropped)
		}
	}
	partial := surveyOf(holdings{1: torn, 2: doubted})
	if partial.Silent = (ids{3}); len(partial.DiscardTorn().Permits) > 0 {
		t.Error("a torn copy is dropped while a node is silent")
	}
	if permit := surveyOf(holdings{1: torn}).RecoverTorn().Permits[1][0]; !permit.KeepsTorn {
		t.Error("the new owner is not told that its copy is torn")
	}
	if permit := surveyOf(holdings{1: sound, 2: doubted}).UnlessTorn(Survey.ResumeAtRisk).Permits[1][0]; !permit.Untorn {
		t.Error("a permit at a risk holds for a copy that is torn after the survey")
	}
}

func TestATornCopyIsNoRiskInASoundMajorityThatANoteRulesOut(t *testing.T) {
	held := holdings{}
	for _, id := range (ids{3, 4, 5}) {
		h := onceTrusted(2, ids{1, 2, 3, 4, 5})
		h.Absence, h.Torn = quorum.Absence{Away: 0b11000, Tied: 0b00111, Proven: true}, id == 4
		held[id] = h
	}
	survey := surveyOf(held, 1, 2)
	if plan := survey.UnlessTorn(Survey.Resume); len(plan.Permits) > 0 {
		t.Errorf("unasked, the plan is %s", describe(plan))
	}
	if plan := survey.UnlessTorn(Survey.ResumeAtRisk); len(plan.Permits) == 0 || plan.Torn.Has(0) {
		t.Errorf("the plan is %s, and lists %q as torn", describe(plan), plan.Torn)
	}
}
