package front

import (
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/server/release"
)

func TestClientsOfRelease5CannotFollowAPrefix(t *testing.T) {
	startKeysRig(t, Config{}).dial().converse(`
		CLUSTER ID          -> -CLUSTERDOWN ...
		CLIENT CAPA keywise -> OK
		PSUBSCRIBE a*b      -> -ERR a pattern must be a prefix...`)
}

func TestANodeTellsItsReleaseToAClientThatAsks(t *testing.T) {
	startKeysRig(t, Config{}).dial().converse(fmt.Sprintf("CLIENT CAPA keywise release -> %d", release.Current))
}

func TestANodeSaysThatItIsListingToAClientThatAsks(t *testing.T) {
	r := startRig(t, Config{})
	c := r.dial()
	c.converse("HELLO 3 -> ...\nCLIENT CAPA listing -> OK")
	r.hold()
	c.sendRaw(encode("PSUBSCRIBE {a}*"))
	for range 2 {
		if got := c.read(); len(got.Elems) != 1 || string(got.Elems[0].Bytes) != "listing" {
			t.Fatalf("got %v", got)
		}
	}
	c.Close()
}
