package backup

import (
	"testing"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/op"
)

func TestOnlySignsOfAnothersRegisterMakeItKept(t *testing.T) {
	holding := func(value string, kind ...any) client.Reply {
		return client.Reply{Other: append([]any{int64(9), value, int64(-1), int64(-1), int64(0)}, kind...)}
	}
	own := register{key: "k", value: "ab"}
	for name, c := range map[string]struct {
		dump    client.Reply
		differs bool
	}{
		"its own value":        {holding("ab"), false},
		"another value":        {holding("ba"), true},
		"another type":         {holding("ab", "list"), true},
		"it has expired":       {client.Reply{}, false},
		"no answer":            {client.Reply{Err: client.ErrUnavailable}, false},
		"no right to read":     {client.Reply{Err: client.ServerError("NOPERM")}, true},
		"a much larger object": {client.Reply{Err: op.NeedsPages}, true},
	} {
		if own.differsFrom(c.dump) != c.differs {
			t.Errorf("%s: it should differ: %t", name, c.differs)
		}
	}
}
