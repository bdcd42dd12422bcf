package model

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// kind is a key's type, by the name that REG.DUMP gives it.
type kind string

const absent, text, hash, set, sortedSet, list kind = "", "string", "hash", "set", "zset", "list"

// content is what RENAME and COPY pass on.
type content struct {
	kind kind
	// items has a space between any two. Those of a hash and of both sets are member=value, in order.
	items string
	// expiry is the earliest time at which the key may vanish. Zero is never.
	expiry time.Duration
	// boundTo is a token of the Lease, or zero.
	boundTo int64
}

type value struct {
	content
	// version is exact while the key is present and not blurred. Otherwise it is a lower bound.
	version int64
	blurred bool
	// stamp is a lower bound on that of an absent key, which can rise without a change.
	stamp int64
}

// state is what the keys hold at one point of a linearization.
type state struct {
	keys [Keys]value
	// token is that of the Lease, or zero if that is free or nobody has been told. freed is the earliest time at which it last ended.
	token int64
	freed time.Duration
	// floor is a lower bound.
	floor int64
	// filledBy is when the operation returned that made the keys occupied, or zero. A prefix's limit
	// need not stop those that were under way beside it, since an owner learns of the use once a step.
	filledBy time.Duration
}

func (s *state) at(word string) *value {
	k, _ := KeyOf(word)
	return &s.keys[k]
}

// put gives a key its next version, whatever it had.
func (s *state) put(v *value, c content) {
	if v.kind == absent {
		v.version = max(v.version, v.stamp, s.floor)
	}
	*v = value{content: c, version: v.version + 1, blurred: true}
}

// edit keeps the expiry and the binding. An empty collection is absent.
func (x *run) edit(v *value, k kind, items []string) {
	c := v.content
	switch c.kind, c.items = k, join(items); {
	case len(items) == 0:
		x.remove(v)
	case c == v.content:
		v.blurred = true
	default:
		x.put(v, c)
	}
}

func (x *run) remove(v *value) {
	if v.kind != absent {
		x.removeAt(v, x.op.Call)
	}
}

func (s *state) removeAt(v *value, earliest time.Duration) {
	if s.put(v, content{}); v != &s.keys[Lease] {
		return
	}
	s.token, s.freed = 0, earliest
	for k := range Lease {
		if s.keys[k].boundTo != 0 {
			s.put(&s.keys[k], content{})
		}
	}
}

// told returns the version that a reply must have, given the one that it has.
func (v *value) told(got Reply) int64 {
	if version, ok := got.(int64); ok && (v.blurred || v.kind == absent) && version >= v.version {
		v.version, v.blurred = version, false
	}
	return v.version
}

// visible is told for a reply that gives an absent key's version as zero.
func (v *value) visible(got Reply) int64 {
	if v.kind == absent {
		return 0
	}
	return v.told(got)
}

func (c *content) list() []string { return strings.Fields(c.items) }

func join(items []string) string { return strings.Join(items, " ") }

// members gives each of a set the value 1, which is its score in a union.
func (c *content) members() map[string]string {
	members := map[string]string{}
	for _, pair := range c.list() {
		member, value, _ := strings.Cut(pair, "=")
		members[member] = value
	}
	return members
}

func pairs(members map[string]string) (items []string) {
	for member, value := range members {
		items = append(items, member+"="+value)
	}
	slices.Sort(items)
	return items
}

// occupied reports whether some key is sure to be present.
func (s *state) occupied() bool {
	return slices.ContainsFunc(s.keys[:], func(v value) bool { return v.kind != absent && v.expiry == 0 && v.boundTo == 0 })
}

// outgrows reports whether the keys have all that they had, and more.
func (s *state) outgrows(before *state) (more bool) {
	for k := range Keys {
		was, is := &before.keys[k], &s.keys[k]
		added := is.list()
		for _, old := range was.list() {
			i := slices.Index(added, old)
			if i < 0 || was.kind != is.kind || was.boundTo != 0 && is.boundTo == 0 {
				return false
			}
			added = slices.Delete(added, i, i+1)
		}
		more = more || len(added) > 0 || was.boundTo == 0 && is.boundTo != 0
	}
	return more
}

// number is for a word that is known to be one.
func number(word string) int64 {
	n, _ := strconv.ParseInt(word, 10, 64)
	return n
}

// sum takes an empty word for zero. It reports false for one that is no number.
func sum(word, delta string) (_ string, ok bool) {
	_, err := strconv.Atoi(word)
	return strconv.FormatInt(number(word)+number(delta), 10), err == nil || word == ""
}

func flag(b bool) int64 {
	if b {
		return 1
	}
	return 0
}

func orNil(word string) Reply {
	if word == "" {
		return nil
	}
	return word
}
