// Package script runs Lua 5.1 scripts in a sandbox, with the conventions of
// Redis's EVAL. A script runs where a node's consensus does, so its work and memory
// are counted and tightly bounded. It reaches nothing but its Host, and leaves
// nothing behind for the next script.
package script

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/script/lua"
	"github.com/regrid/regrid/internal/server/script/stdlib"
	"github.com/regrid/regrid/internal/wire"
)

// The limits of an operation that runs in one step, shared by all the scripts and commands in a transaction.
const (
	// MaxSteps counts operators, calls, and like work in library functions and commands.
	MaxSteps = 300_000
	// MaxMemory counts the bytes of all the strings that a script makes or gets.
	MaxMemory = 8 << 20
	// MostWork is MaxSteps as processor time.
	MostWork = MaxSteps * stepTime
)

const (
	// stepTime and bytesPerNanosecond turn the counts into processor time, roughly.
	stepTime           = 15 * time.Nanosecond
	bytesPerNanosecond = 4
	maxErrorText       = 1024
)

// Host runs a script's commands.
type Host interface {
	// Call runs a command and returns its compact reply, which is valid until the
	// next call, and the work that it took beyond reading the arguments
	// and writing the reply. An error ends the script, which cannot catch it.
	Call(args [][]byte) (reply []byte, work time.Duration, err error)
}

// Job is one run of a script.
type Job struct {
	Source []byte
	Keys   [][]byte
	// Args is a series of byte strings, each written by wire.AppendBytes.
	Args []byte
}

// Recent is a caller's memory of the scripts that it ran last. Engine.Work counts the
// compiling of any other, whether or not the process had it cached. So the same
// operations always count the same, and a simulation can be replayed.
type Recent [4]uint64

// note reports whether the script is new.
func (r *Recent) note(script *compiled) bool {
	if slices.Contains(r[:], script.hash) {
		return false
	}
	copy(r[1:], r[:])
	r[0] = script.hash
	return true
}

type limits struct{ steps, bytes, commands int }

// Engine runs one script at a time. It is not safe for concurrent use.
type Engine struct {
	thread lua.Thread
	limits limits
	calls  int
	// last spares most runs the shared cache and its lock.
	last *compiled
	// inOperation has the scripts of this operation, whose compiling has taken compileSteps.
	// Of those, newSteps were for scripts that were new to the caller.
	inOperation            Recent
	compileSteps, newSteps int
	refused, exhausted     bool

	host      Host
	hostErr   error
	reply     []byte
	replyFrom int
	args      [][]byte
	argBytes  []byte
}

// NewEngine returns an engine with a full budget.
func NewEngine() *Engine {
	e := new(Engine)
	e.Refuel()
	redis := e.redisLibrary().Table(&e.thread).Value()
	stdlib.Open(&e.thread, stdlib.Fields{"redis": redis, "server": redis, "KEYS": lua.Null, "ARGV": lua.Null})
	e.Refuel()
	return e
}

// Refuel starts the budget of a new operation.
func (e *Engine) Refuel() { e.refuel(limits{MaxSteps, MaxMemory, op.MaxSteps}) }

func (e *Engine) refuel(l limits) {
	e.limits, e.thread.Budget = l, lua.Budget{Steps: l.steps, Bytes: l.bytes}
	e.calls, e.inOperation, e.compileSteps, e.newSteps = l.commands, Recent{}, 0, 0
	e.refused, e.exhausted, e.hostErr = false, false, nil
}

// Exhausted reports whether a script of this operation has ended at a limit that is higher for a Long.
func (e *Engine) Exhausted() bool { return e.exhausted }

// Refused reports whether a script of this operation has ended with a refusal, as package op has it. That is any
// error but one in its syntax, or one that it has raised or returned.
func (e *Engine) Refused() bool { return e.refused }

// Spend takes work that was done outside any script from the budget, and reports whether
// the operation is still within that.
func (e *Engine) Spend(work time.Duration) bool {
	e.thread.Steps -= int(work / stepTime)
	return e.thread.Steps >= 0
}

// Work estimates the processor time that the operation has taken from the budget.
func (e *Engine) Work() time.Duration {
	return workOf(MaxSteps-max(e.thread.Steps, 0)+e.newSteps, MaxMemory-max(e.thread.Bytes, 0))
}

func workOf(steps, bytes int) time.Duration {
	return time.Duration(steps)*stepTime + time.Duration(bytes/bytesPerNanosecond)
}

var errManyScripts = errors.New("ERR the transaction has too many different scripts to compile, so nothing was changed")

func (e *Engine) compile(source []byte, recent *Recent) (*lua.Program, error) {
	if e.compileSteps > lua.MaxCompileSteps {
		return nil, errManyScripts
	}
	if e.last == nil || e.last.source != string(source) || e.last == tooLong {
		e.last = shared.get(source)
	}
	script := e.last
	if e.inOperation.note(script) {
		e.compileSteps += script.steps
	}
	if recent.note(script) {
		e.newSteps += script.steps
	}
	return script.program, script.err
}

