package e2e

import (
	"errors"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/lines"
)

func TestUsersWithFewRightsStandInLine(t *testing.T) {
	t.Parallel()
	dir, _, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user prefixed on >p ~van:* +@all\nuser unscripted on >p ~van:* +@all -@scripting\nuser other on >p ~bus:* +@all\n")
	grid := found(t, local.Options{Nodes: 3, Creds: dir})
	login := func(user string) *client.Client {
		c, err := client.Dial(t.Context(), client.Config{Addrs: grid.Addrs(), TLS: anonymous.TLS, Username: user, Password: "p"})
		must(t, err)
		t.Cleanup(c.Close)
		return c
	}
	for _, user := range []string{"prefixed", "unscripted"} {
		const waiters = 4
		ctx, c, key := t.Context(), login(user), "van:"+user
		first, err := c.Acquire(ctx, key, "first", time.Minute)
		must(t, err)
		var group errgroup.Group
		served := make(chan int, waiters)
		for i := range waiters {
			group.Go(func() error {
				lease, err := c.Acquire(ctx, key, "waiter", time.Minute)
				if served <- i; err != nil {
					return err
				}
				return lease.Release(ctx)
			})
			awaitLine(t, c, key, i+1)
		}
		if _, err := login("other").Eval(ctx, lines.Join, lines.Of(key), []string{".intrude"}); !errors.Is(err, client.ErrDenied) {
			t.Errorf("another user joins the line: %v", err)
		}
		must(t, first.Release(ctx))
		must(t, group.Wait())
		for i := range waiters {
			same(t, <-served, i)
		}
	}
	if _, err := login("unscripted").Eval(t.Context(), "return 1", lines.Of("van:1"), nil); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a script of its own: %v", err)
	}
}
