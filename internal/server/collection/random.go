package collection

import (
	"fmt"
	"math"
	"slices"

	"github.com/regrid/regrid/internal/op"
)

const (
	// maxRepeats bounds the draws of a command that may return a member many times.
	maxRepeats = 1 << 16
	// Of more than mostGathered members, each draw takes a search, and maxDraws bounds those.
	mostGathered, maxDraws = 1 << 17, 10_000
)

var (
	errDrawRange  = op.NewFailure("ERR value is out of range")
	errManyRepeat = fmt.Errorf("ERR a negative count may draw at most %d members", maxRepeats)
	errManyDraws  = fmt.Errorf("ERR at most %d members can be drawn at once from over %d", maxDraws, mostGathered)
)

func (c *Collection) drawsTooMany(count int) bool {
	return count > maxDraws && c.length() > mostGathered
}
func (c *Collection) worthGathering(count int) bool {
	return c.worthAPass(count) && c.length() <= mostGathered
}

func parseDraw(r *request) (err error) {
	if r.count = 1; len(r.args) == 0 {
		return nil
	}
	if r.kind == op.PlainSet && len(r.args) > 1 {
		return errSyntax
	}
	r.options |= listed
	if r.count, err = parseSigned(r.args[0]); err != nil || len(r.args) == 1 {
		return err
	}
	r.options |= withValues
	switch {
	case len(r.args) > 2 || !op.Is(r.args[1], "with"+valuesWord(r.kind)):
		return errSyntax
	case max(r.count, -r.count) > math.MaxInt64/2:
		return errDrawRange
	}
	return nil
}

// valuesWord returns what options call a type's values.
func valuesWord(kind op.Type) string {
	if kind == op.SortedSet {
		return "scores"
	}
	return "values"
}

func (c *Collection) randomMembers() error {
	switch {
	case c.length() == 0 && !c.has(listed):
		return c.replyNil()
	case c.drawsTooMany(int(max(c.count, -c.count))):
		return errManyDraws
	case c.length() > 0 && c.count < 0:
		return c.drawWithRepeats(-c.count)
	}
	drawn := c.drawDistinct(max(c.available(), 0))
	c.startIfListed(len(drawn))
	slices.Values(drawn)(c.addElement)
	return nil
}

func (c *Collection) drawWithRepeats(count int64) error {
	if count > maxRepeats {
		return errManyRepeat
	}
	at := c.at
	if c.worthGathering(int(count)) {
		all := c.gather()
		at = func(rank int) element { return all[rank] }
	}
	c.spend(int(count), scoreWork)
	c.startElements(int(count))
	for ; count > 0 && c.replyFits(); count-- {
		c.addElement(at(c.draw(c.length())))
	}
	return nil
}

// drawDistinct returns so many of the elements. They last until the next change.
func (c *Collection) drawDistinct(count int) []element {
	if c.worthGathering(count) {
		all := c.gather()
		for i := range count {
			k := i + c.draw(len(all)-i)
			all[i], all[k] = all[k], all[i]
		}
		return all[:count]
	}
	c.gathered = c.gathered[:0]
	for drawn := map[int]bool{}; len(drawn) < count; {
		if rank := c.draw(c.length()); !drawn[rank] {
			drawn[rank], c.gathered = true, append(c.gathered, c.at(rank))
		}
	}
	return c.gathered
}
