package engine

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/timing"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// A small disk is full at about 60 grown keys.
const (
	smallDisk             = 2 << 20
	grownKeys, grownValue = 400, 10_000
	fittingKeys           = 40
)

// newSmallRig has disks that are as yet without a limit, and returns the nodes by their roles.
func newSmallRig(t *testing.T) (g *slotRig, owner, member, other int) {
	g = newSlotRigOn(t, store.BlockSize)
	g.runFor(time.Second)
	return g, g.owner(), (g.owner() + 1) % 3, (g.owner() + 2) % 3
}

// shrinkDisk puts a real store behind a node's disk, on a small file system.
func (g *slotRig) shrinkDisk(i int) {
	s, err := store.Open(&fakedisk.File{Capacity: smallDisk}, store.Options{ExtentSize: 16 << 10})
	if err == nil {
		err = s.Load(func([]byte) error { return nil })
	}
	if err != nil {
		g.Fatal(err)
	}
	g.stores[i] = s
	g.runFor(10 * time.Millisecond)
}

// fits does a committer's work for a node that has a store. That numbers its commits from when it was made.
func (g *slotRig) fits(i int, c *Commit) bool {
	s := g.stores[i]
	if s == nil {
		return true
	}
	var err error
	if c != nil {
		s.SetLive(c.LiveBytes)
		err = s.Commit(c.Payload, s.Last()+1-min(c.Number-c.KeepFrom, s.Last()))
	}
	if err != nil && !errors.Is(err, store.ErrFull) {
		g.Fatal(err)
	}
	g.nodes[i].File.SetCapacity(s.Capacity())
	g.nodes[i].SetDiskLimit(s.LiveLimit())
	return err == nil
}

func setGrown(fill byte) op.Op {
	return op.Op{Code: op.Set, Value: bytes.Repeat([]byte{fill}, grownValue)}
}

// burst sends an operation for each of some grown keys at once, and returns how many were done.
func (g *slotRig) burst(via, from, to int, o op.Op) (done int) {
	var requests []*Request
	for key := from; key < to; key++ {
		r := &Request{Kind: Write, Key: fmt.Append(nil, "ugrown", key), Op: o.Append(nil)}
		g.nodes[via].Submit(r)
		requests = append(requests, r)
	}
	for _, r := range requests {
		g.until("the write ends", func() bool { return g.ended(r) })
		if r.Status == OK && !lacksRoom(r.Reply) {
			done++
		}
	}
	return done
}

// each runs an operation on some grown keys in turn, and allows no error.
func (g *slotRig) each(from, to int, o op.Op) {
	g.Helper()
	for key := from; key < to; key++ {
		if g.burst(0, key, key+1, o) == 0 {
			g.Fatalf("operation %d failed on key %d", o.Code, key)
		}
	}
}

// expectComeback deletes what does not fit. Every disk must then come to hold all that is left.
func (g *slotRig) expectComeback() {
	g.Helper()
	g.runFor(2 * time.Second)
	g.until("the slot is served", func() bool { return g.owner() >= 0 })
	g.each(fittingKeys, grownKeys, op.Op{Code: op.Delete})
	g.until("every member has caught up", g.whole)
	g.runFor(time.Second)
	want := g.nodes[g.owner()].paxos.Slot(0).Registers().Digest()
	for i := range g.nodes {
		if g.held[i] != nil || g.load(i).paxos.Slot(0).Registers().Digest() != want {
			g.Errorf("the disk of node %d differs from the owner's state", i)
		}
	}
}

// outgrow stores six times what one member's disk has room for.
func outgrow(t *testing.T) (g *slotRig, full, other int) {
	g, _, full, other = newSmallRig(t)
	g.shrinkDisk(full)
	g.each(0, grownKeys, setGrown(1))
	g.runFor(time.Second)
	return g, full, other
}

func TestAFullDiskInAMinorityKeepsRoomForTheDeletes(t *testing.T) {
	g, full, _ := outgrow(t)
	sent, limit := g.sent, g.stores[full].LiveLimit()
	g.runFor(6 * time.Second)
	if held := g.nodes[full].executor.Use().LiveBytes; held > 2*limit || int64(g.sent-sent) > limit/4 {
		t.Errorf("it holds %d bytes, and %d have been sent at rest", held, g.sent-sent)
	}
	g.expectComeback()
}

