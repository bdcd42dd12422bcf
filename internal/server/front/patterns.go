package front

import (
	"slices"

	"github.com/regrid/regrid/internal/glob"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// This file checks the patterns of PSUBSCRIBE.

const errOnlyPrefixes = `ERR a pattern must be a prefix and then one star, as in zone:*; put \ before any *, ? or [ in the prefix`

const errNoChannelPatterns = "ERR a pattern follows keys, and this one matches only channels: subscribe to each by its name"

// patternRefusal returns why a pattern cannot be followed, if it cannot.
func (s *session) patternRefusal(text []byte) string {
	switch start, rest := glob.CutLiteral(text); {
	case isNotification(start) || slices.Contains([]string{"__key", "__keyspace", "__keyevent"}, string(start)):
		return builtin.ErrNoNotifications
	case s.isChannel(start):
		return errNoChannelPatterns
	case string(rest) != "*":
		return errOnlyPrefixes
	case len(start) > op.MaxKey:
		return errLongChannel
	case !s.user.MayFollow(start):
		return errNoChannelRight
	}
	return ""
}
