// Package keyspace serves the commands that survey the keys: SCAN, DBSIZE, FLUSHALL and MEMORY USAGE.
package keyspace

import (
	"context"
	"log/slog"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// Keyspace is all the keys of a cluster. It is safe for concurrent use.
type Keyspace struct {
	// Execute runs requests at once, and returns how many of the first ones succeeded.
	Execute func(ctx context.Context, reqs []*engine.Request) (succeeded int, err error)
	// CountsElsewhere is topology.Guide's.
	CountsElsewhere func() (addr string, elsewhere bool)
	// Turns limits the commands that run at once.
	Turns      *builtin.Turns
	AllowFlush bool
	Log        *slog.Logger

	census census
	sizer  sizer
}

// Commands returns its commands.
func (k *Keyspace) Commands() builtin.Table {
	return builtin.Table{
		"scan":     {Arity: -2, Run: k.scan, OnKeys: true},
		"dbsize":   {Arity: 1, Run: k.dbSize, OnKeys: true},
		"flushall": {Arity: -1, Run: k.flush, OnKeys: true},
		"flushdb":  {Arity: -1, Run: k.flush, OnKeys: true},
		"memory":   {Arity: -2, Subcommands: builtin.Table{"usage": {Arity: -3, Run: k.memoryUsage, OnKeys: true}}},
	}
}

// newRequest copies the key.
func newRequest(kind engine.Kind, key, operation []byte) *engine.Request {
	return &engine.Request{Slot: keyslot.Of(key), Kind: kind, Key: append([]byte{engine.UserSpace}, key...), Op: operation}
}
