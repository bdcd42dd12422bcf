package rescue

import (
	"reflect"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
	"github.com/regrid/regrid/internal/server/table"
)

func TestResumeTakesARiskOnlyIfToldTo(t *testing.T) {
	three, five := ids{1, 2, 3}, ids{1, 2, 3, 4, 5}
	doubted := func(voters ids) (h holdings) {
		h = holdings{}
		for _, id := range voters[:len(voters)-1] {
			h[id] = onceTrusted(2, voters)
		}
		first := h[1]
		first.InDoubt = true
		h[1] = first
		return h
	}
	damaged := surveyOf(holdings{1: copied(2, three), 2: copied(2, three), 3: copied(2, three)})
	for id := range three[1:] {
		answer := damaged.Answers[three[id]]
		answer.Lacks = true
		damaged.Answers[three[id]] = answer
	}
	superseding := onceTrusted(3, three)
	superseding.Namings = [][]quorum.Naming{{{5, 3, 2}, {}, {}}}
	original := onceTrusted(2, three)
	original.Grant = table.Ballot{Epoch: 2, Seq: 2}
	renamed, renaming := onceTrusted(2, three), onceTrusted(3, three)
	renamed.LastGrant, renaming.Namings = original.Grant, [][]quorum.Naming{{{1, 3, 2}, {}, {}}}
	alone := surveyOf(holdings{1: onceTrusted(2, ids{1})})
	alone.Replicas = 3
	for name, c := range map[string]struct {
		survey                  Survey
		confirm, resume, atRisk string
		found                   Case
	}{
		"one of two is in doubt": {
			surveyOf(doubted(three), 3), "-", "-", "resume[1 2] [1 2]", Case{Remedy: ResumeInDoubt, Silent: ids{3}, InDoubt: ids{1}},
		},
		"one of four is in doubt": {
			surveyOf(doubted(five), 5), "-", "resume[1 2 3 4] [1 2 3 4]", "resume[1 2 3 4] [1 2 3 4]", Case{Silent: ids{5}, InDoubt: ids{1}},
		},
		"one of two may be torn, and the third is lost": {
			surveyOf(doubted(three)), "resume[1 2] [1 2]", "-", "resume[1 2] [1 2]", Case{Remedy: ResumeInDoubt, Passes: true, InDoubt: ids{1}},
		},
		"most copies show a loss": {damaged, "-", "-", "salvage[1 2 3] [1]", Case{Remedy: ResumeDamaged, Unfit: three}},
		"an original is back": {
			surveyOf(holdings{1: original, 3: superseding}, 2), "-", "-", "-", Case{Remedy: Await, Silent: ids{2}, Unfit: ids{1}},
		},
		"a member may have been named too soon": {
			surveyOf(holdings{1: renamed, 3: renaming}, 2), "-", "-", "resume[3 1] [1 3]", Case{Remedy: ResumeInDoubt, Silent: ids{2}, InDoubt: ids{1}},
		},
		"the header is from a smaller past": {alone, "-", "resume[1] [1]", "resume[1] [1]", Case{Small: true}},
	} {
		s := c.survey
		got := [...]string{describe(s.Confirm()), describe(s.Resume()), describe(s.ResumeAtRisk())}
		if want := [...]string{c.confirm, c.resume, c.atRisk}; got != want {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
		for _, permits := range s.Resume().Permits {
			if !permits[0].Wary {
				t.Errorf("%s: plain resume takes a risk", name)
			}
		}
		if plan := s.Recover(); plan.Doubted.Has(0) != (len(s.Silent) == 0 && c.found.Remedy == ResumeInDoubt) {
			t.Errorf("%s: recover takes slots %q for doubted", name, plan.Doubted)
		}
		if c.found.Slots = slotset.Of(0); !reflect.DeepEqual(s.Cases(), []Case{c.found}) {
			t.Errorf("%s: the dry run finds %+v", name, s.Cases())
		}
	}
}
