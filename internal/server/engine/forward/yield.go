package forward

// Yield passes a slot's owner and requests to the router of another engine of this node, which has
// none for that slot. They are then sent again as after a broken link.
func (r *Router) Yield(slot uint16, to *Router) {
	rt, heir := r.route(slot), to.route(slot)
	heir.slot = slot
	if rt.owner != nil {
		heir.owner, heir.epoch = to.Links.Peer(rt.owner.ID), rt.epoch
	}
	if rt.first == nil {
		return
	}
	r.recall(rt)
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
	rt.first, rt.last, rt.unsent, rt.passed = nil, nil, nil, nil
	to.recall(heir)
}

// PendingBytes returns the size of the requests that are not done.
func (r *Router) PendingBytes() int { return r.pendingBytes }

// Drained reports whether all requests have ended, but for watches.
func (r *Router) Drained() bool {
	for _, rt := range r.waiting {
		for req := rt.first; req != nil; req = req.transit.next {
			if req.Kind != Watch {
				return false
			}
		}
	}
	return true
}
