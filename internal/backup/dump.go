package backup

import (
	"errors"
	"strings"
	"sync"

	"github.com/regrid/regrid/internal/op"
)

// A collection of over 1 MiB is one line like any other, but is dumped in pages.

// paging has one such collection in memory at a time. Its line takes far more than its pages do.
var paging sync.Mutex

// errChanged is for pages of different states, which no cut gives.
var errChanged = errors.New("it changed while it was read")

// dumper sends REG.DUMP for one key, with more arguments.
type dumper func(args ...string) (any, error)

// dumpWhole gives write the reply to REG.DUMP however large the register is, unless that is absent.
// It fails for a collection of which an import has stored only a part.
func dumpWhole(dump dumper, write func(reply any) error) error {
	reply, err := dump()
	if err != nil && strings.Contains(err.Error(), op.NeedsPages.Error()) {
		paging.Lock()
		defer paging.Unlock()
		reply, err = joinPages(dump)
	}
	if err != nil || reply == nil {
		return err
	}
	return write(reply)
}

func joinPages(dump dumper) (reply any, err error) {
	var whole strings.Builder
	var version any
	for cursor := "0"; ; {
		if reply, err = dump("FROM", cursor); err != nil {
			return nil, err
		} else if reply == nil { // It has gone, or an import has begun to replace it.
			return nil, errChanged
		}
		var next, page string
		var fields []any
		if !unpack(reply, &next, &fields) || len(fields) < 2 || !unpack(fields[1:2], &page) {
			return nil, unexpected("REG.DUMP", reply)
		}
		if cursor == "0" {
			version = fields[0]
		} else if fields[0] != version {
			return nil, errChanged
		}
		if whole.WriteString(page); next == "0" {
			fields[1] = whole.String()
			return fields, nil
		}
		cursor = next
	}
}
