package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
)

const (
	// connectTimeout is below the kernel's first SYN retry, which comes after a
	// second: a fresh attempt finds a healed network sooner.
	connectTimeout = 500 * time.Millisecond
	// The pause after a failed dial doubles from minBackoff to maxBackoff. The
	// cap costs a returning peer nothing, because it dials too.
	minBackoff = 5 * time.Millisecond
	maxBackoff = 400 * time.Millisecond
)

var (
	errNoAddress   = errors.New("the peer's address is not known yet")
	errCertificate = errors.New("the peer's certificate is not accepted")
)

// dial is the state of the attempts to reach one peer. Transport.mu guards it.
type dial struct {
	// busy covers an attempt and the pause after it; greeting, the part of an
	// attempt in which the peer may have this node's hello.
	busy, greeting bool
	backoff        time.Duration
	// refusal is the last one logged, so that each is logged once.
	refusal error
}

// Dial makes one attempt, in the background, at a link to a peer. It does
// nothing if there is one, or if an attempt has only just failed.
func (t *Transport) Dial(id engine.NodeID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.links[id] != nil || t.ctx.Err() != nil {
		return
	}
	d := t.dials[id]
	if d == nil {
		d = &dial{}
		t.dials[id] = d
	}
	if !d.busy {
		d.busy = true
		t.workers.Go(func() { t.attempt(id, d) })
	}
}

func (t *Transport) attempt(id engine.NodeID, d *dial) {
	err := t.open(id, d)
	if err == nil {
		return
	}
	select {
	case <-time.After(t.failed(id, d, err)):
	case <-t.ctx.Done():
	}
	t.mu.Lock()
	d.busy = false
	t.mu.Unlock()
}

// failed records a failed attempt, and returns the pause before the next.
func (t *Transport) failed(id engine.NodeID, d *dial, err error) time.Duration {
	t.mu.Lock()
	level := slog.LevelDebug
	if refusal := lasting(err); refusal != nil && !errors.Is(refusal, d.refusal) {
		level, d.refusal = slog.LevelWarn, refusal
	}
	d.greeting, d.backoff = false, min(max(2*d.backoff, minBackoff), maxBackoff)
	pause := d.backoff/2 + rand.N(d.backoff/2)
	t.mu.Unlock()
	t.config.Log.Log(t.ctx, level, "no link to a peer", "peer", hexID(id), "error", err)
	return pause
}

// lasting returns the kind of a failure that only an operator can end, or nil.
func lasting(err error) error {
	if v, ok := errors.AsType[verdict](err); ok && v != crossed && v != unclaimed {
		return v
	}
	if _, ok := errors.AsType[*tls.CertificateVerificationError](err); ok {
		return errCertificate
	}
	return nil
}

// open installs a link, or says why not.
func (t *Transport) open(id engine.NodeID, d *dial) error {
	if t.config.Directory.ClusterID() == 0 {
		return unclaimed
	}
	addr, ok := t.config.Directory.PeerAddr(id)
	if !ok {
		return errNoAddress
	}
	c, err := t.connect(t.ctx, addr)
	if err != nil {
		return err
	}
	defer context.AfterFunc(t.ctx, c.Drop)()
	defer c.Drop() // a link has a descriptor of its own
	return t.greet(c, id, d)
}

// dialTCP tries a host's addresses in turn, each for connectTimeout.
func (t *Transport) dialTCP(ctx context.Context, addr string) (conn net.Conn, err error) {
	host, port, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	ips, err := t.names.resolve(ctx, cmp.Or(host, "0.0.0.0")) // as package net reads an empty host
	// Its keep-alive probes keep a firewall from forgetting a link that is idle.
	dialer := net.Dialer{Timeout: connectTimeout}
	for _, ip := range ips {
		if conn, err = dialer.DialContext(ctx, "tcp", net.JoinHostPort(ip.String(), port)); err == nil {
			break
		}
	}
	return conn, err
}

func (t *Transport) connect(ctx context.Context, addr string) (poll.Conn, error) {
	conn, err := t.dialTCP(ctx, addr)
	if err != nil {
		return poll.Conn{}, err
	}
	c, err := t.wrap(conn, tls.Client)
	if err == nil {
		err = c.Handshake(ctx)
	}
	if err != nil {
		conn.Close()
	}
	return c, err
}

func (t *Transport) greet(c poll.Conn, id engine.NodeID, d *dial) error {
	if err := t.whileUnlinked(id, func() { d.greeting = true }); err != nil {
		return err
	}
	peer, err := t.exchangeHellos(c, id)
	if err != nil {
		return err
	}
	l, err := t.newLink(c, peer, true)
	if err != nil {
		return err
	}
	err = t.whileUnlinked(id, func() {
		t.install(l)
		delete(t.dials, id)
	})
	if err != nil {
		l.socket.Close()
	}
	return err
}

// whileUnlinked runs f under the lock, unless the peer's own dial got in first.
func (t *Transport) whileUnlinked(id engine.NodeID, f func()) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.links[id] != nil {
		return crossed
	}
	f()
	return nil
}

func (t *Transport) exchangeHellos(c poll.Conn, id engine.NodeID) (hello, error) {
	if _, err := c.Write(t.helloTo(id).append(preamble(purposeLink))); err != nil {
		return hello{}, err
	}
	answer, err := readPreamble(c)
	if err != nil {
		return hello{}, err
	}
	peer, err := readHello(c)
	switch {
	case err != nil:
		return hello{}, err
	case verdict(answer) != accepted:
		return hello{}, verdict(answer)
	case peer.id != id:
		return hello{}, otherNode
	}
	if v := t.judge(peer); v != accepted {
		return hello{}, v
	}
	return peer, nil
}
