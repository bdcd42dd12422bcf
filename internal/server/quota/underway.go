package quota

import "github.com/regrid/regrid/internal/server/table/tally"

// Owners see each other's writes only once those have arrived, and shards only between steps. So a node
// counts the growth that it has under way, and keeps that within its share of what a prefix has left.

// Hold is some growth that is under way. It outlasts changes of the list.
type Hold struct {
	accounts *Accounts
	prefix   tally.Index
	bytes    int64
}

// Hold counts so many bytes for a prefix and those around it. It also reports whether one of them was booked: it had at least so many
// under way, and would be at its limit if all owners had as much. That is one step, so of two shards only the first finds room.
func (l *Ledger) Hold(prefix tally.Index, bytes, least, owners int) (_ Hold, booked bool) {
	for i := prefix; i != tally.None; i = l.sorted[i].outer {
		a := &l.sorted[i]
		before := a.total.underWay.Add(int64(bytes)) - int64(bytes)
		if before >= int64(least) && a.ReachedBy(a.total.use().Charged()+l.pending[i].Charged()+before*int64(owners)) {
			booked = true
		}
	}
	return Hold{l.Accounts, prefix, int64(bytes)}, booked
}

// IsOf reports whether it was taken for a prefix of the present list.
func (h *Hold) IsOf(prefix tally.Index) bool { return h.prefix == prefix }

// Resize with zero ends a hold.
func (h *Hold) Resize(bytes int) {
	for i := h.prefix; i != tally.None; i = h.accounts.sorted[i].outer {
		h.accounts.sorted[i].total.underWay.Add(int64(bytes) - h.bytes)
	}
	h.bytes = int64(bytes)
}
