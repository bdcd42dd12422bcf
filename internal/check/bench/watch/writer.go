//go:build linux

package watch

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/remote"
)

// writer changes the registers through the Go client.
type writer struct {
	*schedule
	target  remote.Target
	client  *client.Client
	follows bool
}

func (w *writer) prepare(*Report) (err error) {
	const together = 256
	ctx := context.Background()
	w.client, err = client.Dial(ctx, client.Config{Addrs: w.target.Addrs, TLS: w.target.TLS, Username: w.target.User, Password: w.target.Password})
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(together)
	for register, key := range w.keys {
		group.Go(func() (err error) {
			if w.follows {
				_, err = w.client.Delete(ctx, key)
			} else {
				_, err = w.client.Set(ctx, key, valueOf(register, 0))
			}
			return err
		})
	}
	return group.Wait()
}

// run keeps each register's changes in order. One that is late still counts from when it was due.
func (w *writer) run(phase Phase, report *Report) {
	var writers sync.WaitGroup
	var mu sync.Mutex
	for register, key := range w.keys {
		if w.follows && phase.Unwatched {
			key = fmt.Sprint(strings.TrimSuffix(w.prefix, ":"), "-alone:", register)
		}
		writers.Go(func() {
			for number := 1; w.due(phase, register, number) < phase.End; number++ {
				due, value := w.due(phase, register, number), valueOf(register, number)
				if phase.Unwatched {
					value = valueOf(register, 0)
				}
				time.Sleep(due - drive.Now())
				_, err := w.client.Set(context.Background(), key, value)
				wait := drive.Now() - due
				mu.Lock()
				if err != nil {
					report.Waits.Failed++
				} else if due >= phase.Measured {
					report.Waits.Record(wait)
				}
				mu.Unlock()
			}
		})
	}
	writers.Wait()
}
