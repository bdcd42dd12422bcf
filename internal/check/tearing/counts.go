package tearing

// This file is the rule of package bundle. Each piece says how many there are, and what its owner knew to be
// settled. The slot's own register is only a mark that says the latter, for when no bundle follows.

// settled returns the latest bundle that is known to be chosen.
func (o *owner) settled() (latest id) {
	for _, b := range o.open.all() {
		if o.ends[b.id] <= o.chosen {
			latest = b.id
		}
	}
	return latest
}

// released returns the latest that a state which is there to stay calls settled.
func (o *owner) released() (latest id) {
	if o.chosen < 0 {
		return 0
	}
	for _, b := range o.open.all() {
		if o.ends[b.id] <= o.chosen || o.mistake == UndoGoesByUnchosenManifest {
			latest = max(latest, o.claims[b.id])
		}
	}
	return max(latest, o.held[o.chosen][manifest].settled)
}

func takeOverByCounts(o owner) owner {
	merged := o.now()
	var found, counts [maxOps + 1]uint8
	settled, latest, torn := merged[manifest].settled, id(0), id(maxOps+1)
	for k := range maxKeys {
		for _, u := range merged[k].undos.all() {
			if settled, latest = max(settled, u.settled), max(latest, u.bundle); u.piece {
				found[u.bundle], counts[u.bundle] = found[u.bundle]+1, u.pieces
			}
		}
	}
	for b := latest; b > settled; b-- {
		if found[b] != counts[b] {
			torn = b
		}
	}
	for k, s := range merged[:maxKeys] {
		for s.undos.top().bundle >= torn {
			if s.undos.pop().wrote {
				s.value.pop()
			}
		}
		if s != merged[k] {
			o.propose(k, s)
		}
	}
	for b := id(1); b <= latest; b++ {
		if o.ends[b] = o.seq(); o.mistake == InheritedIsChosenBySweep {
			o.ends[b] = 0
		}
	}
	if latest > 0 {
		o.open.push(bundle{id: latest})
	}
	o.replies = 1 << o.seq()
	return o
}
