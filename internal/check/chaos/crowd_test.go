//go:build linux

package chaos

import (
	"context"
	"fmt"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/check/chaos/load"
)

// How soon they settle depends on the machine, so this asks only that they do, with every answer right.
func TestNodesThatJoinAtOnceOnOneCoreSettle(t *testing.T) {
	t.Parallel()
	r := &run{Config: testConfig(t), injected: map[string]int{}}
	self, err := procfs.Self()
	if err != nil {
		t.Fatal(err)
	}
	status, err := self.NewStatus()
	if err != nil {
		t.Fatal(err)
	}
	r.CPUs, r.Load.Rate, r.Load.Export, r.Load.EvidenceDir = fmt.Sprint(status.CpusAllowedList[0]), 100, export, r.Dir
	r.load, r.grid = load.New(r.Load), &grid{run: r}
	defer r.grid.close()
	if err := r.grid.found(t.Context()); err != nil {
		t.Fatal(err)
	}
	report, _ := r.exercise(t.Context(), func(ctx context.Context) error {
		var joins errgroup.Group
		for range maxNodes - r.Nodes {
			r.count("join")
			joins.Go((&fault{run: r, ctx: ctx}).join)
		}
		if err := joins.Wait(); err != nil {
			return err
		}
		if err := r.grid.command(ctx, "status", "--wait", drillLimit.String()); err != nil {
			return err
		}
		return r.grid.awaitWhole(ctx)
	})
	if report.Render(t.Output()); report.Err() != nil {
		t.Error(report.Err())
	}
}
