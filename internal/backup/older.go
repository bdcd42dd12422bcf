package backup

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/op"
)

// This file reads the slots that earlier releases serve, before and during an upgrade. They cannot show a slot as of
// one moment. The export still has every key that existed throughout, and no lease without the keys that were bound to it.

// errOlderNode is such a node's answer to SCAN with PREFIX.
var errOlderNode = client.ServerError("ERR syntax error")

// readAtVersion5 needs no cut, since no change concerns several keys unless the upgrade is finished meanwhile.
func (r *reading) readAtVersion5(ctx context.Context) error {
	if err := r.read(ctx, 0, r.lines.writeDump); err != nil {
		return err
	}
	if err := r.beginCut(ctx); err != nil || r.cut != 0 {
		return errors.Join(err, errCutEnded)
	}
	return nil
}

// mortal is a key that time or a lease can end, as it was before the cut began.
type mortal struct {
	version, token, boundToken int64
	// ends is no later than its own expiry, and zero if it has none.
	ends time.Time
}

// mortalOf takes a reply to REG.DUMP that was asked for since the given time.
func mortalOf(dump any, since time.Time) (m mortal, _ error) {
	r, ttl, err := parseDump(dump)
	if m = (mortal{version: r.version, token: r.token, boundToken: r.boundToken}); ttl >= 0 && ttl < time.Duration(1<<62).Milliseconds() {
		m.ends = since.Add(time.Duration(ttl) * time.Millisecond)
	}
	return m, err
}

// livesOnAs reports whether a key that the cut has not shown may have lasted until it had a later state.
func (m mortal) livesOnAs(later mortal, now time.Time) bool {
	ranOut := func(ends time.Time) bool { return !ends.IsZero() && ends.Before(now) }
	if m.token != 0 || later.token != 0 {
		return m.token == later.token
	}
	return m.version == later.version || m.boundToken != 0 && m.boundToken == later.boundToken || ranOut(m.ends) || ranOut(later.ends)
}

// readFromRelease6 makes up for two faults of that release's cuts. What they have set aside goes on ageing, though
// it has been renewed. And they show a lease's end at once, though they have listed that lease. So the mortal keys are
// noted first, and those that the cut has not shown are read again at the end, as all leases are.
func (r *reading) readFromRelease6(ctx context.Context) error {
	var mu sync.Mutex
	unseen, began := map[string]mortal{}, time.Now()
	r.endCut(ctx)
	r.skims = true
	err := r.read(ctx, 0, func(key string, dump any) error {
		m, err := mortalOf(dump, began)
		mu.Lock()
		defer mu.Unlock()
		if m.token != 0 || m.boundToken != 0 || !m.ends.IsZero() {
			unseen[key] = m
		}
		return err
	})
	if r.skims = false; err == nil {
		err = r.beginCut(ctx)
	}
	if err != nil {
		return err
	} else if r.cut >= op.FirstCutID { // The slot has a new owner.
		return r.read(ctx, r.cut, r.lines.writeDump)
	}
	err = r.read(ctx, r.cut, func(key string, dump any) error {
		m, err := mortalOf(dump, began)
		mu.Lock()
		defer mu.Unlock()
		if err != nil || m.token != 0 {
			return err
		}
		delete(unseen, key)
		return r.lines.writeDump(key, dump)
	})
	if err != nil {
		return err
	}
	return r.readSurvivors(ctx, unseen, began)
}

// firstPageOf has a large collection end with its first page.
func firstPageOf(dump dumper) dumper {
	return func(args ...string) (any, error) {
		reply, err := dump(args...)
		if page, _ := reply.([]any); len(args) > 0 && len(page) > 0 {
			page[0] = "0"
		}
		return reply, err
	}
}

func (r *reading) readSurvivors(ctx context.Context, unseen map[string]mortal, began time.Time) error {
	write := func(key string, dump any) error {
		if later, err := mortalOf(dump, began); err != nil || !unseen[key].livesOnAs(later, time.Now()) {
			return err
		}
		return r.lines.writeDump(key, dump)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for key := range unseen {
			if err := r.take(ctx, group, 0, entry{key: key}, write); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}
