// Package session plays a Redis server for one client's connection, on top of the Go client's engine. It keeps the state
// that a node would, so that the connection outlives every node. `regrid agent` and the go-redis package are both made of it.
package session

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/relay"
)

const (
	// DefaultTimeout is for how long a command is tried.
	DefaultTimeout = 5 * time.Second
	// MaxLogins bounds the pairs of a login and a protocol that are in use. Each has its own connections to the nodes.
	MaxLogins = 256
	// defaultLinger lets programs that connect for each request find the nodes' connections open.
	defaultLinger = time.Minute
)

// Config is that of a Hub.
type Config struct {
	// Client has the addresses and the transports. Its login is not used, and its RetryFor is DefaultTimeout unless it is set.
	Client client.Config
	// Dial, if set, opens the connections to the nodes.
	Dial relay.Dial
	// Provider, if set, is where a library in this process gets the login of its greeting.
	Provider func(context.Context) (username, password string, err error)
	// Linger is for how long a login's connections stay open after its last session. The default is a minute.
	Linger time.Duration
}

// Hub is what the sessions with one cluster share. It is safe for concurrent use.
type Hub struct {
	Stats Stats

	config  Config
	relays  relay.Cluster
	lastID  atomic.Int64
	scripts scripts

	mu     sync.Mutex
	logins map[credentials]*login
}

// Stats counts a Hub's commands. Refused ones never take effect, and unknown ones may.
type Stats struct {
	Commands, Refused, Unknown atomic.Uint64
	// Subscriptions and Backlog, the bytes of the commands that wait, go up and down.
	Subscriptions, Backlog atomic.Int64
}

// credentials is all by which two sessions' connections to the nodes could differ.
type credentials struct {
	username, password string
	provided, resp3    bool
}

// login is what the sessions with the same credentials share.
type login struct {
	credentials
	relay relay.Relay
	// rights is by a command's name.
	rights sync.Map
	// hello is a node's reply to HELLO, once one has been asked.
	hello atomic.Pointer[greeting]

	// retired is closed once the nodes no longer take it.
	retired chan struct{}

	// The Hub's mu guards these.
	sessions int
	expiry   *time.Timer
}

type greeting struct {
	reply []byte
	at    time.Time
}

// NewHub connects to nothing yet.
func NewHub(config Config) (*Hub, error) {
	config.Client.RetryFor, config.Linger = cmp.Or(config.Client.RetryFor, DefaultTimeout), cmp.Or(config.Linger, defaultLinger)
	relays, err := client.ForAgent(config.Client, config.Dial)
	return &Hub{config: config, relays: relays, logins: map[credentials]*login{}}, err
}

// Cluster returns the cluster's id, or "" until a node has given it.
func (h *Hub) Cluster() string { return h.relays.ID() }

// AddAddrs gives it more addresses of its cluster.
func (h *Hub) AddAddrs(addrs []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.relays.AddAddrs(addrs)
	for _, l := range h.logins {
		l.relay.AddAddrs(addrs)
	}
}

// Logins returns how many are in use or linger.
func (h *Hub) Logins() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return len(h.logins)
}

// Close is for a Hub whose sessions have all been closed.
func (h *Hub) Close() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, l := range h.logins {
		h.drop(l)
	}
}

func (h *Hub) join(c credentials) (*login, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	l := h.logins[c]
	if l == nil {
		if !h.makeRoom() {
			return nil, fmt.Errorf("ERR TRYAGAIN %d different logins are in use, which is the limit", MaxLogins)
		}
		manner := relay.Login{Username: c.username, Password: c.password, RESP3: c.resp3}
		if c.provided {
			manner.Provider = h.config.Provider
		}
		l = &login{credentials: c, relay: h.relays.Open(manner), retired: make(chan struct{})}
		h.logins[c] = l
	}
	l.sessions++
	return l, nil
}

func (h *Hub) makeRoom() bool {
	if len(h.logins) < MaxLogins {
		return true
	}
	for _, l := range h.logins {
		if l.sessions == 0 {
			h.drop(l)
			return true
		}
	}
	return false
}

// leave keeps nothing for a password that has not worked.
func (h *Hub) leave(l *login) {
	h.mu.Lock()
	defer h.mu.Unlock()
	switch l.sessions--; {
	case l.sessions > 0:
	case !l.relay.Welcome() || h.logins[l.credentials] != l:
		h.drop(l)
	case l.expiry != nil:
		l.expiry.Reset(h.config.Linger)
	default:
		l.expiry = time.AfterFunc(h.config.Linger, func() { h.expire(l) })
	}
}

// retire follows a command that has failed. If that was for a password that no longer works, all its sessions
// end, as at a node, so that their clients connect anew with a newer one.
func (h *Hub) retire(l *login) {
	if l.provided || !l.relay.Denied() || l.password == "" && !l.relay.Withdrawn() {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.logins[l.credentials] == l {
		delete(h.logins, l.credentials)
		close(l.retired)
	}
}

func (l *login) isRetired() bool {
	select {
	case <-l.retired:
		return true
	default:
		return false
	}
}

func (h *Hub) expire(l *login) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if l.sessions == 0 && h.logins[l.credentials] == l {
		h.drop(l)
	}
}

// drop needs mu.
func (h *Hub) drop(l *login) {
	if h.logins[l.credentials] == l {
		delete(h.logins, l.credentials)
	}
	if l.relay.Close(); l.expiry != nil {
		l.expiry.Stop()
	}
}

// greet has a node judge the login, and returns its reply to HELLO.
func (l *login) greet(ctx context.Context, deadline time.Time) []byte {
	pipeline, commands := l.relay.NewPipeline(nil), []relay.Command{{Words: []string{"HELLO"}}}
	defer pipeline.Close()
	pipeline.Run(ctx, commands, time.Until(deadline))
	reply := bytes.Clone(commands[0].Reply)
	if !isError(reply) {
		l.hello.Store(&greeting{reply, time.Now()})
	}
	return reply
}
