package builtin

import "strings"

// Library is what a connection has shown of the stock cluster client behind it; see journal/moved.md.
type Library struct {
	// Name is from CLIENT SETINFO.
	Name   string
	Habits Habit
}

// Habit is a set of commands that tell some libraries from others.
type Habit uint8

const (
	// SendsReadOnly tells redis-py's client for asyncio from the blocking one.
	SendsReadOnly Habit = 1 << iota
	// ReadsNodes stands for CLUSTER NODES, which redis-cli sends and ioredis does not.
	ReadsNodes
)

func (l Library) is(name string) bool { return strings.HasPrefix(l.Name, name) }

// DropsNodes reports whether it may forget a node whose connection has ended, without asking for the slots again.
// ioredis and iovalkey do. Their older releases give no name.
func (l Library) DropsNodes() bool {
	return l.is("ioredis") || l.is("iovalkey") || l.Name == "" && l.Habits&ReadsNodes == 0
}

// CountsAtOneNode reports whether it sends DBSIZE to a single node of its choice, unless it is told otherwise.
func (l Library) CountsAtOneNode() bool { return l.is("redis-py") || l.is("valkey-py") }

// TakesMoved reports whether it is known to send nothing again but the command that got MOVED.
// The client for asyncio closes all its connections instead, and repeats the writes that were on them.
func (l Library) TakesMoved() bool {
	return l.is("ioredis") || l.is("node-redis") || l.is("go-redis") || l.is("redis-py") && l.Habits&SendsReadOnly == 0
}
