package quota

import "github.com/regrid/regrid/internal/server/table/tally"

// Owners see each other's writes only once those have arrived, and shards only between steps. So a node
// counts the growth that it has under way, and keeps that within its share of what a prefix has left.

// Hold is some growth that is under way. The zero value is none. It outlasts changes of the list.
type Hold struct {
	accounts *Accounts
	prefix   tally.Index
	bytes    int64
}

// Hold counts so many bytes for each of a key's prefixes.
func (a *Accounts) Hold(key []byte, bytes int) Hold {
	h := Hold{accounts: a, prefix: a.Find(key)}
	h.Resize(bytes)
	return h
}

// Resize with zero ends a hold.
func (h *Hold) Resize(bytes int) {
	for i := h.prefix; h.accounts != nil && i != tally.None; i = h.accounts.sorted[i].outer {
		h.accounts.sorted[i].total.underWay.Add(int64(bytes) - h.bytes)
	}
	h.bytes = int64(bytes)
}

// Booked reports whether one of a key's prefixes has at least so many bytes under way, and would be at its limit if all owners had as much.
func (l *Ledger) Booked(key []byte, least, owners int) bool {
	for i := l.Find(key); i != tally.None; i = l.sorted[i].outer {
		a := &l.sorted[i]
		held := a.total.underWay.Load()
		if held >= int64(least) && a.ReachedBy(a.total.use().Charged()+l.pending[i].Charged()+held*int64(owners)) {
			return true
		}
	}
	return false
}
