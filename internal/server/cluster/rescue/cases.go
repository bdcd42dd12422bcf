package rescue

import (
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/engine"
)

// This file says what each slot needs, and why. The commands act on that, and the status advises from it.

// Remedy is the least that an operator can do to free a slot, short of bringing nodes back.
type Remedy byte

// The remedies, the safest first.
const (
	// Resume needs the word that no disk is an old copy.
	Resume Remedy = iota
	// ResumeCopies needs the word that copied disks are the latest.
	ResumeCopies
	// ResumeInDoubt and ResumeDamaged may lose writes: the majority needs a disk that is in
	// doubt, or one that shows a loss. So may a majority that is bypassed.
	ResumeInDoubt
	ResumeDamaged
	// Await means that no command helps until the silent nodes answer, or are declared lost.
	Await
	// Salvage goes on from a minority, and Refound from nothing. Both are for Recover.
	Salvage
	Refound
)

// Case is slots with no owner that have the same members in the same state.
type Case struct {
	Slots  slotset.Set `json:"slots"`
	Remedy Remedy      `json:"remedy"`
	// Passes says that the members need no remedy, if they can reach each other.
	Passes bool `json:"passes,omitempty"`
	// Small says that they are too few for that, even if all are back.
	Small bool `json:"small,omitempty"`
	// Bypassed says that the silent members could still go on without these; see Survey.bypassed.
	Bypassed bool `json:"bypassed,omitempty"`
	// Silent are the members that gave no answer, and InDoubt those that count only at a risk. Unfit
	// ones answered, but do not count: they are empty, copied, old or superseded.
	Silent  []engine.NodeID `json:"silent,omitempty"`
	InDoubt []engine.NodeID `json:"inDoubt,omitempty"`
	Unfit   []engine.NodeID `json:"unfit,omitempty"`
	// Spare is how many of the members that count without doubt may be old disks, with nothing lost.
	Spare int `json:"spare,omitempty"`
}

func isTrusted(r replica) bool { return r.Trusted }
func isSound(r replica) bool   { return r.OnceTrusted && !r.InDoubt }

// bypassed reports whether the sound members are a majority that a note of absence rules out, while others are silent.
// Those may still be running, and would go on by that note with any disk that has been put back to before the resumption.
func (s Survey) bypassed(c *copies) bool {
	return c.most(isSound) && c.ruledOut(isSound) && slices.ContainsFunc(s.unheard(c), c.votes)
}

func (s Survey) remedy(c *copies) Remedy {
	switch {
	case s.bypassed(c):
		return ResumeInDoubt
	case c.most(isSound):
		return Resume
	case c.most(isOnceTrusted):
		return ResumeInDoubt
	case len(s.Silent) > 0:
		return Await
	case c.most(func(r replica) bool { return isSound(r) || r.Whole && !r.OnceTrusted && !r.lacks }):
		return ResumeCopies
	case c.most(isWhole):
		return ResumeDamaged
	case len(c.those(isHeld)) > 0:
		return Salvage
	}
	return Refound
}

// Cases is a dry run for the slots that nobody serves. It lists them in the order of their first slots.
func (s Survey) Cases() (cases []Case) {
	index := map[string]int{}
	s.plan(func(_ *Plan, c *copies) {
		found := s.caseOf(c)
		key := fmt.Sprint(found.Remedy, found.Passes, found.Small, found.Bypassed, found.Silent, found.InDoubt, found.Unfit, found.Spare)
		if _, known := index[key]; !known {
			index[key], cases = len(cases), append(cases, found)
		}
		cases[index[key]].Slots.Add(c.slot)
	})
	return cases
}

func (s Survey) caseOf(c *copies) Case {
	found := Case{Remedy: s.remedy(c), Small: s.small(c), Bypassed: s.bypassed(c), Spare: c.spare()}
	members := slices.Concat(c.newest.Voters...)
	if len(members) == 0 { // Only the map can say where it may be.
		members = slices.Clone(s.Placement(c.slot))
	}
	slices.Sort(members)
	whole := true
	for _, id := range slices.Compact(members) {
		i := slices.IndexFunc(c.all, func(r replica) bool { return r.ID == id && r.OnceTrusted })
		_, answered := s.Answers[id]
		switch whole = whole && i >= 0; {
		case i >= 0 && c.all[i].InDoubt:
			found.InDoubt = append(found.InDoubt, id)
		case i < 0 && answered:
			found.Unfit = append(found.Unfit, id)
		case slices.Contains(s.Silent, id):
			found.Silent = append(found.Silent, id)
		}
	}
	found.Passes = c.trustSuffices() || s.confirms(c) || whole && !found.Small
	return found
}

// trustSuffices reports whether the trusted members are a majority, or have witnessed all for one.
func (c *copies) trustSuffices() bool {
	if c.most(isTrusted) {
		return !c.ruledOut(isTrusted)
	}
	if sets := c.newest.Voters; len(sets) > 1 && !c.mostOf(sets[1], isTrusted) {
		return false
	}
	return c.most(isOnceTrusted) && c.newest.Absence.Witnessed(c.places(isTrusted))
}

func (c *copies) spare() int {
	spare := len(c.all)
	for _, set := range c.newest.Voters {
		sound := c.those(func(r replica) bool { return isSound(r) && slices.Contains(set, r.ID) })
		spare = min(spare, len(sound)-len(set)/2-1)
	}
	return max(spare, 0)
}
