package backup

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/op"
)

// A write without an id may be sent twice, and then finds its own register. This file tells those from the ones that the
// cluster already had. It serves only the counts, so a read that gets no answer fails nothing.

// lookPatience bounds the wait for a page of the keys that exist.
const lookPatience = 5 * time.Second

// verdict is the reply to REG.RESTORE.
type verdict struct{ applied, version int64 }

func (w *writer) count(r *register, v verdict) {
	r.lapsed = r.boundToken != 0 && v.applied == 0 && (v.version == 0 || w.options.overwrites())
	if w.done.Add(1); r.lapsed {
		w.lapsed.Add(1)
	} else if v.applied == 0 {
		w.kept.Add(1)
	}
}

// listExisting notes the scope's keys before any is written. A scan costs far less than a look at each.
func (w *writer) listExisting(ctx context.Context) error {
	var mu sync.Mutex
	err := forEach(ctx, scanners, scattered(w.slots), func(ctx context.Context, slots []int) error {
		for cursor := decimal(cursorAt(slots[0])); ; {
			keys, next := w.listPage(ctx, cursor, slots[len(slots)-1]+1)
			mu.Lock()
			for _, key := range keys {
				name, _ := key.(string)
				w.existing.add(name, 0)
			}
			w.options.Progress("listing the keys that exist", w.existing.count, 0)
			mu.Unlock()
			if cursor = next; cursor == "0" {
				return ctx.Err()
			}
		}
	})
	if err == nil {
		_, err = w.existing.sort()
	}
	return err
}

// listPage takes a failure for the end.
func (w *writer) listPage(ctx context.Context, cursor string, endSlot int) (keys []any, next string) {
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	reply, _ := w.client.Query(ctx, "SCAN", cursor, "COUNT", scanPage, "ENDSLOT", strconv.Itoa(endSlot), "PREFIX", w.options.Prefix)
	if !unpack(reply, &next, &keys) {
		return nil, "0"
	}
	return keys, next
}

// countRefused counts a register as kept only if it was there before, or is seen to be another than the import's.
func (w *writer) countRefused(ctx context.Context, refused []*register) {
	if len(refused) == 0 {
		return
	}
	var calls client.Batch
	var doubted []*register
	lookUp := w.existing.finder()
	for _, r := range refused {
		if _, existed, _ := lookUp(r.key); existed {
			w.count(r, verdict{})
			continue
		}
		doubted = append(doubted, r)
		calls.Query("REG.DUMP", r.key)
	}
	dumps, _ := w.client.Run(ctx, &calls)
	for i, r := range doubted {
		if r.differsFrom(dumps[i]) {
			w.count(r, verdict{})
		} else {
			w.count(r, verdict{applied: 1})
		}
	}
}

// differsFrom is false if the key has ended since, or gives no answer. If the user may not read it, the scan has not shown it either.
func (r *register) differsFrom(dump client.Reply) bool {
	if dump.Err != nil {
		return errors.Is(dump.Err, client.ErrDenied) || strings.Contains(dump.Err.Error(), op.NeedsPages.Error())
	}
	held, err := parseDump(r.key, dump.Other)
	switch {
	case err != nil:
		return false
	case held.kind != r.kind:
		return true
	case r.kind == op.String:
		return held.value != r.value
	}
	return bytesOf(held.value) != bytesOf(r.value) // Members come in another order.
}

func bytesOf(text string) (counts [256]int) {
	for i := range len(text) {
		counts[text[i]]++
	}
	return counts
}
