package backup

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrid/regrid/client"
)

func TestAnImportWaitsForRoomWhileReceiptsMayGo(t *testing.T) {
	const window = 2 * time.Minute
	full := errors.Join(client.ServerError("OOM the memory is full"), client.ErrNotApplied)
	for name, c := range map[string]struct {
		roomAfter time.Duration
		written   int
		want      error
	}{
		"room comes with the window's end": {window + tidyTime, 0, nil},
		"no room comes":                    {2 * window, 0, full},
		"some writes get through":          {10 * window, 1, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			began, wait := time.Now(), receiptWait{window: window}
			err := wait.retry(t.Context(), func(string, int64, int64) {}, func() (int, error) {
				if time.Since(began) < c.roomAfter {
					return c.written, full
				}
				return 1, nil
			})
			if !errors.Is(err, c.want) {
				t.Errorf("if %s, the import ends with %v", name, err)
			}
		})
	}
}
