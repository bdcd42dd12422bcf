package collection

import (
	"cmp"
	"math"
	"slices"
	"unsafe"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

// Combination is a way to make one set of several.
type Combination uint8

// The combinations. A difference has the members of the first input that no other has.
const (
	Union Combination = iota
	Intersection
	Difference
)

// These bound the members that one combination reads or seeks, since other keys wait meanwhile. The text of op.CombinesTooMuch has them too.
const maxCombined, maxCombinedBytes = 1 << 15, 4 << 20

// Input is a set or a sorted set. The members of a set have the score 1.
type Input struct {
	*Collection
	Kind   op.Type
	weight float64
}

func (in Input) score(e element) float64 {
	if in.Kind != op.SortedSet {
		return in.weight
	}
	return float64(in.weight * readScore(e.value))
}

// candidate is a member of a combination. Its bytes are an input's.
type candidate struct {
	member []byte
	score  float64
}

// Combine returns the dump of a set or sorted set, and its number of members. The options are those of ZUNIONSTORE.
// Its work counts as that of the inputs.
func Combine(kind op.Type, how Combination, inputs []Input, options [][]byte) (dump []byte, count int, _ error) {
	aggregate, err := parseCombination(how, inputs, options)
	if err != nil {
		return nil, 0, err
	}
	if how != Difference { // Valkey adds in this order too, which shows in the last digits of a sum.
		slices.SortStableFunc(inputs, func(a, b Input) int { return cmp.Compare(a.length(), b.length()) })
	}
	// Only a union goes through all its inputs. The others seek the members of the first in the rest.
	members, size := 0, 0
	for _, in := range inputs {
		if in.kind = in.Kind; how != Union {
			in = inputs[0]
		}
		members, size = members+in.length(), size+in.size
	}
	if members > maxCombined || size > maxCombinedBytes {
		return nil, 0, op.CombinesTooMuch
	}
	inputs[0].spend(members, sortWork)
	var all []candidate
	if how == Union {
		all = unite(inputs, aggregate, members)
	} else {
		all = sift(inputs, aggregate, how == Intersection)
	}
	for _, c := range all {
		if dump = wire.AppendBytes(dump, c.member); kind == op.SortedSet {
			dump = appendScore(append(dump, scoreBytes), c.score)
		}
	}
	return dump, len(all), nil
}

func unite(inputs []Input, aggregate aggregate, members int) []candidate {
	all, places := make([]candidate, 0, members), make(map[string]int, members)
	for _, in := range inputs {
		for e := range in.all {
			score := zeroIfNaN(in.score(e))
			if at, known := places[string(e.member)]; known {
				all[at].score = aggregate(all[at].score, score)
			} else {
				places[unsafe.String(unsafe.SliceData(e.member), len(e.member))] = len(all)
				all = append(all, candidate{e.member, score})
			}
		}
	}
	return all
}

// sift keeps the members of the first input that all the others have, or that none has.
func sift(inputs []Input, aggregate aggregate, wanted bool) (all []candidate) {
	for e := range inputs[0].all {
		all = append(all, candidate{e.member, zeroIfNaN(inputs[0].score(e))})
	}
	for _, in := range inputs[1:] {
		kept := all[:0]
		for _, c := range all {
			if s := in.find(c.member); s.place.Found && wanted {
				kept = append(kept, candidate{c.member, aggregate(c.score, in.score(s.element))})
			} else if !s.place.Found && !wanted {
				kept = append(kept, c)
			}
		}
		all = kept
	}
	return all
}

func zeroIfNaN(score float64) float64 { return unlessNaN(score, 0) }

func unlessNaN(score, otherwise float64) float64 {
	if math.IsNaN(score) {
		return otherwise
	}
	return score
}

type aggregate func(soFar, next float64) float64

func sum(soFar, next float64) float64      { return zeroIfNaN(soFar + next) }
func least(soFar, next float64) float64    { return unlessNaN(min(soFar, next), soFar) }
func greatest(soFar, next float64) float64 { return unlessNaN(max(soFar, next), soFar) }

var errWeight = op.NewFailure("ERR weight value is not a float")

// parseCombination also gives the inputs their weights.
func parseCombination(how Combination, inputs []Input, args [][]byte) (aggregate, error) {
	chosen := sum
	for i := range inputs {
		inputs[i].weight = 1
	}
	for len(args) > 0 {
		switch aggregates := op.Is(args[0], "aggregate") && len(args) > 1; {
		case how == Difference:
			return nil, errSyntax
		case op.Is(args[0], "weights") && len(args) > len(inputs):
			for i := range inputs {
				var err error
				if inputs[i].weight, err = parseScore(args[1+i]); err != nil {
					return nil, errWeight
				}
			}
			args = args[1+len(inputs):]
		case aggregates && op.Is(args[1], "sum"):
			chosen, args = sum, args[2:]
		case aggregates && op.Is(args[1], "min"):
			chosen, args = least, args[2:]
		case aggregates && op.Is(args[1], "max"):
			chosen, args = greatest, args[2:]
		default:
			return nil, errSyntax
		}
	}
	return chosen, nil
}
