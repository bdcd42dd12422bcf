package client

import (
	"crypto/rand"
	"hash/maphash"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
)

const (
	laneShards = 64
	// nameLength gives a client's name 65 random bits.
	nameLength = 13
	// maxLead is how far, in microseconds, ids may run ahead of the clock in
	// order to keep rising. After a larger step back, new lanes start.
	maxLead = 1_000_000
)

// lanes makes operation ids of the form client.generation.number:micros.
//
// A register keeps a receipt for each lane that has written to it, and an id
// belongs to its key. So lanes are numbered for each key, from zero: a key sees
// only as many of a client's lanes as it has had writes in flight at once.
type lanes struct {
	name string
	seed maphash.Seed
	// The time in ids is monotonic time since origin, plus offset, so that a
	// jump of this machine's wall clock changes nothing.
	origin time.Time
	offset atomic.Int64
	shards [laneShards]laneShard
}

type laneShard struct {
	mu sync.Mutex
	// generation is part of every lane's name. Raising it retires lanes for
	// good, with no list of them to keep.
	generation uint64
	last       int64 // the micros of the latest id
	busy       map[uint64]keyLanes
}

// keyLanes is kept for a key, by its hash, while it has writes in flight. Keys
// that share a hash merely share the numbers.
type keyLanes struct {
	issued uint32
	free   []uint32
}

// lane is the right to use one lane on one key.
type lane struct {
	key, generation uint64
	number          uint32
}

func (l *lanes) init(now time.Time) {
	l.name, l.seed, l.origin = rand.Text()[:nameLength], maphash.MakeSeed(), now
	l.setClock(now.UnixMicro())
	for i := range l.shards {
		l.shards[i].busy = make(map[uint64]keyLanes)
	}
}

// setClock makes ids count on from the given Unix microseconds.
func (l *lanes) setClock(micros int64) { l.offset.Store(micros - time.Since(l.origin).Microseconds()) }

// take appends a new id for key. Its lane is the caller's until give.
func (l *lanes) take(key string, id []byte) (lane, []byte) {
	hash := maphash.String(l.seed, key)
	taken, micros := l.shards[hash%laneShards].take(hash, l.offset.Load()+time.Since(l.origin).Microseconds())
	id = append(append(id, l.name...), '.')
	id = append(strconv.AppendUint(id, taken.generation, 36), '.')
	id = append(strconv.AppendUint(id, uint64(taken.number), 36), ':')
	return taken, strconv.AppendInt(id, micros, 10)
}

func (s *laneShard) take(key uint64, now int64) (lane, int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.last-now > maxLead {
		s.generation++
		s.last = 0
	}
	s.last = max(now, s.last+1)
	k := s.busy[key]
	number := k.issued
	if n := len(k.free); n > 0 {
		number, k.free = k.free[n-1], k.free[:n-1]
	} else {
		k.issued++
	}
	s.busy[key] = k
	return lane{key: key, generation: s.generation, number: number}, s.last
}

// give returns a lane. If its operation is not settled the lane is never used
// again, since its next operation would erase the only record of the outcome.
func (l *lanes) give(taken lane, settled bool) {
	s := &l.shards[taken.key%laneShards]
	s.mu.Lock()
	defer s.mu.Unlock()
	if !settled && taken.generation == s.generation {
		s.generation++
	}
	k := s.busy[taken.key]
	if len(k.free)+1 == int(k.issued) {
		delete(s.busy, taken.key)
		return
	}
	k.free = append(k.free, taken.number)
	s.busy[taken.key] = k
}
