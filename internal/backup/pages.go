package backup

import (
	"context"
	"strings"
	"sync"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
)

// A collection of over 1 MiB is one line like any other, but is dumped and restored in pages.

// paging has one such collection in memory at a time.
var paging sync.Mutex

// dumpWhole returns the reply to REG.DUMP however large the register is, given a function that sends that with more arguments.
func dumpWhole(dump func(args ...string) (any, error)) (any, error) {
	reply, err := dump()
	if err == nil || !strings.Contains(err.Error(), op.NeedsPages.Error()) && !strings.Contains(err.Error(), op.BeingRestored.Error()) {
		return reply, err
	}
	paging.Lock()
	defer paging.Unlock()
	var whole strings.Builder
	var kind op.Type
	for cursor := "0"; ; {
		if reply, err = dump("FROM", cursor); err != nil || reply == nil {
			return nil, err
		}
		var next, page string
		var fields []any
		if !unpack(reply, &next, &fields) || len(fields) < 2 || !unpack(fields[1:2], &page) {
			return nil, unexpected("REG.DUMP", reply)
		}
		if _, now := cutType(fields); cursor == "0" {
			kind = now
		} else if now != kind { // It has been replaced, so no member was there throughout.
			return nil, nil
		}
		if whole.WriteString(page); next == "0" {
			fields[1] = whole.String()
			return fields, nil
		}
		cursor = next
	}
}

// writeInPages is write for such a collection. The cluster takes one that lacks pages for absent, so another import starts it afresh.
func (im *importer) writeInPages(ctx context.Context, r *register) (applied int64, err error) {
	left := len(r.value)
	for before, members := range collection.Pages(r.kind, []byte(r.value)) {
		page, end := *r, "LAST"
		if page.value, left = string(members), left-len(members); left > 0 {
			page.version, page.expires, end = 1, 0, "MORE"
		}
		if applied, err = im.restoreWithID(ctx, r, page.arguments(im.options.Overwrite, "PAGE", decimal(int64(before)), end)); applied == 0 {
			break
		}
	}
	return applied, err
}
