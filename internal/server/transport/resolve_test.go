package transport

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"testing"
	"time"
)

var loopback = []netip.Addr{netip.MustParseAddr("127.0.0.1")}

// named gives b a host name, and returns its address under it.
func named(t *testing.T, b *end) string {
	_, port, err := net.SplitHostPort(b.addr())
	must(t, err)
	addr := net.JoinHostPort("peer.invalid", port)
	b.config.Directory.(*directory).addrs.Store(b.config.ID, addr)
	return addr
}

func TestASlowLookupDoesNotCountTowardConnecting(t *testing.T) {
	t.Parallel()
	a, b := newPair(t, nil)
	named(t, b)
	a.names.lookup = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		time.Sleep(connectTimeout + 100*time.Millisecond)
		return loopback, ctx.Err()
	}
	must(t, a.tryLink(b.config.ID))
}

func TestALookupServesLaterCallsThanTheOneThatBeganIt(t *testing.T) {
	t.Parallel()
	a, b := newPair(t, nil)
	addr, answers := named(t, b), make(chan error)
	a.names.lookup = func(ctx context.Context, _, _ string) ([]netip.Addr, error) {
		select {
		case err := <-answers:
			if err != nil {
				return nil, err
			}
			return loopback, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	dial := func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		conn, err := a.dialTCP(ctx, addr)
		if err == nil {
			conn.Close()
		}
		return err
	}
	answer := func(err error) {
		_, done, _ := a.names.start("peer.invalid")
		answers <- err
		<-done
	}
	if err := dial(time.Millisecond); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("before any answer: %v", err)
	}
	answer(nil)
	must(t, dial(patience)) // its own lookup never ends
	answer(&net.DNSError{IsTimeout: true})
	must(t, dial(patience))

	answer(&net.DNSError{IsNotFound: true})
	if _, _, known := a.names.start("peer.invalid"); known {
		t.Error("a name that is gone kept its address")
	}
}
