package keyspace

import (
	"context"
	"math/bits"
	"slices"
	"strings"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/table"
)

// maxWave bounds the requests that one job has in flight.
const maxWave = 1024

// position is a place in the keyspace. As a SCAN cursor it is slot<<32 | offset.
type position struct {
	slot   int
	offset uint32
	// cut, unless zero, is that under which the slot is read.
	cut uint64
}

func (p position) cursor() int64 { return int64(p.slot)<<32 | int64(p.offset) }

// after returns where the page that follows the one at p starts.
func (p position) after(page engine.ScanPage) position {
	if page.More {
		return position{p.slot, page.Next, p.cut}
	}
	return position{slot: p.slot + 1}
}

func offsetOf(key []byte) table.Position {
	return table.PositionOf(append([]byte{engine.UserSpace}, key...))
}

// runsAhead reports whether a page has keys from beyond its end, so that it cannot be parted.
func runsAhead(page engine.ScanPage) bool {
	return page.More && offsetOf(page.Keys[0]) >= table.Position(page.Next)
}

// moveBetween moves to the start of the second part of a page, and reports false if no cursor parts the two.
func (p *position) moveBetween(taken, left [][]byte) bool {
	next := offsetOf(left[0])
	before := func(key []byte) bool { return offsetOf(key) < next }
	if slices.ContainsFunc(left, before) || slices.ContainsFunc(taken, func(key []byte) bool { return !before(key) }) {
		return false
	}
	p.offset = uint32(next)
	return true
}

// wave returns from, and the starts of the following slots below end, up to width in all.
func wave(from position, width, end int) []position {
	positions := []position{from}
	for slot := from.slot + 1; slot < min(from.slot+width, end); slot++ {
		positions = append(positions, position{slot: slot})
	}
	return positions
}

// fetchPages asks for the page at each position. With an error, it still returns
// the pages before the first that failed. With a pattern, owners may leave out keys that do not match.
func (k *Keyspace) fetchPages(ctx context.Context, positions []position, detail engine.ScanDetail, pattern []byte) ([]engine.ScanPage, error) {
	if pattern != nil {
		pattern = append([]byte{engine.PrefixSpace}, pattern...)
	}
	reqs := make([]*engine.Request, len(positions))
	for i, p := range positions {
		reqs[i] = &engine.Request{Kind: engine.Scan, Slot: uint16(p.slot), Key: pattern, Op: engine.AppendScanCut(engine.AppendScanOp(nil, p.offset, detail), p.cut)}
	}
	succeeded, failed := k.Execute(ctx, reqs)
	pages := make([]engine.ScanPage, 0, succeeded)
	for _, req := range reqs[:succeeded] {
		page, err := engine.ParseScanReply(req.Reply, detail)
		if err != nil {
			return pages, builtin.Refusal("ERR " + strings.TrimPrefix(err.Error(), "ERR "))
		}
		pages = append(pages, page)
	}
	return pages, failed
}

// scatteredSlots returns the start of each slot. An owner has long ranges, so runs of neighbours are kept apart.
func scatteredSlots() []position {
	const runs, each = 256, keyslot.Count / 256
	starts := make([]position, 0, keyslot.Count)
	for run := range runs {
		first := int(bits.Reverse8(uint8(run))) * each
		starts = append(starts, wave(position{slot: first}, each, keyslot.Count)...)
	}
	return starts
}

// walk visits every page of the keyspace, in no order, a wave of them at a time. A wave is wider than keyWave only if
// each slot in the last has had a single page, since an owner must get through its part within the requests' time.
func (k *Keyspace) walk(ctx context.Context, widest int, detail engine.ScanDetail, visit func([]position, []engine.ScanPage) error) error {
	for todo, width := scatteredSlots(), keyWave; len(todo) > 0; {
		pages, err := k.fetchPages(ctx, todo[:min(width, len(todo))], detail, nil)
		if err == nil {
			err = visit(todo[:len(pages)], pages)
		}
		if err != nil {
			return err
		}
		width = widest
		for i, page := range pages {
			if page.More {
				todo = append(todo, todo[i].after(page))
			}
			if page.More || todo[i].offset > 0 {
				width = keyWave
			}
		}
		todo = todo[len(pages):]
	}
	return nil
}
