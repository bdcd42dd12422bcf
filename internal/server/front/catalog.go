package front

import (
	"context"
	"sync"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/front/catalog"
)

// COMMAND DOCS is left out, so that redis-cli falls back on its own help.
var commandCommands = map[string]builtin{
	"info":    {arity: -2, run: (*session).commandInfo},
	"count":   {arity: 2, run: func(s *session, _ [][]byte) { s.replyInt(int64(len(allCommands().Names()))) }},
	"list":    {arity: 2, run: func(s *session, _ [][]byte) { s.reply(resp.AppendCommand(s.scratch(), allCommands().Names()...)) }},
	"getkeys": {arity: -3, run: (*session).commandKeys},
}

var allCommands = sync.OnceValue(func() *catalog.Catalog { return catalog.New(listBuiltins("", builtins)) })

func listBuiltins(prefix string, commands map[string]builtin) (list []catalog.Builtin) {
	for name, b := range commands {
		list = append(list, catalog.Builtin{Name: prefix + name, Arity: b.arity, Right: b.right, Subcommands: listBuiltins(name+"|", b.subcommands)})
	}
	return list
}

// maxDescribed is more than there are commands. It bounds the reply.
const maxDescribed = 1024

func (s *session) commandInfo(args [][]byte) {
	resp3 := s.resp3
	switch {
	case len(args) == 0:
		s.replyShared(func(context.Context) ([]byte, error) { return allCommands().Whole(resp3), nil })
	case len(args) > maxDescribed:
		s.replyError(errArity("command|info"))
	default:
		names := make([]string, len(args))
		for i, arg := range args {
			names[i] = lower(arg)
		}
		s.reply(allCommands().Append(s.scratch(), names, resp3))
	}
}

func (s *session) commandKeys(args [][]byte) {
	var keys [][]byte
	var err error
	if spec := command.Lookup(args[0]); spec != nil {
		keys, err = spec.Keys(args)
	} else if command.Is(args[0], "watch") {
		keys = args[1:]
	}
	switch {
	case err != nil:
		s.replyError(err.Error())
	case len(keys) == 0:
		s.replyError("ERR The command has no key arguments")
	default:
		s.reply(resp.AppendCommand(s.scratch(), keys...))
	}
}
