package store_test

import (
	"testing"

	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

func TestTheLiveLimitIsWhereTheDiskBecomesFull(t *testing.T) {
	const extent = 16 << 10
	for _, extents := range []int64{9, 24, 25, 26, 27, 100} {
		s, err := store.Open(&fakedisk.File{Capacity: extents * extent}, store.Options{ExtentSize: extent})
		if err == nil {
			err = s.Load(func([]byte) error { return nil })
		}
		if err != nil {
			t.Fatal(err)
		}
		var live int64
		for s.LiveLimit() == 0 {
			live += extent
			s.SetLive(live)
			s.Replenish()
		}
		s.SetLive(2 * live)
		s.Replenish()
		if limit := s.LiveLimit(); limit != live {
			t.Errorf("%d extents were full at %d bytes, but the limit is %d", extents, live, limit)
		}
	}
}
