package register

// laneTable maps lanes to the numbers of packs, in 12 bytes a slot and with no
// pointers for the garbage collector to follow. It is split into shards, so that
// growing never moves millions of entries at once. The zero value is empty.
type laneTable struct {
	shards [1 << shardBits]laneShard
}

const shardBits = 5

// laneShard is an open-addressed table with linear probing.
type laneShard struct {
	slots []laneSlot
	used  int
}

// laneSlot holds a spread lane in halves, which spares it padding. The zero slot
// is free.
type laneSlot struct{ high, low, pack uint32 }

func (s laneSlot) free() bool { return s.high|s.low == 0 }

// locate returns the lane's shard and its slot's key. Only lane 0 spreads to
// zero, and it gets a key of the last shard's, which no lane in its own has.
func (t *laneTable) locate(lane uint64) (*laneShard, laneSlot) {
	h := spread(lane)
	key := laneSlot{high: uint32(h >> 32), low: uint32(h)}
	if h == 0 {
		key.high = ^key.high
	}
	return &t.shards[h>>(64-shardBits)], key
}

func (s *laneShard) home(key laneSlot) int {
	return int(uint64(key.high<<shardBits) * uint64(len(s.slots)) >> 32)
}

func (s *laneShard) next(i int) int { return (i + 1) & (len(s.slots) - 1) }

// probe returns where the key is, or would go.
func (s *laneShard) probe(key laneSlot) int {
	i := s.home(key)
	for !s.slots[i].free() && (s.slots[i].high != key.high || s.slots[i].low != key.low) {
		i = s.next(i)
	}
	return i
}

func (t *laneTable) get(lane uint64) (pack uint32, ok bool) {
	s, key := t.locate(lane)
	if s.used == 0 {
		return 0, false
	}
	slot := s.slots[s.probe(key)]
	return slot.pack, !slot.free()
}

// swap sets a lane's pack, and returns the one that it had.
func (t *laneTable) swap(lane uint64, pack uint32) (earlier uint32, ok bool) {
	s, key := t.locate(lane)
	if 3*s.used >= 2*len(s.slots) {
		s.grow()
	}
	slot := &s.slots[s.probe(key)]
	if earlier, ok = slot.pack, !slot.free(); !ok {
		s.used++
	}
	*slot = laneSlot{key.high, key.low, pack}
	return earlier, ok
}

func (s *laneShard) grow() {
	old := s.slots
	s.slots = make([]laneSlot, max(2*len(old), 8))
	for _, slot := range old {
		if !slot.free() {
			s.slots[s.probe(slot)] = slot
		}
	}
}

// remove takes out a lane if it is in the given pack.
func (t *laneTable) remove(lane uint64, pack uint32) {
	s, key := t.locate(lane)
	if s.used == 0 {
		return
	}
	hole := s.probe(key)
	if s.slots[hole].free() || s.slots[hole].pack != pack {
		return
	}
	// Move back each later entry whose probe would otherwise stop at the hole.
	mask := len(s.slots) - 1
	for i := s.next(hole); !s.slots[i].free(); i = s.next(i) {
		if (i-s.home(s.slots[i]))&mask >= (i-hole)&mask {
			s.slots[hole], hole = s.slots[i], i
		}
	}
	s.slots[hole] = laneSlot{}
	s.used--
}
