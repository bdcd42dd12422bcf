// Package relay is the Go client's engine as `regrid agent` and the go-redis package see it: it takes the commands of others
// as words, and gives replies in RESP. The package client implements it. It is declared here to keep it out of that public API.
package relay

import (
	"context"
	"net"
	"time"
)

// ReplyBytes is about the most that a Pipeline's Run holds of the replies to reads.
const ReplyBytes = 8 << 20

// Dial opens a connection to a node.
type Dial func(ctx context.Context, network, addr string) (net.Conn, error)

// Login says how a Relay's connections are set up.
type Login struct {
	// Username and Password are empty for no login. A command ends as soon as the nodes refuse them.
	Username, Password string
	// Provider, if set, gives those for each connection instead. A command then waits for it to give better ones.
	Provider func(context.Context) (username, password string, err error)
	RESP3    bool
}

// Cluster makes the Relays of one cluster: the one that any of them reaches first. It is safe for concurrent use.
type Cluster interface {
	// Open returns a Relay at once, which starts from the nodes that earlier ones have learned of.
	Open(Login) Relay
	// NewBars returns those of one connection of a Redis client, which outlive its logins.
	NewBars() Bars
	// ID returns "" until a node has given it.
	ID() string
	// AddAddrs gives more addresses to the Relays that are opened from now on.
	AddAddrs(addrs []string)
}

// Relay is a client with one Login. It is safe for concurrent use.
type Relay interface {
	// NewPipeline returns one that needs Close. Without bars, a failure stops no write of a later Run.
	NewPipeline(bars Bars) Pipeline
	// NewFeed returns one that needs Close. It signals wake, without waiting, when Next may have more.
	NewFeed(wake chan struct{}) Feed
	// AddAddrs gives it more addresses of its cluster.
	AddAddrs(addrs []string)
	// Welcome reports whether the last node that has judged the login has taken it.
	Welcome() bool
	// Denied reports whether that node has refused it. Until one has judged it, it is neither.
	Denied() bool
	// Withdrawn reports whether it is denied, and has been welcome.
	Withdrawn() bool
	// Partings rises whenever a node ends a connection, as it does when the password is retired.
	Partings() uint64
	// IsParting reports whether a node has ended a connection that Partings may have yet to count.
	IsParting() bool
	// Close ends the commands in progress and closes the connections.
	Close()
}

// Pipeline runs the commands of one connection of a Redis client. Each write takes effect at most once, and the commands
// on a key in order, as clients/SPEC.md has it. It is not safe for concurrent use.
type Pipeline interface {
	// Run gives each command its reply, or an error once ctx ends or none has been served for the timeout. It reports whether that
	// has happened. It first clears the Pipeline.
	//
	// Beyond ReplyBytes it may put off some commands, but never the first. They have no Reply and no effect, and must be run before any others.
	Run(ctx context.Context, commands []Command, timeout time.Duration) (lapsed bool)
	// Clear ends the life of the last Run's replies.
	Clear()
	// Close closes any connection that it has of its own.
	Close()
}
