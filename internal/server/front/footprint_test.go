package front

import (
	"strings"
	"testing"
)

func TestConnectionsStayWithinTheirMemory(t *testing.T) {
	r := startRig(t, Config{})
	r.server.SetConnectionLimit(plainFootprint)
	first := r.dial()
	first.converse("PING -> PONG")
	r.dial().expect("-ERR max number of clients reached: --max-memory has no room for more")
	first.Close()
	r.await("a free place", func(s Stats) bool { return s.Clients == 0 })
	r.dial().converse("PING -> PONG")
}

func TestTheBufferOfALongTLSRecordCounts(t *testing.T) {
	r := variants[1].start(t, Config{})
	first, second := r.dial(), r.dial()
	second.converse("PING -> PONG")
	long := strings.Repeat("x", 10_000)
	first.converse("ECHO " + long + ` -> "` + long + `"`)
	r.server.SetConnectionLimit(2*tlsFootprint + 1)
	second.converse("PING -> PONG")
	_, _ = second.Write([]byte("ECHO " + long + "\r\n")) // It may be closed between two records.
	r.await("the second to be closed", func(s Stats) bool { return s.Clients == 1 })
	first.converse("PING -> PONG")
	first.Close()
	r.await("all memory to be back", func(Stats) bool { return r.server.ConnectionBytes() == 0 })
}
