package node

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// One slot is the worst case, since none of its old commits is freed before all of it
// has been written again.
func TestDeletesWorkOnAFullDiskAfterAnyNumberOfOverwrites(t *testing.T) {
	for _, slots := range []int{1, engine.Slots} {
		t.Run(fmt.Sprint(slots, " slots"), func(t *testing.T) {
			file, err := store.Open(&fakedisk.File{Capacity: 64 << 20}, store.Options{ExtentSize: 128 << 10})
			if err == nil {
				err = file.Load(func([]byte) error { return nil })
			}
			if err != nil {
				t.Fatal(err)
			}
			s := startSoloOn(t, file)
			refused := func(key int, o op.Op) bool {
				r := &engine.Request{Slot: uint16(key * 37 % slots), Kind: engine.Write, Key: fmt.Append(nil, "u", key), Op: o.Append(nil)}
				if status := s.submit(r); status != engine.OK {
					t.Fatalf("key %d: status %d", key, status)
				}
				return op.IsFault(r.Reply, op.DiskFull)
			}
			set := func(fill int) op.Op {
				return op.Op{Code: op.Set, Shape: op.Verdict, Value: bytes.Repeat([]byte{byte(fill)}, 50_000)}
			}
			keys := 0
			for !refused(keys, set(1)) {
				keys++
			}
			for i := range 4 * keys {
				if refused(i%keys, set(2+i/keys)) {
					t.Fatalf("overwrite %d was refused", i)
				}
			}
			for key := range keys {
				if refused(key, op.Op{Code: op.Delete, Shape: op.Verdict}) {
					t.Fatalf("the delete of key %d was refused", key)
				}
			}
			if keys < 300 || refused(0, set(1)) {
				t.Errorf("%d values fitted, or deleting them made no room", keys)
			}
		})
	}
}
