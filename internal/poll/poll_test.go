package poll

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/creds"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eachPoller gives the process enough processors for naps, however few the cores.
func eachPoller(t *testing.T, test func(*testing.T, *Poller)) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	for name, newPoller := range map[string]func(int) (*Poller, error){"native": New, "portable": NewPortable} {
		t.Run(name, func(t *testing.T) {
			p, err := newPoller(64 << 10)
			must(t, err)
			t.Cleanup(p.Close)
			test(t, p)
		})
	}
}

// echo sends back all that it receives.
type echo struct {
	socket *Socket
	owed   []byte
	full   bool
	err    error
}

func (e *echo) Received(data []byte) {
	if e.owed = append(e.owed, data...); !e.full {
		e.Writable()
	}
}

func (e *echo) Writable() {
	n, full, err := e.socket.Write(e.owed)
	e.owed, e.full = e.owed[n:], full
	e.err = errors.Join(e.err, err, e.socket.Watch(e.err == nil, full))
}

func (e *echo) Ended(err error) { e.err = errors.Join(err, e.socket.Watch(false, e.full)) }

// serve adds an echo to p, and returns the other end, which has sent first already.
func serve(t *testing.T, p *Poller, config *tls.Config, first []byte) (*echo, Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	dialled, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	accepted, err := listener.Accept()
	must(t, err)
	near, far, sent := Wrap(accepted, tls.Server, config), Wrap(dialled, tls.Client, config), make(chan error)
	t.Cleanup(far.Drop)
	go func() {
		_, err := far.Write(first)
		sent <- err
	}()
	must(t, errors.Join(near.Handshake(t.Context()), <-sent))
	socket, err := near.Detach(0)
	must(t, err)
	t.Cleanup(socket.Close)
	e := &echo{socket: socket}
	must(t, p.Add(socket, e))
	return e, far
}

// The other end reads nothing until it has written all, so the socket fills up.
func TestStreamSurvivesAFullSocketAndAHalfClose(t *testing.T) {
	dir := t.TempDir()
	must(t, creds.Create(dir, nil))
	bundle, err := creds.Load(dir)
	must(t, err)
	sent := make([]byte, 24<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	eachPoller(t, func(t *testing.T, p *Poller) {
		for _, config := range []*tls.Config{nil, bundle.PeerTLS()} {
			e, far := serve(t, p, config, sent[:5])
			back := make(chan []byte)
			go func() {
				_, _ = far.Write(sent[5:]) // any failure shows in what comes back
				_ = far.Conn.(interface{ CloseWrite() error }).CloseWrite()
				all, _ := io.ReadAll(far)
				back <- all
			}()
			for e.err == nil || e.full {
				p.Sleep(time.Time{})
				p.Turn()
			}
			e.socket.CloseWrite()
			if got := <-back; !errors.Is(e.err, io.EOF) || !bytes.Equal(got, sent) {
				t.Errorf("%d bytes came back, and the input ended with %v", len(got), e.err)
			}
		}
	})
}

// A lost wake-up would hang this test. The pauses take the sleeper through naps and parks.
func TestNoWakeIsLost(t *testing.T) {
	eachPoller(t, func(t *testing.T, p *Poller) {
		const rounds = 5000
		var asked, seen atomic.Int64
		go func() {
			for round := range int64(rounds) {
				if round%100 == 0 {
					time.Sleep(5 * time.Millisecond)
				}
				asked.Store(round + 1)
				for p.Wake(); seen.Load() <= round; {
					runtime.Gosched()
				}
			}
		}()
		for seen.Load() < rounds {
			p.Sleep(time.Time{})
			seen.Store(asked.Load())
		}
	})
}

func TestIdleSocketLetsASleepLastUntilItsTime(t *testing.T) {
	eachPoller(t, func(t *testing.T, p *Poller) {
		serve(t, p, nil, []byte("hello"))
		sleeps := 0
		for until := time.Now().Add(100 * time.Millisecond); time.Now().Before(until); sleeps++ {
			p.Sleep(until)
			p.Turn()
		}
		if sleeps > 20 {
			t.Errorf("it woke %d times", sleeps)
		}
	})
}
