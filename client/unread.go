package client

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/regrid/regrid/internal/resp"
)

// reach is the keys that a call may use.
type reach struct {
	keys []string
	// roams is set if it has a script that may use any key with the hash tag of one of those.
	roams bool
}

func (r reach) tags() []string {
	tags := make([]string, len(r.keys))
	for i, key := range r.keys {
		tags[i] = tagOf(key)
	}
	return tags
}

// orArguments stands in for keys that are not known: any argument of those commands may be one.
func (r reach) orArguments(commands ...[]string) reach {
	if len(r.keys) > 0 {
		return r
	}
	r.keys = nil
	for _, words := range commands {
		r.keys = append(r.keys, words[1:]...)
	}
	return r
}

// unread is what a batch or a pipeline has failed to tell, and so what its later writes must not destroy. The zero value has nothing.
type unread struct {
	// keys is by the failed calls' keys, tags by their hash tags, and roamed by the tags of those that roam.
	keys, tags, roamed likeness
	// causes is by tag.
	causes map[string]error
}

func (u *unread) isEmpty() bool { return len(u.keys) == 0 }

// add takes a failed call. Later ones with the same telling may go on.
func (u *unread) add(r reach, telling string, cause error) {
	if u.keys == nil {
		*u = unread{likeness{}, likeness{}, likeness{}, map[string]error{}}
	}
	tags := r.tags()
	u.keys.add(r.keys, telling)
	if u.tags.add(tags, telling); r.roams {
		u.roamed.add(tags, telling)
	}
	for _, tag := range tags {
		u.causes[tag] = cause
	}
}

// join may take over the other's maps.
func (u *unread) join(other unread) {
	if u.isEmpty() {
		*u = other
		return
	}
	u.keys.join(other.keys)
	u.tags.join(other.tags)
	u.roamed.join(other.roamed)
	maps.Copy(u.causes, other.causes)
}

// stops returns nil if a write may be sent, and else what an earlier call of its tag has failed with.
func (u *unread) stops(r reach, telling string) error {
	tags := r.tags()
	if u.keys.differs(r.keys, telling) || u.roamed.differs(tags, telling) || r.roams && u.tags.differs(tags, telling) {
		return u.causes[tags[slices.IndexFunc(tags, func(tag string) bool { return u.causes[tag] != nil })]]
	}
	return nil
}

func (s *step) anyReach() reach {
	if r := s.reach(); len(r.keys) > 0 {
		return r
	}
	return s.reach().orArguments(append([][]string{s.Inner()}, s.Steps...)...)
}

func (u *unread) addStep(s *step) {
	if s.unread() {
		u.add(s.anyReach(), s.told(), errBehindUnread)
	}
}

func (u *unread) stopsStep(s *step) bool {
	return !u.isEmpty() && s.open() && (s.effect == flushes || s.effect == writes && u.stops(s.anyReach(), s.telling) != nil)
}

// addItem lets no later write go on, since a Batch does not ask which calls are alike.
func (u *unread) addItem(c *Client, it item, err error) {
	if err == nil {
		return
	}
	line, _ := errors.AsType[ServerError](err)
	switch {
	case errors.Is(err, ErrNotApplied) && (it.call.ordinary && line == it.call.refusal() || !resp.Withholds([]byte(line))):
	case it.call.extent == unknownKeys:
		u.add(reach{}.orArguments(it.call.spelling), unlikeAny, causeOf(err))
	case it.mayTell():
		u.add(it.reach(c), unlikeAny, causeOf(err))
	}
}

func (u *unread) stopsItem(c *Client, it item) error {
	if u.isEmpty() || it.call.form == plain {
		return nil
	}
	if cause := u.stops(it.reach(c), ""); cause != nil {
		return fmt.Errorf("an earlier call that may read the key failed: %w", cause)
	}
	return nil
}
