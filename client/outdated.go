package client

import (
	"context"
	"strings"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// A node that has returned on an earlier release serves nothing, but still parses commands. So its
// word that one is misspelled says nothing about the cluster.

// notServing returns nil unless a query got such an error from a node that cannot read a slot's floor.
func (op *operation) notServing(ctx context.Context, n *node, refusal ServerError) error {
	if op.form != plain || refusal != "ERR syntax error" && !strings.HasPrefix(string(refusal), "ERR wrong number of arguments") {
		return nil
	}
	ask := command(plain, "REG.FLOOR", op.key)
	defer ask.free()
	ask.deadline, ask.silences = op.deadline, op.silences
	if n.exchange(ctx, ask); ask.failure != nil || ask.reply.Kind != resp.Error {
		return ask.failure
	}
	why := ServerError(resp.Unmask(ask.reply.Bytes))
	if kind := routing.RefusalOf(string(why)); kind == routing.Down || kind == routing.Busy || kind == routing.Unknown {
		return why
	}
	return nil
}
