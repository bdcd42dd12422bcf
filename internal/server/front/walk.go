package front

import (
	"context"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/server/engine"
)

// maxWave bounds the requests that one job has in flight.
const maxWave = 1024

// position is a place in the keyspace. As a SCAN cursor it is slot<<32 | offset.
type position struct {
	slot   int
	offset uint32
}

func (p position) cursor() int64 { return int64(p.slot)<<32 | int64(p.offset) }

// after returns where the page that follows the one at p starts.
func (p position) after(page engine.ScanPage) position {
	if page.More {
		return position{p.slot, page.Next}
	}
	return position{slot: p.slot + 1}
}

// wave returns from, and the starts of the following slots below end, up to width in all.
func wave(from position, width, end int) []position {
	positions := []position{from}
	for slot := from.slot + 1; slot < min(from.slot+width, end); slot++ {
		positions = append(positions, position{slot: slot})
	}
	return positions
}

// execute runs a job's requests at once, and returns how many of the first ones
// succeeded. The backend answers each within a second, so there is no timeout.
func (s *Server) execute(ctx context.Context, reqs []*engine.Request) (succeeded int, err error) {
	if err := ctx.Err(); err != nil {
		return 0, err // the client has gone
	}
	var waited time.Duration
	if since, ok := ctx.Value(waitingSince{}).(time.Duration); ok {
		waited = s.clock(time.Now()) - since
	}
	var pending sync.WaitGroup
	pending.Add(len(reqs))
	for _, req := range reqs {
		req.Context, req.Queued = &pending, waited
	}
	s.backend.Submit(reqs)
	s.poller.Wake()
	pending.Wait()
	for i, req := range reqs {
		if req.Status != engine.OK {
			return i, refusal(failure(req.Status, req.Kind))
		}
	}
	return len(reqs), nil
}

// fetchPages asks for the page at each position. With an error, it still returns
// the pages before the first that failed.
func (s *Server) fetchPages(ctx context.Context, positions []position, detail engine.ScanDetail) ([]engine.ScanPage, error) {
	reqs := make([]*engine.Request, len(positions))
	for i, p := range positions {
		reqs[i] = &engine.Request{Kind: engine.Scan, Slot: uint16(p.slot), Op: engine.AppendScanOp(nil, p.offset, detail)}
	}
	succeeded, failed := s.execute(ctx, reqs)
	pages := make([]engine.ScanPage, 0, succeeded)
	for _, req := range reqs[:succeeded] {
		page, err := engine.ParseScanReply(req.Reply, detail)
		if err != nil {
			return pages, refusal("ERR " + err.Error())
		}
		pages = append(pages, page)
	}
	return pages, failed
}

// walk visits every page of the keyspace, in no order, a wave of them at a time.
func (s *Server) walk(ctx context.Context, width int, detail engine.ScanDetail, visit func([]engine.ScanPage) error) error {
	for todo := wave(position{}, keyslot.Count, keyslot.Count); len(todo) > 0; {
		pages, err := s.fetchPages(ctx, todo[:min(width, len(todo))], detail)
		if err == nil {
			err = visit(pages)
		}
		if err != nil {
			return err
		}
		for i, page := range pages {
			if page.More {
				todo = append(todo, todo[i].after(page))
			}
		}
		todo = todo[len(pages):]
	}
	return nil
}
