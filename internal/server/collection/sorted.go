package collection

import (
	"math"
	"math/bits"
	"slices"

	"github.com/regrid/regrid/internal/op"
)

var (
	errXXAndNX    = op.NewFailure("ERR XX and NX options at the same time are not compatible")
	errConditions = op.NewFailure("ERR GT, LT, and/or NX options at the same time are not compatible")
	errIncrPairs  = op.NewFailure("ERR INCR option supports a single increment-element pair")
	errNaNScore   = op.NewFailure("ERR resulting score is not a number (NaN)")
)

type scoreWord struct {
	word  string
	means options
}

var scoreWords = []scoreWord{{"nx", ifAbsent}, {"xx", ifPresent}, {"gt", ifHigher}, {"lt", ifLower}, {"ch", countsChanges}, {"incr", increments}}

// scoreOptions reads those with which ZADD's arguments begin.
func scoreOptions(args [][]byte) (given options, rest [][]byte) {
	for ; len(args) > 0; args = args[1:] {
		i := slices.IndexFunc(scoreWords, func(w scoreWord) bool { return op.Is(args[0], w.word) })
		if i < 0 {
			break
		}
		given |= scoreWords[i].means
	}
	return given, args
}

func parseScores(r *request) error {
	given, pairs := scoreOptions(r.args)
	r.options, r.offset = r.options|given, int64(len(r.args)-len(pairs))
	switch {
	case len(pairs) == 0 || len(pairs)%2 != 0:
		return errSyntax
	case r.has(ifAbsent) && r.has(ifPresent):
		return errXXAndNX
	case bits.OnesCount(uint(given&(ifAbsent|ifHigher|ifLower))) > 1:
		return errConditions
	case r.has(increments) && len(pairs) > 2:
		return errIncrPairs
	}
	r.spend(len(pairs), scoreWork)
	for i := 0; i < len(pairs); i += 2 {
		if _, err := parseScore(pairs[i]); err != nil {
			return err
		}
	}
	return nil
}

func (c *Collection) zadd() error {
	counted := 0
	for pairs := c.args[c.offset:]; len(pairs) > 0; pairs = pairs[2:] {
		score, _ := parseScore(pairs[0])
		s := c.find(pairs[1])
		allowed, differs := !c.has(ifPresent), true
		if s.place.Found {
			current := readScore(s.value)
			if c.has(increments) {
				score += current
			}
			refused := c.has(ifAbsent) || c.has(ifHigher) && score <= current || c.has(ifLower) && score >= current
			allowed, differs = !refused, score != current
		}
		if allowed && math.IsNaN(score) {
			return errNaNScore
		}
		if allowed && differs {
			c.put(&s, appendScore(make([]byte, 0, scoreBytes), score))
			if !s.place.Found || c.has(countsChanges) {
				counted++
			}
		}
		if c.has(increments) && allowed {
			c.addScore(score)
			return nil
		}
	}
	if c.has(increments) {
		return c.replyNil()
	}
	return c.replyInt(counted)
}

func (c *Collection) zcount() error {
	from, to := c.ranks()
	return c.replyInt(to - from)
}

func (c *Collection) zremrange() error {
	from, to := c.ranks()
	if err := c.cut(from, to); err != nil {
		return err
	}
	return c.replyInt(to - from)
}

func (c *Collection) zpop() error {
	count := c.available()
	if c.startIfListed(count); !c.has(listed) {
		c.reply = op.AppendArray(c.reply, 2*count)
	}
	return c.takeEnd(count)
}

func rankOptionFor(name string) func(*request) error {
	errArity := op.NewFailure(op.ErrArity(name).Error())
	return func(r *request) error {
		switch {
		case len(r.args) == 1:
			return nil
		case len(r.args) > 2:
			return errArity
		case !op.Is(r.args[1], "withscore"):
			return errSyntax
		}
		r.options |= listed
		return nil
	}
}

func (c *Collection) zrank() error {
	s := c.find(c.args[0])
	if !s.place.Found {
		return c.replyNil()
	}
	rank := c.entries.Rank(c.scoreKey(s.value, s.member))
	if c.has(backward) {
		rank = c.length() - 1 - rank
	}
	c.startIfListed(2)
	if c.reply = op.AppendInt(c.reply, int64(rank)); c.has(listed) {
		c.addValue(s.value)
	}
	return nil
}
