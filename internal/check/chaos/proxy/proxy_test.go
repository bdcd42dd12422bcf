//go:build linux

package proxy

import (
	"errors"
	"io"
	"net"
	"os"
	"testing"
	"time"
)

type host int

func (h host) Pid() int { return int(h) }

// link connects this process to itself through a proxy, in which it is the
// source and some process that is down is the target.
func link(t *testing.T, n *Network) (source, target net.Conn) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	server, err := net.Listen("tcp", "127.0.0.1:0")
	must(err)
	defer server.Close()
	n.hosts = []Host{host(os.Getpid())}
	front, err := n.Listen("127.0.0.1:0", host(0), server.Addr().String())
	must(err)
	defer front.Close()
	source, err = net.Dial("tcp", front.Addr().String())
	must(err)
	target, err = server.Accept()
	must(err)
	t.Cleanup(func() { source.Close(); target.Close() })
	return source, target
}

func send(t *testing.T, conn net.Conn) {
	t.Helper()
	if _, err := conn.Write([]byte("x")); err != nil {
		t.Fatal(err)
	}
}

func receive(conn net.Conn, within time.Duration) error {
	if err := conn.SetReadDeadline(time.Now().Add(within)); err != nil {
		return err
	}
	_, err := io.ReadFull(conn, make([]byte, 1))
	return err
}

func fromSource(from, _ Host) Effect { return Effect{Cut: from.Pid() == os.Getpid()} }

func TestACutHoldsOneDirectionUntilItIsLifted(t *testing.T) {
	var n Network
	source, target := link(t, &n)
	lift := n.Impose(fromSource)
	send(t, source)
	send(t, target)
	if err := receive(source, time.Minute); err != nil {
		t.Fatalf("the other direction: %v", err)
	}
	if err := receive(target, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("across the cut: %v", err)
	}
	lift()
	if err := receive(target, time.Minute); err != nil {
		t.Fatalf("after the cut: %v", err)
	}
}

func TestAResetLosesWhatWasHeld(t *testing.T) {
	var n Network
	source, target := link(t, &n)
	send(t, source)
	if err := receive(target, time.Minute); err != nil {
		t.Fatal(err)
	}
	lift := n.Impose(fromSource)
	send(t, source)
	n.Reset(fromSource)
	lift()
	if err := receive(target, time.Minute); !errors.Is(err, io.EOF) {
		t.Fatalf("got %v, want the end of the stream", err)
	}
}

func TestDelaysAddUp(t *testing.T) {
	var n Network
	source, target := link(t, &n)
	for range 2 {
		n.Impose(func(_, _ Host) Effect { return Effect{Delay: 30 * time.Millisecond} })
	}
	start := time.Now()
	send(t, source)
	if err := receive(target, time.Minute); err != nil || time.Since(start) < 60*time.Millisecond {
		t.Fatalf("got %v after %v", err, time.Since(start))
	}
}
