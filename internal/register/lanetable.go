package register

// laneEntry locates a lane's latest receipt. The zero entry is none.
type laneEntry struct {
	time int64
	pack uint32
}

// laneTable maps lanes to entries. The zero value is empty.
type laneTable struct {
	entries map[uint64]laneEntry
}

func (t *laneTable) get(lane uint64) laneEntry { return t.entries[lane] }

// keepLater keeps the later of e and the lane's entry, and returns the other.
func (t *laneTable) keepLater(lane uint64, e laneEntry) laneEntry {
	held := t.entries[lane]
	if held.time >= e.time {
		return e
	}
	if t.entries == nil {
		t.entries = map[uint64]laneEntry{}
	}
	t.entries[lane] = e
	return held
}

// remove takes out the lane's entry if it is in the given pack.
func (t *laneTable) remove(lane uint64, pack uint32) {
	if t.entries[lane].pack == pack {
		delete(t.entries, lane)
	}
}