func TestAFullDiskComesBackAfterASecondFault(t *testing.T) {
	away := func(g *slotRig, i int) { g.nodes.kill(i); g.runFor(3 * time.Second); g.start(i) }
	for name, fault := range map[string]func(g *slotRig, full, other int){
		"a member is away":  func(g *slotRig, _, other int) { away(g, other) },
		"the owner is away": func(g *slotRig, _, _ int) { away(g, g.owner()) },
		"the owner changes": func(g *slotRig, _, _ int) { g.nodes[g.owner()].Drain() },
		"it restarts":       func(g *slotRig, full, _ int) { away(g, full) },
		"a member reboots":  func(g *slotRig, _, other int) { g.reboots[other]++; away(g, other) },
		"the owner reboots": func(g *slotRig, _, _ int) { g.reboots[g.owner()]++; away(g, g.owner()) },
	} {
		t.Run(name, func(t *testing.T) {
			g, full, other := outgrow(t)
			fault(g, full, other)
			g.expectComeback()
		})
	}
}

func TestSmallDisksComeBackAfterBurstsThatAreLargerThanThey(t *testing.T) {
	for name, small := range map[string]func(owner, member, other int) []int{
		"a member's":  func(_, member, _ int) []int { return []int{member} },
		"the owner's": func(owner, _, _ int) []int { return []int{owner} },
		"all":         func(owner, member, other int) []int { return []int{owner, member, other} },
	} {
		t.Run(name, func(t *testing.T) {
			g, owner, member, other := newSmallRig(t)
			for _, i := range small(owner, member, other) {
				g.shrinkDisk(i)
			}
			for fill := range byte(4) {
				g.burst(other, 0, grownKeys, setGrown(fill))
			}
			g.expectComeback()
		})
	}
}

// Half a turn of the only slot would take room and free none.
func TestAFullDiskCanRestartWhileItMakesRoom(t *testing.T) {
	g, full, _ := outgrow(t)
	for key := range 2 * fittingKeys {
		g.each(key/2, key/2+1, setGrown(byte(key)))
		g.runFor(time.Duration(key%8) * time.Millisecond)
		g.nodes.kill(full)
		g.start(full)
		g.runFor(20 * time.Millisecond)
	}
	g.expectComeback()
}

// needsOfAFullDisk are the faults after which a slot needs it, and how soon the slot must serve.
var needsOfAFullDisk = map[string]struct {
	lose   func(g *slotRig, other int)
	within time.Duration
}{
	"a member dies":    {func(g *slotRig, other int) { g.nodes.kill(other) }, suspectAfter},
	"the owner dies":   {func(g *slotRig, _ int) { g.nodes.kill(g.owner()) }, suspectAfter},
	"a disk is stuck":  {func(g *slotRig, other int) { g.stuck[other] = true }, 2 * timing.GiveUpAfter},
	"a member reboots": {func(g *slotRig, other int) { g.nodes.kill(other); g.reboots[other]++; g.start(other) }, 2 * timing.GiveUpAfter},
}

// Up to its brim a full disk has every write, so it can stand in for another at once.
func TestAFullDiskServesWhenItIsNeeded(t *testing.T) {
	for name, c := range needsOfAFullDisk {
		g, _, full, other := newSmallRig(t)
		g.shrinkDisk(full)
		g.each(0, 78, setGrown(1))
		if held, limit := g.nodes[full].executor.Use().LiveBytes, g.stores[full].LiveLimit(); limit == 0 || held < limit+limit/5 {
			t.Fatalf("it holds %d bytes, with a limit of %d", held, limit)
		}
		c.lose(g, other)
		began, done := g.now, false
		for !done && g.now-began <= c.within {
			done = g.burst(full, 0, 1, op.Op{Code: op.Delete}) == 1
		}
		if !done || g.now-began > c.within {
			t.Errorf("%s: after %v, a delete has been done: %t", name, g.now-began, done)
		}
	}
}

