package front

import (
	"io"
	"net"
	"testing"

	"github.com/regrid/regrid/internal/resp"
)

// memorySocket lets the test play the network.
type memorySocket struct {
	output []byte
	closed chan struct{}
}

func (m *memorySocket) Write(p []byte) (int, bool, error) {
	m.output = append(m.output, p...)
	return len(p), false, nil
}

func (m *memorySocket) Held() int             { return 0 }
func (m *memorySocket) Watch(_, _ bool) error { return nil }
func (m *memorySocket) CloseWrite()           {}
func (m *memorySocket) Close()                { close(m.closed) }

// Whatever a client sends, it gets one well-formed reply for each command.
func FuzzSession(f *testing.F) {
	for _, seed := range []string{
		"HELLO 3 AUTH default a SETNAME n\nCLIENT SETINFO lib-ver 1\nCLIENT INFO\nRESET\nQUIT\nPING\n",
		"AUTH a\nMULTI\nINCR k\nSET k 1 EX 5\nEXEC\nDISCARD\nREG.WAIT k 0 1\n",
		"AUTH a\nSCAN 0 MATCH [a-\\ COUNT 5 ENDSLOT 3\nCONFIG GET *a?\nINFO all\nREGRID status {}\nSELECT 0\n",
		"AUTH w\nCOMMAND GETKEYS EVAL return 1 k\nCOMMAND INFO get\nCLUSTER KEYSLOT a\nCLUSTER SHARDS\nSCRIPT EXISTS a\n",
		encode("AUTH r") + encode("ONCE a:1799152840123456 REG.ADD k 1") + "*1\r\n$5\r\nPING\r\n",
	} {
		f.Add([]byte(seed), uint16(7))
	}
	r := startRig(f, withPasswords)
	r.topology.Store(&Topology{Self: 1, Nodes: scattered().Nodes, Members: scattered().Members})
	r.dial()
	r.await("the loops to start", func(s Stats) bool { return s.Clients == 1 })

	f.Fuzz(func(t *testing.T, input []byte, cut uint16) {
		before, id := r.server.Stats().Commands, r.server.count()
		l, m, at := r.server.loopOf(id), &memorySocket{closed: make(chan struct{})}, min(int(cut), len(input))
		var s *session
		l.do(func() { s = newSession(l, id, &net.TCPAddr{}, m) })
		l.do(func() { s.Received(input[:at]) })
		l.do(func() { s.Received(input[at:]); s.Ended(io.EOF) })
		<-m.closed
		commands, replies := r.server.Stats().Commands-before, splitReplies(t, m.output)
		if n := uint64(len(replies)); n != commands && (n != commands+1 || replies[commands].Kind != resp.Error) {
			t.Fatalf("%d commands got %v", commands, replies)
		}
	})
}

func splitReplies(t *testing.T, output []byte) (replies []resp.Value) {
	for len(output) > 0 {
		v, size, err := new(resp.Decoder).Decode(output)
		if size == 0 {
			t.Fatalf("%q is not a whole reply: %v", output, err)
		}
		replies, output = append(replies, v), output[size:]
	}
	return replies
}
