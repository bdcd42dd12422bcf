package routing

import (
	"slices"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
)

// A client asks for news in the same packet as one of its calls, and the node answers from memory in that of the
// call's reply. So thousands of clients can keep their routes fresh without a system call. See journal/weights.md.

const (
	// newsGap and newsCalls are the least time, and the fewest calls, between a client's questions.
	newsGap, newsCalls = 500 * time.Millisecond, 16
	// Each run of the table adds to both, since the answer may have the whole table.
	gapPerRun, runsPerCall = time.Millisecond, 4
	// NewsAgain is the gap after a node had no news ready. It has by then.
	NewsAgain = newsGap / 10
)

// NewsGap is the time from one question for news to the next.
func (t *Table) NewsGap() time.Duration { return newsGap + time.Duration(len(t.Runs))*gapPerRun }

// NewsCalls is the fewest calls from one such question to the next.
func (t *Table) NewsCalls() int { return newsCalls + len(t.Runs)/runsPerCall }

// Loads is what a cluster is asked to do, in calls a second. It says nothing of owners, and
// so holds through a failover. The zero value is that of a cluster with no hot slot.
type Loads struct {
	// Capacity is the calls that would fill a node.
	Capacity int64
	// Rest is those of all slots that are not hot, together.
	Rest int64
	// Hot is by slot, the busiest first.
	Hot []Rate
	// Extra is by node: how much busier than the others it would be with as many calls. It may be negative.
	Extra []Rate
}

// Rate is the calls a second of a slot, or of one of Table.Nodes.
type Rate struct {
	Of        int
	PerSecond int64
}

// AppendNews appends [table, capacity, rest, [slot, rate ...], [node, extra ...]], given the encoded table or a null.
func AppendNews(b, table []byte, l Loads) []byte {
	b = resp.AppendInt(resp.AppendInt(append(resp.AppendArray(b, 5), table...), l.Capacity), l.Rest)
	for _, rates := range [...][]Rate{l.Hot, l.Extra} {
		b = resp.AppendArray(b, 2*len(rates))
		for _, r := range rates {
			b = resp.AppendInt(resp.AppendInt(b, int64(r.Of)), r.PerSecond)
		}
	}
	return b
}

// ParseNews reverses AppendNews, for a client that quoted the tag of t. It returns t itself if that still holds.
func (t *Table) ParseNews(reply resp.Value) (*Table, Loads, error) {
	if len(reply.Elems) < 5 {
		return nil, Loads{}, errMalformed
	}
	table, err := Parse(reply.Elems[0])
	if err != nil {
		return nil, Loads{}, err
	} else if table == nil {
		table = t
	}
	hot, hotOK := parseRates(reply.Elems[3].Elems, keyslot.Count)
	extra, extraOK := parseRates(reply.Elems[4].Elems, len(table.Nodes))
	if !hotOK || !extraOK || len(table.Runs) == 0 {
		return nil, Loads{}, errMalformed
	}
	return table, Loads{Capacity: reply.Elems[1].Int, Rest: reply.Elems[2].Int, Hot: hot, Extra: extra}, nil
}

func parseRates(fields []resp.Value, limit int) (rates []Rate, ok bool) {
	for pair := range slices.Chunk(fields, 2) {
		if len(pair) < 2 || pair[0].Int < 0 || pair[0].Int >= int64(limit) {
			return nil, false
		}
		rates = append(rates, Rate{int(pair[0].Int), pair[1].Int})
	}
	return rates, true
}
