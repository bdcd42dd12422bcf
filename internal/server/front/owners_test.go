package front

import (
	"sync/atomic"
	"testing"

	"github.com/regrid/regrid/internal/server/release"
)

func TestNothingIsSentBeforeTheOwnersReleaseIsKnown(t *testing.T) {
	var oldest atomic.Int64
	c := startRig(t, Config{OldestPeer: func() release.Version { return release.Version(oldest.Load()) }}).dial()
	c.converse(`ONCE a:1799152840123456 INCR k -> -ERR CLUSTERDOWN ...
		ONCE a:1799152840123456 DEL a b -> -ERR CLUSTERDOWN ...`)
	oldest.Store(int64(release.V6))
	c.converse(`ONCE a:1799152840123456 INCR k -> "k"`)
}
