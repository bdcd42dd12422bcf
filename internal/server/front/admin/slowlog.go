package admin

import (
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

func (n *Node) slowLogCommands() builtin.Table {
	return builtin.Table{
		"get": {Arity: -2, Run: n.getSlow},
		"len": {Arity: 2, Run: func(c builtin.Client, _ [][]byte) { builtin.Int(c, int64(len(n.SlowLog.Latest()))) }},
		"reset": {Arity: 2, Run: func(c builtin.Client, _ [][]byte) {
			n.SlowLog.Reset()
			builtin.OK(c)
		}},
	}
}

func (n *Node) getSlow(c builtin.Client, args [][]byte) {
	count, ok := int64(10), true
	if len(args) > 0 {
		count, ok = resp.ParseInt(args[0])
	}
	if !ok || count < -1 || len(args) > 1 {
		builtin.Error(c, "ERR SLOWLOG GET takes a count, or -1 for all")
		return
	}
	latest := n.SlowLog.Latest()
	if count >= 0 {
		latest = latest[:min(count, int64(len(latest)))]
	}
	b := resp.AppendArray(c.Scratch(), len(latest))
	for _, slow := range latest {
		b = resp.AppendInt(resp.AppendInt(resp.AppendInt(resp.AppendArray(b, 6), slow.ID), slow.At.Unix()), slow.Took.Microseconds())
		b = resp.AppendBulk(resp.AppendBulk(resp.AppendCommand(b, slow.Words...), slow.Client), slow.ClientName)
	}
	c.Reply(b)
}
