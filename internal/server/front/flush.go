package front

import (
	"context"
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
)

func (s *session) flush(args [][]byte) {
	switch server := s.server; {
	case len(args) > 1 || len(args) == 1 && lower(args[0]) != "sync" && lower(args[0]) != "async":
		s.replyError(errSyntax)
	case !server.config.AllowFlush:
		s.replyError("ERR FLUSHALL and FLUSHDB delete every register in the cluster, so they are off unless the node was started with --enable-flush")
	default:
		s.replySlowly(server.limited(s.logged("FLUSHALL", server.deleteAll)))
	}
}

// deleteAll deletes keys one by one, like any client, so that their versions never repeat.
func (s *Server) deleteAll(ctx context.Context) ([]byte, error) {
	err := s.walk(ctx, keyWave, engine.ScanKeys, func(pages []engine.ScanPage) error {
		var keys [][]byte
		for _, page := range pages {
			keys = append(keys, page.Keys...)
		}
		return s.deleteKeys(ctx, keys)
	})
	if err != nil {
		return nil, fmt.Errorf("UNKNOWN the flush stopped part of the way, so repeat it; its last step got: %w", err)
	}
	return resp.AppendSimple(nil, "OK"), nil
}

func (s *Server) deleteKeys(ctx context.Context, keys [][]byte) error {
	del := (&op.Op{Code: op.Delete, Shape: op.Applied}).Append(nil)
	for batch := range slices.Chunk(keys, maxWave) {
		reqs := make([]*engine.Request, len(batch))
		for i, key := range batch {
			reqs[i] = new(engine.Request)
			fill(reqs[i], command.Parsed{Key: key, Op: del, Write: true})
		}
		if _, err := s.execute(ctx, reqs); err != nil {
			return err
		}
		for _, req := range reqs {
			if token, _, _ := op.NextToken(req.Reply); token.Kind == op.Error {
				return refusal(token.Text)
			}
		}
	}
	return nil
}
