package watch

import (
	"container/list"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/paxos"
)

// This file notes which keys have lately changed under the prefixes that nodes follow. Forgetting any of that only costs a listing.

const (
	// A node may have one tracker for so much of its memory for registers, within these bounds.
	memoryPerTracker, leastTrackers, mostTrackers = 4 << 10, 1 << 15, 1 << 19
	// trackerRest is the least time for which a change is remembered, and a tracker that no one reads is kept.
	trackerRest = 5 * time.Second
)

// Tracker is one prefix in one tenure.
type Tracker struct {
	slot   *Slot
	leader *paxos.Leader
	// key is the prefix in forward.PrefixSpace.
	key string
	// id is random, so that no other tracker takes its cursors.
	id uint64
	// count is of all changes, from 1. Those after forgotten are in recent: each key's last, the oldest first.
	count, forgotten uint64
	recent           list.List
	byKey            map[string]*list.Element
	alarms           map[string]*alarm
	// visited is count as of the last visit, and read says that there has been a read since.
	visited uint64
	visitAt time.Duration
	read    bool
}

type change struct {
	key   string
	count uint64
}

// tracking is a tenure's trackers.
type tracking struct {
	byPrefix map[string]*Tracker
	// lengths has that of each prefix, in order.
	lengths []int
	// bound has the alarms of bound keys, by their lease.
	bound map[string]*list.List
}

// trackers is what all of a shard's share.
type trackers struct {
	visits fifo.Queue[*Tracker]
	// changes counts those that are remembered. Limits.Watches bounds it.
	changes int
	alarms  alarms
}

// Tracker returns that of a prefix, or nil if there is no room for another.
func (k *Keeper) Tracker(s *Slot, key []byte) *Tracker {
	if s.tracking != nil && s.tracking.byPrefix[string(key[1:])] != nil {
		return s.tracking.byPrefix[string(key[1:])]
	}
	if int64(k.trackers.visits.Len()*k.Limits.Shards) >= min(max(*k.MemoryLimit/memoryPerTracker, leastTrackers), mostTrackers) {
		return nil
	}
	if s.tracking == nil {
		s.tracking = &tracking{byPrefix: map[string]*Tracker{}}
	}
	all := s.tracking
	tr := &Tracker{slot: s, leader: s.Leader, key: string(key), id: k.Random.Uint64() | 1, count: 1, visitAt: k.Clock.Now + trackerRest}
	at, _ := slices.BinarySearch(all.lengths, len(key)-1)
	all.byPrefix[tr.key[1:]], all.lengths = tr, slices.Insert(all.lengths, at, len(key)-1)
	k.trackers.visits.Push(tr)
	return tr
}

// track follows the proposal of a key's state, in a tenure that has trackers.
func (k *Keeper) track(s *Slot, key []byte) {
	for lengths := s.tracking.lengths; len(lengths) > 0 && lengths[0] < len(key) && key[0] == forward.UserSpace; {
		if tr := s.tracking.byPrefix[string(key[1:1+lengths[0]])]; tr != nil {
			k.noteChange(s, tr, key)
		}
		longer, _ := slices.BinarySearch(lengths, lengths[0]+1)
		lengths = lengths[longer:]
	}
}

func (k *Keeper) noteChange(s *Slot, tr *Tracker, key []byte) {
	tr.count++
	if e := tr.byKey[string(key)]; e != nil {
		e.Value.(*change).count = tr.count
		tr.recent.MoveToBack(e)
	} else {
		if tr.byKey == nil {
			tr.byKey = map[string]*list.Element{}
		}
		c := &change{string(key), tr.count}
		tr.byKey[c.key] = tr.recent.PushBack(c)
		if k.trackers.changes++; k.trackers.changes > k.Limits.Watches {
			k.forgetChanges(tr, tr.recent.Front().Value.(*change).count)
		}
	}
	if s.watches[tr.key] != nil {
		k.wakeWhere(s, tr.key, timeToHold, always)
	}
}

func (k *Keeper) forgetChanges(tr *Tracker, through uint64) {
	for e := tr.recent.Front(); e != nil && e.Value.(*change).count <= through; e = tr.recent.Front() {
		c := tr.recent.Remove(e).(*change)
		delete(tr.byKey, c.key)
		tr.forgotten = c.count
		k.trackers.changes--
	}
	if len(tr.byKey) == 0 {
		tr.byKey = nil
	}
}

func (k *Keeper) tickTrackers() {
	for visits := &k.trackers.visits; visits.Len() > 0 && (*visits.Nth(0)).visitAt <= k.Clock.Now; {
		tr := visits.Pop()
		s := tr.slot
		if s.Leader != tr.leader || !tr.read && s.watches[tr.key] == nil {
			k.dropTracker(s, tr)
			continue
		}
		k.forgetChanges(tr, tr.visited)
		tr.visited, tr.visitAt, tr.read = tr.count, k.Clock.Now+trackerRest, false
		visits.Push(tr)
	}
	k.ringAlarms()
}

func (k *Keeper) dropTracker(s *Slot, tr *Tracker) {
	k.forgetChanges(tr, tr.count)
	for _, a := range tr.alarms {
		k.dropAlarm(a)
	}
	if s.Leader != tr.leader {
		return
	}
	all := s.tracking
	delete(all.byPrefix, tr.key[1:])
	at, _ := slices.BinarySearch(all.lengths, len(tr.key)-1)
	if all.lengths = slices.Delete(all.lengths, at, at+1); len(all.lengths) == 0 {
		s.tracking = nil
	}
}
