package scan

import (
	"cmp"
	"container/list"
	"fmt"
	"slices"
	"time"
)

// This file bounds the memory of all a node's cuts together. When it runs out, the user whose cuts take the most gives way.

const (
	// A cut ends with its tenure, or when it has not been used for cutRest.
	cutRest = time.Minute
	// However full the memory is, cuts may take one part in cutShare of its limit, and leastCutBytes at the least.
	cutShare, leastCutBytes = 32, 64 << 10
)

type cutKeeper struct {
	// users are all that have cuts, which take so many bytes.
	users []*cutUser
	bytes int64
}

type cutUser struct {
	id    uint64
	bytes int64
	// cuts has the oldest first.
	cuts list.List
}

func cutAt(place *list.Element) *cut {
	c, _ := place.Value.(*cut)
	return c
}

func (k *cutKeeper) user(id uint64) *cutUser {
	if i := slices.IndexFunc(k.users, func(u *cutUser) bool { return u.id == id }); i >= 0 {
		return k.users[i]
	}
	return nil
}

func (k *cutKeeper) add(c *cut, user uint64, bytes int64) {
	if c.user = k.user(user); c.user == nil {
		c.user = &cutUser{id: user}
		k.users = append(k.users, c.user)
	}
	c.place = c.user.cuts.PushBack(c)
	k.charge(c, bytes)
}

func (k *cutKeeper) remove(c *cut) {
	k.charge(c, -c.bytes)
	c.user.cuts.Remove(c.place)
	c.user, k.users = nil, slices.DeleteFunc(k.users, func(u *cutUser) bool { return u.cuts.Len() == 0 })
	if len(k.users) == 0 && k.bytes != 0 {
		panic(fmt.Sprintf("scan: %d bytes are charged to no cut", k.bytes))
	}
}

func (k *cutKeeper) charge(c *cut, bytes int64) {
	c.bytes, c.user.bytes, k.bytes = c.bytes+bytes, c.user.bytes+bytes, k.bytes+bytes
}

func (k *cutKeeper) heaviest() *cutUser {
	return slices.MaxFunc(k.users, func(a, b *cutUser) int { return cmp.Compare(a.bytes, b.bytes) })
}

// cutsMayTake lets cuts have their share, or as much memory as they leave free. A shard cannot end another's
// cuts, so it may always have its own part of the share. A full node's cuts therefore take less than two shares.
func (s *Scanner) cutsMayTake(more int64) bool {
	memory := s.Memory()
	own, share := s.cuts.bytes+more, max(memory.Limit/cutShare, leastCutBytes)
	all := own + memory.OthersCuts
	return own*int64(max(s.Limits.Shards, 1)) <= share || all <= share || all+more <= memory.Limit-memory.Used
}

// makeRoomForCut ends cuts of the users who have more than this one would.
func (s *Scanner) makeRoomForCut(user uint64, more int64) (fits bool) {
	wanted := more
	if u := s.cuts.user(user); u != nil {
		wanted += u.bytes
	}
	for !s.cutsMayTake(more) {
		if len(s.cuts.users) == 0 || s.cuts.heaviest().bytes <= wanted {
			return false
		}
		s.endCut(cutAt(s.cuts.heaviest().cuts.Front()))
	}
	return true
}

// Tick ends those that are idle, and those whose room the data has taken since.
func (s *Scanner) Tick() {
	k := &s.cuts
	for i := len(k.users) - 1; i >= 0; i-- {
		for place := k.users[i].cuts.Front(); place != nil; {
			c := cutAt(place)
			place = place.Next()
			if k.reweigh(c); s.Clock.Now-c.usedAt >= cutRest {
				s.endCut(c)
			}
		}
	}
	for len(k.users) > 0 && !s.cutsMayTake(0) {
		s.endCut(cutAt(k.heaviest().cuts.Front()))
	}
}

// reweigh counts the parts that a cut's mirrors no longer share.
func (k *cutKeeper) reweigh(c *cut) {
	var inherited int64
	for key := range c.mirrored {
		inherited += c.past.Aside.Parts(c.past.Aside.Get([]byte(key))).Inherited()
	}
	k.charge(c, inherited-c.inherited)
	c.inherited = inherited
}
