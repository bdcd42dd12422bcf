package execute

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/register"
	"github.com/regrid/regrid/internal/server/table"
	"github.com/regrid/regrid/internal/wire"
)

// ScanPage is some of a slot's keys. A key that is present from the first page
// to the last appears exactly once, whatever happens in between.
type ScanPage struct {
	// Keys are clients' keys, without their space.
	Keys [][]byte
	// Dumps has each key's compact reply to REG.DUMP, or a nil reply if its value is large.
	Dumps [][]byte
	// types has each key's op.Type, unless all are strings, as they are before release.V6.
	types []byte
	Count int
	// Timed is how many of those have a lease or an expiry. It is for a ScanCount, from release.V6 on.
	Timed int
	// Next is the cursor of the next page, if there is More.
	Next uint32
	More bool
}

// Type returns that of the i-th key.
func (p *ScanPage) Type(i int) op.Type {
	if i < len(p.types) {
		return op.Type(p.types[i])
	}
	return op.String
}

// ScanDetail says how much of a ScanPage is filled.
type ScanDetail uint8

// The details.
const (
	ScanKeys ScanDetail = iota
	ScanCount
	ScanDumps
)

// AppendScanOp encodes the operation of a Scan. A slot starts at cursor 0.
func AppendScanOp(dst []byte, cursor uint32, detail ScanDetail) []byte {
	return append(binary.AppendUvarint(dst, uint64(cursor)), byte(detail))
}

// ParseScanReply decodes the reply to a Scan. The keys share its memory.
func ParseScanReply(reply []byte, detail ScanDetail) (ScanPage, error) {
	r := wire.NewReader(reply)
	next := table.Position(r.Uvarint())
	page := ScanPage{Count: int(r.Uint32()), Next: uint32(next), More: next < table.End}
	if detail == ScanCount && r.Len() > 0 {
		page.Timed = int(r.Uint32())
	}
	for r.Len() > 0 && len(page.Keys) < page.Count {
		page.Keys = append(page.Keys, r.Bytes())
		if detail == ScanDumps {
			page.Dumps = append(page.Dumps, r.Bytes())
		}
	}
	page.types = r.Rest()
	return page, r.Err()
}

func (x *Executor) scan(t *tenure, o *forward.Operation) {
	x.sealAll()
	s, request := t.leader.Slot(), wire.NewReader(o.Op)
	cursor, detail := table.Position(request.Uint32()), ScanDetail(request.Byte())
	var keys, types, dump []byte
	var expired [][]byte
	env, seen, count, timed := x.env(t.leader), 0, 0, uint64(0)
	next := s.Registers().Walk(cursor, table.End, func(r table.Record) bool {
		switch key := r.Key(); {
		case key[0] != forward.UserSpace || !r.Live() || !register.HasValue(r.Head()):
		case !register.Present(x.stored(s, key, r), env), x.untilUnbound(s, r, &env) == 0:
			expired = append(expired, bytes.Clone(key))
		default:
			count++
			if register.Timed(r.Head()) {
				timed++
			}
			if detail != ScanCount {
				keys, types = wire.AppendBytes(keys, key[1:]), append(types, byte(register.TypeOf(r.Head())))
			}
			if detail == ScanDumps {
				dump = register.AppendSmallDump(dump[:0], x.stored(s, key, r), env)
				keys = wire.AppendBytes(keys, dump)
			}
		}
		seen++
		return seen < x.Limits.PageRecords && len(keys) < x.Limits.PageBytes
	})
	if detail == ScanCount && timed > 0 && !env.OldExpiries {
		keys = binary.AppendUvarint(keys, timed)
	}
	if len(types) > 0 && op.Type(slices.Max(types)) != op.String {
		keys = append(keys, types...)
	}
	// An end must be chosen before it is seen, or a later owner could serve the key again.
	for _, key := range expired {
		x.openKey(t, key)
	}
	x.sealAll()
	r := x.openRound(t)
	r.replies = append(binary.AppendUvarint(binary.AppendUvarint(r.replies, uint64(next)), uint64(count)), keys...)
	x.rounds.await(r, o.From, len(keys))
}
