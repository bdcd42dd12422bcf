package collection

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/regrid/regrid/internal/op"
)

// This file gives a write's arguments one spelling for each meaning. Those that its command would refuse stay wrong.

// Respell takes the arguments of an op.Collect, and may replace elements of args.
func Respell(o *op.Op, args [][]byte) [][]byte {
	switch c := CommandOf(o); {
	case c == nil:
	case c.Name == "zadd" || c.Name == "zincrby":
		given, pairs := scoreOptions(args)
		args = nil
		for _, w := range scoreWords {
			if given.has(w.means) {
				args = append(args, []byte(w.word))
			}
		}
		for i := 0; i < len(pairs); i += 2 {
			if score, err := parseScore(pairs[i]); err == nil {
				pairs[i] = spellScore(nil, score)
			}
		}
		return append(args, pairs...)
	case c.Name == "zremrangebyscore":
		for i, arg := range args {
			if b := (bound{}); b.parse(arg, byScore) == nil {
				args[i] = spellScore(slices.Clone(arg[:bytes.IndexByte(arg, '(')+1]), b.score)
			}
		}
	case c.Name == "hincrbyfloat" && len(args) == 2:
		args[1] = op.RespellFloat(args[1])
	}
	return args
}

// RespellCombination takes the options of a ZUNIONSTORE or ZINTERSTORE of so many keys.
func RespellCombination(keys int, args [][]byte) [][]byte {
	inputs := make([]Input, keys)
	if _, err := parseCombination(Union, inputs, args); err != nil {
		return args
	}
	spelled, chosen := [][]byte{[]byte("weights")}, []byte("sum")
	for _, input := range inputs {
		spelled = append(spelled, spellScore(nil, input.weight))
	}
	for i, arg := range args {
		if op.Is(arg, "aggregate") {
			chosen = bytes.ToLower(args[i+1])
		}
	}
	return append(spelled, []byte("aggregate"), chosen)
}

func spellScore(dst []byte, score float64) []byte {
	return strconv.AppendFloat(dst, score, 'g', -1, 64)
}
