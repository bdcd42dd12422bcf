package tearing

// This file is the transaction register. A transaction's results are first one state of the slot's own
// register, through which owners read. Once that is chosen they go to their keys, and once those are it is dropped.

// entry has a transaction's results. That of a key which it does not write is empty.
type entry = values

// completed reads through some entries. A value's size is its version.
func completed(s slot, entries []entry) (v values) {
	for k := range v {
		v[k] = s[k].value
		for _, e := range entries {
			if v[k].size < e[k].size {
				v[k] = e[k]
			}
		}
	}
	return v
}

// mustWait has the two rules without which the design fails. A new owner writes nothing until its sweep
// is chosen, and a transaction waits until every plain write to its keys is.
func (o *owner) mustWait(op operation) bool {
	if o.design != Register || o.chosen < 0 {
		return o.design == Register && o.mistake != WritesWithTheSweep
	}
	now := o.now()
	safe := completed(o.held[o.chosen], now[manifest].entries.all())
	for k, v := range valuesOf(now) {
		if op.keys.has(k) && op.keys != 1<<k && v != safe[k] && o.mistake != BuildsOnUnchosenWrite {
			return true
		}
	}
	return false
}

func (o *owner) runThroughRegister(op operation, n id) {
	var results entry
	now, at := o.now(), manifest
	for k, v := range valuesOf(now) {
		if op.keys == 1<<k && v == now[k].value && !o.unchosenEntry(k) {
			at = k
		}
		if v.push(n); op.writes.has(k) {
			results[k] = v
		}
	}
	if at == manifest {
		now[at].entries.push(results)
	} else {
		now[at].value = results[at]
	}
	o.propose(at, now[at])
	o.replies |= 1 << o.seq()
}

func (o *owner) unchosenEntry(k int) bool {
	chosen := o.held[max(o.chosen, 0)][manifest]
	return valuesOf(o.now())[k] != completed(o.now(), chosen.entries.all())[k]
}

// drained returns a key's state with the results that are chosen, or the register's without those that are chosen in their keys.
func (o *owner) drained(k int) state {
	s := o.now()[k]
	if o.chosen < 0 {
		return s
	}
	chosen := o.held[o.chosen]
	if k != manifest {
		s.value = completed(o.now(), chosen[manifest].entries.all())[k]
	}
	s.entries.remove(func(e entry) bool { return completed(chosen, []entry{e}) == completed(chosen, nil) })
	return s
}
