// Package builtin is the ground for the commands that a node answers by itself, since they name no register.
// The packages beside it each have some of them, and see a connection only as a Client.
package builtin

import (
	"bytes"
	"fmt"
	"net"
	"strings"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/resp"
)

// Command is one such command.
type Command struct {
	// Arity counts the command's own words too. A negative one is a minimum.
	Arity int
	// Right is filled in from the command's name.
	Right acl.Command
	// Run gets the arguments that follow those words, which it must not keep. It gives exactly one reply.
	Run func(c Client, args [][]byte)
	// Subcommands are chosen by the second word, if there is one.
	Subcommands Table
	// InMulti is set if Run is called inside a transaction too.
	InMulti bool
	// OnKeys is set if it counts toward its user's rate.
	OnKeys bool
}

// Table has commands by their names, in lower case.
type Table map[string]Command

// NameRights fills in the rights that are not set. The prefix is that of the table's names, such as "client|".
func (t Table) NameRights(prefix string) {
	for name, c := range t {
		if c.Run != nil && c.Right == 0 {
			c.Right = acl.Named(prefix + name)
			t[name] = c
		}
		c.Subcommands.NameRights(name + "|")
	}
}

// Client is the connection whose command is running. It may be used only until Run returns.
type Client interface {
	ID() uint64
	Addr() net.Addr
	// User is nil until the client has logged in.
	User() *acl.User
	RESP3() bool
	// RoutesEachCommand reports whether it reads the slots for a library that would part a transaction from its WATCH.
	RoutesEachCommand() bool
	Origin() Origin
	// SetOwn makes its Origin Own.
	SetOwn()
	// Meter returns a function that counts further commands toward the user's rate. Work may call that.
	Meter() func(commands int)

	// Scratch returns an empty buffer in which to build the argument of Reply.
	Scratch() []byte
	// Reply answers with a copy of encoded.
	Reply(encoded []byte)
	// ReplyLater answers with the outcome of work that takes too long for a worker. It starts when
	// the connection's earlier commands have their replies, and later ones wait for it.
	ReplyLater(Work)
	// ReplySlowly is ReplyLater for work that has no deadline.
	ReplySlowly(Work)
	// ReplyShared is ReplyLater for a reply that many clients get, and that never changes.
	// It is not copied. Such work reads no register, so it starts at once.
	ReplyShared(Work)
}

// Origin says what kind of client a connection has.
type Origin uint8

const (
	// Stock is any client on the client port.
	Stock Origin = iota
	// StockOnClusterPort is one that CLUSTER SLOTS has sent to the cluster port.
	StockOnClusterPort
	// Own is one of regrid's clients, which greet a node with CLUSTER ID. They repeat a command only under its id.
	Own
)

// Error answers with an error, whose text starts with its code.
func Error(c Client, text string) { c.Reply(resp.AppendError(c.Scratch(), text)) }

// OK answers with that status.
func OK(c Client) { c.Reply(resp.AppendSimple(c.Scratch(), "OK")) }

// Int answers with a number.
func Int(c Client, n int64) { c.Reply(resp.AppendInt(c.Scratch(), n)) }

// Bulk answers with a string.
func Bulk(c Client, text string) { c.Reply(resp.AppendBulk(c.Scratch(), text)) }

// NothingToDo is a command that asks for what is always so here.
func NothingToDo(arity int) Command {
	return Command{Arity: arity, Run: func(c Client, _ [][]byte) { OK(c) }}
}

// Refuse is a command that always gives an error.
func Refuse(arity int, text string) Command {
	return Command{Arity: arity, Run: func(c Client, _ [][]byte) { Error(c, text) }}
}

// Errors that several packages give.
const (
	ErrSyntax          = "ERR syntax error"
	ErrNoNotifications = "ERR keyspace notifications are not supported: SUBSCRIBE to a key by its own name, which reports its changes, its deletion and its expiry"
	ErrNoKeyRight      = "NOPERM No permissions to access a key"
	ErrOverRate        = "TRYAGAIN this user is over its rate, so the command did not take effect"
	ErrOverloaded      = "TRYAGAIN the cluster is overloaded or at a limit, so the command did not take effect"
)

// ErrArity is the error for a command with too few or too many words.
func ErrArity(name string) string {
	return fmt.Sprintf("ERR wrong number of arguments for '%s' command", name)
}

// Denial is the error for a user who lacks a right.
func Denial(user *acl.User, right acl.Command) string { return "NOPERM " + user.Denial(right) }

// maxQuoted bounds how much of a client's word is looked at or quoted.
const maxQuoted = 128

// Lower returns the start of a client's word, in lower case.
func Lower(word []byte) string { return strings.ToLower(string(word[:min(len(word), maxQuoted)])) }

// Printable makes a client's word fit to quote in an error line.
func Printable(word []byte) []byte {
	return bytes.Map(func(c rune) rune { return max(c, ' ') }, word[:min(len(word), maxQuoted)])
}
