package store_test

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// clockedMachine has made a few commits. Its clock moves only by the returned function.
func clockedMachine(t *testing.T) (m *machine, pass func(time.Duration)) {
	return clockedMachineAt(t, release.Current)
}

func clockedMachineAt(t *testing.T, format release.Version) (m *machine, pass func(time.Duration)) {
	m, now := newMachineAt(t, 1, format), int64(1000*time.Hour)
	m.file.Clock = func() int64 { return now }
	m.pulse = &fakedisk.Pulse{Clock: m.file.Clock}
	m.mustStart()
	m.mustCommit(3, 10, 9)
	return m, func(d time.Duration) { now += int64(d) }
}

func (m *machine) reboot() {
	m.file.PowerLoss(m.rng)
	m.marker = &fakedisk.Marker{}
	m.mustStart()
}

func TestARestoredFileIsOldUntilCleared(t *testing.T) {
	cases := map[string]struct {
		restore  func(*fakedisk.File) *fakedisk.File
		rebooted bool
		want     store.Sign
	}{
		"a snapshot, on a live machine": {(*fakedisk.File).Clone, false, store.MarkerKnowsMore},
		"a snapshot, after a reboot":    {(*fakedisk.File).Clone, true, 0},
		"a copy":                        {(*fakedisk.File).Copy, true, store.Copied},
		"written back in place":         {(*fakedisk.File).Overwritten, true, store.Changed},
	}
	for name, c := range cases {
		m, pass := clockedMachine(t)
		backup := m.file.Clone()
		pass(3 * time.Second)
		m.mustCommit(1, 10, 9)
		m.mustTend()
		m.file = c.restore(backup)
		if c.rebooted {
			m.marker = &fakedisk.Marker{}
		}
		for _, next := range []func(){m.mustStart, func() { m.mustCommit(5, 10, 9) }, m.mustStart, m.reboot} {
			next()
			if m.Old() != c.want {
				t.Fatalf("%s: the sign is %q, not %q", name, m.Old(), c.want)
			}
		}
		if err := m.ClearOld(); err != nil {
			t.Fatal(err)
		}
		m.reboot()
		if m.Old() != 0 {
			t.Errorf("%s: %q outlived ClearOld", name, m.Old())
		}
	}
}

func TestANodesOwnWritesAreNoSign(t *testing.T) {
	m, pass := clockedMachine(t)
	for round := range 200 {
		for range 1 + m.rng.IntN(5) {
			pass([]time.Duration{0, 900 * time.Millisecond, 3 * time.Second, time.Hour, -time.Hour}[m.rng.IntN(5)])
			m.mustCommit(1, m.randomSize(), m.rng.Uint64N(9))
		}
		pass(time.Minute)
		m.file.Fault = fakedisk.FailAfter(m.rng.IntN(4), fakedisk.ErrCrashed)
		_ = m.commit(m.randomSize(), 9) // it may be cut short
		m.file.Fault = nil
		m.reboot()
		if m.Old() != 0 {
			t.Fatalf("round %d: %q", round, m.Old())
		}
	}
}

func (m *machine) mustTend() {
	m.t.Helper()
	for range 2 { // The first may find that there have been commits.
		if err := m.Tend(); err != nil {
			m.t.Fatal(err)
		}
	}
}

func TestAPowerCutAfterAStepBackOfTheClockIsNoSign(t *testing.T) {
	for steps := range 40 {
		m, pass := clockedMachine(t)
		m.rng.Shuffle(steps, func(int, int) {}) // so that the power cuts differ
		pass(-time.Hour)
		m.file.Fault = fakedisk.FailAfter(steps%4, fakedisk.ErrCrashed)
		_ = m.commit(10, 9) // it may be cut short
		m.file.Fault = nil
		m.reboot()
		if m.Old() != 0 {
			t.Fatalf("after %d steps: %q", steps%4, m.Old())
		}
	}
}

func TestARunningNodeOutlastsARelabellingButNotAnOldCopy(t *testing.T) {
	for _, restored := range []bool{false, true} {
		m, pass := clockedMachine(t)
		size, _ := m.file.Size()
		image := make([]byte, size)
		_, _ = m.file.ReadAt(image, 0)
		m.mustCommit(1, 10, 9)
		m.mustTend()
		pass(time.Hour)
		if restored {
			_, _ = m.file.WriteAt(image, 0)
		}
		_ = m.file.Touch()
		m.mustTend()
		m.reboot()
		if (m.Old() != 0) != restored {
			t.Errorf("restored: %t; the sign is %q", restored, m.Old())
		}
	}
}

