package command

import (
	"errors"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
)

// This file finds a command's keys, and splits the few commands that run key by key across slots.

// MaxKeys bounds the keys of a command that runs key by key.
const MaxKeys = 1 << 14

var errTooManyKeys = fmt.Errorf("ERR a command takes at most %d keys", MaxKeys)

// Keys returns the keys among a command's words, of which args[0] is its name.
func (s *Spec) Keys(args [][]byte) ([][]byte, error) {
	if !s.takes(len(args)) {
		return nil, op.ErrArity(s.Name)
	}
	switch {
	case IsOnceExec(args):
		return everyOther(args[3:]), nil
	case s.form == formOnce:
		inner, err := wrapped(args)
		if err != nil {
			return nil, err
		}
		return inner.Keys(args[2:])
	case s.FirstKey == 0:
		return scriptKeys(args)
	case s.form == formBatch:
		split, err := s.splitBatch(args)
		return split.Keys, err
	case s.KeyWords != nil:
		if o, err := s.parse(s.base, args[2:]); err == nil && o.Tie != op.Untied {
			return [][]byte{args[1], o.Keys}, nil
		}
	}
	keys, _, err := s.divide(args)
	return keys, err
}

// KeyByKey is a command that runs as one operation for each of its keys.
type KeyByKey struct {
	// Each is that operation, which is the command's own for one key. It has the id, if there is one.
	Each Parsed
	// Keys point into the arguments. A write has each key once.
	Keys [][]byte
	// Ops, unless nil, has an operation for each key, in place of that one.
	Ops [][]byte
	// Also are the rights that it needs beside that of Each.
	Also    []acl.Command
	Joining Joining
}

// Joining says how the keys' replies make the command's.
type Joining uint8

// The joinings.
const (
	// Sum adds them up.
	Sum Joining = iota
	// Items lists an item from each.
	Items
	// Replies lists each as its owner has given it, even if that is an error.
	Replies
)

// Splits reports whether a command, which Parse has refused, is for Split.
func (s *Spec) Splits(args [][]byte, refusal error) bool {
	if s.form == formBatch {
		return errors.Is(refusal, errKeyByKey)
	}
	if !errors.Is(refusal, ErrCrossSlot) {
		return false
	}
	return s.splits || s.form == formOnce && Lookup(args[2]).splits
}

// Split checks a command for which Splits holds.
func (s *Spec) Split(args [][]byte) (KeyByKey, error) {
	if s.form == formBatch {
		return s.splitBatch(args)
	}
	each, err := s.Parse(args[:s.FirstKey+1], nil, nil)
	keys := args[s.FirstKey:]
	switch {
	case err != nil:
		return KeyByKey{}, err
	case len(keys) > MaxKeys:
		return KeyByKey{}, errTooManyKeys
	case slices.ContainsFunc(keys, func(key []byte) bool { return len(key) > op.MaxKey }):
		return KeyByKey{}, errKeyTooLong
	case each.Write:
		keys = Distinct(keys) // Under an id, the second delete would find the first one's receipt, and count again.
	}
	each.Several = true
	if s.base.Shape == op.OldValueList {
		return KeyByKey{Each: each, Keys: keys, Joining: Items}, nil
	}
	return KeyByKey{Each: each, Keys: keys, Joining: Sum}, nil
}

// Distinct returns each key once, in the order of their first mention.
func Distinct(keys [][]byte) [][]byte {
	seen := make(map[string]bool, len(keys))
	return slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		again := seen[string(key)]
		seen[string(key)] = true
		return again
	})
}
