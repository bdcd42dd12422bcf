package execute

// Use is how much an engine holds of the things that are bounded for a whole node.
type Use struct {
	Memory, LiveBytes, ReceiptBytes int64
	// These are in the terms of limit.Limits.
	Pending, PendingBytes, Waiting, WaitingBytes, DeferredBytes, Watches int
}

// Add adds another engine's.
func (u *Use) Add(v *Use) {
	u.Memory, u.LiveBytes, u.ReceiptBytes = u.Memory+v.Memory, u.LiveBytes+v.LiveBytes, u.ReceiptBytes+v.ReceiptBytes
	u.Pending, u.PendingBytes = u.Pending+v.Pending, u.PendingBytes+v.PendingBytes
	u.Waiting, u.WaitingBytes = u.Waiting+v.Waiting, u.WaitingBytes+v.WaitingBytes
	u.DeferredBytes, u.Watches = u.DeferredBytes+v.DeferredBytes, u.Watches+v.Watches
}

// Use returns this engine's.
func (x *Executor) Use() Use {
	t := x.Node.Tables.Usage()
	return Use{
		Memory: t.Used, LiveBytes: t.Bytes, ReceiptBytes: t.ReceiptBytes,
		Pending: x.Router.Pending(), PendingBytes: x.Router.PendingBytes(),
		Waiting: x.rounds.waiting, WaitingBytes: x.rounds.waitingBytes, DeferredBytes: x.backlog.bytes, Watches: x.watches.count,
	}
}