// Run appends the compact reply of a script. If that is an error, the caller
// should undo the script's commands.
func (e *Engine) Run(job Job, host Host, recent *Recent, reply []byte) []byte {
	start := len(reply)
	if reply = e.run(job, host, recent, reply); e.refused {
		return reply
	}
	return op.MarkFailure(reply, start)
}

func (e *Engine) run(job Job, host Host, recent *Recent, reply []byte) []byte {
	program, err := e.compile(job.Source, recent)
	if err != nil {
		_, failed := errors.AsType[lua.SyntaxError](err)
		e.refused = e.refused || !failed || bytes.HasPrefix(job.Source, []byte("#!")) // Valkey takes such a header.
		return appendError(reply, err.Error())
	}
	t := &e.thread
	e.host, e.reply, e.replyFrom = host, reply, len(reply)
	err = t.Run(func() {
		e.setArguments(&job)
		e.appendValue(t.Call(t.Load(program)), 0)
	})
	reply, e.reply = e.reply, nil
	if err != nil {
		_, failed := errors.AsType[*lua.Error](err)
		e.refused = e.refused || !failed
		e.exhausted = errors.Is(err, lua.OutOfSteps) || errors.Is(err, lua.OutOfBytes) || e.calls < 0
		return appendError(reply[:e.replyFrom], e.describe(err))
	}
	return reply
}

var keyKeys, keyArgs = lua.Key("KEYS"), lua.Key("ARGV")

func (e *Engine) setArguments(job *Job) {
	t := &e.thread
	t.Allocate(len(job.Args))
	count := 0
	for r := wire.NewReader(job.Args); r.Len() > 0; r.Bytes() {
		count++
	}
	t.Spend(2 * (count + max(len(job.Keys)-1, 0)))
	args := t.NewTable(count, 0)
	for i, r := 1, wire.NewReader(job.Args); i <= count; i++ {
		t.Set(args, lua.Int(i), t.Copy(r.Bytes()))
	}
	keys := t.NewTable(len(job.Keys), 0)
	for i, key := range job.Keys {
		t.Allocate(len(key))
		t.Set(keys, lua.Int(i+1), t.Copy(key))
	}
	t.Replace(t.Globals, keyKeys, keys.Value())
	t.Replace(t.Globals, keyArgs, args.Value())
}

// describe returns the error line for a script that failed.
func (e *Engine) describe(err error) string {
	raised, isRaised := errors.AsType[*lua.Error](err)
	switch {
	case e.hostErr != nil:
		return e.hostErr.Error()
	case errors.Is(err, lua.OutOfSteps):
		return fmt.Sprintf("ERR script exceeded its time limit of %d steps", e.limits.steps)
	case errors.Is(err, lua.OutOfBytes):
		return fmt.Sprintf("ERR script exceeded its memory limit of %d bytes", e.limits.bytes)
	case !isRaised:
		return "ERR " + strings.TrimPrefix(err.Error(), "ERR ")
	}
	text := "ERR script raised a " + raised.Value.Kind().String()
	// If the budget ends here, that text will do.
	_ = e.thread.Run(func() {
		if line, ok := e.field(raised.Value, keyErr); ok {
			text = line
		} else if line, ok := e.thread.ToText(raised.Value); ok {
			text = "ERR " + line[:min(len(line), maxErrorText)]
		}
	})
	return text
}

// reservedErrors make clients retry, redirect or draw conclusions about an id,
// so a script may not give them.
var reservedErrors = []string{
	"CLUSTERDOWN", "TRYAGAIN", "UNKNOWN", "NOTAPPLIED", "IDEXPIRED", "IDREUSED", "DAMAGED",
	"LOADING", "READONLY", "MASTERDOWN", "NOREPLICAS", "NOAUTH", "WRONGPASS",
}

// reservedStarts are those that some stock clients act on even as the start of a longer word.
var reservedStarts = []string{
	"MOVED", "ASK", "NOSCRIPT", "ERR max number of clients", "ERR invalid password",
	"ERR problem with LDAP service", "ERR AUTH <password> called without", "ERR Client sent AUTH",
}

func reserved(text string) bool {
	code, _, _ := strings.Cut(text, " ")
	return slices.Contains(reservedErrors, code) ||
		slices.ContainsFunc(reservedStarts, func(start string) bool { return strings.HasPrefix(text, start) })
}

func appendError(reply []byte, text string) []byte {
	text = oneLine(text[:min(len(text), maxErrorText)])
	if reserved(text) {
		text = "ERR " + text
	}
	// Behind a mere ERR, these are the server's own refusals.
	if inner := resp.Unmask([]byte(text)); len(inner) < len(text) {
		text = "ERR script: " + string(inner)
	}
	return op.AppendText(reply, op.Error, text)
}

var lineBreaks = strings.NewReplacer("\r", " ", "\n", " ")

func oneLine(text string) string { return lineBreaks.Replace(lua.BeforeZero(text)) }
