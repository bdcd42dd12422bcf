package client

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/resp"
)

// This file keeps a Pipeline's steps on each key in order, through retries. It does no I/O.

// A read is small up to smallReply. A round's reads may together exceed that by what its
// pipeline has yet to write, which costs as much to store.
const smallReply = 1 << 10

type keySet map[string]bool

func (set keySet) meets(s *step) bool {
	return len(set) > 0 && slices.ContainsFunc(s.All, func(key string) bool { return set[key] })
}

func (set keySet) add(s *step) {
	for _, key := range s.All {
		set[key] = true
	}
}

// likeness has, for each key, the telling that some steps on it share, or else unlikeAny.
type likeness map[string]string

const unlikeAny = "\x00"

func (l likeness) add(keys []string, own string) {
	for _, key := range keys {
		if telling, met := l[key]; met && telling != own {
			l[key] = unlikeAny
		} else {
			l[key] = own
		}
	}
}

func (l likeness) join(other likeness) {
	for key, telling := range other {
		l.add([]string{key}, telling)
	}
}

// differs reports whether a write is unlike one of those steps on its keys.
func (l likeness) differs(keys []string, own string) bool {
	return len(l) > 0 && slices.ContainsFunc(keys, func(key string) bool {
		telling, met := l[key]
		return met && telling != own && !strings.HasPrefix(own, telling+argumentsMark)
	})
}

// told returns the telling of the writes that are like a step.
func (s *step) told() string {
	switch {
	case s.effect != writes || len(s.All) == 0:
		return unlikeAny
	case bytes.HasPrefix(s.Reply, []byte("-NOSCRIPT ")): // The script's other calls must get that too, for their library to load it.
		script, _, _ := strings.Cut(s.telling, argumentsMark)
		return script
	default:
		return s.telling
	}
}

// unread reports whether a step has been given up or refused that was to tell what its keys hold.
func (s *step) unread() bool {
	return s.Withholds() && s.mayTell()
}

func (s *step) mayTell() bool {
	return s.effect == reads || s.effect == writes && (s.telling != "" || len(s.All) == 0) || resp.Is(s.Words[0], "reg.wait")
}

// failedByItself is false for a step that was only stopped for an earlier one's failure.
func (s *step) failedByItself() bool { return s.unread() && !errors.Is(s.trouble, errBehindUnread) }

// areAlike reports whether no step need wait for another, nor depend on one, whatever keys they share.
func areAlike(steps []*step) bool {
	first := steps[0]
	return len(steps) == 1 || !slices.ContainsFunc(steps, func(s *step) bool {
		return s.keepsItsPlace() || s.solitary || s.effect != first.effect || s.effect == writes && s.telling != first.telling
	})
}

// markExposed is for each round, since it depends on which steps are open.
func markExposed(steps []*step) {
	later := likeness{}
	for _, s := range slices.Backward(steps) {
		if s.effect == writes && s.open() {
			s.exposed = s.telling != "" && later.differs(s.All, s.telling)
			later.add(s.All, s.told())
		}
	}
}

// offerSaving finds the reads that may need an id.
func offerSaving(steps []*step) {
	written := keySet{}
	for _, s := range slices.Backward(steps) {
		if s.effect == writes {
			written.add(s)
		}
		s.mayBeSaved = s.effect == reads && s.IsStep && len(s.All) == 1 && written.meets(s)
	}
}

// outsideChains takes the last link of each key's chain. A step can join only those whose receipts are at its first key, which has its id.
func outsideChains(s *step, chains map[string]*step) bool {
	return len(chains) > 0 && slices.ContainsFunc(s.All, func(key string) bool { return chains[key] != nil && chains[key].key != s.key })
}

// selection is the steps of one round, as far as they have been chosen.
type selection struct {
	steps []*step
	// links is how many more steps may be named by others.
	links int
	// credit is by how much more its saved reads may exceed smallReply.
	credit int
	// chains has the last link of each key's chain, and unchained the steps that tell and are in none.
	chains    map[string]*step
	unchained likeness
	// busy has the keys of all the steps, reading those of plain reads, and shut those on which no more may go.
	busy, reading, shut keySet
}

// due returns the open steps that need not wait for an earlier one of their key.
//
// A step with no known keys, or one that roams, keeps its place against every other. Only quick and repeatable ones in a row go together.
//
// A solitary step goes alone on its keys. One in several slots cannot share a connection with the steps of each. If a keywise write or one
// under the caller's id were in doubt beside another, only resolving could keep their order, and that would close an id for which
// there is no other. And one whose id may move would be overtaken while it changed its form.
//
// A write waits for the reads before it, which would see it if they were sent again. With chaining, a read that is known
// to be small takes an id instead, which makes the register keep its reply. The steps behind it then have chained ids,
// so that the register runs none of them unless it has that reply.
//
// An exposed write starts a chain too. Without chaining, the writes that are unlike it wait. Chaining ends after so many links.
//
// A step in doubt that must wait, as when it was chained and chaining has ended, is due to be resolved. It may have run, and no earlier one may pass it.
func due(steps []*step, links int) []*step {
	markExposed(steps)
	sel := selection{links: links, credit: bytesToWrite(steps), chains: map[string]*step{}, unchained: likeness{}, busy: keySet{}, reading: keySet{}, shut: keySet{}}
	type lookup struct{ key, name string }
	excesses := map[lookup]int{}
	for _, s := range steps {
		like := lookup{s.key, s.Words[0]}
		switch {
		case !s.open() && s.Served:
			excesses[like] = max(len(s.Reply)-smallReply, 0)
		case !s.open():
			delete(excesses, like)
		case len(sel.steps) == 0 && s.keepsItsPlace():
			sel.steps = append(sel.steps, s)
		case s.keepsItsPlace() || len(sel.steps) > 0 && sel.steps[0].keepsItsPlace():
			if !s.isQuickAndRepeatable() || !sel.steps[0].isQuickAndRepeatable() {
				return sel.steps
			}
			sel.steps = append(sel.steps, s)
		case sel.mustWait(s):
			if sel.shut.add(s); s.unsettled() {
				s.form, sel.steps = resolve, append(sel.steps, s)
			}
		default:
			excess, known := excesses[like]
			if sel.add(s, known && excess <= sel.credit); s.saved {
				sel.credit = max(sel.credit-excess, 0)
			}
		}
	}
	return sel.steps
}

