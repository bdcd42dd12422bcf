package backup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/op"
)

// An attempt to write that was held up must not undo what is written after the import. An id sees to
// that, but makes a small register nearly twice as large for the retry window, and an eighth larger for good.
// So where it can, the import goes without, and has its last step shut such attempts out: they apply only BELOW a floor.

// writers is how many batches are under way at a time.
const writers = 16

// writer puts registers into a cluster, wherever they come from.
type writer struct {
	client  *client.Client
	options ImportOptions
	// slots are those of the options' scope.
	slots []int
	// existing has the keys that were there before. A copy from Redis leaves it empty: it overwrites those, or does not write them.
	existing keySet
	// fence returns a version that a slot's floor will have reached when the import ends.
	fence func(slot int) int64
	// unusedVersion, unless zero, is for keys that cannot have their own. The next one may have been given out after the export.
	unusedVersion               int64
	receipts                    receiptWait
	done, kept, lapsed, deleted atomic.Int64
	// readsEveryKey is set once a node has shown that the user may.
	readsEveryKey atomic.Bool
	// paging, by slot, keeps a key that a Redis lists twice from displacing its own pages.
	paging [keyslot.Count]sync.Mutex
	// gathering is shared by the collections whose pages the cluster holds. Once one has found no room, it is cramped, and they take turns.
	gathering sync.RWMutex
	cramped   atomic.Bool
}

func newWriter(c *client.Client, options ImportOptions) *writer {
	return &writer{client: c, options: options, slots: options.slots()}
}

// survey returns the cluster's time. It fails for a cluster from before protocol 7, which cannot restore safely.
func (w *writer) survey(ctx context.Context) (now int64, _ error) {
	if len(w.slots) == 0 {
		return 0, errors.New("the prefix's hash tag is in none of the --slots")
	}
	first, err := floorOf(ctx, w.client, w.slots[0])
	if err != nil {
		return 0, err
	}
	w.receipts.window = first.window()
	_, err = w.client.Query(ctx, "REG.RESTORE", slotKeys()[w.slots[0]], "1", "", "NX", "BELOW", "0") // This never applies.
	if refusal, _ := errors.AsType[client.ServerError](err); refusal == errSyntax || strings.Contains(string(refusal), "upgrade finish") {
		return 0, errOldCluster
	} else if err != nil {
		return 0, err
	}
	return w.now(ctx)
}

// write restores registers, and counts them.
func (w *writer) write(ctx context.Context, registers []register) error {
	var fenced, bound []*register
	for i := range registers {
		switch r := &registers[i]; {
		case r.kind != op.String && len(r.value) > op.MaxValue:
			if err := w.writeInPages(ctx, r); err != nil {
				return err
			}
		case r.boundToken != 0:
			bound = append(bound, r)
		default:
			fenced = append(fenced, r)
		}
	}
	for some := range slices.Chunk(fenced, batchRegisters) {
		if err := w.writeFenced(ctx, some); err != nil {
			return err
		}
	}
	return w.writeWithIDs(ctx, bound, w.count)
}

// condition never lets a lease's line be replaced, since those in it are waiting now.
func (w *writer) condition(r *register) []string {
	if _, isLine := lines.LeaseOf([]byte(r.key)); w.options.overwrites() && !isLine {
		return nil
	}
	return []string{"NX"}
}

// writeFenced tries the cheapest way first, and leaves to the next way what that does not settle. So any failure is met again.
func (w *writer) writeFenced(ctx context.Context, registers []*register) error {
	var refused []*register
	var applied int64
	note := func(r *register, v verdict) {
		if v.applied == 0 {
			refused = append(refused, r)
		} else {
			applied++
		}
	}
	rest := w.writeSingly(ctx, w.writeTogether(ctx, registers, note), note)
	var kept []*register
	for _, r := range refused {
		if w.condition(r) == nil {
			rest = append(rest, r)
		} else {
			kept = append(kept, r)
		}
	}
	refused = kept
	err := w.writeWithIDs(ctx, rest, note)
	w.done.Add(applied)
	w.countRefused(ctx, refused)
	return err
}

// goesTogether reports whether REG.MRESTORE takes a register.
func (w *writer) goesTogether(r *register) bool {
	const mostBytes = 2 << 10
	isString := r.kind == op.String && r.token == 0
	return isString && len(r.key)+len(r.value) <= mostBytes && max(r.version, w.unusedVersion) <= op.MaxRestoredVersion
}

