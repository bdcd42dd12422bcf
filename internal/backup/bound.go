package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
)

func (l *line) isBound() bool {
	return l.BoundTo != nil || l.BoundToBase64 != nil || l.BoundToken != 0 || l.BoundHolder != nil
}

func (l *line) readBinding(r *register) (err error) {
	if !l.isBound() {
		return nil
	}
	switch r.boundTo, err = either("bound_to", l.BoundTo, l.BoundToBase64, op.MaxBoundLease); {
	case err != nil:
		return err
	case l.LeaseToken != 0:
		return errors.New("a lease cannot be bound to another")
	case keyslot.Of([]byte(r.boundTo)) != keyslot.Of([]byte(r.key)):
		return errors.New(`"bound_to" must name a lease in the key's slot`)
	}
	if r.boundToken = l.BoundToken; l.BoundHolder != nil {
		r.boundHolder = new(string(l.BoundHolder))
	}
	return within("bound_token", r.boundToken, 1, maxVersion)
}

// holders returns a function that gives a bound key the holder of its lease, if the export will lack that. It asks once for each.
func (e *exporter) holders(ctx context.Context) func(*register) error {
	var dumps sync.Map
	return func(r *register) error {
		if r.boundToken == 0 || (&Scope{Prefix: e.prefix}).has(r.boundTo) {
			return nil
		}
		dump, known := dumps.Load(r.boundTo)
		if !known {
			var err error
			if dump, err = e.cluster.Query(ctx, "REG.DUMP", r.boundTo); err != nil && !errors.Is(err, client.ErrDenied) {
				return err
			}
			dumps.Store(r.boundTo, dump)
		}
		if lease, err := parseDump(r.boundTo, dump); err == nil && lease.token == r.boundToken { // or it has ended since
			r.boundHolder = &lease.value
		}
		return nil
	}
}

func leasesNamedBy(registers []register) (leases []register) {
	for i := range registers {
		if r := &registers[i]; r.boundHolder != nil {
			leases = append(leases, register{key: r.boundTo, value: *r.boundHolder})
		}
	}
	return leases
}

func (im *importer) inSlots(key string) bool {
	_, found := slices.BinarySearch(im.slots, int(keyslot.Of([]byte(key))))
	return found
}

// noteHeld follows the writing of leases. A token alone does not tell a kept one from the file's, which may be another cluster's.
func (im *importer) noteHeld(ctx context.Context, leases []register) error {
	var calls client.Batch
	for i := range leases {
		calls.Query("MGET", leases[i].key) // GET would fail on a collection.
	}
	replies, _ := im.client.Run(ctx, &calls)
	for i, reply := range replies {
		anothers := errors.Is(reply.Err, client.ErrDenied) && !im.options.has(leases[i].key)
		if reply.Err != nil && !anothers {
			return reply.Err
		}
		if holder := ""; unpack(reply.Other, &holder) && holder == leases[i].value {
			im.heldLeases.Store(leases[i].key, nil)
		}
	}
	return nil
}

func (im *importer) leaveOutIfLapsed(r register) (lapsed bool) {
	if r.boundToken == 0 {
		return false
	}
	_, held := im.heldLeases.Load(r.boundTo)
	if !held {
		im.count(&r, verdict{})
	}
	return !held
}

// cutBinding takes a bound key's lease and token from the end of a reply to REG.DUMP.
func (r *register) cutBinding(dump any) (rest any) {
	if items, _ := dump.([]any); len(items) == 8 && unpack(items[6:], &r.boundTo, &r.boundToken) {
		return items[:6]
	}
	return dump
}
