package forward

// Yield passes a slot's requests to the router of another engine of this node, which has
// none for that slot. They are then sent again as after a failover.
func (r *Router) Yield(slot uint16, to *Router) {
	rt, heir := r.route(slot), to.route(slot)
	if rt.first == nil {
		return
	}
	r.recall(rt)
	heir.slot = slot
	for next := rt.first; next != nil; {
		req := next
		next, req.transit.next = req.transit.next, nil
		r.pending--
		r.pendingBytes -= len(req.Op)
		if req.lent() { // It must keep its id.
			req.transit.lane.Number += r.FirstLane - to.FirstLane
		}
		to.enqueue(heir, req)
	}
	rt.first, rt.last, rt.unsent = nil, nil, nil
	to.recall(heir)
}

// PendingBytes returns the size of the requests that are not done.
func (r *Router) PendingBytes() int { return r.pendingBytes }
