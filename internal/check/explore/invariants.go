package explore

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// This file checks the invariants of internal/server/paxos/README.md, and keeps the faults within the promise.

// history is what the invariants need to know of the past.
type history struct {
	// elected are the epochs that have had an owner, in rising order.
	elected []uint32
	// saved is the latest value that was chosen, in the latest epoch that has served.
	saved choice
	// writtenIn has the epoch of each write, by its letter.
	writtenIn [maxBound]uint32
}

func (h *history) encode(dst []byte) []byte {
	dst = append(dst, byte(len(h.elected)))
	for _, epoch := range h.elected {
		dst = binary.AppendUvarint(dst, uint64(epoch))
	}
	for _, epoch := range h.writtenIn {
		dst = binary.AppendUvarint(dst, uint64(epoch))
	}
	return append(binary.AppendUvarint(dst, uint64(h.saved.epoch)), h.saved.value...)
}

// checkStep is for what one process can show alone. The assertions of consensus add to it.
func checkStep(before, after *view) error {
	switch was, is := &before.holding, &after.holding; {
	case is.Promise < was.Promise:
		return fmt.Errorf("the promise of node %d falls from %d to %d", after.id, was.Promise, is.Promise)
	case was.Held && is.Ballot.Less(was.Ballot):
		return fmt.Errorf("the header of node %d falls from ballot %v to %v", after.id, was.Ballot, is.Ballot)
	}
	return nil
}

// check takes note of a step that has just been taken.
func (w *world) check(s *step) error {
	if s.broken != nil {
		return s.broken
	}
	for _, epoch := range s.elected {
		i, found := slices.BinarySearch(w.elected, epoch)
		if found {
			return fmt.Errorf("epoch %d has a second owner", epoch)
		}
		w.elected = slices.Insert(slices.Clip(w.elected), i, epoch)
	}
	for _, c := range s.chosen {
		if err := w.choose(c); err != nil {
			return err
		}
	}
	if s.torn {
		return fmt.Errorf("node %d serves half of a write to two registers", s.to.id)
	}
	if s.staleRead {
		return fmt.Errorf("node %d answers a read that began after epoch %d had served", s.to.id, w.saved.epoch)
	}
	return w.checkFirstBallots(s.to)
}

// choose checks that the chosen values form one chain. An owner may learn of one after its successor has served.
func (h *history) choose(c choice) error {
	earlier, later := h.saved, c
	if c.epoch < h.saved.epoch {
		earlier, later = c, h.saved
	}
	if !strings.HasPrefix(later.value, earlier.value) {
		return fmt.Errorf("%q is chosen in epoch %d, and %q in epoch %d", earlier.value, earlier.epoch, later.value, later.epoch)
	}
	if c.epoch > h.saved.epoch && h.revives(c.value) {
		return fmt.Errorf("epoch %d has served with %q, and yet epoch %d finishes an earlier write: %q", h.saved.epoch, h.saved.value, c.epoch, c.value)
	}
	h.saved = later
	return nil
}

// revives reports whether a value, which extends the saved one, has a write that a takeover has beaten.
func (h *history) revives(value string) bool {
	return strings.ContainsFunc(value[len(h.saved.value):], func(letter rune) bool { return h.writtenIn[letter-'a'] < h.saved.epoch })
}

func (w *world) checkFirstBallots(changed *local) error {
	for _, other := range w.machines {
		if other == nil {
			continue
		}
		for i, s := range changed.states {
			if s.firstBallot == other.states[i].firstBallot && s.head != other.states[i].head {
				return fmt.Errorf("nodes %d and %d hold different states with first ballot %v", changed.id, other.id, s.firstBallot)
			}
		}
	}
	return nil
}

// decided reports whether no value can be lost or read stale any more: no campaign is under way or
// to come, and the only owner, if any, is the latest and holds a value that it may choose.
func (w *world) decided() bool {
	if int(w.used[campaigns]) < w.lib.bounds.Campaigns {
		return false
	}
	owners := 0
	for _, l := range w.machines {
		if l == nil || !l.active() {
			continue
		}
		if w.lib.bounds.Pairs != "" && !l.holding.Serving { // It has yet to look for torn writes.
			return false
		}
		if owners++; owners > 1 || l.campaigning || l.epoch < w.saved.epoch || !strings.HasPrefix(l.value, w.saved.value) || w.revives(l.value) {
			return false
		}
	}
	return true
}

// harms are the nodes whose disks have lost something. Only the end of a growth strikes any off: those that it has done without.
type harms struct {
	// hidden have had an old disk that nothing revealed, or such a copy beside them.
	hidden, evident nodeSet
}

// bad counts the nodes that have been harmed.
func (h harms) bad() int { return (h.hidden | h.evident).size() }

// harm notes a loss. The path is futile if nothing is promised after it: any number of evident
// losses may only stop the slot, but with a hidden one the bad disks must be a minority.
func (w *world) harm(m machine, hidden bool) {
	l, b := w.machines[m], w.lib.bounds
	switch {
	case hidden:
		w.hidden.add(l.id)
	case l.holding.Held || l.holding.Voters == nil || w.placement.has(l.id): // A former member's disk is not the slot's.
		w.evident.add(l.id)
	}
	if w.hidden != 0 && (w.hidden.size() > b.Assume || w.bad() > w.minority()) {
		w.futile = true
	}
}

// mostInDoubt reports whether doubts may hide the loss of a majority. No assumption may count them even then. But a
// slot that has all its members goes on, as does one that has heard from every node, and nothing is promised of those.
func (w *world) mostInDoubt() bool { return w.lib.bounds.Doubts && w.bad() > w.minority() }

// allMayElect reports whether some candidate has links to as many nodes as the slot has other members.
func (w *world) allMayElect() bool {
	for m, l := range w.machines {
		links := 0
		for _, e := range w.ends[m] {
			if e != noLink {
				links++
			}
		}
		if l != nil && l.campaigning && links >= w.lib.bounds.Members-1 {
			return true
		}
	}
	return false
}

// forgive lowers what is saved to the most of it that some nodes still have, as a salvage may.
// Epochs of which no copy knows may be used again.
func (w *world) forgive(holders map[quorum.NodeID]*local) {
	kept, known := 0, uint32(0)
	for _, l := range holders {
		if l.holding.Held {
			known = max(known, l.holding.Promise)
		}
		for kept < len(w.saved.value) && strings.HasPrefix(l.value, w.saved.value[:kept+1]) {
			kept++
		}
	}
	if half := strings.IndexFunc(w.saved.value[:kept], w.lib.bounds.paired); half >= 0 { // A copy may end amid a pair, which is then taken back.
		kept = half
	}
	for i := range w.used[writes] {
		w.writtenIn[i] = math.MaxUint32 // A write that was beaten may be all that is left.
	}
	count, _ := slices.BinarySearch(w.elected, known+1)
	w.elected, w.saved = w.elected[:count], choice{min(w.saved.epoch, known), w.saved.value[:kept]}
}
