package backup

import (
	"context"
	"errors"
	"slices"
	"strconv"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
)

// This file reads the pages of a scan, and the dumps in them.

const scanPage = "2000"

// page is a reply to SCAN. Next is zero at the end.
type page struct {
	entries []entry
	next    int64
}

// nextSlot is the first that the scan has not entered.
func (p page) nextSlot() int { return int((p.next + cursorAt(1) - 1) >> 32) }

// entry has only its key if it lacks its dump, as it does if its value is large.
type entry struct {
	register
	lacksDump bool
}

func (e *entry) slot() int { return int(keyslot.Of([]byte(e.key))) }

func cursorAt(slot int) int64 { return int64(slot) << 32 }

func (s *sight) readPage(ctx context.Context, c Querier, cursor int64, endSlot int, options ...string) (page, error) {
	args := append([]string{decimal(cursor), "COUNT", scanPage, "ENDSLOT", strconv.Itoa(endSlot), "WITH", "DUMPS"}, options...)
	reply, err := s.scan(ctx, c, args)
	if errors.Is(err, errSyntax) {
		return page{}, errOldCluster
	} else if failure, ok := errors.AsType[*client.Error](err); ok {
		return page{}, failure.Cause // its key is only the cursor
	} else if err != nil {
		return page{}, err
	}
	return parsePage(reply)
}

func parsePage(reply any) (p page, err error) {
	var next, packed string
	var items []any
	if !unpack(reply, &next, &items, &packed) && !unpack(reply, &next, &items) || len(items)%2 != 0 {
		return p, unexpected("SCAN", reply)
	}
	if p.entries, err = parsePacked([]byte(packed)); err != nil {
		return p, err
	}
	for pair := range slices.Chunk(items, 2) {
		key, ok := pair[0].(string)
		if !ok {
			return p, unexpected("SCAN", reply)
		}
		listed := entry{register{key: key}, pair[1] == nil}
		if !listed.lacksDump {
			if listed.register, err = parseDump(key, pair[1]); err != nil {
				return p, err
			}
		}
		p.entries = append(p.entries, listed)
	}
	p.next, err = strconv.ParseInt(next, 10, 64)
	return p, err
}

func parsePacked(packed []byte) (entries []entry, _ error) {
	const usualBytes = 32
	entries = make([]entry, 0, min(len(packed)/usualBytes, 4096))
	for len(packed) > 0 {
		d, rest, ok := op.NextPacked(packed)
		if !ok {
			return nil, unexpected("SCAN", packed)
		}
		r := register{key: string(d.Key), value: string(d.Value), version: d.Version, token: d.Token}
		r.setEnd(d.MillisLeft, d.Deadline)
		entries, packed = append(entries, entry{register: r}), rest
	}
	return entries, nil
}

// parseDump takes a reply to REG.DUMP.
func parseDump(key string, dump any) (r register, _ error) {
	var left, deadline int64
	if dump, r.kind = cutType(r.cutBinding(dump)); !r.kind.Valid() || !unpack(dump, &r.version, &r.value, &left, &deadline, &r.token) {
		return r, unexpected("REG.DUMP", dump)
	}
	r.key = key
	r.setEnd(left, deadline)
	return r, nil
}

// setEnd takes a dump's milliseconds, which are -1 if there is no end.
func (r *register) setEnd(left, deadline int64) {
	if r.token != 0 {
		r.ttl = max(left, 1)
	} else {
		r.expires = max(deadline, 0)
	}
}
