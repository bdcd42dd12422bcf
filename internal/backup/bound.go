package backup

import (
	"context"
	"errors"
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

// cutBinding takes a bound key's lease and token from the end of a reply to REG.DUMP.
func (r *register) cutBinding(dump any) (rest any) {
	if items, _ := dump.([]any); len(items) == 8 && unpack(items[6:], &r.boundTo, &r.boundToken) {
		return items[:6]
	}
	return dump
}
