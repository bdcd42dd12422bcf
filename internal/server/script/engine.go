// Package script runs Lua 5.1 scripts in a sandbox, with the conventions of
// Redis's EVAL. A script runs on the goroutine that drives a node's consensus,
// so its time and memory are tightly bounded. It reaches nothing but its Host,
// and leaves nothing behind for the next script.
package script

import (
	"errors"
	"strings"

	lua "github.com/yuin/gopher-lua"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/wire"
)

const (
	maxCompiled  = 256
	maxCallDepth = 100
	stackSlots   = 8192
	stackStep    = 1024
	maxErrorText = 1024
)

func init() {
	// The interpreter fills an array up to any index below this at once, which by
	// default lets t[6e7]=1 take a gigabyte. A script has too few steps to build
	// a list this long.
	lua.MaxArrayIndex = 1 << 16
}

// Host runs a script's commands.
type Host interface {
	// Call runs a command and returns its compact reply, which is valid until the
	// next call, and a measure in bytes of the work beyond reading the arguments
	// and writing the reply.
	Call(args [][]byte) (reply []byte, work int)
}

// Job is one run of a script.
type Job struct {
	Source []byte
	Key    []byte
	HasKey bool
	// Args is a series of byte strings, each written by wire.AppendBytes.
	Args []byte
}

// Engine runs one script at a time. It is not safe for concurrent use.
type Engine struct {
	budget

	// state is the thread that runs now: the main one, or one of protected.
	state *lua.LState
	// protected has a thread for each depth of pcall, of which depth are in use.
	protected []*lua.LState
	depth     int
	// globals is what scripts can read, through an empty table that is their
	// environment.
	globals, environment *lua.LTable
	entry                *lua.LFunction
	null                 *lua.LUserData
	compiled             map[string]*lua.LFunction

	job       Job
	host      Host
	reply     []byte
	replyFrom int
	args      [][]byte
	argBytes  []byte
}

// NewEngine returns an engine with a full budget.
func NewEngine() *Engine {
	e := new(Engine)
	e.Refuel()
	return e
}

func (e *Engine) start() {
	e.state = lua.NewState(lua.Options{
		SkipOpenLibs: true, CallStackSize: maxCallDepth,
		RegistrySize: stackStep, RegistryGrowStep: stackStep, RegistryMaxSize: stackSlots,
	})
	e.protected, e.depth = nil, 0
	e.compiled = map[string]*lua.LFunction{}
	e.entry = e.state.NewFunction(e.runJob)
	e.openLibraries()
	e.state.SetContext(&e.budget)
}

// Run appends the compact reply of a script. If that is an error, the caller
// should undo the script's commands.
func (e *Engine) Run(job Job, host Host, reply []byte) []byte {
	if e.state == nil {
		e.start()
	}
	e.job, e.host, e.reply, e.replyFrom = job, host, reply, len(reply)
	e.startClock()
	e.state.Push(e.entry)
	err := e.state.PCall(0, 0, nil)
	e.clock.stop()
	reply, e.job, e.reply = e.reply, Job{}, nil
	if e.exceeded != nil {
		// The interpreter was stopped mid-instruction, so it is not used again.
		e.state, err = nil, e.exceeded
	}
	if err != nil {
		return appendError(reply[:e.replyFrom], describe(err))
	}
	return reply
}

// runJob is called under protection, so anything in it may raise an error.
func (e *Engine) runJob(state *lua.LState) int {
	e.allocate(len(e.job.Source) + len(e.job.Args))
	keys, args := state.CreateTable(1, 0), state.CreateTable(4, 0)
	if e.job.HasKey {
		keys.Append(lua.LString(e.job.Key))
	}
	for r := wire.NewReader(e.job.Args); r.Len() > 0; {
		e.spend(2)
		args.Append(lua.LString(r.Bytes()))
	}
	e.globals.RawSetString("KEYS", keys)
	e.globals.RawSetString("ARGV", args)
	state.Push(e.function(e.job.Source))
	state.Call(0, 1)
	e.appendValue(state.Get(-1), 0)
	return 0
}

func (e *Engine) function(source []byte) *lua.LFunction {
	if f := e.compiled[string(source)]; f != nil {
		return f
	}
	proto, err := compile(source)
	if err != nil {
		e.state.Error(e.replyTable("err", err.Error()), 0)
	}
	if len(e.compiled) == maxCompiled {
		clear(e.compiled)
	}
	f := e.state.NewFunctionFromProto(proto)
	f.Env = e.environment
	e.compiled[string(source)] = f
	return f
}

// describe returns the error line for a script that failed.
func describe(err error) string {
	var raised *lua.ApiError
	if !errors.As(err, &raised) {
		return "ERR " + err.Error()
	}
	if text, ok := errorField(raised.Object); ok {
		return string(text)
	}
	if text, ok := asText(raised.Object); ok {
		return "ERR " + text
	}
	return "ERR script raised a " + raised.Object.Type().String()
}

// reservedErrors make clients retry, redirect or draw conclusions about an id,
// so a script may not give them.
var reservedErrors = []string{
	"CLUSTERDOWN", "TRYAGAIN", "UNKNOWN", "NOTAPPLIED", "IDEXPIRED", "IDREUSED", "IDAHEAD", "DAMAGED", "MOVED", "ASK", "NOSCRIPT",
	"LOADING", "READONLY", "MASTERDOWN", "NOREPLICAS", "NOAUTH", "WRONGPASS", "ERR max number of clients", "ERR invalid password",
}

func appendError(reply []byte, text string) []byte {
	for _, prefix := range reservedErrors {
		if strings.HasPrefix(text, prefix) {
			text = "ERR " + text
		}
	}
	return op.AppendText(reply, op.Error, text[:min(len(text), maxErrorText)])
}
