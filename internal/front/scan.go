package front

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/command"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/paxos"
	"github.com/regrid/regrid/internal/resp"
)

const (
	defaultScanCount = 10
	// A SCAN ends early, with a cursor, once it has met any of these.
	maxScanCount = 10_000
	maxScanBytes = 1 << 20
	maxScanTime  = 200 * time.Millisecond
	// keyWave bounds a wave of pages that bring keys, where maxWave could bring too many.
	keyWave = 256
)

// scan is one SCAN command.
type scan struct {
	at      position
	endSlot int
	count   int
	pattern []byte
	// noMatch is set if TYPE names anything but strings.
	noMatch bool

	examined, matched int
	keys              []byte // those that matched, encoded
}

func (s *session) scan(args [][]byte) {
	sc, err := parseScan(args)
	if err != nil {
		s.replyError(err.Error())
		return
	}
	server := s.loop.server
	s.replyLater(server.limited(func(ctx context.Context) ([]byte, error) { return sc.run(ctx, server) }))
}

func parseScan(args [][]byte) (*scan, error) {
	cursor, ok := resp.ParseInt(args[0])
	if !ok || cursor < 0 || cursor>>32 >= keyslot.Count {
		return nil, refusal("ERR invalid cursor")
	}
	sc := &scan{at: position{int(cursor >> 32), uint32(cursor)}, endSlot: keyslot.Count, count: defaultScanCount, pattern: []byte("*")}
	for pair := range slices.Chunk(args[1:], 2) {
		if len(pair) < 2 || !sc.setOption(lower(pair[0]), pair[1]) {
			return nil, refusal(errSyntax)
		}
	}
	return sc, nil
}

func (sc *scan) setOption(name string, value []byte) bool {
	n, isNumber := resp.ParseInt(value)
	switch {
	case name == "match" && len(value) <= op.MaxKey:
		sc.pattern = bytes.Clone(value)
	case name == "type":
		sc.noMatch = lower(value) != "string"
	case name == "count" && isNumber && n > 0:
		sc.count = int(min(n, maxScanCount))
	case name == "endslot" && isNumber && n >= 0 && n <= keyslot.Count:
		sc.endSlot = int(n)
	default:
		return false
	}
	return true
}

func (sc *scan) satisfied() bool {
	return sc.at.slot >= sc.endSlot || sc.examined >= sc.count || len(sc.keys) >= maxScanBytes
}

// run asks more slots at once for as long as they turn out to hold few keys, so
// that a sparse keyspace takes few round trips and a dense one wastes few pages.
func (sc *scan) run(ctx context.Context, server *Server) ([]byte, error) {
	start, deadline := sc.at, time.Now().Add(maxScanTime)
	for width := 1; !sc.satisfied() && time.Now().Before(deadline); {
		pages, err := server.fetchPages(ctx, wave(sc.at, width, sc.endSlot), false)
		sc.take(pages)
		if err != nil && sc.at == start {
			return nil, err
		} else if err != nil {
			break // the next call starts at the slot that failed
		}
		// Aim at the keys still wanted, going by the density so far.
		slots := sc.at.slot - start.slot
		width = min(1+slots*(sc.count-sc.examined)/(sc.examined+1), 8*width, keyWave)
	}
	if sc.at.slot >= sc.endSlot {
		sc.at = position{}
	}
	reply := resp.AppendBulkInt(resp.AppendArray(nil, 2), sc.at.cursor())
	return append(resp.AppendArray(reply, sc.matched), sc.keys...), nil
}

// take uses pages for as long as each starts where the last one ended.
func (sc *scan) take(pages []paxos.ScanPage) {
	for _, page := range pages {
		for _, key := range page.Keys {
			if !sc.noMatch && matchGlob(sc.pattern, key) {
				sc.keys = resp.AppendBulk(sc.keys, key)
				sc.matched++
			}
		}
		sc.examined += len(page.Keys)
		if sc.at = sc.at.after(page); page.More || len(sc.keys) >= maxScanBytes {
			return
		}
	}
}

func (s *session) dbSize([][]byte) {
	server := s.loop.server
	s.replyLater(server.limited(func(ctx context.Context) ([]byte, error) {
		var total int64
		err := server.walk(ctx, maxWave, true, func(pages []paxos.ScanPage) error {
			for _, page := range pages {
				total += int64(page.Count)
			}
			return nil
		})
		return resp.AppendInt(nil, total), err
	}))
}

func (s *session) flush(args [][]byte) {
	switch server := s.loop.server; {
	case len(args) > 1 || len(args) == 1 && lower(args[0]) != "sync" && lower(args[0]) != "async":
		s.replyError(errSyntax)
	case !server.config.AllowFlush:
		s.replyError("ERR FLUSHALL and FLUSHDB delete every register in the cluster, so they are off unless the node was started with --enable-flush")
	default:
		s.replyLater(server.limited(server.deleteAll))
	}
}

// deleteAll deletes keys one by one, like any client, so that their versions never repeat.
func (s *Server) deleteAll(ctx context.Context) ([]byte, error) {
	err := s.walk(ctx, keyWave, false, func(pages []paxos.ScanPage) error {
		var keys [][]byte
		for _, page := range pages {
			keys = append(keys, page.Keys...)
		}
		return s.deleteKeys(ctx, keys)
	})
	if err != nil {
		return nil, fmt.Errorf("UNKNOWN the flush stopped part of the way, so repeat it; its last step got: %w", err)
	}
	return resp.AppendSimple(nil, "OK"), nil
}

func (s *Server) deleteKeys(ctx context.Context, keys [][]byte) error {
	del := (&op.Op{Code: op.Delete, Shape: op.Applied}).Append(nil)
	for batch := range slices.Chunk(keys, maxWave) {
		reqs := make([]*paxos.Request, len(batch))
		for i, key := range batch {
			reqs[i] = new(paxos.Request)
			fill(reqs[i], command.Parsed{Key: key, Op: del, Write: true})
		}
		if _, err := s.execute(ctx, reqs); err != nil {
			return err
		}
		for _, req := range reqs {
			if token, _, _ := op.NextToken(req.Reply); token.Kind == op.Error {
				return refusal(token.Text)
			}
		}
	}
	return nil
}
