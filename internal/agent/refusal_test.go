package agent

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/session"
)

// translated is a connection whose peer the kernel knows by another address, as behind a rule that redirects a port.
type translated struct{ *net.TCPConn }

func (translated) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1} }

// No node can be reached, so every read is refused.
func TestABarStaysUpWhileTheKernelCannotTellAndThenEndsItsConnection(t *testing.T) {
	hub, err := session.NewHub(session.Config{
		Client: client.Config{Addrs: []string{"node:1"}, RetryFor: 10 * time.Millisecond},
		Dial:   func(context.Context, string, string) (net.Conn, error) { return nil, errors.New("no way") },
	})
	must(t, err)
	defer hub.Close()
	listener, err := Listen("127.0.0.1:0", 0)
	must(t, err)
	defer listener.Close()
	library, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer library.Close()
	must(t, library.SetDeadline(time.Now().Add(2*time.Minute)))
	accepted, err := listener.Accept()
	must(t, err)
	a := New(Config{Hub: hub, Timeout: time.Minute, Log: slog.New(slog.DiscardHandler)})
	a.life, a.stopping = t.Context(), t.Context()
	go a.serve(translated{accepted.(*net.TCPConn)})

	replies := bufio.NewReader(library)
	do := func(line string) string {
		_, err := io.WriteString(library, line+"\r\n")
		must(t, err)
		reply, err := replies.ReadString('\n')
		must(t, err)
		return reply
	}
	do("GET k")
	time.Sleep(relay.BarPatience + time.Second)
	if got := do("DEL k"); !strings.Contains(got, "an earlier command that reads the key failed") {
		t.Fatalf("the delete got %q", got)
	}
	if rest, err := io.ReadAll(replies); len(rest) > 0 || err != nil {
		t.Errorf("then came %q, %v", rest, err)
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