// A receipt need not repeat the version while the value is there, so the delete of a tiny one can add bytes.
func TestAMajorityAtItsBrimTakesEveryDeleteThatTheOwnerAllows(t *testing.T) {
	for size := range 4 {
		g, _, _, other := newSmallRig(t)
		g.each(1, 1000, op.Op{Code: op.Set, Value: make([]byte, 100)})
		for lane := range uint64(300) {
			id := op.ID{Lane: 1 + lane%2, Time: testEpoch.Add(g.now).UnixMicro(), Form: op.Acking}
			g.each(0, 1, op.Op{Code: op.Set, Value: make([]byte, size), ID: id})
		}
		for _, n := range g.nodes {
			n.File.SetCapacity(n.executor.Use().LiveBytes * 100 / 41)
		}
		g.runFor(time.Second)
		if !g.nodes[other].disk.AtBrim() || g.burst(other, 0, 1, op.Op{Code: op.Delete}) != 1 || !g.whole() {
			t.Errorf("a delete of %d bytes has stopped the slot", size)
		}
	}
}

// Our clients put an id on every delete, and its receipt is longer than a small value.
func TestAMajorityAtItsBrimTakesDeletesWithIDsUntilTheirShareIsUsed(t *testing.T) {
	const keys = 4000
	g, owner, _, other := newSmallRig(t)
	g.burst(owner, 0, keys, op.Op{Code: op.Set, Value: []byte("1")}) // which lends no ids
	g.runFor(time.Second)
	capacity := g.nodes[other].executor.Use().LiveBytes * 100 / 41
	for _, n := range g.nodes {
		n.File.SetCapacity(capacity)
	}
	g.runFor(time.Second)
	if g.burst(other, 0, 1, op.Op{Code: op.Set, Value: []byte("2")}) != 0 {
		t.Error("an overwrite has been allowed")
	}
	deleted := 0
	for ; deleted < keys; deleted++ {
		id := op.ID{Lane: 1, Time: testEpoch.Add(g.now).UnixMicro(), Form: op.Acking}
		if g.burst(other, deleted, deleted+1, op.Op{Code: op.Delete, ID: id}) == 0 {
			break
		}
	}
	receipts := g.nodes[other].paxos.Table.Usage().ReceiptBytes
	if receipts < capacity/100 || receipts > capacity/50 {
		t.Errorf("%d deletes have left %d bytes of receipts in a capacity of %d", deleted, receipts, capacity)
	}
	if g.burst(other, keys-1, keys, op.Op{Code: op.Delete}) != 1 || !g.whole() {
		t.Error("they have stopped the slot")
	}
}

func TestASlotIsFoundedThoughItsStepHasNoRoomLeft(t *testing.T) {
	g, owner, _, _ := newSmallRig(t)
	n := g.nodes[owner].paxos
	n.RecordLimit = -1
	if n.Found(1, trioIDs); !n.Slot(1).Held() || n.RecordLimit != -1 {
		t.Errorf("it is held: %t, and the limit is %d", n.Slot(1).Held(), n.RecordLimit)
	}
}

// Other owners send the same members as much at the same time. If that took a majority to its brim
// before they had heard, it would refuse states that had been proposed, and their slots would stop.
func TestABurstLeavesRoomForThoseOfOtherOwners(t *testing.T) {
	for _, size := range []int64{grownValue, 1000} {
		g, owner, _, _ := newSmallRig(t)
		for i := range g.nodes {
			g.shrinkDisk(i)
			g.stuck[i] = true
		}
		n := g.nodes[owner]
		room, before := int64(n.disk.Room()), n.executor.Use().LiveBytes
		for key := range grownKeys {
			o := op.Op{Code: op.Set, Value: make([]byte, size)}
			n.Submit(&Request{Kind: Write, Key: fmt.Append(nil, "ugrown", key), Op: o.Append(nil)})
		}
		g.runFor(20 * time.Millisecond)
		if grown := n.executor.Use().LiveBytes - before; grown < size || grown > room/6+2*grownValue {
			t.Errorf("it has proposed %d bytes in values of %d, of a room of %d", grown, size, room)
		}
	}
}

