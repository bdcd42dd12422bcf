package backup

import (
	"errors"
	"testing"

	"github.com/regrid/regrid/internal/op"
)

func TestAHalfRestoredCollectionIsNotTakenForAbsent(t *testing.T) {
	for first, want := range map[error]error{op.BeingRestored: op.BeingRestored, op.NeedsPages: errChanged} {
		err := dumpWhole(func(args ...string) (any, error) {
			if len(args) == 0 {
				return nil, first
			}
			return nil, nil
		}, func(any) error { return nil })
		if !errors.Is(err, want) {
			t.Errorf("after %v, a collection without pages gave %v", first, err)
		}
	}
}

func TestOnlyPagesOfOneStateAreJoined(t *testing.T) {
	page := func(next string, version int64) any { return []any{next, []any{version, "members"}} }
	for _, c := range []struct {
		last any
		want error
	}{{page("0", 7), nil}, {page("0", 8), errChanged}, {nil, errChanged}} {
		written := false
		err := dumpWhole(func(args ...string) (any, error) {
			if len(args) == 0 {
				return nil, op.NeedsPages
			} else if args[1] == "0" {
				return page("99", 7), nil
			}
			return c.last, nil
		}, func(any) error {
			if written = true; paging.TryLock() {
				paging.Unlock()
				t.Error("another large collection may be read while this one is written")
			}
			return nil
		})
		if !errors.Is(err, c.want) || written != (err == nil) {
			t.Errorf("the last page %v gave %v; written: %v", c.last, err, written)
		}
	}
}
