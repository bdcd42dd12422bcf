package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/agent"
	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/session"
	"github.com/regrid/regrid/internal/trust"
)

// agentCmd has variables of its own for what a node on the same machine has too.
type agentCmd struct {
	Addr        []string          `default:"127.0.0.1:7400" placeholder:"ADDR" help:"Client addresses of some nodes. It learns of the others."`
	Listen      []string          `required:"" env:"REGRID_AGENT_LISTEN" placeholder:"unix:PATH|HOST:PORT" help:"Where clients connect: a Unix socket, a loopback address, or several."`
	SocketMode  string            `default:"660" placeholder:"OCTAL" help:"Who may use the Unix socket, as for chmod."`
	CA          string            `name:"ca" placeholder:"FILE" help:"The cluster's ca.pem. Turns TLS on. Clients bring their own passwords."`
	Timeout     time.Duration     `env:"REGRID_AGENT_TIMEOUT" default:"5s" help:"How long a command is tried. Give clients a longer timeout than this."`
	MaxClients  int               `env:"REGRID_AGENT_MAX_CLIENTS" default:"10000" help:"The most connections of clients."`
	HTTP        string            `name:"http" env:"REGRID_AGENT_HTTP" placeholder:"ADDR" help:"Serve /metrics and /healthz there."`
	NoDiscovery bool              `help:"Keep to --addr and to TCP, for a cluster behind a proxy or a tunnel."`
	NoDatagrams bool              `help:"Send every command over TCP."`
	AddressMap  map[string]string `env:"REGRID_AGENT_ADDRESS_MAP" mapsep:"," placeholder:"ADDR=ADDR" help:"Dial a node at another address than the cluster gives, as behind NAT. Keeps to TCP."`
}

// Under shortestAgentTimeout no failover could be ridden out.
const shortestAgentTimeout, longestAgentTimeout = 100 * time.Millisecond, time.Hour

func (c *agentCmd) Validate() error {
	switch {
	case c.Timeout < shortestAgentTimeout || c.Timeout > longestAgentTimeout:
		return fmt.Errorf("--timeout must be from %v to %v", shortestAgentTimeout, longestAgentTimeout)
	case c.MaxClients < 1:
		return errors.New("--max-clients must be at least 1")
	}
	for from, to := range c.AddressMap {
		for _, addr := range []string{from, to} {
			if _, _, err := net.SplitHostPort(addr); err != nil {
				return fmt.Errorf("--address-map: %w", err)
			}
		}
	}
	return nil
}

func (c *agentCmd) Run(ctx context.Context) error {
	target, err := (&remote.Flags{Addr: c.Addr}).Target()
	if err == nil && c.CA != "" {
		target.TLS, err = trust.RenewedTLS(c.CA)
	}
	if err != nil {
		return err
	}
	hub, err := session.NewHub(session.Config{Dial: c.dial(), Client: client.Config{
		Addrs: target.Addrs, TLS: target.TLS, RetryFor: c.Timeout, NoDiscovery: c.NoDiscovery, NoDatagrams: c.NoDatagrams,
	}})
	if err != nil {
		return err
	}
	defer hub.Close()
	a := agent.New(agent.Config{Hub: hub, MaxClients: c.MaxClients, Timeout: c.Timeout, Log: slog.Default()})
	listeners, names, err := c.listen()
	if err != nil {
		return err
	}
	if c.HTTP != "" { // It comes second, so that a probe of it vouches for the others.
		listener, err := net.Listen("tcp", c.HTTP)
		if err != nil {
			closeAll(listeners)
			return fmt.Errorf("--http: %w", err)
		}
		server := &http.Server{Handler: a.Handler(), ReadTimeout: 10 * time.Second, WriteTimeout: 10 * time.Second}
		defer server.Close()
		go func() { _ = server.Serve(listener) }() // it ends only at Close
		slog.Info("serving metrics", "http", listener.Addr())
	}
	fmt.Println("ready", strings.Join(names, ","))
	a.Serve(ctx, listeners...)
	return nil
}

// dial returns nil if addresses are dialled as they are.
func (c *agentCmd) dial() relay.Dial {
	if len(c.AddressMap) == 0 {
		return nil
	}
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, cmp.Or(c.AddressMap[addr], addr))
	}
}

func (c *agentCmd) listen() (listeners []net.Listener, names []string, _ error) {
	mode, err := strconv.ParseUint(c.SocketMode, 8, 9)
	if err != nil {
		return nil, nil, errors.New("--socket-mode takes three octal digits, such as 660")
	}
	for _, address := range c.Listen {
		listener, err := agent.Listen(address, fs.FileMode(mode))
		if err != nil {
			closeAll(listeners)
			return nil, nil, fmt.Errorf("--listen %s: %w", address, err)
		}
		if !strings.HasPrefix(address, "unix:") {
			address = listener.Addr().String()
		}
		listeners, names = append(listeners, listener), append(names, address)
	}
	return listeners, names, nil
}

// closeAll also removes the files of sockets.
func closeAll(listeners []net.Listener) {
	for _, listener := range listeners {
		_ = listener.Close() // the error that has led here says more
	}
}
