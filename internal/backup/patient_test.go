package backup

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/op"
)

// emptyCluster has no keys, but slot 0 needs a cut. Its function may fail a request.
type emptyCluster func(words []string) error

func (fails emptyCluster) Query(_ context.Context, name string, args ...string) (any, error) {
	switch err := fails(append([]string{name}, args...)); {
	case err != nil:
		return nil, err
	case name == "REGRID":
		return "{}", nil
	case name == "REG.FLOOR":
		return []any{int64(0), int64(0), int64(0), int64(0)}, nil
	case name == "REG.DUMP":
		return []any{int64(op.FirstCutID)}, nil
	case args[0] == "0" && !slices.Contains(args, "CUT"):
		return []any{"1", []any{}}, nil
	}
	return []any{"0", []any{}}, nil
}

func exportOnFakeClock(t *testing.T, from func() emptyCluster) (err error) {
	synctest.Test(t, func(t *testing.T) {
		_, err = ExportUnder(t.Context(), from(), "", io.Discard, func(string, int64, int64) {})
	})
	return err
}

const overRate = client.ServerError("TRYAGAIN this user is over its rate")

func TestAnExportGoesAtItsUsersRate(t *testing.T) {
	err := exportOnFakeClock(t, func() emptyCluster {
		var mu sync.Mutex
		var next time.Time
		return func([]string) error {
			time.Sleep(time.Millisecond)
			mu.Lock()
			defer mu.Unlock()
			if time.Until(next) > 0 {
				return overRate
			}
			next = time.Now().Add(max(time.Until(next), -time.Second) + 2*time.Millisecond)
			return nil
		}
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAnExportThatStandsStillFails(t *testing.T) {
	err := exportOnFakeClock(t, func() emptyCluster {
		return func(words []string) error {
			if words[1] == slotKeys()[99] {
				return overRate
			}
			return nil
		}
	})
	if !errors.Is(err, overRate) {
		t.Errorf("got %v", err)
	}
}

func TestAnExportOutlastsFailoversAndOtherExports(t *testing.T) {
	for word, refusal := range map[string]client.ServerError{"CUT": errCutEnded, "NEWCUT": op.NoRoomForCut, "SCAN": "CLUSTERDOWN no majority"} {
		err := exportOnFakeClock(t, func() emptyCluster {
			began := time.Now()
			return func(words []string) error {
				if slices.Contains(words, word) && time.Since(began) < 35*time.Second {
					return refusal
				}
				return nil
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
}

// dying answers only the command LAST, and fails any other as a client does that reaches no node.
type dying struct{}

func (dying) Query(ctx context.Context, name string, _ ...string) (any, error) {
	if name == "LAST" {
		return nil, sleep(ctx, time.Second)
	}
	if err := sleep(ctx, 30*time.Second); err != nil {
		return nil, err
	}
	return nil, client.ErrUnavailable
}

func TestAnExportGivesUpOneStandstillAfterTheLastAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, began := patient{Querier: dying{}}, time.Now()
		go func() { _, _ = p.Query(t.Context(), "LAST") }()
		_, err := p.Query(t.Context(), "SCAN")
		if stood := time.Since(began) - time.Second; !errors.Is(err, client.ErrUnavailable) || stood.Round(time.Second) != standstill {
			t.Errorf("got %v after %v", err, stood)
		}
	})
}
