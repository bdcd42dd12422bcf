package command

import (
	"cmp"
	"errors"
	"slices"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
)

// This file parses REG.MRESTORE, which stands for a pipeline of REG.RESTORE ... NX BELOW on strings. For an import,
// a call for each key costs several times what the key does. The keys may be in any slots, and it takes no id.
// The reply has 1, 0, nil or an error for each.

// restoreWords are a key, its version, its value, its deadline or 0, and the numbers of BELOW and ELSE.
const restoreWords = 6

var errKeyByKey = errors.New("ERR REG.MRESTORE runs key by key, so it takes no id, and is no step of a transaction")

var restoreRight = acl.Named("reg.restore")

var manyRestoresSpec = &Spec{
	Name: "reg.mrestore", Arity: -1 - restoreWords, Write: true, FirstKey: 1, LastKey: -1, KeyStep: restoreWords,
	form: formBatch, base: op.Op{Code: op.Restore, Shape: op.Applied, If: op.IfAbsentBelow, Expiry: op.NoExpiry}, parse: parseOneRestore,
}

func parseOneRestore(o op.Op, args [][]byte) (op.Op, error) {
	version, versionErr := parseVersion(args[0])
	floor, floorErr := parseVersion(args[3])
	otherwise, otherwiseErr := parseVersion(args[4])
	if err := cmp.Or(versionErr, floorErr, otherwiseErr); err != nil {
		return o, err
	}
	if max(version, otherwise) > op.MaxRestoredVersion {
		return o, errVersion
	}
	o.Version, o.Value, o.Number, o.Max = version, args[1], int64(floor), int64(otherwise)
	if string(args[2]) == "0" {
		return o, nil
	}
	err := atMillis.setPositive(&o, args[2])
	return o, err
}

// splitBatch is Split for a command that gives each key an operation of its own.
func (s *Spec) splitBatch(args [][]byte) (split KeyByKey, _ error) {
	count := (len(args) - 1) / s.KeyStep
	if (len(args)-1)%s.KeyStep != 0 {
		return split, op.ErrArity(s.Name)
	} else if count > MaxKeys {
		return split, errTooManyKeys
	}
	split = KeyByKey{Keys: make([][]byte, count), Ops: make([][]byte, count), Also: []acl.Command{restoreRight}, Joining: Replies}
	var ops []byte
	for i := range count {
		var each Parsed
		if err := s.parsePlain(&each, op.ID{}, args[i*s.KeyStep:][:1+s.KeyStep], ops); err != nil { // It passes over the first word.
			return KeyByKey{}, err
		} else if len(each.Key) > op.MaxKey {
			return KeyByKey{}, errKeyTooLong
		}
		split.Keys[i], split.Ops[i], ops = each.Key, slices.Clip(each.Op[len(ops):]), each.Op
		split.Each, split.Each.Op = each, split.Ops[i]
	}
	return split, nil
}
