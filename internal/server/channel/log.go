package channel

import (
	"encoding/binary"
	"sort"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
	"github.com/regrid/regrid/internal/wire"
)

const (
	// A channel lasts for Life from a Listen, which changes nothing within half of RenewAfter of the last. Listeners repeat it after RenewAfter.
	Life, RenewAfter = time.Minute, 15 * time.Second
	// A message is kept for Retention, unless the channel has more than MaxBytes. Old ones go together, once the oldest is trimSlack overdue.
	Retention, trimSlack = 10 * time.Second, time.Second
	MaxBytes             = 16 << 20
	// pageBytes ends a page.
	pageBytes = 256 << 10
)

// What follows an element's number and date. A mark stands for the last message that was dropped, so that no log is empty.
const mark, plain, sharded = 0, 'p', 's'

// Log is a channel's stored messages. Their dates are in Unix milliseconds, and decide only when they are dropped.
type Log struct{ collection.Queue }

type element struct {
	number uint64
	date   int64
	// body is the kind, and then the message.
	body []byte
}

func decode(stored []byte) element {
	r := wire.NewReader(stored)
	return element{r.Uvarint(), r.Varint(), r.Rest()}
}

func (l Log) add(number uint64, date int64, kind byte, message []byte) {
	stored := binary.AppendUvarint(make([]byte, 0, 2*binary.MaxVarintLen64+1+len(message)), number)
	l.Push(append(append(binary.AppendVarint(stored, date), kind), message...))
}

// Begin fills an empty log. The number must be above all that the name has had.
func (l Log) Begin(number uint64, now int64) { l.add(number, now, mark, nil) }

// Last returns the number of the newest message.
func (l Log) Last() uint64 { return decode(l.At(l.Len() - 1)).number }

// Append takes an op.Publish.
func (l Log) Append(o *op.Op, now int64) {
	kind := byte(plain)
	if o.Flags&op.Sharded != 0 {
		kind = sharded
	}
	l.Trim(now)
	for l.add(l.Last()+1, now, kind, o.Value); l.Size() > MaxBytes; {
		l.Drop(max(l.Len()/16, 1))
	}
}

// Trim drops the old messages.
func (l Log) Trim(now int64) {
	olderThan := func(rank int, age time.Duration) bool { return now-decode(l.At(rank)).date > age.Milliseconds() }
	if l.Len() == 1 && l.startsWithMark() || !olderThan(0, Retention+trimSlack) {
		return
	}
	last := l.Last()
	if l.Drop(sort.Search(l.Len(), func(rank int) bool { return !olderThan(rank, Retention) })); l.Len() == 0 {
		l.Begin(last, now)
	}
}

func (l Log) startsWithMark() bool { return decode(l.At(0)).body[0] == mark }

// AppendPage appends the reply that ParsePage reads.
func (l Log) AppendPage(reply []byte, after uint64) []byte {
	last := l.Last()
	first := last + 1 - uint64(l.Len())
	dropped := first - 1
	if l.startsWithMark() {
		dropped++
	}
	var bodies [][]byte
	if size := 0; dropped <= after && after < last {
		l.Walk(int(after+1-first), func(stored []byte) bool {
			if size += len(stored); size > pageBytes && len(bodies) > 0 {
				return false
			}
			bodies = append(bodies, decode(stored).body)
			return true
		})
	}
	reply = op.AppendInt(op.AppendInt(op.AppendArray(reply, 2+len(bodies)), int64(dropped)), int64(last))
	for _, body := range bodies {
		reply = op.AppendText(reply, op.Bulk, body)
	}
	return reply
}
