package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/trust"
)

// Config says how to reach a cluster. Only Addrs is required.
type Config struct {
	// Addrs are the client addresses of some nodes. The rest are discovered.
	Addrs []string
	// NoDiscovery keeps to Addrs and to TCP, for a cluster behind a proxy or a tunnel.
	NoDiscovery bool
	// NoDatagrams sends every call over TCP. Otherwise a lone call that fits one packet
	// goes as a sealed UDP datagram, where those pass. That costs a node far less.
	NoDatagrams bool
	// NoDetours sends each call to its key's owner even while that is behind the other nodes, or a hot
	// key makes it far busier. Otherwise some of its calls then go through other members, which relieves it.
	NoDetours bool

	// TLS, if set, secures every connection.
	TLS *tls.Config
	// Username is a name in the cluster's users.acl. A role's password needs none.
	Username, Password string
	// PasswordFunc, if set, gives the password for each login, so that it
	// can change while the client runs. It must be safe for concurrent use.
	PasswordFunc func(context.Context) (string, error)

	// RetryFor is how long a call keeps trying if its context does not end
	// first. Keep it well under the cluster's retry window. Default 30 s.
	RetryFor time.Duration
	// Silence is how long a node may owe replies and send nothing before its
	// calls are sent to another too. Keep it above the round trip. Default 30 ms.
	// A node that has lately been slow is given longer.
	Silence time.Duration

	// MaxNodes bounds the nodes in use over TCP, each by one connection. In a larger
	// cluster up to half are the owners that this client calls most. The
	// others are picked at random, and forward.
	// Default 16, at most 255.
	MaxNodes int
	// MaxCalls bounds the calls in progress. Default 65,536.
	MaxCalls int
	// MaxWaits bounds the keys that calls of Watch and Wait have between them.
	// Default 65,536, which is also a node's limit.
	MaxWaits int

	// These are a Relay's.
	dial          relay.Dial
	credentials   func(context.Context) (username, password string, err error)
	relays, resp3 bool
}

// LoadTLS returns a Config.TLS that trusts the nodes of one cluster, given the
// ca.pem that `regrid creds` made for it.
func LoadTLS(caFile string) (*tls.Config, error) { return trust.ClientTLS(caFile) }

// maxNodes keeps a search of the nodes in use short.
const maxNodes = 255

func (c Config) withDefaults() Config {
	c.RetryFor = cmp.Or(c.RetryFor, 30*time.Second)
	c.Silence = cmp.Or(c.Silence, routing.Silence)
	c.MaxNodes = cmp.Or(c.MaxNodes, 16)
	c.MaxCalls = cmp.Or(c.MaxCalls, 1<<16)
	c.MaxWaits = cmp.Or(c.MaxWaits, 1<<16)
	return c
}

func (c Config) check() error {
	switch {
	case len(c.Addrs) == 0:
		return errors.New("no address of a node")
	case c.Password != "" && c.PasswordFunc != nil:
		return errors.New("both Password and PasswordFunc are set")
	case c.RetryFor < 0 || c.MaxCalls < 0 || c.MaxWaits < 0:
		return errors.New("RetryFor, MaxCalls and MaxWaits must not be negative")
	case c.Silence < time.Millisecond:
		return fmt.Errorf("a Silence of %v is under a millisecond", c.Silence)
	case c.MaxNodes < 0 || c.MaxNodes > maxNodes:
		return fmt.Errorf("MaxNodes is %d, not between 1 and %d", c.MaxNodes, maxNodes)
	}
	for _, addr := range c.Addrs {
		if strings.Contains(addr, "@") { // Neither an error nor a name server may learn of a password.
			return errors.New("an address is a host and a port, with no login: that goes in Username and Password")
		}
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return err
		}
	}
	return nil
}
