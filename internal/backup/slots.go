package backup

import (
	"context"
	"fmt"
	"strconv"
	"sync"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
)

// slotKeys has a key in each slot, through which to reach the slot's floor.
var slotKeys = sync.OnceValue(func() *[keyslot.Count]string {
	var keys [keyslot.Count]string
	for n, missing := 0, len(keys); missing > 0; n++ {
		key := "regrid-import-floor:" + strconv.Itoa(n)
		if slot := keyslot.Of([]byte(key)); keys[slot] == "" {
			keys[slot] = key
			missing--
		}
	}
	return &keys
})

// eachSlot works on every stride-th slot.
func eachSlot(ctx context.Context, workers, stride int, work func(ctx context.Context, slot int) error) error {
	return inParallel(ctx, workers, func(_ context.Context, send func(int) error) error {
		for slot := 0; slot < keyslot.Count; slot += stride {
			if err := send(slot); err != nil {
				return err
			}
		}
		return nil
	}, work)
}

// floorOf returns the version from which a slot's new keys count.
func floorOf(ctx context.Context, c *client.Client, slot int) (int64, error) {
	reply, err := c.Query(ctx, "REG.FLOOR", slotKeys()[slot])
	floor, ok := reply.(int64)
	if err == nil && !ok {
		err = unexpected("REG.FLOOR", reply)
	}
	return floor, err
}

func unexpected(command string, reply any) error {
	return fmt.Errorf("unexpected reply to %s: %.100s", command, fmt.Sprint(reply))
}
