package e2e

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/local"
	"github.com/regrid/regrid/internal/creds"
)

func TestAGoErrorNamesTheKeyThatHasTheReceipt(t *testing.T) {
	t.Parallel()
	grid := found(t, local.Options{Nodes: 1})
	c := dialClient(t, grid)
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	type write func(context.Context, *client.Client, client.Option) error
	after := func(query ...string) write {
		return func(ctx context.Context, c *client.Client, id client.Option) error {
			var b client.Batch
			b.Query(query[0], query[1:]...)
			b.Add("{a}n", 1)
			_, err := c.Commit(ctx, &b, id)
			return err
		}
	}
	for i, write := range []write{
		after("TIME"), after("ECHO", "word"), after("EVAL_RO", "return 1", "1", "{a}price"), after("EVAL", "return 1", "0", "word"),
		func(ctx context.Context, c *client.Client, id client.Option) error {
			_, err := c.ExecWith(ctx, "EVAL", "return redis.call('INCR', KEYS[1])", []string{"1", "{a}n"}, id)
			return err
		},
	} {
		id := client.WithID(fmt.Sprint("pay", i, ":", time.Now().UnixMicro()))
		must(t, write(t.Context(), c, id))
		// A new client cannot learn the key in time.
		for repeater, want := range map[*client.Client]error{c: nil, dialClient(t, grid): client.ErrUnknown} {
			e, _ := errors.AsType[*client.Error](write(ended, repeater, id))
			if _, err := c.Resolve(t.Context(), e.Key, e.ID); !errors.Is(err, want) {
				t.Errorf("write %d ran, and resolving it gave %v", i, err)
			}
		}
	}
}

func TestAGoBatchKeepsTheOrderOfSpelledCommands(t *testing.T) {
	t.Parallel()
	c := dialClient(t, found(t, local.Options{Nodes: 1}))
	// The hash tag keeps the scan to one slot. One of all slots ends early on a slow machine.
	for want, query := range map[string][]string{
		"2":         {"EVAL_RO", "return redis.call('GET', KEYS[1])", "1", "{k}"},
		"[<nil> 2]": {"MGET", "other", "{k}"},
		"[0 [{k}]]": {"SCAN", "0", "MATCH", "{k}", "COUNT", "100000"},
	} {
		var b client.Batch
		b.Delete("{k}")
		b.Delete("{k}")
		b.Set("{k}", []byte("2"))
		b.Query(query[0], query[1:]...)
		b.Delete("{k}")
		replies, err := c.Run(t.Context(), &b)
		must(t, err)
		same(t, fmt.Sprint(replies[3].Other), want)
	}
}

func TestAGoClientNeedsNoRightToWriteWhatItReads(t *testing.T) {
	t.Parallel()
	dir, _, anonymous := makeCreds(t)
	writeFile(t, dir, creds.UsersFile, "user promo on >p ~promo:* %R~surge:* +@all\nuser surge on >p ~surge:* +@all\n")
	ctx, grid := t.Context(), found(t, local.Options{Nodes: 1, Creds: dir, Flags: []string{"--require-ids"}})
	dial := func(user string) *client.Client {
		c, err := client.Dial(ctx, client.Config{Addrs: grid.Addrs(), TLS: anonymous.TLS, Username: user, Password: "p", RetryFor: patience})
		must(t, err)
		t.Cleanup(c.Close)
		return c
	}
	c, owner := dial("promo"), dial("surge")
	raise := func() error {
		_, err := owner.Add(ctx, "surge:{a}", 1)
		return err
	}
	must(t, raise())
	same(t, shown(c.Copy(ctx, "surge:{a}", "promo:{a}")), "true")
	same(t, shown(c.Exec(ctx, "COPY", "surge:{a}", "promo:{a}")), "0")

	plans := 0
	replies, err := c.Transact(ctx, []string{"surge:{a}", "promo:{a}"}, func(b *client.Batch) error {
		b.Get("surge:{a}")
		if plans++; plans == 1 {
			return raise()
		}
		return nil
	})
	must(t, err)
	same(t, shown(plans, len(replies), string(replies[0].Data)), "2 1 2")

	var b client.Batch
	b.Get("surge:{a}")
	b.Add("promo:{a}", 5)
	replies, err = c.Commit(ctx, &b)
	must(t, err)
	same(t, shown(string(replies[0].Data), replies[1].Number), "2 6")
	b.Get("surge:{a}")
	for range client.MaxSteps - 1 {
		b.Add("promo:{a}", 1)
	}
	replies, err = c.Commit(ctx, &b)
	must(t, err)
	same(t, shown(len(replies), replies[client.MaxSteps-1].Number), "1000 1005")
	if _, err := c.Copy(ctx, "promo:{a}", "surge:{a}"); !errors.Is(err, client.ErrDenied) || !errors.Is(err, client.ErrNotApplied) {
		t.Errorf("writing the other team's key gave %v", err)
	}
}
