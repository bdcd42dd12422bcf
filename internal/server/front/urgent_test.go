package front

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"
)

// A read stops short at TCP's urgent mark, though more input is there.
func TestACommandBehindAnUrgentByteIsAnswered(t *testing.T) {
	r := startRig(t, Config{})
	c := r.dial()
	c.converse("PING -> PONG")
	raw, err := c.Conn.(*net.TCPConn).SyscallConn()
	must(t, err)
	r.server.eachSession(func(s *session) { // No worker reads meanwhile.
		c.sendRaw("PING\r\n")
		must(t, raw.Control(func(fd uintptr) { must(t, unix.Sendto(int(fd), []byte{0xf2}, unix.MSG_OOB, nil)) }))
		c.sendRaw("PING\r\n")
	})
	c.expect("PONG", "PONG")
}
