package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// lookupTimeout lets a resolver get past two dead name servers, at its usual 5 s each.
	lookupTimeout = 15 * time.Second
	// maxNames bounds the names that are remembered. It is twice the largest cluster.
	maxNames = 8192
)

// resolver looks names up apart from the dials that need them. A lookup goes on
// after its dial has given up, so that a later dial has its answer.
type resolver struct {
	ctx    context.Context
	lookup func(ctx context.Context, network, host string) ([]netip.Addr, error)

	mu    sync.Mutex
	names map[string]*name
}

type name struct {
	// addrs is the last answer, and err the outcome of the last lookup.
	addrs []netip.Addr
	err   error
	// pending is closed when the lookup under way ends. It is nil if there is none.
	pending chan struct{}
}

// resolve returns a fresh answer, or else the last one if the lookup is slow or fails.
func (r *resolver) resolve(ctx context.Context, host string) ([]netip.Addr, error) {
	if addr, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{addr}, nil
	}
	n, done, known := r.start(host)
	var impatient <-chan time.Time
	if known {
		impatient = time.After(connectTimeout)
	}
	select {
	case <-done:
	case <-impatient:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(n.addrs) > 0 {
		return n.addrs, nil
	}
	return nil, n.err
}

// start begins a lookup, unless one is under way.
func (r *resolver) start(host string) (n *name, done <-chan struct{}, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.names == nil || len(r.names) >= maxNames {
		r.names = map[string]*name{}
	}
	if r.names[host] == nil {
		r.names[host] = &name{}
	}
	n = r.names[host]
	if n.pending == nil {
		n.pending = make(chan struct{})
		go r.refresh(host, n)
	}
	return n, n.pending, len(n.addrs) > 0
}

func (r *resolver) refresh(host string, n *name) {
	ctx, cancel := context.WithTimeout(r.ctx, lookupTimeout)
	defer cancel()
	addrs, err := r.lookup(ctx, "ip", host)
	r.mu.Lock()
	defer r.mu.Unlock()
	// A name that no longer exists has no address. Its old one may be a stranger's by now.
	if failure, ok := errors.AsType[*net.DNSError](err); err == nil || ok && failure.IsNotFound {
		n.addrs = addrs
	}
	close(n.pending)
	n.err, n.pending = err, nil
}
