package admin

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/script"
	"github.com/regrid/regrid/internal/wait"
)

func (n *Node) scriptCommands() builtin.Table {
	return builtin.Table{
		"load":   {Arity: 3, Run: n.loadScript},
		"exists": {Arity: -3, Run: n.scriptsExist},
		"flush":  {Arity: -2, Run: n.flushScripts},
	}
}

// loadScript takes no turn for a script that is compiled already.
func (n *Node) loadScript(c builtin.Client, args [][]byte) {
	source, user := bytes.Clone(args[0]), c.User()
	own := n.Scripts.Of(user.Name())
	load := n.inTurnIf(!script.Cached(source), user, func(context.Context) ([]byte, error) {
		sha, err := own.Load(source)
		return resp.AppendBulk(nil, sha), err
	})
	c.ReplyLater(func(ctx context.Context) ([]byte, error) {
		deadline := time.Now().Add(engine.LongestQueued)
		reply, err := load(ctx)
		if err == nil {
			wait.For(n.Loaded.Keep(user.Name(), source), time.Until(deadline))
		}
		return reply, err
	})
}

func (n *Node) scriptsExist(c builtin.Client, args [][]byte) {
	shas, exist := make([][]byte, len(args)), make([]bool, len(args))
	for i, sha := range args {
		shas[i] = bytes.Clone(sha)
	}
	lookHere := n.inTurnIf(slices.ContainsFunc(shas, n.Scripts.MustCompile), c.User(), func(ctx context.Context) ([]byte, error) {
		for i, sha := range shas {
			if ctx.Err() != nil {
				return nil, builtin.Refusal(builtin.ErrOverloaded)
			}
			exist[i] = n.Scripts.Exists(sha)
		}
		return nil, nil
	})
	c.ReplyLater(func(ctx context.Context) ([]byte, error) {
		if _, err := lookHere(ctx); err != nil {
			return nil, err
		}
		var elsewhere map[script.Digest]bool
		if slices.Contains(exist, false) && n.Loaded.Ready() {
			elsewhere = n.Loaded.Digests(ctx)
		}
		reply := resp.AppendArray(nil, len(shas))
		for i, sha := range shas {
			var exists int64
			if exist[i] || elsewhere[command.DigestNamed(sha)] {
				exists = 1
			}
			reply = resp.AppendInt(reply, exists)
		}
		return reply, nil
	})
}

// inTurnIf has w await its turn if it compiles. EVAL leaves that to the owner.
func (n *Node) inTurnIf(compiles bool, user *acl.User, w builtin.Work) builtin.Work {
	if !compiles {
		return w
	}
	inTurn := n.compiler.Limit(user, w)
	return func(ctx context.Context) ([]byte, error) {
		ctx, cancel := context.WithTimeout(ctx, builtin.TurnWait)
		defer cancel()
		return inTurn(ctx)
	}
}

func (n *Node) flushScripts(c builtin.Client, _ [][]byte) {
	user := c.User()
	c.ReplyLater(func(ctx context.Context) ([]byte, error) {
		switch err := n.Loaded.Flush(ctx, user.Name(), user.MayWriteAll()); {
		case err != nil:
			return nil, err
		case user.MayWriteAll():
			n.Scripts.Flush()
		default:
			n.Scripts.Of(user.Name()).FlushOwn()
		}
		return resp.AppendSimple(nil, "OK"), nil
	})
}

// RoamsCommand is COMMAND ROAMS, by which a client learns whether a script may use keys that it is not given.
func (n *Node) RoamsCommand() builtin.Command {
	return builtin.Command{Arity: 4, Run: func(c builtin.Client, args [][]byte) {
		switch roams, sure, err := n.Scripts.Roams(args[0], args[1]); {
		case err != nil:
			builtin.Error(c, err.Error())
		case !sure:
			c.Reply(resp.AppendNull(c.Scratch(), c.RESP3()))
		case roams:
			builtin.Int(c, 1)
		default:
			builtin.Int(c, 0)
		}
	}}
}
