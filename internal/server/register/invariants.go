package register

import (
	"fmt"

	"github.com/regrid/regrid/internal/server/table"
)

// This file has what a Register relies on. A broken invariant stops the process, since to go on could store
// something wrong. No check depends on what a client sends, or on stored bytes, and no message has a key or a value.

// assertAtRest panics in the midst of an operation, half of which would be stored, or be left for the next register.
func (r *Register) assertAtRest(event string) {
	if r.checkpoints != 0 || r.group != nil {
		r.broken(event + " in the midst of an operation")
	}
}

// assertFresh panics if a change still has another register's parts, which would be stored as this one's.
func (r *Register) assertFresh(c *table.Change) {
	if len(c.Add)+len(c.Drop) > 0 {
		r.broken("is sealed into a change that has parts already")
	}
}

func (r *Register) broken(how string) {
	panic(fmt.Sprintf("register: one %s: version %d, opened at %d, %d checkpoints, %d bytes to undo, in a group: %t",
		how, r.version, r.sealedVersion, r.checkpoints, len(r.undo), r.group != nil))
}
