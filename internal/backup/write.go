package backup

import (
	"cmp"
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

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

// lookPatience bounds the look at which keys exist. That serves only the counts, and gets no answer for an overdue key.
const lookPatience = 5 * time.Second

// writer puts registers into a cluster, wherever they come from.
type writer struct {
	client  *client.Client
	options ImportOptions
	// slots are those of the options' scope.
	slots []int
	// allAbsent says that each key has been seen to be absent, which spares the look that tells a kept one from a repeated write.
	allAbsent bool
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
	var fenced, rest []*register
	for i := range registers {
		switch r := &registers[i]; {
		case r.kind != op.String && len(r.value) > op.MaxValue:
			if err := w.writeInPages(ctx, r); err != nil {
				return err
			}
		case r.boundToken != 0:
			rest = append(rest, r)
		default:
			fenced = append(fenced, r)
		}
	}
	rest = append(rest, w.writeFenced(ctx, fenced)...)
	arguments := func(r *register) []string { return r.appendArguments(nil, w.condition(r), w.unusedVersion) }
	return w.receipts.retry(ctx, w.options.Progress, w.withIDs(ctx, rest, arguments, w.count))
}

// condition never lets a lease's line be replaced, since those in it are waiting now.
func (w *writer) condition(r *register) []string {
	if _, isLine := lines.LeaseOf([]byte(r.key)); w.options.overwrites() && !isLine {
		return nil
	}
	return []string{"NX"}
}

// writeFenced returns the registers that need an id after all. Any failure is met again then.
func (w *writer) writeFenced(ctx context.Context, registers []*register) (rest []*register) {
	var calls client.Batch
	for i := 0; i < len(registers) && !w.allAbsent; i++ {
		calls.Query("EXISTS", registers[i].key)
	}
	look, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	existed, _ := w.client.Run(look, &calls)
	var args []string
	for _, r := range registers {
		below := []string{"NX", "BELOW", decimal(w.fence(int(keyslot.Of([]byte(r.key)))))}
		args = r.appendArguments(append(args[:0], r.key), below, w.unusedVersion)
		calls.Query("REG.RESTORE", args...)
	}
	replies, _ := w.client.Run(ctx, &calls)
	for i, r := range registers {
		var v verdict
		if !unpack(replies[i].Other, &v.applied, &v.version) || v.applied == 0 && w.condition(r) == nil {
			rest = append(rest, r)
			continue
		}
		if v.applied == 0 && (w.allAbsent || existed[i].Other == int64(0)) && w.holds(ctx, r) { // It was sent twice, and has found its own register.
			v.applied = 1
		}
		w.count(r, v)
	}
	return rest
}

func (w *writer) holds(ctx context.Context, r *register) bool {
	reply, _ := w.client.Query(ctx, "REG.DUMP", r.key)
	dump, _ := reply.([]any)
	return len(dump) > 1 && (dump[1] == r.value || r.kind != op.String && dump[0] == r.version) // Members come in another order.
}

// verdict is the reply to REG.RESTORE.
type verdict struct{ applied, version int64 }

func (w *writer) count(r *register, v verdict) {
	if w.done.Add(1); r.boundToken != 0 && v.version == 0 {
		w.lapsed.Add(1)
	} else if v.applied == 0 {
		w.kept.Add(1)
	}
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
