package command

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/server/joint"
	"github.com/regrid/regrid/internal/server/script"
	"github.com/regrid/regrid/internal/wire"
)

// Meaning hashes a write, given also its encoding without the id. It leaves out what may differ in a repeat: the user's
// rights, the case and order of options, the notation of numbers, the stamps that WATCH has read, and whether
// a script comes as text or as SHA-1. Receipts store it, so it must not change.
func Meaning(o *op.Op, encoded []byte) uint64 {
	switch o.Code {
	case op.Eval, op.Recall, op.AddFloat, op.Multi, op.Collect, op.Joint, op.Restore:
		return meaningOfFields(o)
	default:
		return xxh3.Hash(encoded)
	}
}

func meaningOfFields(o *op.Op) uint64 {
	fields := *o
	switch o.Code {
	case op.Eval:
		digest := script.DigestOf(o.Value)
		fields.Value = digest[:]
	case op.Recall:
		if fields.Code = op.Eval; len(o.Value) == 0 {
			fields.Code = op.Multi
		}
	case op.AddFloat:
		fields.Value, fields.FloatMin, fields.FloatMax = op.RespellFloat(o.Value), op.RespellFloat(o.FloatMin), op.RespellFloat(o.FloatMax)
	case op.Joint:
		fields.Flags &^= op.Tentative
	default:
	}
	hash := xxh3.HashSeed(fields.Value, xxh3.Hash(o.Keys))
	fields.ID, fields.Value, fields.Keys, fields.Items = op.ID{}, nil, nil, nil
	if o.Reach() != nil {
		fields.Match = nil
	}
	if fields.Code == op.Multi {
		fields.Version, fields.Guards = 0, withoutStamps(o.Guards)
	}
	fields.Flags &^= op.Confined | op.Restrained
	var room [128]byte
	hash = xxh3.HashSeed(fields.Append(room[:0]), hash)
	if fields.Code == op.Multi {
		return hashSteps(o.Items, hash)
	}
	return hashWords(o, hash)
}

func withoutStamps(guards []byte) (bare []byte) {
	for r := wire.NewReader(guards); r.Len() > 0; r.Uvarint() {
		bare = op.AppendGuard(bare, op.Place(r.Below(op.MaxKeys)), 0)
	}
	return bare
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
	if o.Code != op.Collect && o.Code != op.Joint {
		return xxh3.HashSeed(o.Items, hash)
	}
	words := make([][]byte, 0, 8)
	for items := wire.NewReader(o.Items); items.Len() > 0; {
		words = append(words, items.Bytes())
	}
	for _, word := range respell(o, words) {
		hash = xxh3.HashSeed(word, hash)
	}
	return hash
}

// respell gives the arguments that the owner parses one spelling for each meaning.
func respell(o *op.Op, words [][]byte) [][]byte {
	switch c := joint.Command(o.Number); {
	case o.Code == op.Collect:
		return collection.Respell(o, words)
	case (c == joint.ZUnionStore || c == joint.ZInterStore) && len(words) > 0:
		if keys, ok := op.ParseInt(words[0]); ok && keys > 0 && keys <= int64(len(o.Places)) {
			return slices.Concat(words[:1], collection.RespellCombination(int(keys), words[1:]))
		}
	case c == joint.Copy:
		return respellCopy(words)
	case c == joint.LMove:
		for i := range words {
			words[i] = bytes.Clone(words[i])
			lower(words[i])
		}
	}
	return words
}

// respellCopy leaves out the one database.
func respellCopy(words [][]byte) (spelled [][]byte) {
	for rest := words; len(rest) > 0; rest = rest[1:] {
		switch {
		case op.Is(rest[0], "replace"):
			spelled = [][]byte{[]byte("replace")}
		case op.Is(rest[0], "db") && len(rest) > 1 && string(rest[1]) == "0":
			rest = rest[1:]
		default:
			return words
		}
	}
	return spelled
}

// lower changes ASCII letters in place.
func lower(word []byte) {
	for i, c := range word {
		if c >= 'A' && c <= 'Z' {
			word[i] += 'a' - 'A'
		}
	}
}
