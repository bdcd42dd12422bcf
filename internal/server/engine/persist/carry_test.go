package persist

import (
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/table"
)

// spread is an engine with many slots, whose values are all of one size.
type spread struct {
	*medium
	*engine
	leaders []*paxos.Leader
	size    int
}

const spreadRegisters = 8000

func newSpread(t *testing.T, size int) *spread {
	s := &spread{medium: newMedium(t), size: size}
	s.engine = s.join(t)
	for slot := range uint16(32) {
		s.leaders = append(s.leaders, s.ServeAlone(slot))
	}
	return s
}

// write gives a register a new value. A large one is a part, which replaces the earlier ones unless they are to stay.
func (s *spread) write(register int, partsStay bool) {
	l := s.leaders[register%len(s.leaders)]
	c, registers := table.Change{Key: fmt.Append(nil, "u", register), Head: make([]byte, s.size)}, l.Slot().Registers()
	if s.size > table.MaxHead {
		c.Head, c.Add = nil, []table.Part{{ID: l.NextID(), Data: c.Head}}
		registers.Parts(registers.Get(c.Key)).Ascend(table.Ballot{}, func(part table.Part) bool {
			if !partsStay {
				c.Drop = append(c.Drop, part.ID)
			}
			return true
		})
	}
	l.Propose(&c, table.HashOf(c.Key))
}

// run makes so many writes for each register. It returns the bytes stored for each new one, and the largest window for each live one.
func (s *spread) run(rounds int, write func(serial int)) (amplification, window float64) {
	s.written, s.fresh, s.peak = 0, 0, 0
	for i := range rounds * spreadRegisters {
		if write(i); i%20 == 19 {
			s.Pass(parttest.Step)
		}
	}
	return float64(s.written) / float64(s.fresh), float64(s.peak) / float64(s.Node.Table.Bytes)
}

func (s *spread) expectLoadable(t *testing.T) {
	next := newMedium(t).join(t)
	for _, payload := range s.commits {
		if err := next.disk.Load(payload); err != nil {
			t.Fatal(err)
		}
	}
	if err := next.Node.Start(false); err != nil || next.Node.Table.Bytes != s.Node.Table.Bytes {
		t.Errorf("%d bytes were loaded, of %d: %v", next.Node.Table.Bytes, s.Node.Table.Bytes, err)
	}
}

func TestValuesOfAnySizeThatAreInUseAreSeldomCarried(t *testing.T) {
	for _, size := range []int{300, 3000} {
		s := newSpread(t, size)
		for _, load := range []struct {
			name                  string
			rounds                int
			pick                  func(serial int) int
			amplification, window float64
		}{
			{"new keys", 1, func(serial int) int { return serial }, 1.25, 1.25},
			{"all keys", 5, func(int) int { return s.Random.IntN(spreadRegisters) }, 1.5, 2.75},
			{"a few keys", 4, func(int) int { return s.Random.IntN(spreadRegisters / 100) }, 2.1, 3.5},
		} {
			amplification, window := s.run(load.rounds, func(serial int) { s.write(load.pick(serial), false) })
			if amplification > load.amplification || window > load.window {
				t.Errorf("%s with values of %d: each new byte took %.2f, and the window was %.2f times the data", load.name, size, amplification, window)
			}
			s.expectLoadable(t)
		}
	}
}

func TestAPartIsCarriedThoughItsRegisterHasNewerOnes(t *testing.T) {
	s := newSpread(t, 3000)
	const growing = 4
	s.run(1, func(serial int) {
		if serial%100 < growing {
			s.write(serial%100, true)
		} else {
			s.write(growing+serial%50, false)
		}
	})
	s.expectLoadable(t)
}

func TestABusyRegisterCarriesLittleDataSlowly(t *testing.T) {
	const keptBytes = 64 << 10
	for _, c := range []struct {
		capacity      int64
		amplification float64
		window        int
	}{{0, 1.1, shortestRound * keptBytes * 5 / 4}, {roundShare << 20, 1.25, 5 << 18}} {
		s := newSpread(t, 300)
		s.Limits.KeptBytes = keptBytes
		s.file.SetCapacity(c.capacity)
		for register := range 400 {
			s.write(register, false)
		}
		if amplification, _ := s.run(5, func(int) { s.write(0, false) }); amplification > c.amplification || s.peak > c.window {
			t.Errorf("with a capacity of %d, each new byte took %.2f, and the window reached %d bytes", c.capacity, amplification, s.peak)
		}
		s.expectLoadable(t)
	}
}

func TestATurnEndsThoughItsRegisterGainsPartsFasterThanTheyAreCarried(t *testing.T) {
	s := newSpread(t, 0)
	s.Limits.KeptBytes = 16 << 10
	const partBytes, held = 1000, 200
	l := s.leaders[0]
	var ids []table.Ballot
	s.run(2, func(serial int) {
		ids = append(ids, l.NextID())
		c := table.Change{Key: []byte("ubusy"), Add: []table.Part{{ID: ids[serial], Data: make([]byte, partBytes)}}}
		if serial > held { // The first part stays for good, so it must be carried.
			c.Drop = []table.Ballot{ids[serial-held]}
		}
		l.Propose(&c, table.HashOf(c.Key))
	})
	if int64(s.peak) > 2*shortestRound*s.Limits.KeptBytes {
		t.Errorf("%d bytes of data took %d on disk, after %d of writes", held*partBytes, s.peak, s.fresh)
	}
	s.expectLoadable(t)
}

func TestALoneWriterKeepsASmallFileSmall(t *testing.T) {
	s := newSpread(t, 20)
	s.Limits.KeptBytes = 16 << 10
	for register := range 400 {
		s.write(register, false)
	}
	for range 2000 {
		s.write(0, false)
		s.Pass(parttest.Step)
	}
	if live := s.Node.Table.Bytes; int64(s.peak) > 4*live {
		t.Errorf("%d bytes of data took %d on disk", live, s.peak)
	}
}
