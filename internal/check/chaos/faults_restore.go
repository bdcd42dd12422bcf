//go:build linux

package chaos

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/remote"
)

// restore exports the cluster, half of the time beside a kill, and imports the file into a second cluster for the load to compare.
// After a breach, both stay as evidence.
func (f *fault) restore() error {
	dir, markers := filepath.Join(f.Dir, "restored"), filepath.Join(f.grid.markers, "restored")
	file := filepath.Join(dir, "export.jsonl")
	second, err := local.New(local.Options{Binary: f.Binary, Dir: dir, Nodes: 1, Flags: []string{"--marker-dir", markers}})
	if err := errors.Join(err, os.Mkdir(dir, 0o700), os.Mkdir(markers, 0o700)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(f.ctx, drillLimit)
	defer cancel()
	err = f.load.Restore(ctx, func() error {
		var beside errgroup.Group
		if f.rng.IntN(2) == 0 {
			beside.Go(f.killOne)
		}
		return errors.Join(f.operate("export", file), beside.Wait())
	}, func() (remote.Target, error) {
		return remote.Target{Addrs: second.Addrs()}, foundFrom(ctx, second, file)
	})
	if second.Kill(); err != nil || f.load.Totals().Breached > 0 {
		return err
	}
	return errors.Join(os.RemoveAll(dir), os.RemoveAll(markers))
}

func foundFrom(ctx context.Context, c *local.Cluster, backup string) error {
	if err := c.Start(ctx); err != nil {
		return err
	}
	if err := c.Init(ctx); err != nil {
		return err
	}
	_, err := c.Run(ctx, "import", backup)
	return err
}
