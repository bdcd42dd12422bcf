// Package history checks what clients sent and got against regrid's promises.
//
// It shares no code with the server: the rules here are written from the
// documented interface alone, so that one mistake cannot hide in both.
//
// Registers are independent, so each is checked alone, unless it is one of a Tag's.
// A register's history is
// cut into segments at moments when no command is in flight, and all that one
// segment hands to the next is a small Carry. Memory therefore does not grow
// with the length of a run.
package history

import (
	"fmt"
	"math"
	"time"
)

// Kind is a register command.
type Kind string

// The commands that the checker knows.
const (
	Get     Kind = "get"
	Set     Kind = "set"
	Add     Kind = "add"
	Patch   Kind = "patch"
	Del     Kind = "del"
	Acquire Kind = "acquire"
	Renew   Kind = "renew"
	Release Kind = "release"
)

// Outcome is the class of a reply.
type Outcome uint8

const (
	// OK is a result, which may itself be a refusal such as a failed compare.
	OK Outcome = iota
	// Refused is an error that says this attempt did not and will not take effect.
	Refused
	// Unknown is the UNKNOWN error.
	Unknown
	// Lost means that the connection ended, or was given up, before a reply.
	Lost
	// NotApplied says that no attempt of the id ran, and that none will.
	NotApplied
	// Expired says that this attempt did not run, and nothing about the others.
	Expired
)

func (o Outcome) String() string {
	return [...]string{"ok", "refused", "UNKNOWN", "lost", "NOTAPPLIED", "IDEXPIRED"}[o]
}

// never is the end of an operation that may take effect at any later time.
const never = time.Duration(math.MaxInt64)

// Command is what a client asked for. Values are numbers that stand for bytes;
// a workload makes those of a register's sets unique.
type Command struct {
	Kind Kind
	// Value is the value to set, the delta, the bits to patch or the holder.
	Value int64 `json:",omitempty"`
	// Mask has the bits of the value that a patch replaces.
	Mask int64 `json:",omitempty"`
	// If is the version to compare with, or the lease's token.
	If uint64 `json:",omitempty"`
	// Limit keeps an add's result between zero and itself. Zero is no bound.
	Limit int64 `json:",omitempty"`
	// TTL is the least time for which the value or lease must last.
	TTL   time.Duration `json:",omitempty"`
	HasIf bool          `json:",omitempty"`
}

// Answer is what came back.
type Answer struct {
	Version uint64 `json:",omitempty"`
	// Seen is the value read, the number after an add, or the holder.
	Seen    int64   `json:",omitempty"`
	Outcome Outcome `json:",omitempty"`
	Applied bool    `json:",omitempty"`
}

// Op is one command sent on one connection, with its reply.
type Op struct {
	Command
	Answer
	// Call is read before the command is sent and Return after the reply came,
	// both from one monotonic clock.
	Call, Return time.Duration
	// ID is shared by all attempts of one operation id, and zero without an id.
	ID uint64 `json:",omitempty"`
	// Seq is the command's place on connection Conn. A zero Conn asks for no order.
	Conn, Seq uint32
	// Node is the node that was asked. It is only evidence.
	Node uint16
	// Resolve marks a REG.RESOLVE of ID; Command is the operation asked about.
	Resolve bool `json:",omitempty"`
	// MayExpire is set if IDEXPIRED is a lawful reply: the id is old, or its
	// lane has moved on.
	MayExpire bool `json:",omitempty"`
	// Earlier marks the final answer to ID from an earlier segment, against
	// which a late repeat is compared.
	Earlier bool `json:",omitempty"`
}

func (o Op) String() string {
	end := o.Return.String()
	if o.Return == never {
		end = "never"
	}
	return fmt.Sprintf("[%v, %s] node %d conn %d.%d id %d resolve=%t %+v -> %+v",
		o.Call, end, o.Node, o.Conn, o.Seq, o.ID, o.Resolve, o.Command, o.Answer)
}

// Settled reports whether the answer is the last word on its operation.
func (a Answer) Settled() bool { return a.Outcome == OK || a.Outcome == NotApplied }

// Open reports whether the attempt may yet take effect.
func (a Answer) Open() bool { return a.Outcome == Unknown || a.Outcome == Lost }

// showsValue reports whether Seen is the register's value at Version.
func (o *Op) showsValue() bool { return o.Kind == Get || o.Kind == Add || o.Kind == Acquire }
