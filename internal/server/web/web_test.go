package web

import (
	"bufio"
	"context"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/regrid/regrid/internal/acl"
)

// servingNode has only what probes ask for.
type servingNode struct{ Node }

func (servingNode) Describe(chan<- *prometheus.Desc) {}
func (servingNode) Collect(chan<- prometheus.Metric) {}
func (servingNode) Ready(context.Context) error      { return errors.New("not yet") }
func (servingNode) Serving(context.Context) error    { return nil }

func (servingNode) CollectKeys(chan<- prometheus.Metric, *acl.User) {}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func serveOnLoopback(t *testing.T) (addr string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	server := Serve(listener, Config{LoopbackOnly: true, Log: slog.New(slog.DiscardHandler)}, servingNode{})
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

// ask leaves its connection open.
func ask(t *testing.T, addr, request string) (status int, conn net.Conn) {
	conn, err := net.Dial("tcp", addr)
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	must(t, conn.SetDeadline(time.Now().Add(30*time.Second)))
	_, err = io.WriteString(conn, request+"\r\n\r\n")
	must(t, err)
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	must(t, err)
	defer response.Body.Close()
	return response.StatusCode, conn
}

func TestProbesAsLoadBalancersSendThem(t *testing.T) {
	addr := serveOnLoopback(t)
	for request, want := range map[string]int{
		"OPTIONS /servingz HTTP/1.0":                      200,
		"OPTIONS /readyz HTTP/1.0":                        503,
		"GET /servingz HTTP/1.0":                          200,
		"GET /metrics HTTP/1.0":                           200,
		"GET /healthz HTTP/1.1\r\nHost: grid.example.com": 200,
		"GET /metrics HTTP/1.1\r\nHost: grid.example.com": 403,
	} {
		if got, _ := ask(t, addr, request); got != want {
			t.Errorf("%q: got %d, want %d", request, got, want)
		}
	}
}

func TestLeakedConnectionsMakeRoomForNewOnes(t *testing.T) {
	addr := serveOnLoopback(t)
	silent, err := net.Dial("tcp", addr)
	must(t, err)
	defer silent.Close()
	must(t, silent.SetDeadline(time.Now().Add(readTimeout/2)))
	leaked := []net.Conn{silent}
	for range 3 * maxConnections {
		status, conn := ask(t, addr, "GET /healthz HTTP/1.1\r\nHost: localhost")
		if status != http.StatusOK {
			t.Fatalf("with %d leaked: %d", len(leaked), status)
		}
		leaked = append(leaked, conn)
	}
	for i, conn := range leaked[:maxConnections] {
		if _, err := conn.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
			t.Fatalf("connection %d: %v", i, err)
		}
	}
}

func TestHalfSentRequestsMakeRoomForNewOnes(t *testing.T) {
	var port connections
	var clients []net.Conn
	for range maxConnections + 1 {
		client, server := net.Pipe()
		defer client.Close()
		port.note(server, http.StateNew)
		port.note(server, http.StateActive)
		clients = append(clients, client)
	}
	for i, client := range clients {
		// A pipe refuses a deadline once either end is closed.
		if closed := client.SetDeadline(time.Time{}) != nil; closed != (i == 0) {
			t.Errorf("connection %d is closed: %t", i, closed)
		}
	}
}

// visitor is a connection from a host.
type visitor struct {
	net.Conn
	host   byte
	closed bool
}

func (v *visitor) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, v.host)} }

func (v *visitor) Close() error {
	v.closed = true
	return nil
}

func TestAProbeInItsHandshakeOutlastsAStrangersNewcomers(t *testing.T) {
	const stranger = 1
	for host, newcomers := range map[byte]int{stranger: maxConnections - 1, 2: 10 * maxConnections} {
		var port connections
		halfSend := func(requests int) {
			for range requests {
				conn := &visitor{host: stranger}
				port.note(conn, http.StateNew)
				port.note(conn, http.StateActive)
			}
		}
		probe := &visitor{host: host}
		halfSend(maxConnections - 1)
		port.note(probe, http.StateNew)
		if halfSend(newcomers); probe.closed {
			t.Errorf("%d newcomers closed a probe from host %d", newcomers, host)
		}
	}
}
