package poll

import (
	"errors"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"
)

// echoOnce sends a packet to a socket on all addresses of a network, which answers it. It returns the source
// of the answer, which is zero if the kernel would not send one.
func echoOnce(t *testing.T, network string, to netip.Addr) (from netip.Addr) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	config := net.ListenConfig{Control: func(network, _ string, raw syscall.RawConn) (err error) {
		return errors.Join(raw.Control(func(fd uintptr) { err = setPacketOptions(int(fd), network, &net.UDPAddr{}) }), err)
	}}
	conn, err := config.ListenPacket(t.Context(), network, ":0")
	must(err)
	port := conn.LocalAddr().(*net.UDPAddr).AddrPort().Port()
	socket, err := Wrap(conn.(*net.UDPConn), nil, nil).Detach(0)
	must(err)
	defer socket.Close()
	own := net.IPv4(127, 0, 0, 1)
	if to.Is6() {
		own = net.IPv6loopback
	}
	client, err := net.ListenUDP("udp", &net.UDPAddr{IP: own})
	if err != nil && to.Is6() {
		t.Skip("this machine has no IPv6:", err)
	}
	must(err)
	defer client.Close()
	_, err = client.WriteToUDPAddrPort([]byte("x"), netip.AddrPortFrom(to, port))
	must(err)

	deadline, buffers := time.Now().Add(time.Minute), NewPackets(10)
	packets := buffers.Receive(socket)
	for ; len(packets) == 0 && time.Now().Before(deadline); packets = buffers.Receive(socket) {
		time.Sleep(time.Millisecond)
	}
	if len(packets) != 1 || packets[0].Path.String() != client.LocalAddr().String() {
		t.Fatalf("%v sent one packet, and these came: %v", client.LocalAddr(), packets)
	}
	if buffers.Send(socket, packets) == 1 {
		return from
	}
	must(client.SetReadDeadline(deadline))
	_, source, err := client.ReadFromUDPAddrPort(make([]byte, 10))
	must(err)
	return source.Addr().Unmap()
}

// Every node of a subnet would answer a broadcast, which would amplify it.
func TestAnAnswerComesFromTheAddressThatWasAskedAndNoneToABroadcast(t *testing.T) {
	for _, c := range []struct {
		network, to string
		answered    bool
	}{
		{"udp", "127.9.8.7", true}, {"udp4", "127.9.8.7", true}, {"udp", "::1", true},
		{"udp", "127.255.255.255", false}, {"udp4", "127.255.255.255", false},
	} {
		t.Run(c.network+" "+c.to, func(t *testing.T) {
			to := netip.MustParseAddr(c.to)
			if from := echoOnce(t, c.network, to); from.IsValid() != c.answered || c.answered && from != to {
				t.Errorf("the answer is from %v", from)
			}
		})
	}
}
