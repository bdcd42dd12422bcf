package backup

import (
	"context"
	"strings"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/op"
)

// A write without an id may be sent twice, and then finds its own register. This file tells those from the ones that the
// cluster already had. It serves only the counts, so it fails nothing.

// verdict is the reply to REG.RESTORE.
type verdict struct{ applied, version int64 }

func (w *writer) count(r *register, v verdict) {
	if w.done.Add(1); r.boundToken != 0 && v.version == 0 {
		w.lapsed.Add(1)
	} else if v.applied == 0 {
		w.kept.Add(1)
	}
}

// existing returns the registers whose keys are seen to exist, before they are written. Mostly all do, or none.
func (w *writer) existing(ctx context.Context, registers []*register) map[*register]bool {
	if w.allAbsent || len(registers) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, lookPatience)
	defer cancel()
	keys := make([]string, len(registers))
	for i, r := range registers {
		keys[i] = r.key
	}
	count, _ := w.client.Query(ctx, "EXISTS", keys...)
	if count == int64(0) {
		return nil
	}
	var calls client.Batch
	for i := 0; i < len(keys) && count != int64(len(keys)); i++ {
		calls.Query("EXISTS", keys[i])
	}
	each, _ := w.client.Run(ctx, &calls)
	exist := make(map[*register]bool, len(registers))
	for i, r := range registers {
		exist[r] = len(each) == 0 || each[i].Other == int64(1)
	}
	return exist
}

// countRefused counts a register as kept only if it was there before, or is seen to be another than the import's.
func (w *writer) countRefused(ctx context.Context, refused []*register, existed map[*register]bool) {
	var calls client.Batch
	var doubted []*register
	for _, r := range refused {
		if existed[r] {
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

// differsFrom is false if the key has ended since, or cannot be read.
func (r *register) differsFrom(dump client.Reply) bool {
	if dump.Err != nil {
		return strings.Contains(dump.Err.Error(), op.NeedsPages.Error())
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