// Otherwise no new node would get a slot, and no lost copy would be rebuilt.
func TestASlotMovesThoughAllItsDisksAreFull(t *testing.T) {
	g, owner, member, _ := newSmallRig(t)
	for i := range g.nodes {
		g.shrinkDisk(i)
	}
	g.burst(owner, 0, grownKeys, setGrown(1))
	for key := 0; g.burst(owner, key, key+1, setGrown(1)) == 1; key++ {
	}
	wanted := []NodeID{NodeID(owner + 1), NodeID(member + 1)}
	for _, n := range g.nodes {
		if !n.links.Health.Retiring() {
			t.Fatal("a disk is not full")
		}
		n.SetPlacement(func(uint16) []NodeID { return wanted })
	}
	g.until("the slot has moved", func() bool { return g.nodes[owner].paxos.Slot(0).Header().Is(wanted) })
}

// A pass over many slots frees as it writes, so a full disk can have every write up to twice its limit.
func TestAFullDiskTakesTheGrowthOnceItIsNeeded(t *testing.T) {
	const slots, keys = 60, 136
	for name, c := range needsOfAFullDisk {
		g, _, full, other := newSmallRig(t)
		g.foundMore(slots)
		g.shrinkDisk(full)
		for key := range keys {
			if !g.writeTo(other, uint16(key%slots), fmt.Sprint("ugrown", key), setGrown(1)) {
				t.Fatalf("key %d is refused", key)
			}
		}
		g.runFor(time.Second)
		if limit := g.stores[full].LiveLimit(); limit == 0 || keys*grownValue < 2*limit {
			t.Fatalf("its limit is %d", limit)
		}
		c.lose(g, other)
		began, done := g.now, false
		for !done && g.now-began <= c.within {
			done = g.writeTo(full, slots-1, fmt.Sprint("ugrown", keys-1), op.Op{Code: op.Delete})
		}
		if !done || g.now-began > c.within {
			t.Errorf("%s: after %v, a delete has been done: %t", name, g.now-began, done)
		}
		for slot := range uint16(slots) {
			g.until("each slot takes deletes", func() bool { return g.writeTo(full, slot, fmt.Sprint("ugrown", slot), op.Op{Code: op.Delete}) })
		}
	}
}

// No disk holds five times its limit. The slot then needs both other members, and must be back as soon as they are.
func TestASlotThatHasOutgrownADiskIsServedSoonAfterAReboot(t *testing.T) {
	for _, ofOwner := range []bool{false, true} {
		g, full, rebooted := outgrow(t)
		if limit := g.stores[full].LiveLimit(); limit == 0 || grownKeys*grownValue < 5*limit {
			t.Fatalf("its limit is %d", limit)
		}
		if ofOwner {
			rebooted = g.owner()
		}
		g.nodes.kill(rebooted)
		g.reboots[rebooted]++
		g.start(rebooted)
		began := g.now
		g.until("a delete is done", func() bool { return g.burst(full, 0, 1, op.Op{Code: op.Delete}) == 1 })
		if took := g.now - began; took > 2*timing.GiveUpAfter {
			t.Errorf("it is the owner's: %t, and a delete took %v", ofOwner, took)
		}
	}
}

// foundMore adds slots up to so many.
func (g *slotRig) foundMore(slots uint16) {
	for _, n := range g.nodes {
		for slot := range slots {
			n.paxos.Found(slot, trioIDs)
		}
		n.dispatch()
	}
	g.runFor(3 * time.Second)
}

func (g *slotRig) writeTo(via int, slot uint16, key string, o op.Op) (done bool) {
	r := &Request{Kind: Write, Slot: slot, Key: []byte(key), Op: o.Append(nil)}
	g.nodes[via].Submit(r)
	g.until("the write ends", func() bool { return g.ended(r) })
	return r.Status == OK && !lacksRoom(r.Reply)
}

