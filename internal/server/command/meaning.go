package command

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/server/joint"
	"github.com/regrid/regrid/internal/server/script"
	"github.com/regrid/regrid/internal/wire"
)

// Meaning hashes a write, given also its encoding without the id. It leaves out what may differ in a repeat: the user's
// rights, the case of options, and whether a script comes as text or as SHA-1. Receipts store it, so it must not change.
func Meaning(o *op.Op, encoded []byte) uint64 {
	fields := *o
	switch o.Code {
	case op.Eval:
		digest := script.DigestOf(o.Value)
		fields.Value = digest[:]
	case op.Recall:
		if fields.Code = op.Eval; len(o.Value) == 0 {
			fields.Code = op.Multi
		}
	case op.Multi, op.Collect, op.Joint, op.Restore:
	default:
		return xxh3.Hash(encoded)
	}
	hash := xxh3.HashSeed(fields.Value, xxh3.Hash(o.Keys))
	fields.ID, fields.Value, fields.Keys, fields.Items = op.ID{}, nil, nil, nil
	fields.Flags &^= op.Confined | op.Restrained
	var room [128]byte
	hash = xxh3.HashSeed(fields.Append(room[:0]), hash)
	if fields.Code == op.Multi {
		return hashSteps(o.Items, hash)
	}
	return hashWords(o, hash)
}

func hashSteps(items []byte, hash uint64) uint64 {
	var step op.Op
	for steps := wire.NewReader(items); steps.Len() > 0; {
		if encoded := steps.Bytes(); step.Decode(encoded) && step.Code != op.Multi {
			var room [8]byte
			hash = xxh3.HashSeed(binary.LittleEndian.AppendUint64(room[:0], Meaning(&step, encoded)), hash)
		}
	}
	return hash
}

func hashWords(o *op.Op, hash uint64) uint64 {
	words := wire.NewReader(o.Items)
	for n := caselessWords(o); n > 0 && words.Len() > 0; n-- {
		var room [32]byte
		word := append(room[:0], words.Bytes()...)
		lower(word)
		hash = xxh3.HashSeed(word, hash)
	}
	return xxh3.HashSeed(words.Rest(), hash)
}

// caselessWords says how many of a write's first items mean the same in any case.
func caselessWords(o *op.Op) int {
	if o.Code == op.Collect {
		return collection.LeadingOptions(o)
	}
	if o.Code == op.Joint && slices.Contains(takeOnlyOptions, joint.Command(o.Number)) {
		return math.MaxInt
	}
	return 0
}

var takeOnlyOptions = []joint.Command{joint.Copy, joint.LMove, joint.ZUnionStore, joint.ZInterStore, joint.ZDiffStore}

// lower changes ASCII letters in place.
func lower(word []byte) {
	for i, c := range word {
		if c >= 'A' && c <= 'Z' {
			word[i] += 'a' - 'A'
		}
	}
}
