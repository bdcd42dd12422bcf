package backup

import (
	"context"
	"errors"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
)

func (l *line) isBound() bool { return l.BoundTo != nil || l.BoundToBase64 != nil || l.BoundToken != 0 }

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
	r.boundToken = l.BoundToken
	return within("bound_token", r.boundToken, 1, maxVersion)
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
