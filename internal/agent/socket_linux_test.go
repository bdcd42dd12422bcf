package agent

import (
	"io"
	"net"
	"path/filepath"
	"testing"
)

func connect(t *testing.T, address string) (*socket, net.Conn) {
	listener, err := Listen(address, 0o600)
	if err != nil && address == "[::1]:0" {
		t.Skip("this machine has no IPv6")
	} else if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := net.Dial(listener.Addr().Network(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { client.Close() })
	accepted, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { accepted.Close() })
	return newSocket(accepted), client
}

func hasOutput(s *socket) bool {
	taken, known := s.taken()
	return !known || taken < s.written.Load()
}

func TestOutputCountsUntilTheClientHasReadIt(t *testing.T) {
	for _, address := range []string{"unix:" + filepath.Join(t.TempDir(), "s"), "127.0.0.1:0", "[::1]:0"} {
		t.Run(address[:4], func(t *testing.T) {
			s, client := connect(t, address)
			for size := 1; size < 2000; size += 7 {
				if _, err := s.Write(make([]byte, size)); err != nil {
					t.Fatal(err)
				}
				for _, part := range []int{size - 1, 1} {
					if !hasOutput(s) {
						t.Fatalf("%d bytes count as read, before the last one is", size)
					}
					if _, err := io.ReadFull(client, make([]byte, part)); err != nil {
						t.Fatal(err)
					}
				}
				if hasOutput(s) {
					t.Fatalf("%d bytes were read, and still count", size)
				}
			}
		})
	}
}

func FuzzAnyReplyOfTheKernelIsSurvived(f *testing.F) {
	reply := make([]byte, 256)
	reply[4], reply[88], reply[90] = 20, 168, diagInfo
	f.Add(reply)
	f.Fuzz(func(t *testing.T, message []byte) {
		if d := decodeReply(message); !d.known && d.read != 0 {
			t.Errorf("%d bytes, which are not known", d.read)
		}
	})
}
