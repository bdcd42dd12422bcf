package persist

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/parttest"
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
