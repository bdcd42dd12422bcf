package table

// Group is several tables that one thread uses as one. Each can later go to a thread of its own,
// with no record copied.
type Group []*Table

// Usage is what some tables hold, in the terms of Table and Memory.
type Usage struct{ Records, Timed, Bytes, Receipts, ReceiptBytes, Used int64 }

// Usage adds the tables up.
func (g Group) Usage() (sum Usage) {
	for _, t := range g {
		sum.Records += t.Records
		sum.Bytes += t.Bytes
		sum.Timed += t.Timed
		sum.Receipts += t.Receipts
		sum.ReceiptBytes += t.ReceiptBytes
		sum.Used += t.arena.Used() + t.onHeap
	}
	return sum
}

// Memory returns what the tables take now.
func (g Group) Memory() (sum Memory) {
	for _, t := range g {
		m := t.Memory()
		sum = Memory{sum.Used + m.Used, sum.Held + m.Held, sum.Mapped + m.Mapped}
	}
	return sum
}

// Compact is Table.Compact for the first table that needs it.
func (g Group) Compact() (more bool) {
	for _, t := range g {
		if t.Compact() {
			return true
		}
	}
	return false
}
