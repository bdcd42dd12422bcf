package front

import (
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/server/release"
)

func TestClientsOfRelease5CannotFollowAPrefix(t *testing.T) {
	startKeysRig(t, Config{}).dial().converse(`
		CLUSTER ID          -> -CLUSTERDOWN ...
		PSUBSCRIBE a*b      -> -ERR this client must be upgraded...
		CLIENT CAPA keywise -> OK
		PSUBSCRIBE a*b      -> -ERR a pattern must be a prefix...`)
}

func TestANodeTellsItsReleaseToAClientThatAsks(t *testing.T) {
	startKeysRig(t, Config{}).dial().converse(fmt.Sprintf("CLIENT CAPA keywise release -> %d", release.Current))
}
