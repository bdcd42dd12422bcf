package register

// unused is the widest stretch of time under the horizon in which no dropped receipt had its id.
type unused struct{ after, before int64 }

func (g unused) has(idTime int64) bool { return g.after < idTime && idTime < g.before }

// cover raises the horizon over some receipts that are dropped.
func (b *receipts) cover(first, last int64) {
	if first < b.gap.before && first-b.gap.after > b.gap.before-last {
		b.gap.before = first
	} else if first < b.gap.before {
		b.gap.after = min(max(b.gap.after, last), b.gap.before)
	}
	// The time before a register's first id is the widest of all, but the least use once it has had others.
	if wider := first-b.horizon > b.gap.before-b.gap.after || b.gap.after == 0 && first-b.horizon > 4*b.env.Window.Microseconds(); wider && !b.env.BeforeV7 {
		b.gap = unused{b.horizon, first}
	}
	b.horizon = max(b.horizon, last)
}
