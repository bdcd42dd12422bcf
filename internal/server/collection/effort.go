package collection

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/regrid/regrid/internal/op"
)

// This file refuses, before it begins, a command that would hold other keys up for too long. An owner
// that stays in one step is taken for dead, and each retry would do the same to the next.

// maxWalked bounds the elements that a command goes through.
const maxWalked = 1 << 21

// From over cutFreely bytes, a command removes at most maxScattered members one by one.
const cutFreely, maxScattered = 4 << 20, 10_000

// The least that it takes to pass over an element, and to take a member out of an index.
const walkWork, unindexWork = 20 * time.Nanosecond, 700 * time.Nanosecond

var (
	errLongWalk = fmt.Errorf("ERR the command would go through over %d elements, so nothing was changed; search or remove fewer at a time", maxWalked)
	errLongStep = errors.New("ERR the command takes too many steps for a script or a transaction, so nothing was changed; send it by itself")
)

// Allowance is for a command of a transaction or a script. The zero value is for one that comes alone.
type Allowance struct {
	// Work bounds it.
	Work time.Duration
	// ExtraReply is by how much its reply may pass op.MaxReply.
	ExtraReply int
	// Random, unless nil, draws its members.
	Random *rand.Rand
}

// Allow holds for each further command.
func (c *Collection) Allow(a Allowance) { c.allowance, c.entries.MostWork = a, a.Work }

// Outgrown reports whether a reply refuses a command for which a larger Allowance may do.
func Outgrown(reply []byte) bool {
	first, _, _ := op.NextToken(reply)
	return op.IsFault(reply, op.ReplyTooLong) || first.Kind == op.Error && string(first.Text) == errLongStep.Error()
}

// draw returns a number below n.
func (c *Collection) draw(n int) int { return cmp.Or(c.allowance.Random, c.random).IntN(n) }

// mostWalked returns how many elements a command may go through, and the error for more.
func (c *Collection) mostWalked() (int, error) {
	if most := c.entries.MostWork; most > 0 {
		return int(most / walkWork), errLongStep
	}
	return maxWalked, errLongWalk
}

// mayCut judges the removal of a range of so many elements, which are not all.
func (c *Collection) mayCut(count int) error {
	fewer := min(count, c.length()-count)
	work := time.Duration(count) * walkWork
	if c.indexed { // Its leaves lie anywhere, but each is rewritten only once.
		work += min(time.Duration(count)*unindexWork, time.Duration(c.size))
	}
	switch {
	case c.indexed && fewer > maxScattered && c.size > cutFreely:
		return op.RewritesTooMuch
	case fewer > maxWalked:
		return errLongWalk
	case c.entries.MostWork > 0 && work > c.entries.MostWork:
		return errLongStep
	}
	return nil
}
