package rescue

import (
	"fmt"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/table"
)

type (
	ids      = []engine.NodeID
	holdings = map[engine.NodeID]engine.Holding
)

func dropped(epoch uint32, voters ...ids) engine.Holding {
	return engine.Holding{Promise: epoch, Ballot: table.Ballot{Epoch: epoch}, Voters: voters}
}

func copied(epoch uint32, voters ...ids) engine.Holding {
	h := dropped(epoch, voters...)
	h.Held, h.Whole = true, true
	return h
}

func onceTrusted(epoch uint32, voters ...ids) engine.Holding {
	h := copied(epoch, voters...)
	h.OnceTrusted = true
	return h
}

func surveyOf(held holdings, silent ...engine.NodeID) Survey {
	s := Survey{Slots: slotset.Of(0), Answers: map[engine.NodeID]Answer{}, Silent: silent, Placement: func(uint16) ids { return ids{7, 8, 9} }}
	for id, h := range held {
		s.Answers[id] = Answer{Incarnation: uint64(id), Holdings: []engine.Holding{h}}
	}
	return s
}

// describe gives a plan's kind of permit, its quorum, and who gets it.
func describe(p Plan) string {
	var to, quorum ids
	var permit engine.Permit
	for id, permits := range p.Permits {
		to, permit = append(to, id), permits[0]
	}
	if len(to) == 0 {
		return "-"
	}
	for _, v := range permit.Quorum {
		quorum = append(quorum, v.ID)
	}
	slices.Sort(to)
	return fmt.Sprint([]string{"resume", "salvage", "refound"}[permit.Kind], quorum, to)
}

func TestEachCommandGoesByTheNewestHeader(t *testing.T) {
	first, next := ids{1, 2, 3}, ids{3, 4, 5}
	serving := onceTrusted(2, first)
	serving.Serving = true
	const both = "resume[1 2] [1 2]"
	for name, c := range map[string]struct {
		survey                   Survey
		confirm, resume, recover string
	}{
		"one member is lost":      {surveyOf(holdings{1: onceTrusted(2, first), 2: onceTrusted(2, first)}), both, both, both},
		"one member is silent":    {surveyOf(holdings{1: onceTrusted(2, first), 2: onceTrusted(2, first)}, 3), "-", both, "-"},
		"one other is silent":     {surveyOf(holdings{1: onceTrusted(2, first), 2: onceTrusted(2, first)}, 4), "-", both, "-"},
		"two others are silent":   {surveyOf(holdings{1: onceTrusted(2, first), 2: onceTrusted(2, first)}, 4, 5), "-", both, "-"},
		"it is served":            {surveyOf(holdings{1: serving}), "-", "-", "-"},
		"a former member is back": {surveyOf(holdings{1: onceTrusted(2, first), 5: onceTrusted(3, next)}), "-", "-", "salvage[5 1] [5]"},
		"only former members are left": {
			surveyOf(holdings{1: onceTrusted(2, first), 2: dropped(3, next)}), "-", "-", "salvage[1] [1]",
		},
		"a move has lost its new members": {
			surveyOf(holdings{1: onceTrusted(2, first, next), 2: onceTrusted(2, first, next)}), "-", "-", "salvage[1 2] [1]",
		},
		"the disks were copied": {
			surveyOf(holdings{1: copied(2, first), 2: copied(3, first)}), "-", "salvage[2 1] [2]", "salvage[2 1] [2]",
		},
		"no copy is left": {surveyOf(holdings{2: dropped(3, next)}), "-", "-", "refound[7 8 9] [7 8 9]"},
	} {
		got := []string{describe(c.survey.Confirm()), describe(c.survey.Resume()), describe(c.survey.Recover())}
		if want := []string{c.confirm, c.resume, c.recover}; !slices.Equal(got, want) {
			t.Errorf("%s: got %q, want %q", name, got, want)
		}
	}
}

func TestASlotIsRefoundedAboveEveryPromise(t *testing.T) {
	const promised = leastRefoundEpoch + 5
	if epoch := surveyOf(holdings{7: dropped(promised, ids{1})}).Recover().Permits[7][0].Epoch; epoch <= promised {
		t.Errorf("the epoch is %d", epoch)
	}
}

func TestASlotThatMovesDuringTheSurveyIsLeftAlone(t *testing.T) {
	before, midway := surveyOf(holdings{1: onceTrusted(2, ids{1})}), surveyOf(holdings{1: dropped(3, ids{2})})
	if got := describe(midway.Steady(before).Recover()); got != "-" {
		t.Errorf("got %s", got)
	}
	if got := midway.Steady(midway).Recover(); !got.Emptied.Has(0) {
		t.Errorf("a steady slot: got %s", describe(got))
	}
}

// In each case two members count at every moment, though no survey shows it. Member 1
// answers just before it is trusted again, and member 3 just after it has then lost its data.
func TestLossesThatDidNotOverlapAreNotAddedUp(t *testing.T) {
	members := ids{1, 2, 3}
	sound, refilling := onceTrusted(2, members), copied(2, members)
	// with adds member 3 under the given incarnation.
	with := func(incarnation uint64, held ...engine.Holding) Survey {
		s := surveyOf(holdings{1: refilling, 2: sound})
		s.Answers[3] = Answer{Incarnation: incarnation, Holdings: held}
		return s
	}
	for name, c := range map[string]struct{ first, second Survey }{
		"it is wiped":                   {with(30, sound), with(31)},
		"it is shown to be old":         {with(30, sound), with(31, copied(1, members))},
		"it is wiped for a second time": {with(30), with(31)},
		"it was silent":                 {surveyOf(holdings{1: refilling, 2: sound}, 3), with(31)},
		"it has given up its grant":     {surveyOf(holdings{1: refilling, 2: sound, 3: sound}), surveyOf(holdings{1: refilling, 2: sound, 3: refilling})},
	} {
		steady := c.second.Steady(c.first)
		if resume, recovery := describe(steady.Resume()), describe(steady.Recover()); resume != "-" || recovery != "-" {
			t.Errorf("%s: resume plans %s, and recover %s", name, resume, recovery)
		}
		if got := c.second.Steady(c.second).Recover(); !got.Salvaged.Has(0) {
			t.Errorf("%s, and stays so: got %s", name, describe(got))
		}
	}
}

func TestTheRestartOfAStrangerHoldsNoSlotUp(t *testing.T) {
	first, second := surveyOf(holdings{1: onceTrusted(2, ids{1, 2, 3})}), surveyOf(holdings{1: onceTrusted(2, ids{1, 2, 3})})
	first.Answers[4], second.Answers[4] = Answer{Incarnation: 40}, Answer{Incarnation: 41}
	if got := second.Steady(first).Recover(); !got.Salvaged.Has(0) {
		t.Errorf("got %s", describe(got))
	}
}
