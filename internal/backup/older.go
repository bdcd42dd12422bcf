package backup

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/op"
)

// This file reads the slots that earlier releases serve, before and during an upgrade. They cannot show a slot as of
// one moment. The export still has every key that existed throughout, and no lease without the keys that were bound to it.

// errOlderNode is such a node's answer to SCAN with PREFIX.
var errOlderNode = client.ServerError("ERR syntax error")

// sendOccupied sends on the slots of a range that have any key. It asks for those of all prefixes, since such a node joins
// pages without saying so, and a large slot would pass for empty if the prefix's only key were renamed between two.
// So a user from whom keys are hidden can skip no slot.
func (e *exporter) sendOccupied(ctx context.Context, slot, end int, send func(slot int) error) error {
	e.askRights.Do(func() { // Only the pattern of all keys covers the empty one.
		_, err := e.cluster.Query(ctx, "REG.DUMP", "")
		e.seesAll = err == nil
	})
	for ; slot < end && !e.seesAll; slot++ {
		if err := send(slot); err != nil {
			return err
		}
	}
	for slot < end {
		reply, err := e.cluster.Query(ctx, "SCAN", decimal(cursorAt(slot)), "COUNT", scanPage, "ENDSLOT", strconv.Itoa(end))
		if err != nil {
			return err
		}
		var cursor string
		var keys []any
		if !unpack(reply, &cursor, &keys) {
			return unexpected("SCAN", reply)
		}
		var p page
		for _, listed := range keys {
			key, ok := listed.(string)
			if !ok {
				return unexpected("SCAN", reply)
			}
			p.entries = append(p.entries, entry{key: key})
		}
		if p.next, err = strconv.ParseInt(cursor, 10, 64); err != nil {
			return err
		}
		if err := e.sortOut(ctx, p, send); err != nil || p.next == 0 {
			return err
		}
		slot = p.nextSlot()
	}
	return nil
}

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

// mortal is a key that time or a lease can end, as it was last seen.
type mortal struct {
	version, token, boundToken int64
	boundTo                    string
	// ends is no later than its own expiry, and zero if it has none.
	ends time.Time
	// recent is set for a lease whose holder came too late for its bound keys to be noted.
	recent bool
}

// mortalOf takes a reply to REG.DUMP that was asked for since the given time.
func mortalOf(dump any, since time.Time) (m mortal, _ error) {
	r, ttl, err := parseDump(dump)
	if m = (mortal{version: r.version, token: r.token, boundToken: r.boundToken, boundTo: r.boundTo}); ttl >= 0 && ttl < time.Duration(1<<62).Milliseconds() {
		m.ends = since.Add(time.Duration(ttl) * time.Millisecond)
	}
	return m, err
}

func (m mortal) sameLease(later mortal) bool { return m.token != 0 && m.token == later.token }

// livesOnAs reports whether a key that the cut has not shown may have lasted until it had a later state.
func (m mortal) livesOnAs(later mortal, now time.Time) bool {
	ranOut := func(ends time.Time) bool { return !ends.IsZero() && ends.Before(now) }
	return m.sameLease(later) || m.version == later.version || m.boundToken != 0 && m.boundToken == later.boundToken || ranOut(m.ends) || ranOut(later.ends)
}

// readFromRelease6 makes up for two faults of that release's cuts. What they have set aside goes on ageing, though
// it has been renewed. And they show a lease's end at once, though they have listed that lease. So the mortal keys are
// noted first, and those that the cut has not shown are read again at the end, as all leases are.
func (r *reading) readFromRelease6(ctx context.Context) error {
	var mu sync.Mutex
	began := time.Now()
	r.endCut(ctx)
	unseen, err := r.noteMortals(ctx, began)
	if err == nil {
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
			m.recent = !unseen[key].sameLease(m)
			unseen[key] = m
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

// noteMortals reads a slot with leases twice, since it may pass a key just before that is bound to one which it finds later.
func (r *reading) noteMortals(ctx context.Context, began time.Time) (map[string]mortal, error) {
	var mu sync.Mutex
	noted, hasLeases := map[string]mortal{}, false
	r.skims = true
	defer func() { r.skims = false }()
	note := func(wanted func(mortal) bool) error {
		return r.read(ctx, 0, func(key string, dump any) error {
			m, err := mortalOf(dump, began)
			mu.Lock()
			defer mu.Unlock()
			if wanted(m) {
				noted[key], hasLeases = m, hasLeases || m.token != 0
			}
			return err
		})
	}
	if err := note(func(m mortal) bool { return m.token != 0 || m.boundToken != 0 || !m.ends.IsZero() }); err != nil || !hasLeases {
		return noted, err
	}
	return noted, note(func(m mortal) bool { return m.boundToken != 0 })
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
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	go r.keepCut(ctx, r.cut)
	return forEach(ctx, min(readers, len(unseen)), slices.Collect(maps.Keys(unseen)), func(ctx context.Context, key string) error {
		if err := r.readers.Acquire(ctx, 1); err != nil {
			return err
		}
		defer r.readers.Release(1)
		if err := r.readSurvivor(ctx, key, unseen[key], began); err != nil {
			return fmt.Errorf("the key %q: %w", key, err)
		}
		return nil
	})
}

// readSurvivor gives a lease to the holder that the cut shows after all other keys, since it has shown that one's bound keys.
// If that holder still has it, its present state is better, since the cut's may lack renewals.
func (r *reading) readSurvivor(ctx context.Context, key string, m mortal, began time.Time) error {
	if m.boundToken != 0 {
		dump, err := r.cluster.Query(ctx, "REG.DUMP", under(r.cut, m.boundTo)...)
		if err != nil && !errors.Is(err, client.ErrDenied) {
			return err
		}
		if lease, _ := mortalOf(dump, began); lease.token == m.boundToken { // So its binding has not hidden it.
			m.boundToken = 0
		}
	}
	var shown any
	if m.token != 0 {
		err := r.readKey(ctx, r.cut, key, func(_ string, dump any) (err error) {
			shown = dump
			m, err = mortalOf(dump, began)
			return err
		})
		if err != nil {
			return err
		}
	}
	keysUnknown := false
	err := r.readKey(ctx, 0, key, func(_ string, dump any) error {
		later, err := mortalOf(dump, began)
		if err != nil || !m.livesOnAs(later, time.Now()) || shown != nil && !m.sameLease(later) {
			return err
		}
		if shown, keysUnknown = nil, later.token != 0 && (m.recent || !m.sameLease(later)); keysUnknown {
			return nil
		}
		return r.lines.writeDump(key, dump)
	})
	switch {
	case keysUnknown:
		return r.seeFree(ctx, key)
	case err != nil || shown == nil:
		return err
	}
	return r.lines.writeDump(key, shown)
}

// seeFree is for a lease that has run out in the cut, and has a holder whose keys have not been read.
// It can be left out only if it has not lasted throughout, which it might have by a renewal that the cut hides.
func (r *reading) seeFree(ctx context.Context, key string) error {
	const patience, pause = time.Second, time.Millisecond
	for began := time.Now(); time.Since(began) < patience && sleep(ctx, pause) == nil; {
		if exists, err := r.cluster.Query(ctx, "EXISTS", key); err != nil || exists == int64(0) {
			return err
		}
	}
	return errChanged
}
