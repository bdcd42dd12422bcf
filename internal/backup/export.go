package backup

import (
	"bufio"
	"context"
	"io"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
)

const (
	scanners = 16
	scanPage = "1000"
	// readers bounds the values in flight, and so memory: 256 MiB at worst.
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
	if err := inParallel(ctx, readers, e.listKeys, e.export); err != nil {
		return Contents{}, err
	}
	if err := e.write(&line{Registers: &e.contents.Registers, HighestVersion: e.contents.HighestVersion}, nil); err != nil {
		return Contents{}, err
	}
	return e.contents, e.out.Flush()
}

type exporter struct {
	client   *client.Client
	progress Progress
	slots    atomic.Int64 // those listed so far

	mu       sync.Mutex
	out      *bufio.Writer
	contents Contents
}

func (e *exporter) listKeys(ctx context.Context, send func(string) error) error {
	return eachSlot(ctx, scanners, func(ctx context.Context, slot int) error {
		if err := e.listSlot(ctx, slot, send); err != nil {
			return err
		}
		floor, err := floorOf(ctx, e.client, slot)
		e.mu.Lock()
		e.contents.HighestVersion = max(e.contents.HighestVersion, floor)
		e.mu.Unlock()
		e.progress("exporting slots", e.slots.Add(1), keyslot.Count)
		return err
	})
}

// listSlot sends each key once, though SCAN may repeat some.
func (e *exporter) listSlot(ctx context.Context, slot int, send func(string) error) error {
	seen := make(map[string]bool)
	cursor := strconv.FormatInt(int64(slot)<<32, 10)
	for {
		reply, err := e.client.Query(ctx, "SCAN", cursor, "COUNT", scanPage, "ENDSLOT", strconv.Itoa(slot+1))
		if err != nil {
			return err
		}
		var keys []any
		if !unpack(reply, &cursor, &keys) {
			return unexpected("SCAN", reply)
		}
		for _, item := range keys {
			if key, ok := item.(string); ok && !seen[key] {
				seen[key] = true
				if err := send(key); err != nil {
					return err
				}
			}
		}
		if cursor == "0" {
			return nil
		}
	}
}

func (e *exporter) export(ctx context.Context, key string) error {
	reply, err := e.client.Query(ctx, "REG.DUMP", key)
	if err != nil || reply == nil { // nil: deleted since it was listed
		return err
	}
	r := &register{key: key}
	var ttl, deadline int64
	if !unpack(reply, &r.version, &r.value, &ttl, &deadline, &r.token) {
		return unexpected("REG.DUMP", reply)
	}
	if r.token != 0 {
		r.ttl = max(ttl, 1)
	} else {
		r.expires = max(deadline, 0)
	}
	return e.write(r.line(), r)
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
