package script

import (
	"fmt"
	"time"

	lua "github.com/yuin/gopher-lua"

	"github.com/regrid/regrid/internal/op"
)

// The limits of one operation, shared by all the scripts in a transaction.
const (
	// MaxSteps counts Lua instructions, and like work in library functions.
	MaxSteps = 100_000
	// MaxMemory counts the bytes of all the strings that a script makes or gets.
	MaxMemory = 8 << 20
	// MaxTime is processor time. It catches what the two counts above miss, since
	// some instructions take as long as their strings or tables are large.
	MaxTime = 8 * time.Millisecond

	stepsPerReading = 8
)

var (
	errTime   = limitError("script exceeded its time limit of %d steps or %v", MaxSteps, MaxTime)
	errMemory = limitError("script exceeded its memory limit of %d bytes", MaxMemory)
	errCalls  = limitError("script exceeded its limit of %d commands", op.MaxSteps)
	errReply  = limitError("script's reply is longer than %d bytes or nested more than %d deep", op.MaxReply, op.MaxDepth)
)

// limitError has a stack trace, or each pcall on the way out would build one.
func limitError(format string, args ...any) *lua.ApiError {
	return &lua.ApiError{Type: lua.ApiErrorRun, Object: lua.LString(fmt.Sprintf(format, args...)), StackTrace: "none"}
}

// budget is what an operation may still use. It poses as a context.Context
// because the interpreter's one hook is a call of Done before each instruction.
type budget struct {
	steps, memory, calls int
	stride, nextReading  int
	clock                stopwatch
	// exceeded stays set, so a script cannot catch it and go on.
	exceeded *lua.ApiError
}

// Refuel starts the budget of a new operation.
func (b *budget) Refuel() {
	b.steps, b.memory, b.calls, b.clock.left, b.exceeded = MaxSteps, MaxMemory, op.MaxSteps, MaxTime, nil
}

// Spent returns the processor time that the operation's scripts have taken.
func (b *budget) Spent() time.Duration { return MaxTime - b.clock.left }

func (b *budget) startClock() {
	b.clock.start()
	b.stride, b.nextReading = stepsPerReading, b.steps-stepsPerReading
}

func (b *budget) spend(steps int) {
	if b.steps -= steps; b.steps <= b.nextReading {
		b.readClock()
	}
}

func (b *budget) readClock() {
	if b.clock.read() > slowReading {
		b.stride = 1 // if the script was to blame, stop it at its next slow step
	}
	b.nextReading = max(b.steps-b.stride, 0)
	if b.steps <= 0 || b.clock.left <= 0 || b.exceeded != nil {
		b.stop(errTime)
	}
}

// allocate must come before the bytes are allocated.
func (b *budget) allocate(bytes int) {
	if b.memory -= bytes; b.memory < 0 {
		b.stop(errMemory)
	}
}

// stop raises an error as the interpreter does, with a panic that PCall recovers.
func (b *budget) stop(err *lua.ApiError) {
	if b.exceeded == nil {
		b.exceeded = err
	}
	b.nextReading = b.steps
	panic(b.exceeded)
}

func (b *budget) Done() <-chan struct{} {
	b.spend(1)
	return nil
}

func (*budget) Deadline() (time.Time, bool) { return time.Time{}, false }
func (*budget) Err() error                  { return nil }
func (*budget) Value(any) any               { return nil }
