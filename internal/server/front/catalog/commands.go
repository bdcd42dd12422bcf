package catalog

import (
	"context"
	"sync"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// AddTo adds COMMAND to a table, which it describes together with the commands on registers.
// COMMAND DOCS is left out, so that redis-cli falls back on its own help.
func AddTo(table builtin.Table) {
	all := sync.OnceValue(func() *catalog { return newCatalog(table) })
	info := func(c builtin.Client, args [][]byte) { all().info(c, args) }
	table["command"] = builtin.Command{Arity: -1, Run: info, Subcommands: builtin.Table{
		"info":    {Arity: -2, Run: info},
		"count":   {Arity: 2, Run: func(c builtin.Client, _ [][]byte) { builtin.Int(c, int64(len(all().names))) }},
		"list":    {Arity: 2, Run: func(c builtin.Client, _ [][]byte) { c.Reply(resp.AppendCommand(c.Scratch(), all().names...)) }},
		"getkeys": {Arity: -3, Run: getKeys},
	}}
}

// maxDescribed is more than there are commands. It bounds the reply.
const maxDescribed = 1024

func (all *catalog) info(c builtin.Client, args [][]byte) {
	resp3 := c.RESP3()
	switch {
	case len(args) == 0:
		c.ReplyShared(func(context.Context) ([]byte, error) { return all.whole(resp3), nil })
	case len(args) > maxDescribed:
		builtin.Error(c, builtin.ErrArity("command|info"))
	default:
		names := make([]string, len(args))
		for i, arg := range args {
			names[i] = builtin.Lower(arg)
		}
		c.Reply(all.append(c.Scratch(), names, resp3))
	}
}

func getKeys(c builtin.Client, args [][]byte) {
	var keys [][]byte
	var err error
	if spec := command.Lookup(args[0]); spec != nil {
		keys, err = spec.Keys(args)
	} else if command.Is(args[0], "watch") {
		keys = args[1:]
	} else if len(args) > 2 && command.Is(args[0], "memory") {
		keys = args[2:3]
	}
	switch {
	case err != nil:
		builtin.Error(c, err.Error())
	case len(keys) == 0:
		builtin.Error(c, "ERR The command has no key arguments")
	default:
		c.Reply(resp.AppendCommand(c.Scratch(), keys...))
	}
}
