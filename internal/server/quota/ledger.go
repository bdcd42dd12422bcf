package quota

import (
	"cmp"
	"slices"

	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/table/tally"
)

// Ledger gathers one shard's changes to the Accounts, so that the shards meet once a step and not at each write.
type Ledger struct {
	*Accounts
	pending []entry
	touched []tally.Index
}

type entry struct {
	tally.Use
	touched bool
}

// NewLedger returns nil if there are no prefixes.
func NewLedger(a *Accounts) *Ledger {
	if a == nil {
		return nil
	}
	return &Ledger{Accounts: a, pending: make([]entry, len(a.sorted))}
}

// AnyAdded reports whether the records that are held have to be counted.
func (l *Ledger) AnyAdded() bool {
	return slices.ContainsFunc(l.sorted, func(a account) bool { return a.added })
}

// Add counts a use so many times, for a prefix and for those with which it starts.
func (l *Ledger) Add(i tally.Index, scope tally.Scope, use tally.Use, times int64) {
	for ; i != tally.None; i = l.sorted[i].outer {
		if added := l.sorted[i].added; added && scope&tally.Added == 0 || !added && scope&tally.Kept == 0 {
			continue
		}
		e := &l.pending[i]
		if e.Add(use, times); !e.touched {
			e.touched, l.touched = true, append(l.touched, i)
		}
	}
}

// Publish lets the rest of the node see what has been added.
func (l *Ledger) Publish() {
	for _, i := range l.touched {
		if change, t := l.pending[i].Use, l.sorted[i].total; change != (tally.Use{}) {
			t.keys.Add(change.Keys)
			t.bytes.Add(change.Bytes)
			t.receiptBytes.Add(change.ReceiptBytes)
			t.reservedBytes.Add(change.ReservedBytes)
		}
		l.pending[i] = entry{}
	}
	l.touched = l.touched[:0]
}

// Level returns how full the fullest of a key's prefixes is, here or on a node that holds the key too. It is Scarce once receipts
// have taken one a quarter beyond its limit, and never more, so that any key can be deleted. Tight says that they take more than is free.
func (l *Ledger) Level(key []byte, holds func(node uint64) bool) (level ceiling.Level, longestFull string, tight bool) {
	for i := l.Find(key); i != tally.None; i = l.sorted[i].outer {
		a := &l.sorted[i]
		if a.Limit == 0 {
			continue
		}
		use := a.total.use()
		use.Add(l.pending[i].Use, 1)
		tight = tight || a.ReachedBy(use.Charged()+use.ReceiptBytes)
		switch others := l.fullAt.Load(); {
		case min(use.Charged()-a.Limit, use.ReceiptBytes) >= a.Limit/4:
			return ceiling.Scarce, cmp.Or(longestFull, a.Text), true
		case a.ReachedBy(use.Charged()), others != nil && slices.ContainsFunc((*others)[i], holds):
			level, longestFull = ceiling.Full, cmp.Or(longestFull, a.Text)
		}
	}
	return level, longestFull, tight
}
