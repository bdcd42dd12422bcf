package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
)

// slotKeys has a key in each slot, through which to reach the slot's floor. The names are
// random, since a value under one of them would keep that floor from rising.
var slotKeys = sync.OnceValue(func() *[keyslot.Count]string {
	prefix := "regrid-import-floor:" + rand.Text() + ":"
	return keyslot.NameEach(func(n int) string { return prefix + strconv.Itoa(n) })
})

// floor is where a slot's versions and ids start.
type floor struct {
	// version is that from which new keys count.
	version int64
	// Ids dated up to refusedIDs do not run, and nor do those after latestID. Both are
	// Unix milliseconds.
	refusedIDs, latestID int64
	// now is the owner's clock, in Unix milliseconds.
	now int64
}

// window returns the retry window, a quarter of which an id may be dated ahead.
func (f floor) window() time.Duration { return 4 * time.Duration(f.latestID-f.now) * time.Millisecond }

// latestID returns that of all slots, which differ if one has been late to get a shorter retry window. What
// a clock is ahead of the median does not count, since one wrong clock must not hold up an import.
func latestID(floors []floor) (latest int64) {
	slices.SortFunc(floors, func(a, b floor) int { return cmp.Compare(a.now, b.now) })
	for _, f := range floors {
		latest = max(latest, f.latestID-max(f.now-floors[len(floors)/2].now, 0))
	}
	return latest
}

func floorOf(ctx context.Context, c Querier, slot int, options ...string) (f floor, _ error) {
	reply, err := c.Query(ctx, "REG.FLOOR", append([]string{slotKeys()[slot], "IDS"}, options...)...)
	if err == nil && !unpack(reply, &f.version, &f.refusedIDs, &f.latestID, &f.now) {
		err = unexpected("REG.FLOOR", reply)
	}
	return f, err
}

func unexpected(command string, reply any) error {
	return fmt.Errorf("unexpected reply to %s: %.100s", command, fmt.Sprint(reply))
}
