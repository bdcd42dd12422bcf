package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestReadsOfLargeSetsTakeNoRoomFromData(t *testing.T) {
	const sets, members = 12, 20_000
	g := newSlotRigOn(t, 4096)
	for first := 0; first < sets*members; first += 1000 {
		var add strings.Builder
		for i := range 1000 {
			fmt.Fprint(&add, " rider", first+i)
		}
		g.expectReply(g.send(0, fmt.Sprint("SADD {t}", first/members, &add)), ":1000")
	}
	for i := range g.nodes { // No node has an index then.
		g.until("the slot is whole", g.whole)
		g.runFor(time.Second)
		g.start(i)
	}
	g.runFor(5 * time.Second)
	g.until("the slot is whole", g.whole)
	owner := g.nodes[g.owner()]
	before := owner.Stats().Memory
	full := before.Used + before.Used/10
	owner.SetMemory(Memory{Full: full, Brim: full / 7 * 8})
	for set := range 2 * sets {
		set %= sets
		g.expectReply(g.send(0, fmt.Sprintf("SISMEMBER {t}%d rider%d", set, (set+1)*members-1)), ":1")
	}
	after := owner.Stats().Memory
	if indexes := after.Held - before.Held; after.Used >= full || indexes > full/7*8-before.Used || indexes < before.Used/10 {
		t.Errorf("the reads have taken the table from %v to %v, with a limit of %d", before, after, full)
	}
	g.expectReply(g.send(0, "SADD {t}0 another"), ":1")
	g.expectReply(g.send(0, "SISMEMBER {t}0 another"), ":1")
}
