package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
)

const (
	scanners = 8
	// Each scanner takes slotsPerScan slots at a time.
	slotsPerScan = 128
	scanPage     = "2000"
	// readers bounds the large values in flight, and so memory: 256 MiB at worst.
	readers = 256
)

// Export writes every register that exists throughout the call. Each is read
// linearizably, but at its own moment, so the file is not one instant's picture.
func Export(ctx context.Context, c *client.Client, w io.Writer, progress Progress) (Contents, error) {
	e := &exporter{client: c, progress: progress, out: bufio.NewWriterSize(w, 256<<10)}
	header := &line{Format: formatName, FormatVersion: formatVersion, Started: time.Now().UTC().Format(time.RFC3339)}
	if err := e.write(header, nil); err != nil {
		return Contents{}, err
	}
	if err := inParallel(ctx, readers, e.scan, e.exportLarge); err != nil {
		return Contents{}, err
	}
	// The floors come last, to cover the keys that were deleted before the scan came by.
	if err := eachSlot(ctx, readers, 1, e.noteFloor); err != nil {
		return Contents{}, err
	}
	// The median, since one wrong clock must not hold up an import.
	slices.Sort(e.latestIDs[:])
	e.contents.LatestID = e.latestIDs[keyslot.Count/2]
	end := &line{Registers: &e.contents.Registers, HighestVersion: e.contents.HighestVersion, LatestID: e.contents.LatestID}
	if err := e.write(end.sealed(), nil); err != nil {
		return Contents{}, err
	}
	return e.contents, e.out.Flush()
}

type exporter struct {
	client   *client.Client
	progress Progress
	slots    atomic.Int64 // those scanned so far

	mu        sync.Mutex
	out       *bufio.Writer
	contents  Contents
	latestIDs [keyslot.Count]int64
}

// scan writes the registers that come with their keys, and sends the other keys on.
func (e *exporter) scan(ctx context.Context, large func(key string) error) error {
	return eachSlot(ctx, scanners, slotsPerScan, func(ctx context.Context, first int) (err error) {
		for cursor := decimal(int64(first) << 32); ; {
			if cursor, err = e.scanPage(ctx, cursor, first+slotsPerScan, large); err != nil {
				return fmt.Errorf("slots %d-%d: %w", first, first+slotsPerScan-1, err)
			}
			if cursor == "0" {
				e.progress("exporting slots", e.slots.Add(slotsPerScan), keyslot.Count)
				return nil
			}
		}
	})
}

func (e *exporter) scanPage(ctx context.Context, cursor string, endSlot int, large func(key string) error) (next string, err error) {
	reply, err := e.client.Query(ctx, "SCAN", cursor, "COUNT", scanPage, "ENDSLOT", strconv.Itoa(endSlot), "WITH", "DUMPS")
	if failure, ok := errors.AsType[*client.Error](err); ok {
		return "", failure.Cause // its key is only the cursor
	}
	var items []any
	if !unpack(reply, &next, &items) {
		return "", unexpected("SCAN", reply)
	}
	for pair := range slices.Chunk(items, 2) {
		switch key, ok := pair[0].(string); {
		case !ok || len(pair) < 2:
			err = unexpected("SCAN", reply)
		case pair[1] == nil:
			err = large(key)
		default:
			err = e.writeDump(key, pair[1])
		}
		if err != nil {
			return "", err
		}
	}
	return next, nil
}

func (e *exporter) exportLarge(ctx context.Context, key string) error {
	reply, err := e.client.Query(ctx, "REG.DUMP", key)
	if err != nil || reply == nil { // nil: deleted since it was listed
		return err
	}
	return e.writeDump(key, reply)
}

func (e *exporter) noteFloor(ctx context.Context, slot int) error {
	floor, err := floorOf(ctx, e.client, slot)
	e.mu.Lock()
	defer e.mu.Unlock()
	e.contents.HighestVersion = max(e.contents.HighestVersion, floor.version)
	e.latestIDs[slot] = floor.latestID
	return err
}

func (e *exporter) writeDump(key string, dump any) error {
	r := &register{key: key}
	var ttl, deadline int64
	if dump, r.kind = cutType(dump); !r.kind.Valid() || !unpack(dump, &r.version, &r.value, &ttl, &deadline, &r.token) {
		return unexpected("REG.DUMP", dump)
	}
	if r.token != 0 {
		r.ttl = max(ttl, 1)
	} else {
		r.expires = max(deadline, 0)
	}
	l, err := r.line()
	if err != nil {
		return err
	}
	return e.write(l, r)
}

// write adds a line, and counts its register if it has one.
func (e *exporter) write(l *line, r *register) error {
	text, err := json.Marshal(l)
	if err != nil {
		return err
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if r != nil {
		e.contents.add(r)
	}
	_, _ = e.out.Write(text) // an error sticks, and comes back below
	return e.out.WriteByte('\n')
}

// unpack stores the elements of an array reply, if they are of the fields' types.
func unpack(reply any, fields ...any) bool {
	elems, ok := reply.([]any)
	ok = ok && len(elems) == len(fields)
	for i := 0; ok && i < len(fields); i++ {
		switch field := fields[i].(type) {
		case *int64:
			*field, ok = elems[i].(int64)
		case *string:
			*field, ok = elems[i].(string)
		case *[]any:
			*field, ok = elems[i].([]any)
		}
	}
	return ok
}
