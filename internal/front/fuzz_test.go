package front

import (
	"net"
	"testing"

	"github.com/regrid/regrid/internal/resp"
)

// memoryPoller hands each new session to the test, which then plays the network.
type memoryPoller struct {
	poller
	sockets chan *memorySocket
}

func (p memoryPoller) adopt(_ net.Conn, s *session) (socket, error) {
	m := &memorySocket{session: s, closed: make(chan struct{})}
	p.sockets <- m
	return m, nil
}

type memorySocket struct {
	session *session
	output  []byte
	closed  chan struct{}
}

func (m *memorySocket) write(p []byte) (int, bool, error) {
	m.output = append(m.output, p...)
	return len(p), false, nil
}

func (m *memorySocket) watch(_, _ bool) error { return nil }
func (m *memorySocket) closeWrite()           {}
func (m *memorySocket) close()                { close(m.closed) }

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
	sockets := make(chan *memorySocket, 1)
	r := variant{newPoller: func(l *loop) (poller, error) {
		p, err := newGoroutinePoller(l)
		return memoryPoller{p, sockets}, err
	}}.start(f, withPasswords)
	r.topology.Store(&Topology{Self: 1, Nodes: scattered().Nodes})
	r.dial()
	first := <-sockets // shows that the loops have started
	first.session.loop.do(first.session.close)

	f.Fuzz(func(t *testing.T, input []byte, cut uint16) {
		conn, _ := net.Pipe()
		before := r.server.Stats().Commands
		r.server.admit(conn)
		m, at := <-sockets, min(int(cut), len(input))
		s := m.session
		s.loop.do(func() { s.received(input[:at]) })
		s.loop.do(func() { s.received(input[at:]); s.ended() })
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
