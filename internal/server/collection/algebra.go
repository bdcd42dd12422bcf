package collection

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"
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

// Input is a set or a sorted set of Count members. Those of a set have the score 1.
type Input struct {
	Kind  op.Type
	Count int
	Dump  []byte

	weight float64
}

// CombineWork estimates the time that Combine takes for inputs with so many members.
func CombineWork(members int) time.Duration { return time.Duration(members) * sortWork }

// Combine returns the dump of a set or sorted set, and its number of members. The options are those of ZUNIONSTORE.
func Combine(kind op.Type, how Combination, inputs []Input, options [][]byte) (dump []byte, count int, _ error) {
	aggregate, err := parseCombination(how, inputs, options)
	if err != nil {
		return nil, 0, err
	}
	if how != Difference { // Valkey adds in this order, which shows in the last digits of a sum.
		slices.SortStableFunc(inputs, func(a, b Input) int { return cmp.Compare(a.Count, b.Count) })
	}
	for _, c := range candidates(how, inputs, aggregate) {
		if how == Intersection && c.found < len(inputs) || how == Difference && c.found > 1 {
			continue
		}
		if dump, count = wire.AppendBytes(dump, c.member), count+1; kind == op.SortedSet {
			dump = appendScore(append(dump, scoreBytes), c.score)
		}
	}
	return dump, count, nil
}

// candidate is a member that was found in so many inputs.
type candidate struct {
	member []byte
	score  float64
	found  int
}

func candidates(how Combination, inputs []Input, aggregate aggregate) (all []candidate) {
	places := make(map[string]int, inputs[0].Count)
	for i, in := range inputs {
		for r := wire.NewReader(in.Dump); r.Len() > 0; {
			member, score := r.Bytes(), in.weight
			if in.Kind == op.SortedSet {
				score = float64(score * readScore(r.Bytes()))
			}
			if at, known := places[string(member)]; known {
				if how == Union {
					score = zeroIfNaN(score)
				}
				all[at].score, all[at].found = aggregate(all[at].score, score), all[at].found+1
			} else if i == 0 || how == Union {
				places[unsafe.String(unsafe.SliceData(member), len(member))] = len(all)
				all = append(all, candidate{member, zeroIfNaN(score), 1})
			}
		}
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

var errWeight = errors.New("ERR weight value is not a float")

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
