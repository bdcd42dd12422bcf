// Package tenure is a client's side of a lease: the wait in line, the holder's stopwatch and the renewals, as clients/SPEC.md has them.
// The Go client and the go-redis package each give it their way of sending commands.
package tenure

import (
	"context"
	"errors"
	"time"
)

// ErrLost means that a lease was broken, or was not renewed in time.
var ErrLost = errors.New("lease lost")

// Calls sends the commands of one lease.
type Calls interface {
	// Ask sends LEASE.ACQUIRE, with the options at its end. If it fails and may yet take effect, it gives a Settle.
	Ask(ctx context.Context, options ...string) (Answer, Settle, error)
	// Renew sends LEASE.RENEW. If pressing is set, that must take a connection, and be no datagram.
	Renew(ctx context.Context, token uint64, ttl time.Duration, pressing bool) (held bool, err error)
	// Release sends LEASE.RELEASE, with those words after the key.
	Release(ctx context.Context, words ...string) (held bool, err error)
	// Wait returns once the key has another version.
	Wait(ctx context.Context, version uint64) error
	// MayPass reports whether an error is that of an outage.
	MayPass(err error) bool
	// Code returns that of an error reply, and else "".
	Code(err error) string
}

// Settle gives the answer to a request in doubt. It fails, or gives the zero Answer, for one that never ran.
type Settle func(context.Context) (Answer, error)

// Answer is the reply to LEASE.ACQUIRE.
type Answer struct {
	Granted bool
	// Version is the token of a grant.
	Version uint64
	Holder  string
	// These are for a waiter that stands in line.
	Ticket string
	Pause  time.Duration
}
