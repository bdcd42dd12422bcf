package client

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"
)

func TestAWaitForTheCatalogCountsTowardMaxCallsAndRetryFor(t *testing.T) {
	const retryFor = 50 * time.Millisecond
	for name, run := range map[string]func(*Client, *Batch) error{
		"Exec":   func(c *Client, _ *Batch) error { return errorOnly(c.Exec(t.Context(), "GETDEL", "k")) },
		"Run":    func(c *Client, b *Batch) error { return errorOnly(c.Run(t.Context(), b)) },
		"Commit": func(c *Client, b *Batch) error { return errorOnly(c.Commit(t.Context(), b)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var attempts atomic.Int32
			c := startFakes(t, 1, func(r request) string {
				if r.id != "" {
					attempts.Add(1)
				}
				return "-CLUSTERDOWN no majority"
			}).dial(t, Config{RetryFor: retryFor, MaxCalls: 1})
			c.catalogs.turn <- struct{}{} // as if another caller were asking
			ended := make(chan error, 2)
			for range cap(ended) {
				var b Batch
				b.Exec("GETDEL", "k", nil)
				go func() { ended <- run(c, &b) }()
			}
			if err := <-ended; !errors.Is(err, ErrOverloaded) {
				t.Fatalf("the call over the limit got %v", err)
			}
			time.Sleep(retryFor)
			<-c.catalogs.turn
			if err := <-ended; !errors.Is(err, ErrUnavailable) || attempts.Load() != 1 {
				t.Errorf("%v after %d attempts", err, attempts.Load())
			}
		})
	}
}

func errorOnly[T any](_ T, err error) error { return err }
