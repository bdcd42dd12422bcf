package node

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/store"
)

// Records are loaded in parts of partBytes, each from one stripe of slots. Beside one part for
// each stripe, spareParts are on their way to the loaders and back.
const (
	partBytes  = 128 << 10
	spareParts = 64
)

// loadCore reads the kept commits, while each shard loads its own slots on a goroutine of its own.
func loadCore(disk *store.Disk, core *shard.Set) error {
	var running errgroup.Group
	full, free := make([]chan []byte, core.Len()), make(chan []byte, spareParts+core.Stripes())
	for i := range full {
		full[i] = make(chan []byte, spareParts)
		running.Go(func() error { return loadShard(core, i, full[i], free) })
	}
	for range spareParts {
		free <- nil
	}
	parts, gathered := make([][]byte, core.Stripes()), 0
	hand := func(least int) {
		for stripe, part := range parts {
			if len(part) >= least {
				full[core.Loader(stripe)] <- part
				parts[stripe] = <-free
			}
		}
	}
	diskErr := disk.Load(func(payload []byte) error {
		err := core.Divide(payload, parts)
		gathered += len(payload)
		if gathered >= partBytes {
			gathered = 0
			hand(partBytes)
		}
		return err
	})
	hand(1)
	for _, c := range full {
		close(c)
	}
	if err := running.Wait(); err != nil && diskErr == nil {
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return diskErr
}

// loadShard goes on taking parts after an error, so that the reader never waits in vain.
func loadShard(core *shard.Set, shard int, full <-chan []byte, free chan<- []byte) (err error) {
	for part := range full {
		if err == nil {
			err = core.Load(shard, part)
		}
		free <- part[:0]
	}
	return err
}
