package e2e

import (
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/check/previous"
	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/server/release"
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
		key := "van:" + user
		servedInOrder(t, login(user), key, func() {
			if _, err := login("other").Set(t.Context(), lines.Of(key), []byte(".intrude")); !errors.Is(err, client.ErrDenied) {
				t.Errorf("another user joins the line: %v", err)
			}
			if _, err := login("other").Acquire(t.Context(), key, "intruder", time.Minute); !errors.Is(err, client.ErrDenied) {
				t.Errorf("another user waits: %v", err)
			}
		})
	}
	if _, err := login("unscripted").Eval(t.Context(), "return 1", lines.Of("van:1"), nil); !errors.Is(err, client.ErrDenied) {
		t.Errorf("a script of its own: %v", err)
	}
}

// servedInOrder does something while four wait for a lease.
func servedInOrder(t *testing.T, c *client.Client, key string, meanwhile func()) {
	const waiters = 4
	ctx := t.Context()
	first, err := c.Acquire(ctx, key, "first", time.Hour)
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
	meanwhile()
	must(t, first.Release(ctx))
	must(t, group.Wait())
	for i := range waiters {
		same(t, <-served, i)
	}
}

func TestALineOutlastsItsOwner(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3})
	c := dialClient(t, grid)
	for _, node := range grid.Nodes {
		servedInOrder(t, c, "van", node.Kill)
		start(t, node)
		heal(t, grid)
	}
}

func TestReleasedClientsShareALeaseThroughAnUpgrade(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 3, Binary: previous.Binary(t, release.V7)}).With(binary)
	c := dialClient(t, grid)
	programs := map[string]string{"old": previous.Program(t, release.V7, "test/e2e/waiters"), "new": filepath.Join(t.TempDir(), "waiters")}
	must(t, exec.Command("go", "build", "-o", programs["new"], "./waiters").Run())
	for kind, program := range programs {
		waiters := exec.CommandContext(t.Context(), program, grid.Nodes[0].Addr, kind+"1", kind+"2")
		must(t, waiters.Start())
		t.Cleanup(func() { _ = waiters.Wait() })
	}
	allAreServed := func() {
		for _, name := range []string{"old1", "old2", "new1", "new2"} {
			before, err := c.Number(t.Context(), name)
			must(t, err)
			eventually(t, fmt.Sprint(name, " is served after ", before, " grants"), func() bool {
				grants, _ := c.Number(t.Context(), name)
				return grants >= before+5
			})
		}
	}
	for _, node := range grid.Nodes {
		allAreServed()
		restartOn(t, grid, node, binary)
	}
	allAreServed()
	heal(t, grid)
	_, err := grid.Run(t.Context(), "upgrade", "finish")
	must(t, err)
	awaitLine(t, c, "van", 3) // so both kinds stand in it
	allAreServed()
	same(t, got(c.Number(t.Context(), "overlaps")), int64(0))
}

func TestEveryLeaseHasALine(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), dialClient(t, found(t, local.Options{Nodes: 1}))
	long := "{t}" + strings.Repeat("k", client.MaxKey-4)
	for _, key := range []string{"a{}b", "a{b", "a}b", strings.Repeat("k", 1011), long + "1", long + "2"} {
		for _, holder := range []string{"holder", "waiter"} {
			_, err := c.Exec(ctx, "LEASE.ACQUIRE", key, holder, "3600000", "TICKET", "")
			must(t, err)
		}
		same(t, got(c.Query(ctx, "STRLEN", lines.Of(key))), int64(lines.TicketSize))
		same(t, lines.Under([]byte(lines.Of(key)), []byte(key[:3])), true)
	}
}
