package bar

import "slices"

// Lines has a line for each key that a connection's commands under way tell of, or wait for. A command that destroys waits
// until those that tell of its keys have ended, unless it is like them. Any other waits only behind one that waits.
// The zero value is empty.
type Lines[T any] struct {
	byKey   map[key]line[T]
	waiting int
}

type line[T any] struct {
	// tellers counts those under way, and like is what they have in common.
	tellers int
	like    Likeness
	waiting []*Ticket[T]
}

// Ticket is a command's place in the lines of its keys.
type Ticket[T any] struct {
	Claim
	Owner T
}

// Empty reports whether no command tells or waits.
func (l *Lines[T]) Empty() bool { return len(l.byKey) == 0 }

// AnyWaits reports whether a command does.
func (l *Lines[T]) AnyWaits() bool { return l.waiting > 0 }

// Join reports whether a command is under way. If not, End will say when it is.
func (l *Lines[T]) Join(t *Ticket[T]) bool {
	if l.byKey == nil {
		l.byKey = map[key]line[T]{}
	}
	if len(t.keys) > 1 {
		slices.Sort(t.keys)
		t.keys = slices.Compact(t.keys)
	}
	if l.isFree(t) {
		l.begin(t)
		return true
	}
	for _, k := range t.keys {
		at := l.byKey[k]
		at.waiting = append(at.waiting, t)
		l.byKey[k] = at
	}
	l.waiting++
	return false
}

func (l *Lines[T]) isFree(t *Ticket[T]) bool {
	for _, k := range t.keys {
		at := l.byKey[k]
		if len(at.waiting) > 0 && at.waiting[0] != t || t.Role.Has(Destroys) && at.tellers > 0 && !at.like.is(t.Like) {
			return false
		}
	}
	return true
}

func (l Likeness) is(other Likeness) bool { return l != 0 && l == other }

func (l *Lines[T]) begin(t *Ticket[T]) {
	if !t.Role.Has(Tells) {
		return
	}
	for _, k := range t.keys {
		at := l.byKey[k]
		if at.tellers++; at.tellers == 1 {
			at.like = t.Like
		} else if at.like != t.Like {
			at.like = 0
		}
		l.byKey[k] = at
	}
}

// End is for a command that tells, once it has been answered or refused. It appends those that are under way from now on.
func (l *Lines[T]) End(t *Ticket[T], freed []*Ticket[T]) []*Ticket[T] {
	for _, k := range t.keys {
		at := l.byKey[k]
		at.tellers--
		l.put(k, at)
	}
	next := len(freed)
	for freed = l.free(t.keys, freed); next < len(freed); next++ {
		freed = l.free(freed[next].keys, freed)
	}
	return freed
}

// free takes the first of each of those lines, if it may go.
func (l *Lines[T]) free(keys []key, freed []*Ticket[T]) []*Ticket[T] {
	for i := 0; i < len(keys) && l.waiting > 0; i++ {
		waiting := l.byKey[keys[i]].waiting
		if len(waiting) == 0 || !l.isFree(waiting[0]) {
			continue
		}
		t := waiting[0]
		for _, k := range t.keys {
			at := l.byKey[k]
			at.waiting[0], at.waiting = nil, at.waiting[1:]
			l.put(k, at)
		}
		l.waiting--
		l.begin(t)
		freed = append(freed, t)
	}
	return freed
}

func (l *Lines[T]) put(k key, at line[T]) {
	if at.tellers == 0 && len(at.waiting) == 0 {
		delete(l.byKey, k)
	} else {
		l.byKey[k] = at
	}
}
