package keyspace

import (
	"context"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// memoryUsage serves MEMORY USAGE key [SAMPLES count]. It does without op.Usage, which release 7 lacks.
func (k *Keyspace) memoryUsage(c builtin.Client, args [][]byte) {
	read, err := presenceAndLength(args[0])
	switch {
	case len(args) != 1 && (len(args) != 3 || builtin.Lower(args[1]) != "samples"):
		builtin.Error(c, builtin.ErrSyntax)
	case err != nil:
		builtin.Error(c, err.Error())
	case !c.User().MayUse(read.Key, acl.Read):
		builtin.Error(c, builtin.ErrNoKeyRight)
	default:
		req, keySize, resp3 := newRequest(engine.Read, read.Key, read.Op), int64(len(read.Key)), c.RESP3()
		c.ReplyLater(func(ctx context.Context) ([]byte, error) {
			if _, err := k.Execute(ctx, []*engine.Request{req}); err != nil {
				return nil, err
			}
			switch reply, _ := op.ParseReply(req.Reply); {
			case len(reply.Items) != 2:
				return command.AppendRESP(nil, req.Reply, resp3), nil
			case reply.Items[0].Int == 0:
				return resp.AppendNull(nil, resp3), nil
			default:
				return resp.AppendInt(nil, op.EstimateUsage(keySize, reply.Items[1].Int)), nil
			}
		})
	}
}

func presenceAndLength(key []byte) (command.Parsed, error) {
	var both command.Transaction
	for _, shape := range []op.Shape{op.Applied, op.Length} {
		step := op.Op{Code: op.Get, Shape: shape, Flags: op.OfAnyType}
		both.Steps = append(both.Steps, command.Parsed{Key: key, Op: step.Append(nil)})
	}
	return both.Join()
}
