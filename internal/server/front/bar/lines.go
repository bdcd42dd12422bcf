package bar

import "slices"

// Lines has the keys that a connection's commands under way tell of, and the lines of those that wait. A command that
// destroys waits until those that tell of its keys have ended, unless it is like them. Later ones wait behind it in a line for
// each of their keys, and as their Manner says in that of their slot. The zero value is empty.
type Lines[T any] struct {
	told    map[key]Tellers
	waiting map[key][]*Ticket[T]
	// manners counts those that wait in each slot.
	manners map[key][mannerEnd]int
}

// Manner is how a command keeps its order with those on other keys of its slot.
type Manner uint8

const (
	// InTurn ones start in the order in which they came.
	InTurn Manner = iota
	// Passes is for a read. It waits in its slot's line only behind one that Fences.
	Passes
	// Fences is for one that may use keys that it does not name, as the end of a lease does. It passes none, and none passes it.
	Fences
	mannerEnd
)

// Tellers is some commands that tell: how many, and what they have in common. The zero value is none.
type Tellers struct {
	Count int
	like  Likeness
}

// Add adds one.
func (t *Tellers) Add(like Likeness) {
	if t.Count++; t.Count == 1 {
		t.like = like
	} else if t.like != like {
		t.like = 0
	}
}

// HoldUp reports whether a command that destroys must wait for them, if it has one of their keys.
func (t Tellers) HoldUp(like Likeness) bool { return t.Count > 0 && !t.like.is(like) }

// Ticket is a command's place in its lines.
type Ticket[T any] struct {
	Claim
	// Manner must be InTurn if the keys are of several slots.
	Manner Manner
	Owner  T
	lines  []key
	// behind counts those in which it is not the first.
	behind int
}

func (t *Ticket[T]) slot() key { return t.keys[0].someOfSlot() }

// Empty reports whether no command tells or waits.
func (l *Lines[T]) Empty() bool { return len(l.told) == 0 && !l.AnyWaits() }

// AnyWaits reports whether a command does.
func (l *Lines[T]) AnyWaits() bool { return len(l.waiting) > 0 }

// Join reports whether a command is under way. If not, End will say when it is.
func (l *Lines[T]) Join(t *Ticket[T]) bool {
	if l.told == nil {
		l.told, l.waiting, l.manners = map[key]Tellers{}, map[key][]*Ticket[T]{}, map[key][mannerEnd]int{}
	}
	if l.chooseLines(t); l.isFree(t) {
		l.begin(t)
		return true
	}
	for _, line := range t.lines {
		l.waiting[line] = append(l.waiting[line], t)
	}
	l.count(t, 1)
	return false
}

// chooseLines leaves no read that Passes behind one that Fences, so the latter can wait for all of those.
func (l *Lines[T]) chooseLines(t *Ticket[T]) {
	if t.Manner == Passes && l.manners[t.slot()][Fences] > 0 {
		t.Manner = InTurn
	}
	t.lines = append(emptied(t.lines), t.keys...)
	for i, k := range t.keys {
		if slot := k.someOfSlot(); t.Manner != Passes && (i == 0 || slot != t.slot()) {
			t.lines = append(t.lines, slot)
		}
	}
	slices.Sort(t.lines)
	t.lines, t.behind = slices.Compact(t.lines), 0
	for _, line := range t.lines {
		t.behind += min(len(l.waiting[line]), 1)
	}
}

func (l *Lines[T]) count(t *Ticket[T], sign int) {
	if t.Manner == InTurn {
		return
	}
	counts := l.manners[t.slot()]
	if counts[t.Manner] += sign; counts == [mannerEnd]int{} {
		delete(l.manners, t.slot())
	} else {
		l.manners[t.slot()] = counts
	}
}

func (l *Lines[T]) isFree(t *Ticket[T]) bool {
	if t.behind > 0 || t.Manner == Fences && l.manners[t.slot()][Passes] > 0 {
		return false
	}
	return !t.Role.Has(Destroys) || !slices.ContainsFunc(t.keys, func(k key) bool { return l.told[k].HoldUp(t.Like) })
}

func (l *Lines[T]) begin(t *Ticket[T]) {
	if !t.Role.Has(Tells) {
		return
	}
	for _, k := range t.keys {
		at := l.told[k]
		at.Add(t.Like)
		l.told[k] = at
	}
}

// End is for a command that tells, once it has been answered or refused. It appends those that are under way from now on.
func (l *Lines[T]) End(t *Ticket[T], freed []*Ticket[T]) []*Ticket[T] {
	for _, k := range t.keys {
		if at := l.told[k]; at.Count > 1 {
			l.told[k] = Tellers{at.Count - 1, at.like}
		} else {
			delete(l.told, k)
		}
	}
	next := len(freed)
	for freed = l.free(freed, t.keys...); next < len(freed); next++ {
		t = freed[next]
		if freed = l.free(freed, t.lines...); t.Manner == Passes {
			freed = l.free(freed, t.slot())
		}
	}
	return freed
}

// free takes the first of each of those lines, if it may go.
func (l *Lines[T]) free(freed []*Ticket[T], lines ...key) []*Ticket[T] {
	for _, name := range lines {
		line := l.waiting[name]
		if len(line) == 0 || !l.isFree(line[0]) {
			continue
		}
		t := line[0]
		for _, own := range t.lines {
			if line = l.waiting[own]; len(line) > 1 {
				line[0], l.waiting[own] = nil, line[1:]
				line[1].behind--
			} else {
				delete(l.waiting, own)
			}
		}
		l.count(t, -1)
		l.begin(t)
		freed = append(freed, t)
	}
	return freed
}
