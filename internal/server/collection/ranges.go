package collection

import (
	"encoding/binary"

	"github.com/regrid/regrid/internal/op"
)

// This file turns a range by rank, by score or by member into ranks.

var (
	errScoreBound  = op.NewFailure("ERR min or max is not a float")
	errMemberBound = op.NewFailure("ERR min or max not valid string range item")
	errLimit       = op.NewFailure("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	errScoresByLex = op.NewFailure("ERR syntax error, WITHSCORES not supported in combination with BYLEX")
)

// bound is one end of a range.
type bound struct {
	// index counts from the end if it is negative.
	index int64
	score float64
	// member has its sign: one of - + [ (
	member   []byte
	excluded bool
}

func (b *bound) parse(arg []byte, by options) (err error) {
	b.excluded = len(arg) > 0 && arg[0] == '('
	switch {
	case by.has(byScore):
		if b.excluded {
			arg = arg[1:]
		}
		var ok bool
		if b.score, ok, _ = parseDouble(arg); !ok && len(arg) > 0 {
			return errScoreBound
		}
	case by.has(byMember):
		if b.member = arg; !b.excluded && string(arg) != "-" && string(arg) != "+" && (len(arg) == 0 || arg[0] != '[') {
			return errMemberBound
		}
	default:
		b.index, err = op.IntArg(arg)
	}
	return err
}

func parseBounds(r *request) error {
	low, high := r.args[0], r.args[1]
	if r.has(backward) && r.has(byScore|byMember) {
		low, high = high, low
	}
	if err := r.low.parse(low, r.options); err != nil {
		return err
	}
	return r.high.parse(high, r.options)
}

func parseRange(r *request) (err error) {
	r.count = -1
	for args := r.args[2:]; len(args) > 0 && err == nil; args = args[1:] {
		choosesBy := r.has(choosesOrder) && !r.has(byScore|byMember)
		switch word := args[0]; {
		case op.Is(word, "withscores"):
			r.options |= withValues
		case op.Is(word, "limit") && len(args) > 2:
			if r.offset, err = op.IntArg(args[1]); err == nil {
				r.count, err = op.IntArg(args[2])
			}
			args = args[2:]
		case op.Is(word, "rev") && r.has(choosesOrder) && !r.has(backward):
			r.options |= backward
		case op.Is(word, "byscore") && choosesBy:
			r.options |= byScore
		case op.Is(word, "bylex") && choosesBy:
			r.options |= byMember
		default:
			err = errSyntax
		}
	}
	switch {
	case err != nil:
		return err
	case r.count != -1 && !r.has(byScore|byMember):
		return errLimit
	case r.has(withValues) && r.has(byMember):
		return errScoresByLex
	}
	return parseBounds(r)
}

// ranks returns those from which and up to which the request's range goes.
func (c *Collection) ranks() (from, to int) {
	length := int64(c.length())
	if length == 0 {
		return 0, 0
	}
	if c.has(byScore | byMember) {
		from = c.rankOf(&c.low, c.low.excluded)
		return from, max(from, c.rankOf(&c.high, !c.high.excluded))
	}
	first, last := c.low.index, c.high.index
	if first < 0 {
		first = max(first+length, 0)
	}
	if last < 0 {
		last += length
	}
	switch last = min(last, length-1); {
	case first > last:
		return 0, 0
	case c.has(backward):
		return int(length - 1 - last), int(length - first)
	}
	return int(first), int(last + 1)
}

// rankOf counts the members before a bound, and if asked those at it.
func (c *Collection) rankOf(b *bound, andAt bool) int {
	if c.has(byScore) {
		order := orderOf(b.score)
		if andAt {
			order++
		}
		return c.entries.Rank(binary.BigEndian.AppendUint64(make([]byte, 0, scoreBytes), order))
	}
	switch b.member[0] {
	case '-':
		return 0
	case '+':
		return c.length()
	}
	// As in Valkey, a range by member is meant for members of one score.
	key := c.scoreKey(c.at(0).value, b.member[1:])
	if andAt {
		key = append(key, 0)
	}
	return c.entries.Rank(key)
}

// limited applies LIMIT.
func (c *Collection) limited(from, to int) (int, int) {
	if !c.has(byScore | byMember) {
		return from, to
	}
	if c.offset < 0 || c.offset > int64(to-from) {
		return 0, 0
	}
	offset, count := int(c.offset), to-from-int(c.offset)
	if c.count >= 0 {
		count = int(min(c.count, int64(count)))
	}
	if c.has(backward) {
		return to - offset - count, to - offset
	}
	return from + offset, from + offset + count
}
