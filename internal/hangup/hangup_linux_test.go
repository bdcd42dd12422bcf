package hangup

import (
	"net"
	"testing"
	"time"
)

func TestAHangUpShowsBehindUnreadBytes(t *testing.T) {
	t.Chdir(t.TempDir()) // whose path may be too long for a socket
	for network, address := range map[string]string{"unix": "socket", "tcp": "127.0.0.1:0"} {
		listener, err := net.Listen(network, address)
		must(t, err)
		defer listener.Close()
		client, err := net.Dial(network, listener.Addr().String())
		must(t, err)
		server, err := listener.Accept()
		must(t, err)
		defer server.Close()
		_, err = client.Write([]byte("INCR n\r\n"))
		must(t, err)
		hungUp := Of(server)
		if hungUp() {
			t.Errorf("%s: an open connection counts as ended", network)
		}
		must(t, client.Close())
		for deadline := time.Now().Add(time.Minute); !hungUp(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s: the end does not show", network)
			}
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
