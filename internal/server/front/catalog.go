package front

import (
	"context"
	"maps"
	"slices"
	"sync"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
)

// COMMAND is how cluster-aware clients learn where a command's key is. COMMAND DOCS
// is left out, so that redis-cli falls back on its own help.
var commandCommands = map[string]builtin{
	"info":    {arity: -2, run: (*session).commandInfo},
	"count":   {arity: 2, run: func(s *session, _ [][]byte) { s.replyInt(int64(len(catalog()))) }},
	"list":    {arity: 2, run: func(s *session, _ [][]byte) { s.reply(resp.AppendCommand(s.scratch(), commandNames()...)) }},
	"getkeys": {arity: -3, run: (*session).commandKeys},
}

// catalog holds each command's entry in the reply to COMMAND.
var catalog = sync.OnceValue(func() map[string][]byte {
	entries := map[string][]byte{}
	for _, spec := range command.Specs() {
		entries[spec.Name] = encodeSpec(spec)
	}
	for name, b := range builtins {
		spec := command.Spec{Name: name, Arity: b.arity, Flags: []string{"noscript"}}
		if name == "watch" {
			spec.FirstKey, spec.LastKey, spec.KeyStep = 1, -1, 1
		}
		entries[name] = encodeSpec(&spec)
	}
	return entries
})

func commandNames() []string { return slices.Sorted(maps.Keys(catalog())) }

var wholeCatalog = sync.OnceValue(func() []byte {
	b := resp.AppendArray(nil, len(catalog()))
	for _, name := range commandNames() {
		b = append(b, catalog()[name]...)
	}
	return b
})

func encodeSpec(spec *command.Spec) []byte {
	b := resp.AppendBulk(resp.AppendArray(nil, 10), spec.Name)
	b = resp.AppendArray(resp.AppendInt(b, int64(spec.Arity)), len(spec.Flags))
	for _, flag := range spec.Flags {
		b = resp.AppendSimple(b, flag)
	}
	for _, n := range []int{spec.FirstKey, spec.LastKey, spec.KeyStep} {
		b = resp.AppendInt(b, int64(n))
	}
	for range 4 { // ACL categories, tips, key specifications and subcommands
		b = resp.AppendArray(b, 0)
	}
	return b
}

func (s *session) commandInfo(names [][]byte) {
	if len(names) == 0 {
		s.replyShared(func(context.Context) ([]byte, error) { return wholeCatalog(), nil })
		return
	}
	b := resp.AppendArray(s.scratch(), len(names))
	for _, name := range names {
		if entry, ok := catalog()[lower(name)]; ok {
			b = append(b, entry...)
		} else {
			b = resp.AppendNull(b, s.resp3)
		}
	}
	s.reply(b)
}

func (s *session) commandKeys(args [][]byte) {
	const errNoKey = "ERR The command has no key arguments"
	if command.Is(args[0], "watch") && len(args) > 1 {
		s.reply(resp.AppendCommand(s.scratch(), args[1:]...))
		return
	}
	spec := command.Lookup(args[0])
	if spec == nil {
		s.replyError(errNoKey)
		return
	}
	switch parsed, err := spec.Parse(args, nil, &s.server.scripts); {
	case err != nil:
		s.replyError(err.Error())
	case parsed.Key == nil:
		s.replyError(errNoKey)
	default:
		s.reply(resp.AppendCommand(s.scratch(), parsed.Key))
	}
}
