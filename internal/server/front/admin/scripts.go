package admin

import (
	"bytes"
	"context"
	"slices"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/script"
)

func (n *Node) scriptCommands() builtin.Table {
	return builtin.Table{
		"load":   {Arity: 3, Run: n.loadScript},
		"exists": {Arity: -3, Run: n.scriptsExist},
		"flush":  {Arity: -2, Run: n.flushScripts},
	}
}

func (n *Node) loadScript(c builtin.Client, args [][]byte) {
	source, own := bytes.Clone(args[0]), n.Scripts.Of(c.User().Name())
	n.replyAboutScripts(c, !script.Cached(source), func(context.Context) ([]byte, error) {
		sha, err := own.Load(source)
		return resp.AppendBulk(nil, sha), err
	})
}

func (n *Node) scriptsExist(c builtin.Client, args [][]byte) {
	shas := make([][]byte, len(args))
	for i, sha := range args {
		shas[i] = bytes.Clone(sha)
	}
	n.replyAboutScripts(c, slices.ContainsFunc(shas, n.Scripts.MustCompile), func(ctx context.Context) ([]byte, error) {
		reply := resp.AppendArray(nil, len(shas))
		for _, sha := range shas {
			if ctx.Err() != nil {
				return nil, builtin.Refusal(builtin.ErrOverloaded)
			}
			var exists int64
			if n.Scripts.Exists(sha) {
				exists = 1
			}
			reply = resp.AppendInt(reply, exists)
		}
		return reply, nil
	})
}

// replyAboutScripts leaves w to a job if it compiles. EVAL leaves that to the owner.
func (n *Node) replyAboutScripts(c builtin.Client, compiles bool, w builtin.Work) {
	if compiles {
		inTurn := n.compiler.Limit(c.User(), w)
		c.ReplyLater(func(ctx context.Context) ([]byte, error) {
			ctx, cancel := context.WithTimeout(ctx, builtin.TurnWait)
			defer cancel()
			return inTurn(ctx)
		})
		return
	}
	reply, err := w(context.Background())
	if err != nil {
		builtin.Error(c, err.Error())
		return
	}
	c.Reply(reply)
}

func (n *Node) flushScripts(c builtin.Client, _ [][]byte) {
	if user := c.User(); user.MayWriteAll() {
		n.Scripts.Flush()
	} else {
		n.Scripts.Of(user.Name()).FlushOwn()
	}
	builtin.OK(c)
}
