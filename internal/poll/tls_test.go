package poll

import (
	"bytes"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"os"
	"testing"

	"github.com/regrid/regrid/internal/creds"
)

// tap keeps what is written to it, once it has been told to.
type tap struct {
	net.Conn
	written *bytes.Buffer
}

func (r *tap) Write(p []byte) (int, error) {
	if r.written != nil {
		return r.written.Write(p)
	}
	return r.Conn.Write(p)
}

// sealedPair returns a detached end of a connection, and a function that makes a record for it.
func sealedPair(t *testing.T) (near *secure, seal func(text []byte) []byte) {
	dir := t.TempDir()
	must(t, creds.Create(dir, nil))
	bundle, err := creds.Load(dir)
	must(t, err)
	config := bundle.PeerTLS().Clone()
	config.SessionTicketsDisabled, config.DynamicRecordSizingDisabled = true, true
	a, b := net.Pipe()
	far, shaken := &tap{Conn: b}, make(chan error)
	server, client := Wrap(a, tls.Server, config), tls.Client(far, config)
	go func() { shaken <- client.Handshake() }()
	must(t, errors.Join(server.Handshake(t.Context()), <-shaken))
	server.secure.wire.socket, far.written = new(Socket), new(bytes.Buffer)
	return server.secure, func(text []byte) []byte {
		far.written.Reset()
		_, err := client.Write(text)
		must(t, err)
		return bytes.Clone(far.written.Bytes())
	}
}

// drain returns how much text the input completes.
func drain(t *testing.T, s *secure, input, buf []byte) (text int) {
	for s.wire.input = input; ; {
		n, err := s.fill(buf)
		if text += n; errors.Is(err, os.ErrDeadlineExceeded) {
			return text
		} else if err != nil {
			t.Fatal(err)
		}
	}
}

func TestNoTextStaysBehindHoweverRecordsAreCut(t *testing.T) {
	near, seal := sealedPair(t)
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var stream []byte
		textAt := map[int]int{} // by the end of its record
		for range 1 + random.IntN(4) {
			size := 1 + random.IntN(8)
			stream = append(stream, seal(make([]byte, size))...)
			textAt[len(stream)] = size
		}
		for at := 0; at < len(stream); {
			end, want := min(at+1+random.IntN(80), len(stream)), 0
			for i := at + 1; i <= end; i++ {
				want += textAt[i]
			}
			if got := drain(t, near, stream[at:end], make([]byte, 1+random.IntN(12))); got != want {
				t.Fatalf("%d bytes of %d came out", got, want)
			}
			at = end
		}
	}
}

func TestAWholeRecordTakesOneAllocationAtMost(t *testing.T) {
	const runs = 100
	near, seal := sealedPair(t)
	var records [][]byte
	for range 1 + runs {
		records = append(records, seal([]byte("text")))
	}
	buf := make([]byte, 100)
	if allocations := testing.AllocsPerRun(runs, func() {
		drain(t, near, records[0], buf)
		records = records[1:]
	}); allocations > 1 {
		t.Errorf("it takes %v", allocations)
	}
}

// If this fails with a new Go, TLS still works, but takes more time on many connections.
func TestBothCiphersAreFoundForPrefetching(t *testing.T) {
	near, _ := sealedPair(t)
	near.findCiphers()
	for _, object := range append(near.in[:], near.out[:]...) {
		if len(object) == 0 {
			t.Fatal("crypto/tls has other fields than findCiphers looks for")
		}
	}
}
