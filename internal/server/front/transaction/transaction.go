// Package transaction keeps what one connection has said with MULTI and WATCH, until its EXEC.
// It sends no reply and starts no request. A refusal is the text of an error, or empty.
package transaction

import (
	"bytes"
	"fmt"
	"unsafe"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
)

// ErrUnopened answers the steps behind a MULTI that was refused.
const ErrUnopened = "ERR MULTI was refused, so no command runs until EXEC or DISCARD"

// ErrNotAStep answers a command that cannot be queued.
func ErrNotAStep(name string) string {
	return fmt.Sprintf("ERR '%s' cannot be part of a transaction, which holds reads and writes of keys", name)
}

// State is a connection's open transaction and watched keys. The zero value has neither.
type State struct {
	queue *queue
	guard *guard
}

// queue gathers the commands between MULTI and EXEC. They reach the owner as
// one operation, so their keys must share a slot.
type queue struct {
	steps []command.Parsed
	bytes int
	// doomed is set once a command has been refused.
	doomed bool
	// unopened is set if MULTI itself was. Clients send the steps without looking at its reply.
	unopened bool
}

// IsOpen reports whether commands are queued rather than run.
func (s *State) IsOpen() bool { return s.queue != nil }

// HasSteps reports whether Doom would free any.
func (s *State) HasSteps() bool { return s.IsOpen() && len(s.queue.steps) > 0 }

// Held is the memory that it takes.
func (s *State) Held() (bytes int) {
	if q := s.queue; q != nil {
		const rounding = 2 * 16 // Each step has two allocations, which are rounded up.
		bytes = q.bytes + q.bytes/8 + cap(q.steps)*int(unsafe.Sizeof(command.Parsed{})) + len(q.steps)*rounding
	}
	if s.guard != nil {
		bytes += s.guard.bytes
	}
	return bytes
}

// Begin serves MULTI.
func (s *State) Begin() (refusal string) {
	if s.IsOpen() {
		s.Doom()
		return "ERR MULTI calls can not be nested"
	}
	s.queue = new(queue)
	return ""
}

// RefuseBegin notes a MULTI that was refused, so that none of its steps runs alone.
func (s *State) RefuseBegin() {
	if !s.IsOpen() {
		s.queue = &queue{unopened: true}
	}
	s.Doom()
}

// Doom makes the next EXEC fail, if a transaction is open or keys are watched.
func (s *State) Doom() {
	if s.guard != nil {
		s.guard = new(guard)
	}
	if q := s.queue; q != nil {
		q.steps, q.bytes, q.doomed = nil, 0, true
	}
}

var floorRight, stampRight = acl.Named("reg.floor"), acl.Named("reg.stamp")

// countedSteps leaves out the one that clients put in front for a user who may only read the first key. See clients/SPEC.md.
func (q *queue) countedSteps() int {
	if len(q.steps) > 0 && (q.steps[0].Right == floorRight || q.steps[0].Right == stampRight) {
		return len(q.steps) - op.FrontSteps
	}
	return len(q.steps)
}

// Add copies a step into the open transaction. A refusal dooms that.
func (s *State) Add(step command.Parsed) (refusal string) {
	assert(s.IsOpen(), "steps come only after MULTI")
	q, size := s.queue, len(step.Key)+len(step.Op)
	switch {
	case q.unopened:
		refusal = ErrUnopened
	case step.Awaits != command.Nothing && !step.Blocks:
		refusal = ErrNotAStep("reg.wait")
	case q.countedSteps() >= op.MaxSteps || q.bytes+size > op.MaxSize:
		refusal = fmt.Sprintf("ERR a transaction holds at most %d commands and %d bytes", op.MaxSteps, op.MaxSize)
	default:
		step.Key, step.Op = bytes.Clone(step.Key), bytes.Clone(step.Op)
		q.steps = append(q.steps, step)
		q.bytes += size
		return ""
	}
	s.Doom()
	return refusal
}

// Discard ends the open transaction and its watches, and reports whether there was one.
func (s *State) Discard() bool {
	if !s.IsOpen() {
		return false
	}
	s.Reset()
	return true
}

// Reset forgets everything.
func (s *State) Reset() { *s = State{} }

// Finish serves EXEC. It ends the open transaction, and returns what is to run.
func (s *State) Finish() (t command.Transaction, refusal string) {
	q, g := s.queue, s.guard
	switch wasOpen := s.Discard(); {
	case !wasOpen:
		return t, "ERR EXEC without MULTI"
	case q.doomed:
		return t, "EXECABORT Transaction discarded because of previous errors."
	case g == nil:
		return command.Transaction{Steps: q.steps}, ""
	case !g.set:
		return t, "EXECABORT Transaction discarded because its WATCH, or a command since, was refused."
	}
	assert(g.stamped == len(g.keys), "each watched key has its stamp")
	return command.Transaction{Steps: q.steps, Guards: g.keys}, ""
}

func assert(holds bool, what string) {
	if !holds {
		panic("transaction: it must hold that " + what)
	}
}
