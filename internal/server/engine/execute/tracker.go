package execute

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

// tracker is one prefix in one tenure.
type tracker struct {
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
	byPrefix map[string]*tracker
	// lengths has that of each prefix, in order.
	lengths []int
	// bound has the alarms of bound keys, by their lease.
	bound map[string]*list.List
}

// trackers is what all of an executor's share.
type trackers struct {
	visits fifo.Queue[*tracker]
	// changes counts those that are remembered. Limits.Watches bounds it.
	changes int
	alarms  alarms
}

// tracker returns nil if there is no room for another.
func (x *Executor) tracker(t *tenure, key []byte) *tracker {
	if t.tracking != nil && t.tracking.byPrefix[string(key[1:])] != nil {
		return t.tracking.byPrefix[string(key[1:])]
	}
	if int64(x.trackers.visits.Len()*x.Limits.Shards) >= min(max(x.MemoryLimit/memoryPerTracker, leastTrackers), mostTrackers) {
		return nil
	}
	if t.tracking == nil {
		t.tracking = &tracking{byPrefix: map[string]*tracker{}}
	}
	all, tr := t.tracking, &tracker{leader: t.leader, key: string(key), id: x.Random.Uint64() | 1, count: 1, visitAt: x.Clock.Now + trackerRest}
	at, _ := slices.BinarySearch(all.lengths, len(key)-1)
	all.byPrefix[tr.key[1:]], all.lengths = tr, slices.Insert(all.lengths, at, len(key)-1)
	x.trackers.visits.Push(tr)
	return tr
}

// track follows the proposal of a key's state, in a tenure that has trackers.
func (x *Executor) track(t *tenure, key []byte) {
	for lengths := t.tracking.lengths; len(lengths) > 0 && lengths[0] < len(key) && key[0] == forward.UserSpace; {
		if tr := t.tracking.byPrefix[string(key[1:1+lengths[0]])]; tr != nil {
			x.noteChange(t, tr, key)
		}
		longer, _ := slices.BinarySearch(lengths, lengths[0]+1)
		lengths = lengths[longer:]
	}
}

func (x *Executor) noteChange(t *tenure, tr *tracker, key []byte) {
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
		if x.trackers.changes++; x.trackers.changes > x.Limits.Watches {
			x.forgetChanges(tr, tr.recent.Front().Value.(*change).count)
		}
	}
	if t.watches[tr.key] != nil {
		x.wakeWhere(t, tr.key, timeToHold, always)
	}
}

func (x *Executor) forgetChanges(tr *tracker, through uint64) {
	for e := tr.recent.Front(); e != nil && e.Value.(*change).count <= through; e = tr.recent.Front() {
		c := tr.recent.Remove(e).(*change)
		delete(tr.byKey, c.key)
		tr.forgotten = c.count
		x.trackers.changes--
	}
	if len(tr.byKey) == 0 {
		tr.byKey = nil
	}
}

func (x *Executor) tickTrackers() {
	for visits := &x.trackers.visits; visits.Len() > 0 && (*visits.Nth(0)).visitAt <= x.Clock.Now; {
		tr := visits.Pop()
		t := x.tenure(tr.leader.Slot().ID())
		if t.leader != tr.leader || !tr.read && t.watches[tr.key] == nil {
			x.dropTracker(t, tr)
			continue
		}
		x.forgetChanges(tr, tr.visited)
		tr.visited, tr.visitAt, tr.read = tr.count, x.Clock.Now+trackerRest, false
		visits.Push(tr)
	}
	x.ringAlarms()
}

func (x *Executor) dropTracker(t *tenure, tr *tracker) {
	x.forgetChanges(tr, tr.count)
	for _, a := range tr.alarms {
		x.dropAlarm(a)
	}
	if t.leader != tr.leader {
		return
	}
	all := t.tracking
	delete(all.byPrefix, tr.key[1:])
	at, _ := slices.BinarySearch(all.lengths, len(tr.key)-1)
	if all.lengths = slices.Delete(all.lengths, at, at+1); len(all.lengths) == 0 {
		t.tracking = nil
	}
}
