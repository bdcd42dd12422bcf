package quota

import (
	"encoding/binary"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/server/table/tally"
)

// Accounts has what each prefix of one list takes on a node. It is safe for concurrent use. Nil has no prefixes.
type Accounts struct {
	// sorted has each prefix after those with which it starts.
	sorted []account
	// starts has the start of each, which decides most comparisons.
	starts []uint64
	// fullAt has for each the other nodes that are at its limit. It may be nil.
	fullAt atomic.Pointer[[][]uint64]
}

type account struct {
	Prefix
	// total outlasts changes of the list.
	total *total
	// outer is the longest other prefix with which this one starts.
	outer tally.Index
	// added says that the records which were there before this list have to be counted for it.
	added bool
}

// total fills a cache line.
type total struct {
	keys, bytes, receiptBytes, reservedBytes, underWay atomic.Int64
	_                                                  [24]byte
}

func (t *total) use() tally.Use {
	return tally.Use{Keys: t.keys.Load(), Bytes: t.bytes.Load(), ReceiptBytes: t.receiptBytes.Load(), ReservedBytes: t.reservedBytes.Load()}
}

// Next returns the accounts for another list, which may be a itself. A prefix that stays keeps its
// total, and so its limit holds throughout, unless the count of its earlier records was unfinished.
func (a *Accounts) Next(list []Prefix, unfinished bool) *Accounts {
	if len(list) == 0 {
		return nil
	}
	list = slices.SortedFunc(slices.Values(list), func(p, q Prefix) int { return strings.Compare(p.Text, q.Text) })
	if a != nil && slices.EqualFunc(a.sorted, list, func(had account, p Prefix) bool { return had.Prefix == p }) {
		return a
	}
	next := new(Accounts)
	for _, p := range list {
		entry := account{Prefix: p, total: new(total), outer: next.longest([]byte(p.Text)), added: true}
		if had := a.named(p.Text); had != nil && (!had.added || !unfinished) {
			entry.total, entry.added = had.total, false
		}
		next.sorted, next.starts = append(next.sorted, entry), append(next.starts, startOf([]byte(p.Text)))
	}
	return next
}

func (a *Accounts) named(text string) *account {
	if a == nil {
		return nil
	}
	if i := a.longest([]byte(text)); i != tally.None && a.sorted[i].Text == text {
		return &a.sorted[i]
	}
	return nil
}

// Find returns a key's longest prefix. A lease's line counts with the lease, since the same user may write both.
func (a *Accounts) Find(key []byte) tally.Index {
	if lease, isLine := lines.LeaseOf(key); isLine {
		key = lease
	}
	return a.longest(key)
}

// longest relies on the order: whatever lies between a key and one of its prefixes starts with that too.
func (a *Accounts) longest(key []byte) tally.Index {
	low, high, start := 0, len(a.starts), startOf(key)
	for low < high {
		if middle := int(uint(low+high) / 2); a.starts[middle] < start || a.starts[middle] == start && a.sorted[middle].Text <= string(key) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	for i := tally.Index(low - 1); i != tally.None; i = a.sorted[i].outer {
		if text := a.sorted[i].Text; len(key) >= len(text) && string(key[:len(text)]) == text {
			return i
		}
	}
	return tally.None
}

// startOf gives the first eight bytes as a number that keeps their order.
func startOf(key []byte) uint64 {
	if len(key) >= 8 {
		return binary.BigEndian.Uint64(key)
	}
	var padded [8]byte
	copy(padded[:], key)
	return binary.BigEndian.Uint64(padded[:])
}

// All yields the prefixes in order, with what each took as the shards ended their last steps.
func (a *Accounts) All(yield func(Prefix, tally.Use) bool) {
	for i := 0; a != nil && i < len(a.sorted); i++ {
		if !yield(a.sorted[i].Prefix, a.sorted[i].total.use()) {
			return
		}
	}
}

// InUse returns what each prefix takes, unless that is nothing.
func (a *Accounts) InUse() map[string]tally.Use {
	uses := map[string]tally.Use{}
	for p, use := range a.All {
		if use.Bytes > 0 {
			uses[p.Text] = use
		}
	}
	return uses
}

// Full returns the prefixes that are at their limits here.
func (a *Accounts) Full() (full []Prefix) {
	for p, use := range a.All {
		if p.ReachedBy(use.Charged()) {
			full = append(full, p)
		}
	}
	return full
}

// SetFullElsewhere takes what Full has returned on other nodes. It ignores limits that have changed since.
func (a *Accounts) SetFullElsewhere(full map[uint64][]Prefix) {
	nodes := make([][]uint64, len(a.sorted))
	for node, list := range full {
		for _, p := range list {
			if i := a.longest([]byte(p.Text)); i != tally.None && a.sorted[i].Prefix == p {
				nodes[i] = append(nodes[i], node)
			}
		}
	}
	a.fullAt.Store(&nodes)
}
