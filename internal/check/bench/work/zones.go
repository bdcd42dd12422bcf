package work

import (
	"github.com/regrid/regrid/internal/resp"
)

const (
	zoneCount = 5000
	// Each zone changes every five seconds, and all are read fifty times a second.
	zoneWrites, zoneReads = zoneCount / 5, 50
	// maxZonesRead is the most keys that a node takes in one command.
	maxZonesRead = 1 << 14
)

var zonesWorkload = Workload{
	About: "MGET of 5,000 zones, which are being changed", Rate: zoneWrites + zoneReads, Conns: 80, Pipeline: 1,
	Registers: zoneCount, Writes: zoneWrites / float64(zoneWrites+zoneReads),
	streams: func(o Options) []stream {
		return []stream{{share: 1, count: min(o.Registers, maxZonesRead), readWhole: true, groups: []group{{"zones", plain}}}}
	},
}

// wholeRead is a read of all the counters of a stream, in one command.
type wholeRead struct {
	stream  *stream
	keys    []string
	command []byte
}

// aimAtAll turns a read of one counter into one of its whole stream.
func (s *Source) aimAtAll(op *Op, st *stream) {
	if s.whole == nil {
		s.whole = &wholeRead{stream: st}
		var each Op
		for i := range st.count {
			s.name(&each, st, uint64(i))
			s.whole.keys = append(s.whole.keys, string(each.key))
		}
		s.whole.command = resp.AppendCommand(nil, append([]string{"MGET"}, s.whole.keys...)...)
	}
	op.whole = s.whole
}

// beginWhole notes the adds that each counter must show.
func (s *Source) beginWhole(op *Op) {
	s.endBurst()
	op.verb, op.before, op.acked = get, known{}, op.acked[:0]
	for i := range op.whole.keys {
		c := &s.ledger.cells[op.whole.stream.firstCell+i]
		c.lock()
		op.acked = append(op.acked, c.acked)
		c.unlock()
	}
}

// checkWhole judges each value by itself, since the command is not atomic.
func (s *Source) checkWhole(op *Op, reply resp.Value) error {
	if len(reply.Elems) != len(op.acked) {
		return errShape
	}
	for i, value := range reply.Elems {
		c := &s.ledger.cells[op.whole.stream.firstCell+i]
		c.lock()
		issued := c.issued
		c.unlock()
		switch number, ok := resp.ParseInt(value.Bytes); {
		case !ok && (value.Kind != resp.Null || !s.plan.Absent):
			return errShape
		case number < op.acked[i]:
			return errLostAdd
		case number > issued && !s.plan.Shared:
			return errExtraAdd
		}
	}
	return nil
}
