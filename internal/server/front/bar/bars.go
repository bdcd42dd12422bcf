package bar

import "time"

// busyTime is how long a bar outlasts its refusal on a connection that is never owed nothing. That may be sending one
// long pipeline, whose end the node cannot see, or be shared by many callers, who must get to write again.
const busyTime = time.Second

// maxKeys is about how many a Set holds, each with an entry for its slot. More stand for all keys.
const maxKeys = 4096

// Set is the keys of some commands. The zero value is empty.
type Set struct {
	keys map[key]users
	// everything, unless nil, is those that stand for all keys.
	everything *users
}

// users is some commands: what they have in common, and the place of the first.
type users struct {
	like  Likeness
	first uint64
}

func (u users) and(other users) users {
	if u.like != other.like {
		u.like = 0
	}
	return users{u.like, min(u.first, other.first)}
}

func (u users) precedeUnlike(c *Claim) bool { return u.first < c.Place && !u.like.is(c.Like) }

// Add adds the keys of a claim.
func (s *Set) Add(c *Claim) {
	own := users{c.Like, c.Place}
	if c.Everything || len(s.keys)+2*len(c.keys) > 2*maxKeys {
		if s.everything == nil {
			s.everything = &users{first: c.Place}
		}
		*s.everything = s.everything.and(own)
		return
	}
	if s.keys == nil {
		s.keys = map[key]users{}
	}
	for _, k := range c.keys {
		s.add(k, own)
		if s.add(k.someOfSlot(), own); c.Roams {
			s.add(k.wholeSlot(), own)
		}
	}
}

func (s *Set) add(k key, own users) {
	if earlier, met := s.keys[k]; met {
		own = own.and(earlier)
	}
	s.keys[k] = own
}

// Meets reports whether it may have a key of a claim, for an earlier command that is unlike that.
func (s *Set) Meets(c *Claim) bool {
	differs := func(k key) bool {
		u, met := s.keys[k]
		return met && u.precedeUnlike(c)
	}
	for _, k := range c.keys {
		if differs(k) || differs(k.wholeSlot()) || c.Roams && differs(k.someOfSlot()) {
			return true
		}
	}
	return s.everything != nil && s.everything.precedeUnlike(c)
}

// Empty reports whether it has no key.
func (s *Set) Empty() bool { return len(s.keys) == 0 && s.everything == nil }

// Progress is how far a connection has come.
type Progress struct {
	Now time.Duration
	// Of the input's bytes, so many had Arrived before replies were last sent, and so many have Run.
	Arrived, Run uint64
	// Of the commands, so many have Begun, and so many have had their replies Sent.
	Begun, Sent uint64
}

// Bars has the keys of which a connection's commands have failed to tell. Its owner drops it once the connection is owed
// nothing. Until then the older of two generations goes through the stages below, and then the younger takes its place.
type Bars struct {
	young, old Set
	stage      stage
	// mark is the count that the stage awaits, and since is when it began.
	mark  uint64
	since time.Duration
}

type stage uint8

const (
	unused         stage = iota
	refusalsToSend       // until mark commands have had their replies
	blindToRun           // until the input up to mark has run, and for busyTime
	blindToAnswer        // until mark commands have had their replies
)

// Raise bars the keys of a command that has failed to tell.
func (b *Bars) Raise(c *Claim) { b.young.Add(c) }

// Stops reports whether a command that destroys must be refused. If that was to tell, its keys are barred for as long as
// the one that stops it. A bar of its own could keep a busy connection's keys barred for ever.
func (b *Bars) Stops(c *Claim) bool {
	for _, set := range [...]*Set{&b.young, &b.old} {
		if set.Meets(c) {
			if c.Role.Has(Tells) {
				set.Add(c)
			}
			return true
		}
	}
	return false
}

// Advance lowers the bars that no write can have been sent blindly behind, and reports whether any are left.
func (b *Bars) Advance(p Progress) bool {
	for {
		switch {
		case b.stage == unused && b.young.Empty():
			return false
		case b.stage == unused:
			b.old, b.young, b.stage, b.mark = b.young, Set{}, refusalsToSend, p.Begun
		case b.stage == refusalsToSend && p.Sent >= b.mark:
			b.stage, b.mark, b.since = blindToRun, p.Arrived, p.Now
		case b.stage == blindToRun && p.Run >= b.mark && p.Now-b.since >= busyTime:
			b.stage, b.mark = blindToAnswer, p.Begun
		case b.stage == blindToAnswer && p.Sent >= b.mark:
			b.old, b.stage = Set{}, unused
		default:
			return true
		}
	}
}

// Bytes is about the memory that they take. A nil one has none.
func (b *Bars) Bytes() int {
	if b == nil {
		return 0
	}
	const each = 56
	return each * (len(b.young.keys) + len(b.old.keys))
}
