//go:build linux

package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/check/chaos/load"
	"github.com/regrid/regrid/internal/server/cluster/status"
)

const (
	// smallMemory is a --max-memory that leaves 90 MiB for data. Of any more, data gets about half.
	smallMemory = 256 << 20
	// prefixRoom is what the load's keys may take beyond all that a node holds already.
	prefixRoom = 8 << 20
	// drillLimit bounds a filling or a restore, which move much data.
	drillLimit = 10 * time.Minute
)

// fullMemory restarts its victims with little memory, fills that, and gives them their memory back.
func (f *fault) fullMemory() error {
	restartWith := func(flags ...string) error {
		for _, m := range f.victims {
			m.limits = flags
		}
		return f.roll()
	}
	used, err := f.mostUsed()
	if err != nil {
		return err
	}
	defer f.allowOOM()()
	memory := smallMemory + 2*used
	if err := restartWith("--max-memory", fmt.Sprint(memory>>20, "MiB")); err != nil {
		return err
	}
	return errors.Join(f.fill(memory), restartWith())
}

// fullPrefix gives the load's keys a limit, fills that, and lifts it.
func (f *fault) fullPrefix() error {
	file := filepath.Join(f.Dir, "prefixes.txt")
	limitTo := func(limit string) error {
		if err := os.WriteFile(file, fmt.Appendln(nil, f.load.Prefix(), limit), 0o600); err != nil {
			return err
		}
		return f.operate("configure", "--prefixes", file)
	}
	used, err := f.mostUsed()
	if err != nil {
		return err
	}
	defer f.allowOOM()()
	if err := limitTo(fmt.Sprint((used+prefixRoom)>>10, "KiB")); err != nil {
		return err
	}
	return errors.Join(f.fill(used+smallMemory), limitTo("none"))
}

// mostUsed returns the bytes of data on the fullest node.
func (f *fault) mostUsed() (used int, _ error) {
	err := f.grid.await(f.ctx, "answering", func(st *status.Status) (bool, error) {
		for _, n := range st.Nodes {
			used = max(used, int(n.Memory.UsedBytes))
		}
		return true, nil
	})
	return used, err
}

// allowOOM makes that error lawful, until the cluster has had its time to heal after the end.
func (f *fault) allowOOM() (end func()) {
	lift := f.load.During(&f.load.Full)
	return func() { time.AfterFunc(healLimit, lift) }
}

// fill meets a limit that is under so many bytes on each node. One node is killed there, and must start again.
func (f *fault) fill(bytes int) error {
	ctx, cancel := context.WithTimeout(f.ctx, drillLimit)
	defer cancel()
	return f.load.Fill(ctx, load.Brim{Within: bytes * len(f.members) / f.Replicas, FarOver: f.farOver, Hold: f.killOne})
}

// farOver reports whether a node may be at 105% of its limit, and so close to refusing all receipts.
func (f *fault) farOver() bool {
	st, err := f.grid.status(f.ctx)
	return err != nil || slices.ContainsFunc(st.Nodes, func(n status.Node) bool { return n.Memory.UsedBytes*100 >= n.Memory.LimitBytes*105 })
}
