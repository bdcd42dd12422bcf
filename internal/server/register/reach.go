package register

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/command"
)

// This file lets a script use keys that it was not given. Each must have the hash tag of one that it was, and lie
// within the operation's Reach. It joins the group when it is first named, and is then like any other of its keys.

const (
	// findWork is for opening a register, and patternWork for each byte of the patterns that a key is matched with.
	findWork, patternWork = 2 * time.Microsecond, 4 * time.Nanosecond
)

var (
	errNotYet         = errors.New(notYet)
	errOutOfReach     = errors.New("NOPERM No permissions to access a key that the script has named")
	errNoChannelRight = errors.New("NOPERM No permissions to publish to a channel that the script has named")
)

// A Finder gives a group further keys of its slot.
type Finder interface {
	// Find returns a key's working copy, which has yet to follow its lease, or nil if that cannot be used yet.
	Find(key []byte) *Register
}

// foundKey is one that the running script has used, and was not given.
type foundKey struct {
	key []byte
	// state is as the script found it.
	state keyState
}

// admit adds the keys of a command to the script's, or says why it may not use one.
func (h *host) admit(p *command.Parsed) error {
	err := h.admitKey(p.Key, p.Access)
	for key := range op.OtherKeys(p.Op) {
		if err == nil {
			err = h.admitKey(key, p.OthersAccess)
		}
	}
	return err
}

func (h *host) admitKey(key []byte, needed acl.Access) error {
	i, known := h.keys.search(key)
	if known && !h.keys.sorted[i].found {
		return nil
	}
	h.register.work += time.Duration(len(h.keys.given)) + patternWork*time.Duration(len(h.register.group.reach))
	sameTag := func(given []byte) bool { return bytes.Equal(keyslot.Tag(given), keyslot.Tag(key)) }
	switch {
	case !known && !slices.ContainsFunc(h.keys.given, sameTag):
		return command.ErrOtherKey
	case !h.register.group.reach.Allows(key, needed):
		return errOutOfReach
	case known:
		return nil
	}
	_, err := h.find(key)
	return err
}

// mayPublish judges by the reach, which any script that might publish has once the upgrade is finished.
func (h *host) mayPublish(p *command.Parsed) error {
	switch g := h.register.group; {
	case g == nil || g.reach == nil:
		return channel.ErrNotConfigured
	case !g.reach.MayPublish(p.Right, p.Key):
		return errNoChannelRight
	}
	return nil
}

// find takes a key that the script has not used yet. An earlier step of its transaction may have.
func (h *host) find(key []byte) (foundKey, error) {
	r, g := h.register, h.register.group
	r.work += findWork + time.Duration(len(g.members))
	target := g.Finder.Find(key)
	switch {
	case target == nil:
		r.undated = cmp.Or(r.undated, notYet)
		return foundKey{}, errNotYet
	case target.Grouped():
	case len(g.members) == op.MaxKeys:
		return foundKey{}, op.TooManyKeys
	default:
		g.Add(target)
		g.reached = true
	}
	place := op.Place(slices.IndexFunc(g.members, func(m member) bool { return m.Register == target }))
	if r.reach(place) == nil {
		return foundKey{}, op.Damaged
	}
	i, _ := h.keys.search(key)
	found := foundKey{target.key, target.state()}
	h.keys.sorted, h.keys.found = slices.Insert(h.keys.sorted, i, placedKey{target.key, place, true}), append(h.keys.found, found)
	return found, nil
}
