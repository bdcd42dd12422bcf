package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
)

// A bound key is restored only under the very grant that the file names. A token alone does not show that, since it may be another cluster's.

// standing is what an import knows of that grant.
type standing int

const (
	unsure standing = iota
	// stands leaves it to the cluster to compare the token.
	stands
	ended
)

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

// noteHolders compares the cluster's with the file's. It follows the writing of leases.
func (im *importer) noteHolders(ctx context.Context, leases []register) error {
	var calls client.Batch
	for i := range leases {
		calls.Query("MGET", leases[i].key) // GET would fail on a collection.
	}
	replies, _ := im.client.Run(ctx, &calls)
	for i, reply := range replies {
		var holder string
		switch lease := &leases[i]; {
		case errors.Is(reply.Err, client.ErrDenied) && !im.options.has(lease.key):
		case reply.Err != nil:
			return reply.Err
		case unpack(reply.Other, &holder) && holder == lease.value:
			im.grants.Store(lease.key, stands)
		default:
			im.grants.LoadOrStore(lease.key, ended) // The file may name two holders, from different moments.
		}
	}
	return nil
}

// standingOf asks the cluster if the holders could not be compared. A key that it has under the same lease and token vouches for the grant.
func (im *importer) standingOf(ctx context.Context, r *register) (standing, error) {
	if known, ok := im.grants.Load(r.boundTo); ok {
		return known.(standing), nil
	}
	held, exists, err := im.bindingOf(ctx, r.key)
	switch {
	case errors.Is(err, client.ErrDenied):
		return unsure, nil
	case err != nil || !exists: // Without a key, nothing could be lost.
		return ended, err
	case held.boundTo == r.boundTo && held.boundToken == r.boundToken:
		return stands, nil
	}
	leases, err := im.client.Query(ctx, "EXISTS", r.boundTo)
	if leases == int64(0) {
		return ended, nil
	} else if errors.Is(err, client.ErrDenied) {
		return unsure, nil
	}
	return unsure, err
}

// bindingOf returns a register that has nothing but the binding, if any, of the cluster's key.
func (im *importer) bindingOf(ctx context.Context, key string) (held register, exists bool, _ error) {
	dump, err := im.client.Query(ctx, "REG.DUMP", key)
	if err != nil && strings.Contains(err.Error(), op.NeedsPages.Error()) {
		var cursor string
		var fields []any
		if dump, err = im.client.Query(ctx, "REG.DUMP", key, "FROM", "0"); unpack(dump, &cursor, &fields) {
			dump = fields
		}
	}
	held.cutBinding(dump)
	return held, dump != nil, err
}

// restoreBound writes the keys whose grants stand. A key whose grant has ended is one that the backup lacks by now, so
// a replace deletes what the cluster has in its place. It deletes nothing of which it is unsure.
func (im *importer) restoreBound(ctx context.Context, registers []register) error {
	if err := im.noteHolders(ctx, leasesNamedBy(registers)); err != nil {
		return err
	}
	var written []register
	var gone []entry
	for _, r := range registers {
		grant, err := im.standingOf(ctx, &r)
		switch {
		case err != nil:
			return err
		case grant == stands:
			written = append(written, r)
			continue
		case grant == ended:
			gone = append(gone, entry{register{key: r.key}, true})
		default:
			im.unsure.Add(1)
			im.unsureOf.CompareAndSwap(nil, &r.key)
		}
		im.count(&r, verdict{})
	}
	if err := im.write(ctx, written); err != nil || !im.options.Replace {
		return err
	}
	for _, r := range written {
		if r.lapsed {
			gone = append(gone, entry{register{key: r.key}, true})
		}
	}
	keys, err := withoutLeases(ctx, im.client, gone)
	if err != nil {
		return err
	}
	return im.delete(ctx, keys, &im.displaced)
}

// checkSure fails a replace that has had to leave keys as they were.
func (im *importer) checkSure() error {
	if !im.options.Replace || im.unsure.Load() == 0 {
		return nil
	}
	return fmt.Errorf("%d bound keys, such as %.100q, were left as the cluster has them, and all others were put back: whether their leases "+
		"are still the backup's can be told only if the users who export and import may read those", im.unsure.Load(), *im.unsureOf.Load())
}