func bytesToWrite(steps []*step) (size int) {
	for _, s := range steps {
		if s.effect == writes && s.open() {
			size += len(s.preamble) + len(s.body)
		}
	}
	return size
}

func (s *step) keepsItsPlace() bool { return len(s.All) == 0 || s.roams }

func (s *step) isQuickAndRepeatable() bool { return s.effect == repeatable && s.hold == 0 }

func (sel *selection) mustWait(s *step) bool {
	wouldPass := s.effect == writes && (sel.unchained.differs(s.All, s.telling) || outsideChains(s, sel.chains))
	return wouldPass || sel.shut.meets(s) || s.solitary && sel.busy.meets(s)
}

func (sel *selection) add(s *step, isSmall bool) {
	s.save(sel.links > 0 && isSmall && !sel.reading.meets(s) && !outsideChains(s, sel.chains))
	if s.follows = nil; s.ordered() {
		s.follows = sel.chains[s.key]
	}
	link := s.follows // It falls with that one, so its other keys must not go on without it.
	if s.saved || s.exposed && sel.links > 0 {
		link = s
		sel.links--
	} else if s.exposed || !s.ordered() {
		sel.unchained.add(s.All, s.told())
	}
	if link != nil {
		for _, key := range s.All {
			sel.chains[key] = link
		}
	}
	sel.steps = append(sel.steps, s)
	if sel.busy.add(s); s.solitary {
		sel.shut.add(s)
	} else if !s.ordered() {
		sel.reading.add(s)
	}
}

// markLenient finds the keys whose owner has marked a script's own error, and so can tell that from a refusal. It reports whether any is new.
func markLenient(steps []*step) (news bool) {
	keys := keySet{}
	for _, s := range steps {
		if s.Ordinary && s.effect == writes && strings.Contains(s.telling, argumentsMark) {
			keys[s.key] = true
		}
		if keys[s.key] && !s.lenient {
			s.lenient, news = true, true
		}
	}
	return news
}

// link returns what follows the id of a step that depends on this one. An error breaks the chain, so that keepOrder judges it,
// unless the owner is known to do so.
func (s *step) link() string {
	lane, _, _ := strings.Cut(string(s.id), "@")
	if s.lenient && s.effect == writes {
		return ">>" + lane
	}
	return ">" + lane
}

// plan returns which of the due steps to send now. First come those that are only to be resolved, whose form it changes.
//
// A step in doubt may have run, or may yet run from a connection that was given up. So none of its key's
// other steps is sent until it is resolved. The last goes first, which leaves the earlier ones their chance.
func plan(steps []*step) (sent []*step) {
	if !slices.ContainsFunc(steps, (*step).unsettled) {
		return steps
	}
	ordered, shared, held := keySet{}, keySet{}, keySet{}
	for _, s := range steps {
		if !s.ordered() {
			continue
		}
		for _, key := range s.All {
			shared[key] = ordered[key]
		}
		ordered.add(s)
	}
	for _, s := range slices.Backward(steps) {
		if s.unsettled() && (s.stopped != nil || s.form == resolve || shared.meets(s)) {
			s.form, s.follows, sent = resolve, nil, append(sent, s)
			held.add(s)
		}
	}
	for _, s := range steps {
		if held.meets(s) {
			held.add(s)
		} else {
			sent = append(sent, s)
		}
	}
	return sent
}

// keepOrder has a read asked again if an earlier step of its key is open, and stops a step that must be sent
// again from running after a later one.
//
// It stops the writes that could destroy what a step that has been given up was to tell.
func keepOrder(steps []*step) {
	fixed, unsettled, failed := keySet{}, keySet{}, unread{}
	heldUp := false
	for _, s := range steps {
		if s.Served && !s.ordered() && (unsettled.meets(s) || heldUp && len(s.All) == 0) {
			s.Reply, s.Served, s.Ordinary, s.trouble = nil, false, false, errHeldUp
		}
		if s.open() {
			heldUp = true
			unsettled.add(s)
		}
	}
	for _, s := range slices.Backward(steps) {
		switch {
		case s.open() && fixed.meets(s):
			s.stop(errOvertaken)
		case !s.open() && s.ordered() && (s.Served || s.doubt):
			fixed.add(s)
		}
	}
	for _, s := range steps {
		if failed.stopsStep(s) {
			s.stop(errBehindUnread)
		}
		failed.addStep(s)
	}
}
