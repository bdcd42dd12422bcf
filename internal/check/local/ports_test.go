package local

import (
	"net"
	"testing"
)

func TestReservedPortIsForItsNodeAlone(t *testing.T) {
	port, ports, err := ReservePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	defer ports.Release()
	for range 2 { // a start and a restart
		if _, err := reserve(port); err == nil {
			t.Fatal("the port was reserved twice")
		}
		if _, err := net.Dial("tcp", loopback(port)); err == nil {
			t.Fatal("the port takes connections with no node")
		}
		listener, err := net.Listen("tcp", loopback(port))
		if err != nil {
			t.Fatal(err)
		}
		listener.Close()
	}
}
