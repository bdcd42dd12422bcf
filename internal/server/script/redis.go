package script

import (
	"math"
	"strconv"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/regrid/regrid/internal/op"
)

func (e *Engine) redisLibrary() *lua.LTable {
	library := e.state.SetFuncs(e.state.NewTable(), functions{
		"call":         func(*lua.LState) int { return e.call(true) },
		"pcall":        func(*lua.LState) int { return e.call(false) },
		"status_reply": func(state *lua.LState) int { return push(state, e.replyTable("ok", state.CheckString(1))) },
		"error_reply":  e.errorReply,
		"sha1hex":      e.sha1Hex,
		// Only a script's effects are ever replicated.
		"replicate_commands": func(state *lua.LState) int { return push(state, lua.LTrue) },
		// A script has no way out of its sandbox, the node's log included.
		"log": func(*lua.LState) int { return 0 },
	})
	for level, name := range []string{"LOG_DEBUG", "LOG_VERBOSE", "LOG_NOTICE", "LOG_WARNING"} {
		library.RawSetString(name, lua.LNumber(level))
	}
	return library
}

// replyTable is how Lua holds a status or an error.
func (e *Engine) replyTable(field, text string) *lua.LTable {
	t := e.state.CreateTable(0, 1)
	t.RawSetString(field, lua.LString(text))
	return t
}

// errorReply takes a text's first word for its code, if there are more.
func (e *Engine) errorReply(state *lua.LState) int {
	text := strings.TrimPrefix(state.CheckString(1), "-")
	if !strings.Contains(text, " ") {
		e.allocate(len(text))
		text = "ERR " + text
	}
	return push(state, e.replyTable("err", text))
}

func (e *Engine) sha1Hex(state *lua.LState) int {
	text := checkText(state, 1)
	e.spend(len(text) / 16)
	digest := DigestOf([]byte(text))
	return push(state, lua.LString(digest[:]))
}

// call is redis.call if it raises errors, and redis.pcall if it returns them.
func (e *Engine) call(raises bool) int {
	if e.calls--; e.calls < 0 {
		e.stop(errCalls)
	}
	var (
		result lua.LValue
		failed = true
	)
	if problem := e.collectArgs(); problem != "" {
		result = e.replyTable("err", problem)
	} else {
		reply, work := e.host.Call(e.args)
		e.allocate(len(reply) + work)
		first, _, _ := op.NextToken(reply)
		failed = first.Kind == op.Error
		result, _ = e.readValue(reply)
	}
	if failed && raises {
		e.state.Error(result, 0)
	}
	return push(e.state, result)
}

func (e *Engine) collectArgs() (problem string) {
	if e.state.GetTop() == 0 {
		return "ERR Please specify at least one argument for this call"
	}
	e.args, e.argBytes = e.args[:0], e.argBytes[:0]
	for i := 1; i <= e.state.GetTop(); i++ {
		start := len(e.argBytes)
		switch arg := e.state.Get(i).(type) {
		case lua.LString:
			e.allocate(len(arg))
			e.argBytes = append(e.argBytes, arg...)
		case lua.LNumber:
			e.argBytes = appendExact(e.argBytes, float64(arg))
		default:
			return "ERR Command arguments must be strings or integers"
		}
		e.args = append(e.args, e.argBytes[start:])
	}
	return ""
}

// appendExact writes a number so that reading it gives the same number.
func appendExact(dst []byte, f float64) []byte {
	if size := math.Abs(f); size < 1<<63 && (size >= 1e-6 || size == 0) {
		return strconv.AppendFloat(dst, f+0, 'f', -1, 64) // adding zero clears a negative zero's sign
	}
	return strconv.AppendFloat(dst, f, 'g', -1, 64)
}

// readValue converts a command's reply, as Redis does under RESP2.
func (e *Engine) readValue(reply []byte) (_ lua.LValue, rest []byte) {
	token, rest, _ := op.NextToken(reply)
	switch token.Kind {
	case op.Int:
		return lua.LNumber(token.Int), rest
	case op.Bulk, op.Double:
		return lua.LString(token.Text), rest
	case op.Status:
		return e.replyTable("ok", string(token.Text)), rest
	case op.Error:
		return e.replyTable("err", string(token.Text)), rest
	case op.Array:
		list := e.state.CreateTable(int(token.Int), 0)
		for range token.Int {
			var item lua.LValue
			item, rest = e.readValue(rest)
			list.Append(item)
		}
		return list, rest
	default:
		return lua.LFalse, rest
	}
}

// appendValue converts what a script returned.
func (e *Engine) appendValue(v lua.LValue, depth int) {
	e.spend(1)
	switch v := v.(type) {
	case lua.LString:
		e.reply = op.AppendText(e.reply, op.Bulk, string(v))
	case lua.LNumber:
		e.reply = op.AppendInt(e.reply, truncate(float64(v)))
	case *lua.LTable:
		e.appendTable(v, depth)
	default:
		if v == lua.LTrue {
			e.reply = op.AppendInt(e.reply, 1)
		} else {
			e.reply = op.AppendNil(e.reply)
		}
	}
	if len(e.reply)-e.replyFrom > op.MaxReply {
		e.stop(errReply)
	}
}

// truncate gives the same result on every processor for a number out of range.
func truncate(f float64) int64 {
	if math.Abs(f) < 1<<63 {
		return int64(f)
	}
	return math.MinInt64
}

func (e *Engine) appendTable(t *lua.LTable, depth int) {
	if text, ok := errorField(t); ok {
		e.reply = appendError(e.reply, string(text))
		return
	}
	if text, ok := t.RawGetString("ok").(lua.LString); ok {
		e.reply = op.AppendText(e.reply, op.Status, string(text))
		return
	}
	if depth == op.MaxDepth {
		e.stop(errReply)
	}
	count := 0
	for t.RawGetInt(count+1) != lua.LNil {
		count++
	}
	e.reply = op.AppendArray(e.reply, count)
	for i := range count {
		e.appendValue(t.RawGetInt(i+1), depth+1)
	}
}
