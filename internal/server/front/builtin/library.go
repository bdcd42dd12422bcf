package builtin

import "strings"

// Library is what a connection has shown of the stock cluster client behind it; see journal/moved.md.
type Library struct {
	// Name is from CLIENT SETINFO.
	Name string
	// ReadsNodes says that it has sent CLUSTER NODES, as redis-cli does and ioredis does not.
	ReadsNodes bool
}

func (l Library) is(name string) bool { return strings.HasPrefix(l.Name, name) }

// DropsNodes reports whether it may forget a node whose connection has ended, without asking for the slots again.
func (l Library) DropsNodes() bool { return l.is("ioredis") }

// SumsCounts reports whether its own call for DBSIZE asks every node of a list, and fails if one does not answer.
func (l Library) SumsCounts() bool {
	return l.is("go-redis") || l.is("Lettuce") || l.Name == "" && l.ReadsNodes
}

// TakesMoved reports whether it is known to send again the command that got MOVED, and no other.
// redis-py's client for asyncio also repeats the writes on its other connections, and the blocking one has the same name.
// go-redis shows the error to its caller once its retries are turned off, and reads the slots each minute anyway.
func (l Library) TakesMoved() bool { return l.is("ioredis") || l.is("node-redis") }
