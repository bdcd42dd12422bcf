package persist

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/table"
)

const smallCapacity, largestValue = 1 << 20, 2000

// flood writes as much of a burst as the disk allows.
func (e *engine) flood(random *rand.Rand, registers int) (written int) {
	for range 1 << random.IntN(12) {
		key, size := fmt.Sprint("u", random.IntN(registers)), random.IntN(largestValue)
		if held := e.leader.Slot().Registers().Get([]byte(key)); e.disk.AtBrim() && held.Live() {
			size = min(size, len(held.Head()))
		} else if e.disk.AtBrim() {
			continue
		}
		if e.disk.Backlogged() {
			break
		}
		parttest.Write(e.leader, key, bytes.Repeat([]byte{'v'}, size))
		written += size
	}
	return written
}

// Engines step in any order, and commits take any time. Each engine has one slot, which is the worst case.
func TestNoCommitLacksRoom(t *testing.T) {
	for seed := range uint64(24) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newMedium(t)
		m.file.SetFull(seed%2 == 0)
		engines := make([]*engine, 1+seed%4)
		for i := range engines {
			engines[i] = m.join(t)
		}
		for i, e := range engines {
			e.leader = e.ServeAlone(uint16(i))
		}
		m.file.SetCapacity(smallCapacity)
		for _, e := range engines {
			e.Pass(parttest.Step)
		}
		registers, written := 100<<random.IntN(5), 0
		for range 1000 {
			e := engines[random.IntN(1+random.IntN(len(engines)))]
			written += e.flood(random, registers)
			e.stuck = random.IntN(3) > 0
			e.Pass(parttest.Step)
			if m.peak > smallCapacity {
				t.Fatalf("seed %d: the file has needed %d bytes", seed, m.peak)
			}
		}
		for range 20 {
			for _, e := range engines {
				e.stuck = false
				e.Pass(50 * time.Millisecond)
			}
		}
		atRest := m.written
		for _, e := range engines {
			if e.Pass(time.Second); e.disk.Backlogged() || m.written > atRest || written < smallCapacity {
				t.Fatalf("seed %d: it took %d bytes, wrote %d at rest, and has room for %d", seed, written, m.written-atRest, e.disk.Room())
			}
		}
	}
}

// spread writes a burst to some of the engine's slots. At the brim it only overwrites.
func (e *engine) spread(random *rand.Rand, leaders []*paxos.Leader, registers, size int) {
	from := random.IntN(len(leaders))
	for range 1 << random.IntN(12) {
		l, key := leaders[from+random.IntN(len(leaders)-from)], fmt.Sprint("u", random.IntN(registers))
		if e.disk.Backlogged() {
			return
		}
		c := table.Change{Key: []byte(key), Head: make([]byte, size)}
		if !l.Slot().Registers().Get(c.Key).Live() {
			if c.Add = []table.Part{{ID: l.NextID(), Data: []byte{1}}}; e.disk.AtBrim() {
				continue
			}
		}
		l.Propose(&c, table.HashOf(c.Key))
	}
}

// Bursts favour some slots, so growth piles up where turns come next or last. Tiny values take
// more on disk than they are reckoned at.
func TestDataInManySlotsFillsMostOfTheDisk(t *testing.T) {
	const capacity, slots = 4 << 20, 192
	for seed := range uint64(6) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newMedium(t)
		m.file.SetFull(seed%3 > 0)
		engines, size := make([]*engine, 1+seed%4), []int{1000, 1000, 1}[seed%3]
		leaders := make([][]*paxos.Leader, len(engines))
		for i := range engines {
			engines[i] = m.join(t)
		}
		for slot := range slots {
			i := slot % len(engines)
			leaders[i] = append(leaders[i], engines[i].ServeAlone(uint16(slot)))
		}
		m.file.SetCapacity(capacity)
		for _, e := range engines {
			e.Pass(parttest.Step)
		}
		atBrim := 0
		for step := 0; atBrim < 1000 && step < 50_000; step++ {
			i := random.IntN(1 + random.IntN(len(engines)))
			e := engines[i]
			e.spread(random, leaders[i], 2*capacity/slots/(size+16), size)
			e.stuck = random.IntN(3) > 0
			if e.Pass(parttest.Step); e.disk.AtBrim() {
				atBrim++
			}
			if m.peak > capacity {
				t.Fatalf("seed %d: the file has needed %d bytes", seed, m.peak)
			}
		}
		for range 100 {
			for _, e := range engines {
				e.stuck = false
				e.Pass(10 * time.Millisecond)
			}
		}
		atRest := m.written
		for _, e := range engines {
			if e.Pass(time.Second); e.disk.Backlogged() || m.written > atRest {
				t.Fatalf("seed %d: it wrote %d bytes at rest, and has room for %d", seed, m.written-atRest, e.disk.Room())
			}
		}
		live := m.file.total().live()
		if atBrim == 0 || live < capacity/2 {
			t.Errorf("seed %d: it holds %d bytes, after %d steps at its brim", seed, live, atBrim)
		}
	}
}

// A long step silences the node, and a large commit holds every write up.
func TestAPassOverOneLargeSlotTakesSmallSteps(t *testing.T) {
	const registers, size = 8000, 2000
	for _, unstored := range []int{16 << 20, 128 << 20} {
		m, e := serveAlone(t)
		e.Limits.UnstoredBytes = unstored
		m.file.SetCapacity(registers * size * 100 / 25)
		passes := map[uint64]bool{}
		for i := range 4 * registers {
			parttest.Write(e.leader, fmt.Sprint("u", i%registers), bytes.Repeat([]byte{byte(i / registers)}, size))
			if i%20 == 0 {
				e.Pass(parttest.Step)
				passes[m.file.pass.until] = true
			}
		}
		if len(passes) < 3 || m.largest > 2*passStep {
			t.Errorf("in %d passes, a commit had %d bytes", len(passes)-1, m.largest)
		}
	}
}
