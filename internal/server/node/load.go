package node

import (
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/store"
)

// A loader gets its records in parts of partBytes, and has loaderParts in all. They are few and
// small, since a node that is full must still start within its memory.
const (
	partBytes   = 64 << 10
	loaderParts = 8
)

// loader feeds one shard. Its parts go round through full and free.
type loader struct{ full, free chan []byte }

// loadCore reads the kept commits, while each shard loads its own slots on a goroutine of its own.
func loadCore(disk *store.Disk, core *shard.Set) error {
	var running errgroup.Group
	loaders, parts := make([]loader, core.Len()), make([][]byte, core.Len())
	for i := range loaders {
		loaders[i] = newLoader()
		running.Go(func() error { return loaders[i].run(core, i) })
	}
	hand := func(i int) {
		loaders[i].full <- parts[i]
		parts[i] = <-loaders[i].free
	}
	diskErr := disk.Load(func(payload []byte) error { return core.Divide(payload, parts, partBytes, hand) })
	for i, l := range loaders {
		l.full <- parts[i]
		close(l.full)
	}
	if err := running.Wait(); err != nil && diskErr == nil {
		return fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return diskErr
}

func newLoader() loader {
	l := loader{make(chan []byte, loaderParts), make(chan []byte, loaderParts)}
	for range loaderParts - 1 { // the reader starts with the last
		l.free <- nil
	}
	return l
}

// run goes on taking parts after an error, so that the reader never waits in vain.
func (l loader) run(core *shard.Set, shard int) (err error) {
	for part := range l.full {
		if err == nil {
			err = core.Load(shard, part)
		}
		l.free <- part[:0]
	}
	return err
}
