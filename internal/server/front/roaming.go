package front

import (
	"bytes"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
)

// This file keeps a connection's order on the keys that a script uses without naming them. Forwarders and owners keep it
// between requests that name a common key. So a script that roams is in flight only beside such requests of its slot.

// mayCross reports whether a command and one in flight could meet on a key in the wrong order.
func (s *session) mayCross(parsed *command.Parsed) bool {
	slot := keyslot.Of(parsed.Key)
	for c := s.calls.first; c != nil; c = c.next {
		if c.state == submitted && c.request.Slot == slot && (c.roams || parsed.Roams) && !c.sharesAKey(parsed) {
			return true
		}
	}
	return false
}

// sharesAKey looks only for a first key among the other's keys.
func (c *call) sharesAKey(parsed *command.Parsed) bool {
	first := c.request.Key[1:]
	return bytes.Equal(first, parsed.Key) || names(parsed.Op, first) || c.request.Joined == 0 && names(c.request.Op, parsed.Key)
}

func names(encoded, key []byte) bool {
	for other := range op.OtherKeys(encoded) {
		if bytes.Equal(other, key) {
			return true
		}
	}
	return false
}

// startLater is startRequest once the earlier commands have their replies.
func (s *session) startLater(c *call, parsed command.Parsed) {
	parsed.Key = bytes.Clone(parsed.Key)
	s.afterEarlier(func() { s.startRequest(c, parsed) })
}

// runLater is the same for a command that makes its requests by itself.
func (s *session) runLater(args [][]byte, run func(args [][]byte), refuse func(text string)) {
	args = cloneArgs(args)
	s.putOff(deferred{func() { run(args) }, refuse})
}

func cloneArgs(args [][]byte) [][]byte {
	kept := make([][]byte, len(args))
	for i, arg := range args {
		kept[i] = bytes.Clone(arg)
	}
	return kept
}
