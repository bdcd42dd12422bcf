package e2e

import (
	"fmt"

	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/limit"
	"github.com/regrid/regrid/internal/server/store"
)

// forgetBoot has a stopped node start next as after a reboot.
func forgetBoot(t *testing.T, node *local.Node) {
	node.Flags = slices.Clone(node.Flags)
	node.Flags[slices.Index(node.Flags, "--marker-dir")+1] = markerDir(t)
}

func TestAMachineCrashesBesideALostZoneAndReturnsOnAnOldDisk(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5})
	third := grid.Nodes[2]
	revert := snapshot(t, third, store.HideFromNotes)
	heal(t, grid)
	grid.Nodes[3].Kill()
	grid.Nodes[4].Kill()
	plant(t, grid.Nodes[0])
	time.Sleep(engine.DefaultLimits().LongAbsence)
	eventually(t, "every slot has noted the absence", func() bool { return statusOf(t, grid).Slots.AbsenceNoted == engine.Slots })
	revert()
	forgetBoot(t, third)
	start(t, third)
	expectPlanted(t, third)

	heal(t, grid)
	grid.Nodes[0].Kill()
	grid.Nodes[1].Kill()
	expectPlanted(t, third) // Any three serve again.
}

func TestANodeStopsAndRebootsBesideALostZone(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5})
	grid.Nodes[3].Kill()
	grid.Nodes[4].Kill()
	plant(t, grid.Nodes[0])
	third := grid.Nodes[2]
	time.Sleep(engine.DefaultLimits().ShortAbsence)
	eventually(t, "it stops with every slot ready", func() bool { // A stop waits only so long for a slow machine.
		must(t, third.Stop())
		ready := strings.Contains(third.LogTail(10), "unready=0")
		if !ready {
			start(t, third)
			expectPlanted(t, third)
		}
		return ready
	})
	forgetBoot(t, third)
	start(t, third)
	expectPlanted(t, third)
}

// A member that is behind stores the newer header as it campaigns, and may then give way. That voids the first permits.
func TestOneResumeIsEnoughBesideMembersThatAreBehind(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 5})
	left := time.Now()
	must(t, grid.Nodes[0].Stop())
	grid.Nodes[1].Kill()
	s, field := session{addr: grid.Nodes[2].Addr}, strings.Repeat("v", 30_000)
	defer s.close()
	write := func(args ...string) {
		eventually(t, "a write succeeds", func() bool { _, err := s.do(args...); return err == nil })
	}
	for tag := range 12 {
		write("SET", fmt.Sprintf("{t%d}brief", tag), "1", "PX", "1") // Its removal changes the header.
		for i := range 100 {
			write("HSET", fmt.Sprintf("{t%d}hash", tag), fmt.Sprint(i), field)
		}
	}
	time.Sleep(5 * time.Second) // A slow machine can only make this show less.
	powerCut(t, grid)
	resume := []string{"resume"}
	if time.Since(left) >= limit.Default().LongAbsence { // On a slow machine, slots have noted that the two are away.
		resume = append(resume, "--accept-data-loss")
	}
	start(t, grid.Nodes[:3]...)
	awaitProblem(t, grid, "regrid resume")
	operate(t, grid, resume...)
	expect(t, plain, grid.Nodes[0].Addr, "HLEN {t0}hash", "100")
}
