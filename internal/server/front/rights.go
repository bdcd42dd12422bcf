package front

import (
	"iter"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// Clients match on Valkey's texts.
const (
	errNoKeyRight     = builtin.ErrNoKeyRight
	errNoChannelRight = "NOPERM No permissions to access a channel"
)

// execRight is needed for ONCE id EXEC too.
var execRight = acl.Named("exec")

func (s *session) denial(right acl.Command) string { return builtin.Denial(s.user, right) }

func (s *session) mayUseEach(keys iter.Seq[[]byte], access acl.Access) bool {
	for key := range keys {
		if !s.user.MayUse(key, access) {
			return false
		}
	}
	return true
}

// waitsInLine reports whether a command is the user's step in a lease's line, which clients take under an id.
func (s *session) waitsInLine(parsed *command.Parsed, args [][]byte) bool {
	const source = 3 // after ONCE, the id and EVAL
	return parsed.HasID && !parsed.Several && len(args) > source && s.user.MayWaitWith(parsed.Right, args[source], parsed.Key)
}

// userName is empty until the client has logged in.
func (s *session) userName() string {
	if s.user == nil {
		return ""
	}
	return s.user.Name()
}
