package topology

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
)

// A checkup's outcome stands for leastHealthLife, or for lifePerRead for each of its reads if that is longer.
// So a crowd of clients costs a large cluster little.
const leastHealthLife, lifePerRead = 100 * time.Millisecond, 10 * time.Millisecond

// health counts the slots by what a read from this node gave. One that is overloaded is doubtful.
type health struct{ ok, doubtful, failed int }

func (h health) servesNone() bool { return h.ok+h.doubtful == 0 }

// state is fail only if no slot serves, because clients then stop using all of them.
func (h health) state() string {
	if h.servesNone() {
		return "fail"
	}
	return "ok"
}

// checkup finds the health for CLUSTER INFO. It is safe for concurrent use.
type checkup struct {
	// execute returns once each request has its status, which is within a second.
	execute func([]*engine.Request)

	mu        sync.Mutex // held throughout the reads
	latest    health
	goodUntil time.Time
}

func (c *checkup) of(t *Topology) health {
	c.mu.Lock()
	defer c.mu.Unlock()
	if time.Now().Before(c.goodUntil) {
		return c.latest
	}
	reads, slots := sampleReads(t)
	c.execute(reads)
	c.latest, c.goodUntil = health{}, time.Now().Add(max(leastHealthLife, time.Duration(len(reads))*lifePerRead))
	for i, read := range reads {
		switch read.Status {
		case engine.OK:
			c.latest.ok += slots[i]
		case engine.Overloaded:
			c.latest.doubtful += slots[i]
		default:
			c.latest.failed += slots[i]
		}
	}
	return c.latest
}

// sampleReads returns one for all the slots that have the same members, and how many those are.
func sampleReads(t *Topology) (reads []*engine.Request, slots []int) {
	get := (&op.Op{Code: op.Get, Shape: op.Versioned}).Append(nil)
	indexOf := map[string]int{}
	var last []engine.NodeID
	var name string
	for slot := range uint16(keyslot.Count) {
		if members := t.Members(slot); !slices.Equal(members, last) {
			last, name = members, fmt.Sprint(members)
		}
		if _, known := indexOf[name]; !known {
			indexOf[name], slots = len(reads), append(slots, 0)
			reads = append(reads, &engine.Request{Slot: slot, Kind: engine.Read, Key: []byte{engine.SystemSpace}, Op: get})
		}
		slots[indexOf[name]]++
	}
	return reads, slots
}
