package engine

// This file is for a node with several engines, each of which has some of the slots. Package
// shard runs them.

// Use returns how much the engine holds of the things that are bounded for a whole node.
func (n *Node) Use() Use { return n.executor.Use() }

// Share tells the engine how many the node runs, and what the others use. It may use all the room
// that they leave, since one slot can have most of a node's data and work. Background work is
// spread over the slots, so each engine does an equal part of that.
func (n *Node) Share(engines int, others Use) {
	n.engines, n.executor.Others = engines, others
	n.shareMemory()
	l, whole := &n.cfg.Limits, &n.nodeLimits
	l.Pending, l.PendingBytes = whole.Pending-others.Pending, whole.PendingBytes-others.PendingBytes
	l.Waiting, l.WaitingBytes = whole.Waiting-others.Waiting, whole.WaitingBytes-others.WaitingBytes
	l.DeferredBytes, l.Watches = whole.DeferredBytes-others.DeferredBytes, whole.Watches-others.Watches

	part := func(limit int) int { return (limit + engines - 1) / engines }
	l.Campaigns, l.Moves, l.TidyRecords = part(whole.Campaigns), part(whole.Moves), part(whole.TidyRecords)
	l.CatchUps, l.CatchUpBytes = part(whole.CatchUps), part(whole.CatchUpBytes)
}

func (n *Node) shareMemory() {
	m := n.memory
	n.executor.MemoryLimit, n.paxos.MemoryLimit = m.Full, m.Brim-n.executor.Others.Memory
	n.paxos.Table.CacheBytes = m.Cache / int64(n.engines)
}

// Yield passes a slot and its requests to another engine of this node, and returns how many bytes
// that copied. Config.Has must say so already, for both. Both have been advanced, and must be flushed.
func (n *Node) Yield(slot uint16, to *Node) (copied int) {
	if n.cfg.Notes != nil {
		n.heedSign() // The other engine may have done so already, and would not again.
	}
	n.executor.EndBatch() // The slot's memory is freed, so none of its registers may be open.
	n.dispatch()
	s := n.paxos.Slot(slot)
	var owner NodeID
	if s != nil {
		if s.Served() {
			owner = s.Owner().ID
		}
		s.StepDown()
		n.dispatch()
	}
	n.router.Yield(slot, to.router)
	if s == nil {
		return 0
	}
	// The file must have the slot's last records from here, and then its first from there,
	// before this engine's next flush stops asking for the commits that hold it.
	n.disk.Flush()
	records := s.Yield(nil)
	to.adopt(slot, records, owner)
	if permit := s.Permit(); permit != nil {
		to.Allow(*permit) // An operator gives it only once.
	}
	n.dispatch()
	return len(records)
}

func (n *Node) adopt(slot uint16, records []byte, owner NodeID) {
	n.executor.EndBatch() // Loading may compact the table, so no register may be open.
	n.dispatch()
	err := n.disk.Adopt(records)
	if err == nil {
		err = n.paxos.StartSlot(slot, owner)
	}
	if err != nil {
		panic("engine: a slot's own records cannot be loaded: " + err.Error())
	}
	n.dispatch()
	n.disk.Flush()
}
