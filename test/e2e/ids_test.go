package e2e

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/lanes"
	"github.com/regrid/regrid/internal/server/release"
)

// payAndMoveOn adds 1 to a key in the lane "pay", which then writes to another key. It
// returns the first id's time once a fence has passed that.
func payAndMoveOn(t *testing.T, addr, key string) int64 {
	t.Helper()
	paid := time.Now().UnixMicro()
	eventually(t, "the payment is answered", func() bool {
		return say(t, plain, addr, fmt.Sprint("ONCE pay@", paid, " INCR ", key)) == "1"
	})
	eventually(t, "a fence has passed it", func() bool {
		now := time.Now().UnixMicro()
		say(t, plain, addr, fmt.Sprint("ONCE pay@", now, " INCR {", key, "}tip"))
		say(t, plain, addr, fmt.Sprint("ONCE ", lanes.Prefix, now, "@", now, " INCRBY ", key, " 0"))
		say(t, plain, addr, fmt.Sprint("ONCE ", lanes.Prefix, now, "@", now+1, " INCR {", key, "}tip"))
		time.Sleep(3 * lanes.LeastGrace)
		_, fenced := lanes.FenceOf(say(t, plain, addr, fmt.Sprint("ONCE ", lanes.Prefix, "probe", now, "@", paid, " INCRBY ", key, " 0")))
		return fenced
	})
	return paid
}

func TestALaneThatDeclaresNothingKeepsItsReceipt(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	addr := grid.Nodes[0].Addr
	paid := payAndMoveOn(t, addr, "fare")
	restartOn(t, grid, grid.Nodes[0], binary)
	for _, command := range []string{"ONCE pay:%d INCR fare", "ONCE pay@%d INCR fare", "REG.RESOLVE fare pay@%d"} {
		expect(t, plain, addr, fmt.Sprintf(command, paid), "1")
	}
}

func TestAnIDThatRelease4DroppedStaysShutOut(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V4)}).With(binary)
	paid := payAndMoveOn(t, grid.Nodes[0].Addr, "fare")
	must(t, grid.Stop())
	for _, node := range grid.Nodes {
		node.Binary = binary
	}
	heal(t, grid)
	for _, finished := range []bool{false, true} {
		if finished {
			operate(t, grid, "upgrade", "finish")
		}
		for _, node := range grid.Nodes {
			for _, mark := range []string{"@", ":"} {
				expect(t, plain, node.Addr, fmt.Sprint("ONCE pay", mark, paid, " INCR fare"), "IDEXPIRED")
			}
		}
	}
}
