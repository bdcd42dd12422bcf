package collection

import (
	"fmt"
	"math"
	"math/big"
	"time"

	"github.com/regrid/regrid/internal/op"
)

// request is a command's arguments after the key, and what its parser has made of them.
type request struct {
	kind op.Type
	args [][]byte
	options
	low, high bound
	// offset is how many members or matches to pass over, count how many to take, and reach how many to look at.
	offset, count, reach int64
	cursor               scanCursor
	step                 int64
	floatStep            *big.Float
	// work is an estimate of the processor time taken beside the entries' own.
	work time.Duration
}

type options uint32

const (
	ifAbsent options = 1 << iota
	ifPresent
	ifHigher
	ifLower
	countsChanges
	increments

	// A range is by rank unless it is byScore or byMember. With choosesOrder, the arguments say.
	byScore
	byMember
	choosesOrder
	// backward starts at the highest score, or at a list's right end.
	backward

	// listed makes the reply a list, even of one.
	listed
	withValues
	noMembers
	scoresAsText
	saysOK
)

// has reports whether any of these is set.
func (o options) has(these options) bool { return o&these != 0 }

// Estimates of the processor time for an element, and for a digit of a long double.
const (
	sortWork  = 100 * time.Nanosecond
	scoreWork = 60 * time.Nanosecond
	digitWork = 32 * time.Nanosecond
)

func (r *request) spend(times int, work time.Duration) { r.work += time.Duration(times) * work }

// Clients match on Valkey's texts, so the errors of this package keep them to the letter.
var (
	errSyntax    = op.NewFailure("ERR syntax error")
	errNegative  = op.NewFailure("ERR value is out of range, must be positive")
	errMagnitude = op.NewFailure(fmt.Sprintf("ERR value is out of range, value must between %d and %d", int64(-math.MaxInt64), int64(math.MaxInt64)))
)

// parseSigned reads a number that can be negated.
func parseSigned(arg []byte) (int64, error) {
	n, err := op.IntArg(arg)
	if err == nil && n == math.MinInt64 {
		return 0, errMagnitude
	}
	return n, err
}

// parseCount reads a number that is not negative.
func parseCount(arg []byte, otherwise error) (int64, error) {
	if n, ok := op.ParseInt(arg); ok && n >= 0 {
		return n, nil
	}
	return 0, otherwise
}

func parsePop(r *request) (err error) {
	r.count = 1
	switch {
	case len(r.args) > 1:
		return errSyntax
	case len(r.args) == 1:
		r.options |= listed
		r.count, err = parseCount(r.args[0], errNegative)
	}
	return err
}
