package backup

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
)

func TestOnlyAUserWhoSeesAllKeysSkipsSlotsAtAnOlderNode(t *testing.T) {
	for denial, want := range map[error]int64{nil: 1, client.ServerError("NOPERM no such right"): keyslot.Count} {
		var views atomic.Int64
		err := exportOnFakeClock(t, func() emptyCluster {
			return func(words []string) error {
				switch {
				case slices.Contains(words, "PREFIX"):
					return errOlderNode
				case slices.Contains(words, "NEWCUT"):
					views.Add(1)
				case slices.Equal(words, []string{"REG.DUMP", ""}):
					return denial
				}
				return nil
			}
		})
		if err != nil || views.Load() != want {
			t.Errorf("after %v, the export took %d views and not %d: %v", denial, views.Load(), want, err)
		}
	}
}
