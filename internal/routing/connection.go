package routing

import "time"

// These are a client's rules for its one connection to a node.

const (
	// SilenceChecks is the number of checks within a client's Silence. Counting
	// checks, not time, keeps a pause of the client's process from being blamed on a node.
	SilenceChecks = 8
	// DeadAfter is the further silence after which a connection is closed. A
	// working node answers every command within a second.
	DeadAfter = 3 * time.Second
	// ConnectTimeout covers TCP, TLS and the greeting.
	ConnectTimeout = 5 * time.Second
	// TroubleRefresh and QuietRefresh are the gaps between news that a refresh of the routes in a packet
	// of its own waits: after trouble, and while nothing fails.
	TroubleRefresh, QuietRefresh = 2, 60

	// FirstRedial and LastRedial bound the pauses between connections, which double.
	FirstRedial, LastRedial = 20 * time.Millisecond, time.Second
)

// Redial spaces out a client's connections to one node. The zero value allows one at once.
type Redial struct {
	dials int
	next  time.Duration
}

// Due reports whether a connection may be opened. The caller chooses the clock's zero.
func (r *Redial) Due(now time.Duration) bool { return now >= r.next }

// Dialed notes that one is being opened.
func (r *Redial) Dialed(now time.Duration) {
	if now-r.next > ConnectTimeout+LastRedial {
		r.dials = 0 // a new outage
	}
	r.next = now + Jitter(Doubled(FirstRedial, r.dials, LastRedial))
	r.dials++
}
