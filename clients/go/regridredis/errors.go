package regridredis

import (
	"errors"
	"slices"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// codeOf takes an error reply's text, as does hasCode.
func codeOf(text string) string { return routing.Prefix(string(resp.Unmask([]byte(text)))) }

func hasCode(text string, codes ...string) bool { return slices.Contains(codes, codeOf(text)) }

// UnknownID returns the id of the write, for Registers.Resolve, if an error says that its outcome is unknown.
func UnknownID(err error) (id string, ok bool) {
	if reply, isReply := errors.AsType[redis.Error](err); isReply {
		return relay.UnknownID(reply.Error())
	}
	return "", false
}
