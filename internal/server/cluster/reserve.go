package cluster

// Earlier releases count every disk that was once trusted, also one that is in doubt or that its copy has replaced.
// But they plan nothing for a slot that some node serves. So a node says that it serves each slot in which it may count,
// and lists those apart, where only this release looks. A rescue that could count its disk is then an upgraded node's.

// reserve prepares an account for a node of any release.
func (in *inspection) reserve() {
	for i := range in.Holdings {
		if h := &in.Holdings[i]; h.OnceTrusted && !h.Serving {
			h.Serving = true
			in.Reserved.Add(h.Slot)
		}
	}
}

// unreserve undoes that.
func (in *inspection) unreserve() {
	for i := range in.Holdings {
		if h := &in.Holdings[i]; in.Reserved.Has(h.Slot) {
			h.Serving = false
		}
	}
}
