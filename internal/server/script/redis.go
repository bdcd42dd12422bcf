package script

import (
	"maps"
	"math/bits"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/script/lua"
	"github.com/regrid/regrid/internal/server/script/stdlib"
)

var keyErr, keyOK, keyDouble = lua.Key("err"), lua.Key("ok"), lua.Key("double")

// keyCounted has no use here, but Valkey adds it to a command's error.
var keyCounted = lua.Key("ignore_error_stats_update")

var logLevels = []string{"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"}

// commandSteps is the cost of a command besides its bytes.
const commandSteps = 16

func (e *Engine) redisLibrary() stdlib.Fields {
	library := stdlib.Functions{
		"call":         func(*lua.Thread) int { return e.call(true) },
		"pcall":        func(*lua.Thread) int { return e.call(false) },
		"status_reply": e.replyMaker(func(text string) lua.Value { return e.replyTable(keyOK, text) }),
		"error_reply":  e.replyMaker(e.errorTable),
		"sha1hex":      e.sha1Hex,
		// Only a script's effects are ever replicated.
		"replicate_commands": func(t *lua.Thread) int { return t.Return(lua.Bool(true)) },
		"log":                e.log,
	}.Fields("redis.", "setresp set_repl acl_check_cmd debug breakpoint")
	for level, name := range logLevels {
		library[name] = lua.Int(level)
	}
	for name, targets := range map[string]int{"REPL_NONE": 0, "REPL_AOF": 1, "REPL_SLAVE": 2, "REPL_REPLICA": 2, "REPL_ALL": 3} {
		library[name] = lua.Int(targets)
	}
	// Scripts read these to learn how they will be run, which is as this Valkey would.
	maps.Copy(library, stdlib.Fields{
		"REDIS_VERSION": lua.String("7.2.4"), "REDIS_VERSION_NUM": lua.Int(0x07_02_04),
		"VALKEY_VERSION": lua.String("9.1.0"), "VALKEY_VERSION_NUM": lua.Int(0x09_01_00), "SERVER_NAME": lua.String("valkey"),
	})
	return library
}

// log only checks its arguments. A script has no way out of its sandbox, the node's log included.
func (e *Engine) log(t *lua.Thread) int {
	var problem string
	switch level, isNumber := t.ToNumber(t.Arg(1)); {
	case len(t.Args()) < 2:
		problem = "ERR server.log() requires two arguments or more."
	case !isNumber:
		problem = "ERR First argument must be a number (log level)."
	case !(level > -1 && level < float64(len(logLevels))):
		problem = "ERR Invalid log level."
	default:
		return 0
	}
	t.Raise(e.replyTable(keyErr, problem))
	return 0
}

// replyTable is how Lua holds a status or an error.
func (e *Engine) replyTable(field lua.Value, text string) lua.Value {
	table := e.thread.NewTable(0, 1)
	e.thread.Set(table, field, lua.String(text))
	return table.Value()
}

func (e *Engine) replyMaker(build func(text string) lua.Value) lua.Native {
	return func(t *lua.Thread) int {
		if len(t.Args()) != 1 || t.Arg(1).Kind() != lua.KindString {
			return t.Return(e.replyTable(keyErr, "ERR wrong number or type of arguments"))
		}
		return t.Return(build(t.Arg(1).Text()))
	}
}

// errorTable takes a text's first word for its code, if there are more.
func (e *Engine) errorTable(text string) lua.Value {
	e.thread.Allocate(len(text))
	code, message, found := strings.Cut(strings.TrimPrefix(lua.BeforeZero(text), "-"), " ")
	if !found {
		code, message = "ERR", code
	}
	return e.replyTable(keyErr, code+" "+strings.Trim(message, "\r\n"))
}

func (e *Engine) sha1Hex(t *lua.Thread) int {
	if len(t.Args()) != 1 {
		t.Raise(e.replyTable(keyErr, "ERR wrong number of arguments"))
	}
	text, _ := t.ToText(t.Arg(1))
	t.Spend(16 + len(text)/16)
	digest := digestOf([]byte(text))
	return t.Return(lua.String(string(digest[:])))
}

// call is redis.call if it raises errors, and redis.pcall if it returns them.
func (e *Engine) call(raises bool) int {
	t := &e.thread
	t.Spend(commandSteps + len(t.Args()))
	e.calls--
	if e.calls < 0 {
		t.Abort("script exceeded its limit of %d commands", e.limits.commands)
	}
	var result lua.Value
	failed := true
	if problem := e.collectArgs(); problem != "" {
		if len(e.args) > 0 && op.Is(e.args[0], "lease.check") { // Whatever it guards must not happen.
			t.Abort("LEASE.CHECK needs a key and a token")
		}
		result = e.replyTable(keyErr, problem)
	} else {
		var reply []byte
		var work time.Duration
		if t.Outside(func() { reply, work, e.hostErr = e.host.Call(e.args) }); e.hostErr != nil {
			t.Abort("%v", e.hostErr)
		}
		t.Allocate(len(reply))
		for steps := int(work / stepTime); steps > 0; steps -= MaxSteps { // A Long refuses more at once.
			t.Spend(min(steps, MaxSteps))
		}
		first, _, _ := op.NextToken(reply)
		failed = first.Kind == op.Error
		result, _ = e.readValue(reply)
	}
	if failed && raises {
		t.Raise(result)
	}
	return t.Return(result)
}

