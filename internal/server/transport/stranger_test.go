package transport

import (
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/creds"
)

func TestLongHandshakesTakeTurns(t *testing.T) {
	var hosts []string
	for i := range 1000 {
		hosts = append(hosts, fmt.Sprintf("node-%04d.grid.kestrel.example", i))
	}
	dir := t.TempDir()
	must(t, creds.Create(dir, hosts))
	bundle, err := creds.Load(dir)
	must(t, err)
	a, b := newPair(t, bundle.PeerTLS)
	must(t, b.longHandshakes.Acquire(t.Context(), maxLongHandshakes))
	if a.tryLink(2) == nil {
		t.Fatal("a long handshake went on out of turn")
	}
	b.longHandshakes.Release(maxLongHandshakes)
	connect(t, a, b)
	must(t, b.longHandshakes.Acquire(t.Context(), maxLongHandshakes)) // The turn has been given back.
}
