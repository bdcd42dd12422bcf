//go:build linux

package proxy

import (
	"net"
	"slices"
	"testing"
	"time"
)

// echoBehindDoor returns a client's socket. The host answers each datagram with itself.
func echoBehindDoor(t *testing.T, n *Network) net.Conn {
	t.Helper()
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { server.Close() })
	go func() {
		for buf := make([]byte, 100); ; {
			size, from, err := server.ReadFrom(buf)
			if err != nil {
				return
			}
			_, _ = server.WriteTo(buf[:size], from)
		}
	}()
	door, err := n.OpenDoor("127.0.0.1:0", host(1), "unused", server.LocalAddr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(door.Close)
	client, err := net.Dial("udp", door.Addr())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	return client
}

func TestADoorLosesCopiesAndDelaysDatagramsEachWay(t *testing.T) {
	var n Network
	client := echoBehindDoor(t, &n)
	n.ImposeOnPackets(func(p Packet) []time.Duration {
		switch {
		case p.Size == 1 && !p.Reply, p.Size == 2 && p.Reply:
			return nil
		case p.Size == 3:
			return []time.Duration{0, time.Millisecond}
		case p.Size == 4:
			return []time.Duration{time.Hour}
		}
		return Pass
	})
	for size := 1; size <= 5; size++ {
		if _, err := client.Write(make([]byte, size)); err != nil {
			t.Fatal(err)
		}
	}
	if err := client.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	want, got := []int{3, 3, 3, 3, 5}, []int{}
	for range want {
		size, err := client.Read(make([]byte, 100))
		if err != nil {
			t.Fatal(got, err)
		}
		got = append(got, size)
	}
	if slices.Sort(got); !slices.Equal(got, want) {
		t.Errorf("got packets of %v bytes", got)
	}
}

func TestPacketRulesAddUpUntilTheyAreLifted(t *testing.T) {
	var n Network
	lift := n.ImposeOnPackets(func(Packet) []time.Duration { return []time.Duration{0, 10} })
	n.ImposeOnPackets(func(Packet) []time.Duration { return []time.Duration{1} })
	both := n.fate(Packet{})
	if lift(); !slices.Equal(both, []time.Duration{1, 11}) || !slices.Equal(n.fate(Packet{}), []time.Duration{1}) {
		t.Errorf("got %v, and then %v", both, n.fate(Packet{}))
	}
}
