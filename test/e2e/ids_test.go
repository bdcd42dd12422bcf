package e2e

import (
	"fmt"
	"slices"
	"strings"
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

func TestAnIDThatThePreviousReleaseDroppedStaysShutOut(t *testing.T) {
	t.Parallel()
	previous.ForEach(t, func(t *testing.T, from release.Version, old string) {
		if from >= release.V5 {
			return
		}
		grid := layOut(t, local.Options{Nodes: 3, Binary: old})
		must(t, grid.Start(t.Context()))
		t.Cleanup(grid.Kill)
		must(t, grid.Init(t.Context()))
		paid := payAndMoveOn(t, grid.Nodes[0].Addr, "fare")
		awaitRefusal := func(mark string, codes ...string) {
			for _, node := range grid.Nodes {
				eventually(t, fmt.Sprint("a repeat gets ", codes), func() bool {
					code, _, _ := strings.Cut(say(t, plain, node.Addr, fmt.Sprint("ONCE pay", mark, paid, " INCR fare")), " ")
					if code == "2" {
						t.Fatal("the id ran twice")
					}
					return slices.Contains(codes, code)
				})
			}
		}
		for _, step := range []struct {
			node   int
			binary string
		}{{0, binary}, {1, binary}, {2, binary}, {0, old}, {0, binary}} {
			restartOn(t, grid, grid.Nodes[step.node], step.binary)
			awaitRefusal("@", "NOTAPPLIED", "IDEXPIRED")
		}
		expectOutput(t, grid.With(binary), "upgrade finish", true, "protocol and format 6")
		awaitRefusal("@", "IDEXPIRED")
		awaitRefusal(":", "IDEXPIRED")
	})
}
