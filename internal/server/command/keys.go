package command

import (
	"errors"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
)

// This file deals with commands that name several keys. A few of them run key by key. The
// others are atomic in Redis, so they are refused, and never split.

// MaxKeys bounds the keys of a command that runs key by key.
const MaxKeys = 1 << 14

const remedy = "send one command, script or transaction for each key, or keep what must change together in one value"

var (
	errSeveralKeys = errors.New("ERR regrid is atomic for one key only: " + remedy)
	errCrossSlot   = errors.New("CROSSSLOT Keys in request don't hash to the same slot, so it cannot be atomic: " + remedy)
	errTooManyKeys = fmt.Errorf("ERR a command takes at most %d keys", MaxKeys)
)

// SeveralKeys returns the refusal of something that would have to be atomic for all these keys.
func SeveralKeys(keys [][]byte) error {
	first := keyslot.Of(keys[0])
	if slices.ContainsFunc(keys[1:], func(key []byte) bool { return keyslot.Of(key) != first }) {
		return errCrossSlot
	}
	return errSeveralKeys
}

// Keys returns the keys among a command's words, of which args[0] is its name.
func (s *Spec) Keys(args [][]byte) ([][]byte, error) {
	if !s.takes(len(args)) {
		return nil, op.ErrArity(s.Name)
	}
	switch {
	case IsOnceExec(args):
		return everyNth(args[3:], 2), nil
	case s.form == formOnce:
		inner, err := wrapped(args)
		if err != nil {
			return nil, err
		}
		return inner.Keys(args[2:])
	case s.FirstKey == 0:
		return scriptKeys(args)
	case s.LastKey < 0:
		return everyNth(args[1:], s.KeyStep), nil
	}
	return args[1:2], nil
}

func everyNth(words [][]byte, n int) (picked [][]byte) {
	if n == 1 {
		return words
	}
	for group := range slices.Chunk(words, n) {
		picked = append(picked, group[0])
	}
	return picked
}

func (s *Spec) checkOneKey(args [][]byte) error {
	switch {
	case s.LastKey >= 0:
		return nil
	case (len(args)-1)%s.KeyStep != 0:
		return op.ErrArity(s.Name)
	case len(args)-1 > s.KeyStep:
		return SeveralKeys(everyNth(args[1:], s.KeyStep))
	}
	return nil
}

// KeyByKey is a command that runs as one operation for each of its keys.
type KeyByKey struct {
	// Each is that operation, which is the command's own for one key. It has the id, if there is one.
	Each Parsed
	// Keys point into the arguments. A write has each key once.
	Keys [][]byte
	// Lists is set if the reply is a list, with an item from each key's reply. Otherwise it is their sum.
	Lists bool
}

// Splits reports whether a command, which Parse would refuse, is for Split.
func (s *Spec) Splits(args [][]byte) bool {
	if s.form == formOnce && len(args) > 2 {
		s, args = Lookup(args[2]), args[2:]
	}
	return s != nil && s.splits && len(args) > 2
}

// Split checks a command for which Splits holds.
func (s *Spec) Split(args [][]byte) (KeyByKey, error) {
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
		keys = distinct(keys) // Under an id, the second delete would find the first one's receipt, and count again.
	}
	return KeyByKey{Each: each, Keys: keys, Lists: s.base.Shape == op.OldValueList}, nil
}

func distinct(keys [][]byte) [][]byte {
	seen := make(map[string]bool, len(keys))
	return slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		again := seen[string(key)]
		seen[string(key)] = true
		return again
	})
}
