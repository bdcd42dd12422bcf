package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/check/model"
	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/script"
)

// This file translates between package model and the server, whose own parser it uses. The model's
// members are short. The server gets them at such lengths that a few fill several leaves.

const shopMembers = 10

func memberNamed(number int) string { return fmt.Sprint("m", number) }

// relayScript runs the commands in ARGV, each of which follows its number of words. ARGV[1] says how.
// Before each it counts to ARGV[2].
const relayScript = `local call, replies, at = ARGV[1] == 'call' and redis.call or redis.pcall, {}, 3
while at <= #ARGV do
  for _ = 1, tonumber(ARGV[2]) do end
  local last = at + tonumber(ARGV[at])
  replies[#replies + 1] = call(unpack(ARGV, at + 1, last))
  at = last + 1
end
if ARGV[1] == 'fail' then return redis.error_reply('` + string(model.Failed) + ` as asked') end
return replies`

var scriptModes = map[model.Form]string{model.Script: "call", model.ProtectedScript: "pcall", model.FailingScript: "fail"}

func (s *stocked) spell(word string) string {
	if k, isKey := model.KeyOf(word); isKey {
		return s.names[k]
	} else if len(word) == 2 && word[0] == 'm' {
		return word + strings.Repeat(word[1:], s.padding*int(word[1]-'0'))
	}
	return word
}

// unspell leaves a member that is garbled as it is.
func (s *stocked) unspell(text []byte) string {
	if len(text) > 2 && text[0] == 'm' && s.spell(string(text[:2])) == string(text) {
		text = text[:2]
	}
	return string(text)
}

func (s *stocked) parse(c model.Command) command.Parsed {
	args := make([][]byte, len(c))
	for i, word := range c {
		args[i] = []byte(s.spell(word))
	}
	parsed, err := command.Lookup(args[0]).Parse(args, nil, new(command.Scripts))
	if err != nil {
		panic(fmt.Errorf("%s: %w", c, err))
	}
	return parsed
}

// encode returns an operation's first key, and what a front would send to its owner.
func (s *stocked) encode(o *model.Operation, id op.ID) (key, encoded []byte) {
	parsed := s.parseWhole(o)
	if parsed.Roams {
		parsed.Op = op.WithReach(parsed.Op, acl.Anyone.Reach())
	}
	if id != (op.ID{}) {
		parsed.Op = op.AppendWithID(nil, id, parsed.Op)
	}
	return parsed.Key, parsed.Op
}

func (s *stocked) parseWhole(o *model.Operation) command.Parsed {
	if o.Form == model.Alone {
		return s.parse(o.Commands[0])
	} else if o.Form != model.Transaction {
		return s.parse(asScript(o))
	}
	var t command.Transaction
	for _, c := range o.Commands {
		t.Steps = append(t.Steps, s.parse(c))
	}
	for _, g := range o.Guards {
		t.Guards = append(t.Guards, command.Guard{Key: []byte(s.names[g.Key]), Stamp: uint64(g.Stamp)})
	}
	parsed, err := t.Join()
	if err != nil {
		panic(fmt.Errorf("%+v: %w", o, err))
	}
	return parsed
}

func asScript(o *model.Operation) model.Command {
	name, keys, args := "eval_ro", []string{}, []string{scriptModes[o.Form], "0"}
	if o.Writes() {
		name = "eval"
	}
	for _, k := range o.Keys() {
		keys = append(keys, k.String())
	}
	if o.Roams {
		keys = keys[:1]
	}
	if o.Dawdles {
		args[1] = strconv.Itoa(script.MaxSteps / len(o.Commands))
	}
	for _, c := range o.Commands {
		args = append(append(args, strconv.Itoa(len(c))), c...)
	}
	return slices.Concat([]string{name, relayScript, strconv.Itoa(len(keys))}, keys, args)
}

func (s *stocked) answer(c history.Command, reply op.Reply) history.Answer {
	if c.Value == 0 && len(reply.Items) == int(model.Keys) {
		return s.answerOfDumps(reply.Items)
	}
	translated := s.translate(reply)
	s.learn(s.Operation(c), translated)
	return s.Answer(translated)
}

func (s *stocked) translate(reply op.Reply) model.Reply {
	switch reply.Kind {
	case op.Nil:
		return nil
	case op.Int:
		return reply.Int
	case op.Error:
		code, _, _ := strings.Cut(reply.Err().Error(), " ")
		return model.Failure(code)
	case op.Array:
		items := make([]model.Reply, len(reply.Items))
		for i, item := range reply.Items {
			items[i] = s.translate(item)
		}
		return items
	}
	return s.unspell(reply.Text)
}

// answerOfDumps takes each key's reply to REG.DUMP.
func (s *stocked) answerOfDumps(dumps []op.Reply) history.Answer {
	all := make([]model.Reply, len(dumps))
	s.lasting = nil
	for k, dump := range dumps {
		if all[k] = s.translate(dump); dump.Kind == op.Array {
			d := s.readDump(model.Key(k), dump.Items)
			if all[k] = d; !d.Expires && d.BoundTo == 0 {
				s.lasting = append(s.lasting, model.Key(k))
			}
		}
	}
	return s.Answer(all)
}

func (s *stocked) readDump(k model.Key, items []op.Reply) model.Dump {
	kind, value := op.String, items[1].Text
	d := model.Dump{Version: items[0].Int, Expires: items[2].Int >= 0, Token: items[4].Int}
	if len(items) > 5 {
		kind = op.TypeNamed(items[5].Text)
	}
	if len(items) > 7 {
		d.BoundTo = items[7].Int
	}
	switch d.Type = kind.String(); {
	case k == model.Line:
		for ticket := range slices.Chunk(value, lines.TicketSize) {
			sign := model.Returned
			if bytes.HasPrefix(ticket, []byte(model.Waiting)) {
				sign = model.Waiting
			}
			d.Items = append(d.Items, sign+string(ticket[1:]))
		}
	case kind == op.String:
		d.Items = []string{s.unspell(value)}
	default:
		d.Items = s.unpack(kind, value)
	}
	return d
}

func (s *stocked) unpack(kind op.Type, packed []byte) (items []string) {
	words, err := collection.Items(kind, packed)
	if err != nil {
		return []string{err.Error()}
	}
	for i := 0; i < len(words); i++ {
		switch item := s.unspell(words[i]); kind {
		case op.List:
			items = append(items, item)
		case op.PlainSet:
			items = append(items, item+"=1")
		default:
			i++
			items = append(items, item+"="+s.unspell(words[i]))
		}
	}
	if kind != op.List {
		slices.Sort(items)
	}
	return items
}
