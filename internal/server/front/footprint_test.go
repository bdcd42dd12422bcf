package front

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/front/stats"
)

func TestConnectionsStayWithinTheirMemory(t *testing.T) {
	r := startRig(t, Config{})
	r.server.SetConnectionLimit(plainFootprint)
	first := r.dial()
	first.converse("PING -> PONG")
	r.dial().expect("-ERR max number of clients reached: --max-memory has no room for more")
	first.Close()
	r.await("a free place", func(s stats.Stats) bool { return s.Clients == 0 })
	r.dial().converse("PING -> PONG")
}

func TestTheBufferOfALongTLSRecordCounts(t *testing.T) {
	r := variants[1].start(t, Config{})
	r.clientTLS.DynamicRecordSizingDisabled = true
	first, second := r.dial(), r.dial()
	second.converse("PING -> PONG")
	long := strings.Repeat("x", 10_000)
	first.converse("ECHO " + long + ` -> "` + long + `"`)
	r.server.SetConnectionLimit(2*tlsFootprint + 1)
	second.converse("PING -> PONG")
	_, _ = second.Write([]byte("ECHO " + long + "\r\n")) // It may be closed between two records.
	r.await("the second to be closed", func(s stats.Stats) bool { return s.Clients == 1 })
	first.converse("PING -> PONG")
	first.Close()
	r.await("all memory to be back", func(stats.Stats) bool { return r.server.ConnectionBytes() == 0 })
}

// tlsRecord has a header that claims so many bytes, and what there is of them.
func tlsRecord(kind byte, claimed int, body []byte) []byte {
	return append([]byte{kind, 3, 3, byte(claimed >> 8), byte(claimed)}, body...)
}

// longHello is all but the last byte of a hello of so many records.
func longHello(records int) []byte {
	const handshake, size = 22, 8000
	body := make([]byte, records*size)
	binary.BigEndian.PutUint32(body, 1<<24|uint32(len(body)-4))
	var hello []byte
	for part := range slices.Chunk(body, size) {
		hello = append(hello, tlsRecord(handshake, size, part)...)
	}
	return hello[:len(hello)-1]
}

func (r *rig) sendUnderTLS(c *testClient, data []byte) net.Conn {
	conn := c.Conn.(*tls.Conn).NetConn()
	_, _ = conn.Write(data) // It may be closed before all is sent.
	return conn
}

func TestUnfinishedHandshakesCount(t *testing.T) {
	r := variants[1].start(t, Config{})
	hello := longHello(2)
	r.server.SetConnectionLimit(int64(2 * len(hello)))
	first := r.sendUnderTLS(r.dial(), hello)
	r.await("the hello to count", func(stats.Stats) bool { return r.server.ConnectionBytes() > int64(2*len(hello)) })
	r.sendUnderTLS(r.dial(), hello)
	r.await("the second to be refused", func(s stats.Stats) bool { return s.Rejected >= 1 })
	first.Close()
	r.await("all memory to be back", func(stats.Stats) bool { return r.server.ConnectionBytes() == 0 })
}

func TestAHandshakeHasALimit(t *testing.T) {
	r := variants[1].start(t, Config{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer client.Close()
	server, err := listener.Accept()
	must(t, err)
	defer server.Close()
	go func() { _, _ = client.Write(longHello(8)) }() // The server stops reading.
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	tcp := server.(*net.TCPConn)
	raw, err := tcp.SyscallConn()
	must(t, err)
	if _, err := r.server.shakeHands(ctx, &newcomer{TCPConn: tcp, raw: raw}); !errors.Is(err, errLongHandshake) {
		t.Errorf("the handshake ended with %v", err)
	}
}

func TestTheRoomThatATLSRecordClaimsCounts(t *testing.T) {
	const applicationData, claimed = 23, 16_000
	r := variants[1].start(t, Config{})
	c := r.dial()
	c.converse("PING -> PONG")
	r.await("an ordinary connection's footprint", func(stats.Stats) bool { return r.server.ConnectionBytes() == tlsFootprint })
	r.sendUnderTLS(c, tlsRecord(applicationData, claimed, nil))
	r.await("the room to count", func(stats.Stats) bool { return r.server.ConnectionBytes() > tlsFootprint+claimed })
}
