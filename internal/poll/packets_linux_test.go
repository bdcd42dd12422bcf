package poll

import (
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"
)

// echoOnce sends a packet to a socket on all addresses of a network, which answers it. It returns the source
// of the answer, which is zero if the kernel would not send one.
func echoOnce(t *testing.T, network string, to netip.Addr, connect func(fd int) error) (from netip.Addr) {
	t.Helper()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	addr := new(net.UDPAddr)
	sockets, err := listenWithOutlets(network, addr, 1, connect)
	must(err)
	socket, port := sockets[0], addr.AddrPort().Port()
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
			if from := echoOnce(t, c.network, to, connectToSelf); from.IsValid() != c.answered || c.answered && from != to {
				t.Errorf("the answer is from %v", from)
			}
		})
	}
}

func TestAPortWithNoRouteToItselfStillAnswers(t *testing.T) {
	to := netip.MustParseAddr("127.9.8.7")
	if from := echoOnce(t, "udp", to, func(int) error { return syscall.ENETUNREACH }); from != to {
		t.Errorf("the answer is from %v", from)
	}
}

// The sockets by which a port sends are never read.
func TestEverySendersPacketsComeToASocketThatIsRead(t *testing.T) {
	const senders = 200
	for _, addr := range []*net.UDPAddr{{}, {IP: net.IPv4(127, 0, 0, 1)}} {
		sockets, err := ListenPackets(addr, 3)
		if err != nil {
			t.Fatal(err)
		}
		buffers, counts := NewPackets(10), make([]int, len(sockets))
		for range senders {
			client, err := net.DialUDP("udp", nil, &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: addr.Port})
			if err != nil {
				t.Fatal(err)
			}
			if _, err := client.Write([]byte("x")); err != nil {
				t.Fatal(err)
			}
			client.Close()
			for i, deadline := 0, time.Now().Add(time.Minute); ; i = (i + 1) % len(sockets) {
				if len(buffers.Receive(sockets[i])) > 0 {
					counts[i]++
					break
				} else if time.Now().After(deadline) {
					t.Fatalf("a packet to %v is lost, after the sockets have had %v", addr, counts)
				}
			}
		}
		for i, s := range sockets {
			if s.Close(); counts[i] == 0 {
				t.Errorf("the sockets on %v have had %v", addr, counts)
			}
		}
	}
}
