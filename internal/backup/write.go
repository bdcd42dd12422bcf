package backup

import (
	"context"

	"github.com/regrid/regrid/internal/op"
)

// An attempt to write that was held up must not undo what is written after the import. An id sees to
// that, but makes a small register nearly twice as large for the retry window, and an eighth larger for good.
// So where it can, the import goes without, and has its last step shut such attempts out.

// belowFence restores a register unless its slot's floor has reached ARGV[1].
const belowFence = `if redis.call('REG.FLOOR', KEYS[1]) < tonumber(ARGV[1]) then return redis.call('REG.RESTORE', KEYS[1], unpack(ARGV, 2)) end`

// prepareFence sets none if the cluster demands ids, or the user may not run scripts.
func (im *importer) prepareFence(ctx context.Context, now int64) {
	if _, err := im.client.Query(ctx, "EVAL", belowFence, "1", slotKeys()[im.firstSlot()], "0"); err == nil {
		im.fence = byClock(now) // Any later import reaches it too, in case this one is cut short.
	}
}

// write returns 1 if it has restored the register, and 0 if it has kept the cluster's.
func (im *importer) write(ctx context.Context, r *register) (applied int64, err error) {
	if r.kind != op.String && len(r.value) > op.MaxValue {
		return im.writeInPages(ctx, r)
	}
	var version int64
	if im.fence != 0 && r.boundToken == 0 {
		// Any failure is met again below, unless it was the script's own.
		had, _ := im.client.Query(ctx, "EXISTS", r.key)
		reply, _ := im.client.Query(ctx, "EVAL", append([]string{belowFence, "1", r.key, decimal(im.fence)}, r.arguments(false)...)...)
		if unpack(reply, &applied, &version) && (applied == 1 || !im.options.Overwrite) {
			if applied == 0 && had == int64(0) && im.holds(ctx, r) { // It was sent twice, and has found its own register.
				return 1, nil
			}
			return applied, nil
		}
	}
	return im.restoreWithID(ctx, r, r.arguments(im.options.Overwrite))
}

func (im *importer) restoreWithID(ctx context.Context, r *register, args []string) (applied int64, _ error) {
	var version int64
	reply, err := im.client.Exec(ctx, "REG.RESTORE", r.key, args...)
	if err == nil && !unpack(reply, &applied, &version) {
		err = unexpected("REG.RESTORE", reply)
	}
	if err == nil && r.boundToken != 0 && version == 0 {
		im.lapsed.Add(1)
	}
	return applied, err
}

func (im *importer) holds(ctx context.Context, r *register) bool {
	reply, _ := im.client.Query(ctx, "REG.DUMP", r.key)
	dump, _ := reply.([]any)
	return len(dump) > 1 && dump[1] == r.value
}

func (r *register) arguments(overwrite bool, page ...string) []string {
	args := append(make([]string, 0, 6), decimal(r.version), r.value)
	if r.kind != op.String {
		args = append(append(args, "TYPE", r.kind.String()), page...)
	}
	if r.token != 0 {
		args = append(args, "LEASE", decimal(r.token), decimal(r.ttl))
	} else if r.expires != 0 {
		args = append(args, "PXAT", decimal(r.expires))
	}
	if r.boundToken != 0 {
		args = append(args, "BOUND", r.boundTo, decimal(r.boundToken))
	}
	if !overwrite {
		args = append(args, "NX")
	}
	return forced(r.version, args...)
}