// Nodes are added and replaced through the map.
func TestTheMapGrowsOnDisksAtTheirBrim(t *testing.T) {
	g, _, _, other := newSmallRig(t)
	g.each(0, 100, setGrown(1))
	for _, n := range g.nodes {
		n.File.SetCapacity(n.executor.Use().LiveBytes * 100 / 41)
	}
	g.runFor(time.Second)
	if !g.nodes[other].disk.AtBrim() || !g.writeTo(other, 0, string(SystemSpace)+"map", setGrown(1)) || !g.whole() {
		t.Error("the map has not grown")
	}
}

func TestADiskAtItsBrimCanStandInForTheMapsSlot(t *testing.T) {
	g, _, full, other := newSmallRig(t)
	g.foundMore(2)
	g.shrinkDisk(full)
	for key := range 200 {
		g.writeTo(other, 1, fmt.Sprint("ugrown", key), setGrown(1))
	}
	if !g.nodes[full].disk.AtBrim() || !g.writeTo(other, 0, "ubeside", setGrown(1)) {
		t.Fatal("it is not at its brim, or the others have no room")
	}
	g.nodes.kill(other)
	g.until("the map grows", func() bool { return g.writeTo(full, 0, string(SystemSpace)+"map", setGrown(1)) })
}

// What the owner has proposed, every takeover must finish.
func TestAnOwnerProposesNoMoreThanAMajorityHasRoomFor(t *testing.T) {
	g, owner, member, other := newSmallRig(t)
	g.shrinkDisk(member)
	g.shrinkDisk(other)
	g.runFor(time.Second)
	for fill := range byte(4) {
		g.burst(owner, 0, grownKeys, setGrown(fill))
	}
	g.expectComeback()
}

// A member that has been away says that it has room, until it has caught up.
func TestAReturningSmallDiskDoesNotCountAsRoomy(t *testing.T) {
	g, owner, member, other := newSmallRig(t)
	g.shrinkDisk(member)
	g.shrinkDisk(other)
	g.nodes.kill(other)
	g.runFor(time.Second)
	key := 0
	for g.burst(owner, key, key+1, setGrown(1)) == 1 {
		key++
	}
	g.start(other)
	for range 2 * grownKeys {
		key += g.burst(owner, key, key+1, setGrown(1))
	}
	g.expectComeback()
}

func TestSmallDisksTakeABurstThatFits(t *testing.T) {
	const keys = 2000
	g, _, _, other := newSmallRig(t)
	for i := range g.nodes {
		g.shrinkDisk(i)
	}
	g.runFor(time.Second)
	if done := g.burst(other, 0, keys, op.Op{Code: op.Set, Value: make([]byte, 40)}); done < keys {
		t.Errorf("%d of %d writes were done", done, keys)
	}
}

func TestALargeWriteAwaitsRoomThatAMajorityHasSecured(t *testing.T) {
	g, owner, member, other := newSmallRig(t)
	for _, n := range g.nodes {
		n.SetBacked(false)
	}
	g.runFor(100 * time.Millisecond)
	large := &Request{Kind: Write, Key: []byte("ularge"), Op: (&op.Op{Code: op.Set, Value: make([]byte, 1<<20)}).Append(nil)}
	g.nodes[owner].Submit(large)
	g.each(0, 1, setGrown(1))
	g.nodes[owner].SetBacked(true)
	if g.runFor(100 * time.Millisecond); g.ended(large) || !g.nodes[other].Links.Flush().RoomWanted {
		t.Fatal("the write has not waited, or a member has not been asked")
	}
	g.nodes[member].SetBacked(true)
	if g.runFor(100 * time.Millisecond); !g.ended(large) || large.Status != OK {
		t.Fatalf("the write has not been done: %v", large.Status)
	}
	if g.runFor(2 * time.Second); g.nodes[other].Links.Flush().RoomWanted {
		t.Error("room is still wanted")
	}
}

// A write counts for what it adds, which can be far more than its own size.
func TestAnOwnerPacesShortWritesThatMakeLargeValues(t *testing.T) {
	g, owner, member, other := newSmallRig(t)
	g.shrinkDisk(member)
	g.shrinkDisk(other)
	g.runFor(time.Second)
	g.burst(owner, 0, grownKeys, op.Op{Code: op.Patch, Number: grownValue, Value: []byte{1}})
	g.expectComeback()
}
