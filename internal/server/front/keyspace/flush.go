package keyspace

import (
	"context"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

func (k *Keyspace) flush(c builtin.Client, args [][]byte) {
	switch {
	case len(args) > 1 || len(args) == 1 && builtin.Lower(args[0]) != "sync" && builtin.Lower(args[0]) != "async":
		builtin.Error(c, builtin.ErrSyntax)
	case !k.AllowFlush:
		builtin.Error(c, "ERR FLUSHALL and FLUSHDB delete every register in the cluster, so they are off unless the node was started with --enable-flush")
	default:
		c.ReplySlowly(k.Turns.Limit(c.User(), builtin.Logged(k.Log, c, "FLUSHALL", k.deleteAll)))
	}
}

// deleteAll deletes keys one by one, like any client, so that their versions never repeat.
func (k *Keyspace) deleteAll(ctx context.Context) ([]byte, error) {
	err := k.walk(ctx, keyWave, engine.ScanKeys, func(_ []position, pages []engine.ScanPage) error {
		var keys [][]byte
		for _, page := range pages {
			keys = append(keys, page.Keys...)
		}
		return k.deleteKeys(ctx, keys)
	})
	if err != nil {
		return nil, fmt.Errorf("UNKNOWN the flush stopped part of the way, so repeat it; its last step got: %w", err)
	}
	return resp.AppendSimple(nil, "OK"), nil
}

func (k *Keyspace) deleteKeys(ctx context.Context, keys [][]byte) error {
	// This shape does not tell whether the key was there, which nobody knows of one that is overdue.
	del := (&op.Op{Code: op.Delete, Shape: op.TypeName}).Append(nil)
	for batch := range slices.Chunk(keys, maxWave) {
		reqs := make([]*engine.Request, len(batch))
		for i, key := range batch {
			reqs[i] = newRequest(engine.Write, key, del)
		}
		if _, err := k.Execute(ctx, reqs); err != nil {
			return err
		}
		for _, req := range reqs {
			if token, _, _ := op.NextToken(req.Reply); token.Kind == op.Error {
				return builtin.Refusal(token.Text)
			}
		}
	}
	return nil
}
