package bar

import "slices"

// Lines has the keys that a connection's commands under way tell of, and a line for each slot of those that wait. A command
// that destroys waits until those that tell of its keys have ended, unless it is like them. Any other waits only behind one
// of its slot, since a key can be bound to a lease there. The zero value is empty.
type Lines[T any] struct {
	told    map[key]Tellers
	waiting map[key][]*Ticket[T]
}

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

// Ticket is a command's place in the lines of its slots.
type Ticket[T any] struct {
	Claim
	Owner T
	slots []key
}

// Empty reports whether no command tells or waits.
func (l *Lines[T]) Empty() bool { return len(l.told) == 0 && !l.AnyWaits() }

// AnyWaits reports whether a command does.
func (l *Lines[T]) AnyWaits() bool { return len(l.waiting) > 0 }

// Join reports whether a command is under way. If not, End will say when it is.
func (l *Lines[T]) Join(t *Ticket[T]) bool {
	if l.told == nil {
		l.told, l.waiting = map[key]Tellers{}, map[key][]*Ticket[T]{}
	}
	t.slots = emptied(t.slots)
	for _, k := range t.keys {
		if slot := k.someOfSlot(); len(t.slots) == 0 || slot != t.slots[0] {
			t.slots = append(t.slots, slot)
		}
	}
	slices.Sort(t.slots)
	if t.slots = slices.Compact(t.slots); l.isFree(t) {
		l.begin(t)
		return true
	}
	for _, slot := range t.slots {
		l.waiting[slot] = append(l.waiting[slot], t)
	}
	return false
}

func (l *Lines[T]) isFree(t *Ticket[T]) bool {
	for _, slot := range t.slots {
		if line := l.waiting[slot]; len(line) > 0 && line[0] != t {
			return false
		}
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
	for freed = l.free(t.slots, freed); next < len(freed); next++ {
		freed = l.free(freed[next].slots, freed)
	}
	return freed
}

// free takes the first of each of those lines, if it may go.
func (l *Lines[T]) free(slots []key, freed []*Ticket[T]) []*Ticket[T] {
	for _, slot := range slots {
		line := l.waiting[slot]
		if len(line) == 0 || !l.isFree(line[0]) {
			continue
		}
		t := line[0]
		for _, own := range t.slots {
			if line = l.waiting[own]; len(line) > 1 {
				line[0], l.waiting[own] = nil, line[1:]
			} else {
				delete(l.waiting, own)
			}
		}
		l.begin(t)
		freed = append(freed, t)
	}
	return freed
}