// Without checksums in its sectors, only the run record can tell.
func TestAnIdleFileOfFormat3ShowsDamageToItsLastCommit(t *testing.T) {
	m := newMachineAt(t, 1, release.V3)
	m.mustCommit(1, 1000, 9)
	m.mustTend()
	m.file.Flip(2*store.BlockSize+900, 1)
	m.reboot()
	if m.Old() != store.Damaged || !m.DamagedEnd() {
		t.Errorf("the sign is %q", m.Old())
	}
}

func TestACrashInTheFirstStartIsNoSign(t *testing.T) {
	m := newMachine(t, 1)
	m.file, m.marker = &fakedisk.File{Fault: fakedisk.FailAfter(2, fakedisk.ErrCrashed)}, &fakedisk.Marker{}
	if err := m.start(); !errors.Is(err, fakedisk.ErrCrashed) {
		t.Fatal(err)
	}
	m.file.Fault = nil
	m.mustStart()
	if m.Old() != 0 {
		t.Error(m.Old())
	}
}

func TestTheMarkerVouchesForACopyThatLacksNothing(t *testing.T) {
	m, pass := clockedMachine(t)
	pass(time.Hour)
	m.file = m.file.Copy()
	m.mustStart()
	if m.Old() != 0 || !m.Resumed() {
		t.Errorf("sign %q, resumed %v", m.Old(), m.Resumed())
	}
	m.reboot()
	if m.Old() != 0 {
		t.Errorf("after a reboot: %q", m.Old())
	}
}

func TestAFlippedBitDoesNotClearASign(t *testing.T) {
	for at := range int64(96) {
		m := newMachine(t, 1)
		m.mustCommit(1, 10, 9)
		m.file = m.file.Copy()
		m.reboot()
		if m.Old() != store.Copied {
			t.Fatalf("the sign of a copy is %q", m.Old())
		}
		m.file.Flip(store.BlockSize+at, byte(store.Copied))
		m.mustStart()
		if m.Old() == 0 {
			t.Errorf("byte %d of the run record", at)
		}
	}
}

// flaky fails the reads that cover one offset.
type flaky struct {
	*fakedisk.File
	at int64
}

func (f flaky) ReadAt(b []byte, offset int64) (int, error) {
	if offset <= f.at && f.at < offset+int64(len(b)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(b, offset)
}

func TestAReadErrorIsNotDamage(t *testing.T) {
	m := newMachine(t, 1)
	m.mustCommit(10, 5000, 100)
	for at := int64(0); at < m.Stats().UsedBytes; at += store.BlockSize {
		m.disk = flaky{m.file, at}
		if err := m.start(); !errors.Is(err, store.ErrUnreadable) || errors.Is(err, store.ErrDamaged) {
			t.Fatalf("at %d: %v", at, err)
		}
		m.disk = nil
		m.mustStart()
		if !m.Resumed() || m.Last() != 10 {
			t.Fatalf("after an error at %d: resumed %v, with %d commits", at, m.Resumed(), m.Last())
		}
	}
}

// All data is in one slot, so nothing is freed until all of it has been written again.
func TestAFullDiskHasRoomToWriteAllDataAgain(t *testing.T) {
	const size = extentSize/512*508 - 88
	m := newMachine(t, 1)
	m.file.Capacity = 400 * extentSize
	live := 0
	for ; !m.Full(); live++ {
		m.SetLive(int64(live+1) * size)
		m.mustCommit(1, size, 1000)
	}
	m.mustCommit(live, size, 1000) // overwrites double the window
	for range 3 {
		m.mustCommit(live, size, 1000)
		m.mustCommit(1, size, uint64(live))
		if !m.Full() {
			t.Fatal("a smaller window counts as room for more data")
		}
	}
	m.SetLive(int64(live) * size * 3 / 4)
	m.Replenish()
	if m.Full() {
		t.Error("still full after a quarter of the data has gone")
	}
}

func TestACopyUnderWayDoesNotMakeADiskFull(t *testing.T) {
	const size, live = extentSize/512*508 - 88, 100
	m := newMachine(t, 1)
	m.file.Capacity = 350 * extentSize
	m.SetLive(live * size)
	m.mustCommit(live*11/4, size, 1000)
	if m.Full() {
		t.Error("it is full, though it has room for its data three times and a quarter")
	}
	m.SetLive(live * size * 11 / 10)
	if m.Replenish(); !m.Full() {
		t.Error("it is not full with a tenth more")
	}
}

func TestAFullDiskLendsRoomFromItsReserve(t *testing.T) {
	m := newMachine(t, 1)
	m.mustCommit(1, 10, 9)
	m.file.Capacity = m.file.Allocated()
	var free int64
	m.Lend(func() { free, _ = m.file.Free() })
	if left, _ := m.file.Free(); free != extentSize || left != 0 {
		t.Errorf("it lends %d bytes, and leaves %d", free, left)
	}
}