func (e *Engine) collectArgs() (problem string) {
	t := &e.thread
	e.args, e.argBytes = e.args[:0], e.argBytes[:0]
	if len(t.Args()) == 0 {
		return "ERR Please specify at least one argument for this call"
	}
	for _, arg := range t.Args() {
		start := len(e.argBytes)
		switch arg.Kind() {
		case lua.KindString:
			t.Allocate(len(arg.Text()))
			e.argBytes = append(e.argBytes, arg.Text()...)
		case lua.KindNumber:
			t.Spend(4)
			e.argBytes = appendArgument(e.argBytes, arg.Float())
		default:
			return "ERR Command arguments must be strings or integers"
		}
		e.args = append(e.args, e.argBytes[start:])
	}
	return ""
}

// readValue converts a command's reply, as Redis does under RESP2.
func (e *Engine) readValue(reply []byte) (_ lua.Value, rest []byte) {
	token, rest, _ := op.NextToken(reply)
	switch token.Kind {
	case op.Int:
		return lua.Number(float64(token.Int)), rest
	case op.Bulk, op.Double:
		return e.thread.Copy(token.Text), rest
	case op.Status:
		return e.replyTable(keyOK, e.thread.Copy(token.Text).Text()), rest
	case op.Error:
		failure := e.replyTable(keyErr, string(token.Text))
		e.thread.Set(failure.Table(), keyCounted, lua.Bool(true))
		return failure, rest
	case op.Array:
		// Lua would have grown it to a power of two, on which the length of a list with holes depends.
		list := e.thread.NewTable(1<<bits.Len(uint(token.Int-1)), 0)
		for i := range int(token.Int) {
			var item lua.Value
			item, rest = e.readValue(rest)
			e.thread.Set(list, lua.Int(i+1), item)
		}
		return list.Value(), rest
	default:
		return lua.Bool(false), rest
	}
}

// appendValue converts what a script returned.
func (e *Engine) appendValue(v lua.Value, depth int) {
	e.thread.Spend(1)
	switch {
	case v.Kind() == lua.KindString:
		e.reply = op.AppendText(e.reply, op.Bulk, v.Text())
	case v.Kind() == lua.KindNumber:
		e.reply = op.AppendInt(e.reply, lua.Truncate(v.Float()))
	case v.Kind() == lua.KindTable:
		e.appendTable(v, depth)
	case v.Kind() == lua.KindBoolean && v.Truthy():
		e.reply = op.AppendInt(e.reply, 1)
	default:
		e.reply = op.AppendNil(e.reply)
	}
	if len(e.reply)-e.replyFrom > op.MaxReply {
		e.thread.Abort("script's reply is longer than %d bytes", op.MaxReply)
	}
}

// field returns a table's field if that is a string.
func (e *Engine) field(v, key lua.Value) (string, bool) {
	if v.Table() == nil {
		return "", false
	}
	value := e.thread.Get(v.Table(), key)
	return value.Text(), value.Kind() == lua.KindString
}

// otherReplies are the fields that make a table a reply of a type that only RESP3 has.
var otherReplies = []struct {
	key  lua.Value
	kind lua.Kind
}{
	{lua.Key("big_number"), lua.KindString}, {lua.Key("verbatim_string"), lua.KindTable},
	{lua.Key("map"), lua.KindTable}, {lua.Key("set"), lua.KindTable},
}

func (e *Engine) appendTable(v lua.Value, depth int) {
	t, table := &e.thread, v.Table()
	t.Spend(2)
	if text, ok := e.field(v, keyErr); ok {
		e.reply = appendError(e.reply, text)
		return
	}
	if text, ok := e.field(v, keyOK); ok {
		t.Allocate(len(text))
		e.reply = op.AppendText(e.reply, op.Status, oneLine(text))
		return
	}
	if double := t.Get(table, keyDouble); double.Kind() == lua.KindNumber {
		t.Spend(4)
		e.reply = op.AppendText(e.reply, op.Double, AppendDouble(nil, double.Float()))
		return
	}
	for _, other := range otherReplies {
		if t.Get(table, other.key).Kind() == other.kind {
			stdlib.Unsupported(t, "a reply of the type "+other.key.Text())
		}
	}
	if depth == op.MaxDepth {
		t.Abort("script's reply is nested more than %d deep", op.MaxDepth)
	}
	count := 0
	for !t.Get(table, lua.Int(count+1)).IsNil() {
		count++
	}
	e.reply = op.AppendArray(e.reply, count)
	for i := range count {
		e.appendValue(t.Get(table, lua.Int(i+1)), depth+1)
	}
}
