package execute

// Use is how much a shard holds of the things that are bounded for a whole node.
type Use struct {
	Memory, LiveBytes, ReceiptBytes, InlineBytes, CutBytes, SpareBytes int64
	// These are in the terms of limit.Limits.
	Pending, PendingBytes, Waiting, WaitingBytes, DeferredBytes, Watches int
	// Fetchers is paxos.Node.Fetchers.
	Fetchers int
	// These are bounded by nothing, but set the pace of moves.
	Operations, Forwards uint64
	OwnedSlots           int
}

// Add adds another shard's, so many times.
func (u *Use) Add(v *Use, times int) {
	u.Memory += int64(times) * v.Memory
	u.LiveBytes += int64(times) * v.LiveBytes
	u.ReceiptBytes += int64(times) * v.ReceiptBytes
	u.InlineBytes += int64(times) * v.InlineBytes
	u.CutBytes += int64(times) * v.CutBytes
	u.SpareBytes += int64(times) * v.SpareBytes
	u.Pending, u.PendingBytes = u.Pending+times*v.Pending, u.PendingBytes+times*v.PendingBytes
	u.Waiting, u.WaitingBytes = u.Waiting+times*v.Waiting, u.WaitingBytes+times*v.WaitingBytes
	u.DeferredBytes, u.Watches = u.DeferredBytes+times*v.DeferredBytes, u.Watches+times*v.Watches
	u.Fetchers, u.Forwards = u.Fetchers+times*v.Fetchers, u.Forwards+uint64(times)*v.Forwards
	u.Operations, u.OwnedSlots = u.Operations+uint64(times)*v.Operations, u.OwnedSlots+times*v.OwnedSlots
}

// Use returns this shard's.
func (x *Executor) Use() Use {
	t := x.Node.Table.Usage()
	return Use{
		Memory: t.Used, LiveBytes: t.Bytes, ReceiptBytes: t.ReceiptBytes, InlineBytes: x.Node.Table.InlineBytes, CutBytes: x.scans.CutBytes(),
		SpareBytes: x.Node.Table.SpareBytes(), Pending: x.Router.Pending(), PendingBytes: x.Router.PendingBytes(),
		Waiting: x.rounds.waiting, WaitingBytes: x.rounds.waitingBytes, DeferredBytes: x.backlog.bytes, Watches: x.watches.Count(),
		Fetchers: x.Node.Fetchers(), Operations: x.Stats.Operations, Forwards: x.Router.Forwards, OwnedSlots: x.Node.Stats.OwnedSlots,
	}
}
