package front

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/release"
)

func TestNothingIsSentBeforeTheOwnersReleaseIsKnown(t *testing.T) {
	var oldest atomic.Int64
	c := startRig(t, Config{OldestPeer: func() release.Version { return release.Version(oldest.Load()) }}).dial()
	c.converse(`ONCE a:1799152840123456 INCR k -> -ERR CLUSTERDOWN ...
		ONCE a:1799152840123456 DEL a b -> -ERR CLUSTERDOWN ...`)
	oldest.Store(int64(release.Oldest))
	c.converse(`ONCE a:1799152840123456 INCR k -> "k"`)
}

func TestTheStepThatAClientPutsInFrontIsNotCounted(t *testing.T) {
	c := startRig(t, Config{}).dial()
	const step, refused = "\nGET {k}a -> QUEUED", "\nGET k -> -ERR a transaction holds at most 1000...\nEXEC -> -EXECABORT..."
	for _, front := range []string{"REG.FLOOR k", "REG.STAMP k", "REG.STAMP k {k}b"} {
		full := "MULTI -> OK\n" + front + " -> QUEUED" + strings.Repeat(step, op.MaxSteps)
		c.converse(full + refused)
		c.converse(full + "\nEXEC -> \"k\"")
	}
}

func TestNoChainedIDIsSentBeforeTheFinish(t *testing.T) {
	var oldest atomic.Int64
	c := startRig(t, Config{OldestPeer: func() release.Version { return release.Version(oldest.Load()) }}).dial()
	oldest.Store(int64(release.V7))
	c.converse(`ONCE b:1799152840123456>a INCR k -> -ERR TRYAGAIN chained ids...
		MULTI -> OK
		GET k -> QUEUED
		ONCE b:1799152840123456>a EXEC -> -ERR TRYAGAIN chained ids...`)
	oldest.Store(int64(release.V8))
	c.converse(`ONCE b:1799152840123456>a INCR k -> "k"`)
}

func TestNoPopBlocksBeforeTheFinish(t *testing.T) {
	c := startRig(t, Config{OldestPeer: func() release.Version { return release.V7 }}).dial()
	c.converse(`BLPOP k 0 -> -ERR blocking pops work only after "regrid upgrade finish"
		ONCE b:1799152840123456 BLMOVE k k LEFT LEFT 0.001 -> -ERR blocking pops...`)
}

func TestNoTransactionHasAStepOfRelease8BeforeTheFinish(t *testing.T) {
	var oldest atomic.Int64
	c := startRig(t, Config{OldestPeer: func() release.Version { return release.Version(oldest.Load()) }}).dial()
	for _, step := range []string{"LEASE.CHECK k 1", "PUBLISH k m", "BLPOP k 1", "BZPOPMIN k x", "BLMOVE k k LEFT LEFT 0"} {
		transaction := "MULTI -> OK\nINCR k -> QUEUED\n" + step + " -> QUEUED\nONCE b:1799152840123456 EXEC -> "
		oldest.Store(int64(release.V7))
		c.converse(transaction + "-ERR a transaction takes LEASE.CHECK...")
		oldest.Store(int64(release.V8))
		c.converse(transaction + `"k"`)
	}
}