// writeTogether returns the registers that it has no verdict on. A node of release 7 gives none.
func (w *writer) writeTogether(ctx context.Context, registers []*register, note func(*register, verdict)) (rest []*register) {
	together := make([]*register, 0, len(registers))
	for _, r := range registers {
		if w.goesTogether(r) {
			together = append(together, r)
		} else {
			rest = append(rest, r)
		}
	}
	if len(together) < 2 {
		return registers
	}
	var version, floor lastDecimal
	args, otherwise := make([]string, 0, 6*len(together)), decimal(w.unusedVersion)
	for _, r := range together {
		args = append(args, r.key, version.of(r.version), r.value, decimal(r.expires), floor.of(w.fenceOf(r)), otherwise)
	}
	reply, _ := w.client.Query(ctx, "REG.MRESTORE", args...)
	replies, _ := reply.([]any)
	if len(replies) != len(together) {
		return registers
	}
	for i, r := range together {
		if applied, ok := replies[i].(int64); ok {
			note(r, verdict{applied: applied})
		} else {
			rest = append(rest, r)
		}
	}
	return rest
}

func (w *writer) fenceOf(r *register) int64 { return w.fence(int(keyslot.Of([]byte(r.key)))) }

// writeSingly is writeTogether with a call for each.
func (w *writer) writeSingly(ctx context.Context, registers []*register, note func(*register, verdict)) (rest []*register) {
	var calls client.Batch
	var args []string
	for _, r := range registers {
		args = r.appendArguments(append(args[:0], r.key), []string{"NX", "BELOW", decimal(w.fenceOf(r))}, w.unusedVersion)
		calls.Query("REG.RESTORE", args...)
	}
	replies, _ := w.client.Run(ctx, &calls)
	for i, r := range registers {
		if v := (verdict{}); unpack(replies[i].Other, &v.applied, &v.version) {
			note(r, v)
		} else {
			rest = append(rest, r)
		}
	}
	return rest
}

func (w *writer) writeWithIDs(ctx context.Context, registers []*register, note func(*register, verdict)) error {
	arguments := func(r *register) []string { return r.appendArguments(nil, w.condition(r), w.unusedVersion) }
	return w.receipts.retry(ctx, w.options.Progress, w.withIDs(ctx, registers, arguments, note))
}

// withIDs returns a function that writes those of the registers that have found no room yet.
func (w *writer) withIDs(ctx context.Context, registers []*register, arguments func(*register) []string, note func(*register, verdict)) func() (int, error) {
	return func() (written int, full error) {
		var calls client.Batch
		for _, r := range registers {
			calls.Exec("REG.RESTORE", r.key, arguments(r))
		}
		replies, _ := w.client.Run(ctx, &calls)
		var refused []*register
		for i, reply := range replies {
			var v verdict
			switch {
			case outOfMemory(reply.Err):
				refused, full = append(refused, registers[i]), reply.Err
			case !unpack(reply.Other, &v.applied, &v.version):
				return 0, cmp.Or(reply.Err, unexpected("REG.RESTORE", reply.Other))
			default:
				note(registers[i], v)
			}
		}
		registers = refused
		return len(replies) - len(refused), full
	}
}

func (r *register) appendArguments(args, condition []string, unusedVersion int64, page ...string) []string {
	args = append(args, decimal(r.version), r.value)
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
	args = append(args, condition...)
	if unusedVersion != 0 {
		args = append(args, "ELSE", decimal(unusedVersion))
	}
	return forced(max(r.version, unusedVersion), args...)
}

// forced ends the arguments with the word that the version needs, if any.
func forced(version int64, args ...string) []string {
	switch {
	case version > op.MaxForcedVersion:
		return append(args, "IMPORT")
	case version > op.MaxRestoredVersion:
		return append(args, "FORCE")
	}
	return args
}

func decimal(n int64) string { return strconv.FormatInt(n, 10) }

// lastDecimal spells a number anew only if it is not the one before.
type lastDecimal struct {
	number int64
	text   string
}

func (d *lastDecimal) of(n int64) string {
	if n != d.number || d.text == "" {
		d.number, d.text = n, decimal(n)
	}
	return d.text
}
