package store_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// stallingPulse shares the data file's fate: each touch is one more step of its Fault.
type stallingPulse struct {
	store.Pulse
	m *machine
}

func (p stallingPulse) Touch() error {
	if fault := p.m.file.Fault; fault != nil {
		if err := fault(); err != nil {
			return err
		}
	}
	return p.Pulse.Touch()
}

// Each change of a node's life in turn waits for a minute, and the machine goes down at each of the next.
func TestAStalledWriteIsNoSign(t *testing.T) { expectNoSignAfter(t, time.Minute) }

func TestAStepOfTheClockIsNoSign(t *testing.T) {
	expectNoSignAfter(t, 24*time.Hour)
	expectNoSignAfter(t, -24*time.Hour)
}

// expectNoSignAfter moves the clock at each change in turn.
func expectNoSignAfter(t *testing.T, jump time.Duration) {
	for stallAt, reached := 0, true; reached; stallAt++ {
		for survives := range 8 {
			m, pass := clockedMachine(t)
			m.pulse = stallingPulse{m.pulse, m}
			pass(time.Hour)
			step := -1
			m.file.Fault = func() error {
				step++
				if step == stallAt {
					pass(jump)
				}
				if step > stallAt+survives {
					return fakedisk.ErrCrashed
				}
				return nil
			}
			err := m.start()
			for _, rest := range []time.Duration{0, 300 * time.Millisecond, time.Second, 3 * time.Second, 0} {
				if err != nil {
					break
				}
				_ = m.Tend() // After a crash, the commit fails too.
				pass(rest)
				_ = m.Tend()
				err = m.commit(extentSize, 1)
			}
			reached = step >= stallAt
			m.file = m.file.Clone() // The change time reaches the disk, with the writes.
			m.reboot()
			if m.Old() != 0 {
				t.Fatalf("step %d took %v, and %d more were made: %q", stallAt, jump, survives, m.Old())
			}
		}
	}
}

// These starts find no pulse, and a file that is not within a lease.
func TestAWriteThatStallsBeforeTheFirstTendIsNoSign(t *testing.T) {
	starts := map[string]func(*machine){
		"a new file": func(m *machine) {
			m.file, m.marker, m.tried = &fakedisk.File{Clock: m.file.Clock}, &fakedisk.Marker{}, map[uint64][]byte{}
		},
		"a file whose owner was changed after a clean stop": func(m *machine) { m.file = m.file.Overwritten() },
	}
	for name, prepare := range starts {
		m, pass := clockedMachine(t)
		pass(time.Hour)
		m.pulse = &fakedisk.Pulse{Clock: m.file.Clock}
		prepare(m)
		m.mustStart()
		m.mustCommit(1, 10, 9)
		pass(time.Minute)
		m.file.Lag = int64(time.Minute)
		m.mustCommit(1, 10, 9)
		m.file.Lag = 0
		if m.reboot(); m.Old() != 0 {
			t.Errorf("%s: the sign is %q", name, m.Old())
		}
	}
}

func TestThePulseHidesNoCopyThatItsNodeOutlived(t *testing.T) {
	cases := map[string]func(m *machine, pass func(time.Duration)){
		"it wrote on": func(m *machine, pass func(time.Duration)) {
			for range 10 {
				pass(store.WriteLease / 8)
				m.mustCommit(1, 10, 9)
				m.mustTend()
			}
		},
		"it wrote once more, and idled": func(m *machine, pass func(time.Duration)) {
			m.mustCommit(1, 10, 9)
			for range 10 {
				pass(store.WriteLease / 8)
				m.mustTend()
			}
		},
		"it started again": func(m *machine, pass func(time.Duration)) {
			pass(time.Minute)
			m.mustStart()
			m.mustCommit(1, 10, 9)
		},
		"it died at once, and the pulse was put back too": func(m *machine, pass func(time.Duration)) {
			m.mustCommit(1, 10, 9)
			pass(time.Minute)
			_ = m.pulse.Touch()
		},
		"it died at once, and the pulse was deleted": func(m *machine, _ func(time.Duration)) {
			m.mustCommit(1, 10, 9)
			m.pulse = &fakedisk.Pulse{Clock: m.file.Clock}
		},
	}
	for name, afterCopy := range cases {
		m, pass := clockedMachine(t)
		backup := m.file.Clone()
		afterCopy(m, pass)
		pass(time.Hour)
		m.file = backup.Overwritten()
		m.reboot()
		if m.Old() != store.Changed {
			t.Errorf("%s: the sign is %q", name, m.Old())
		}
	}
}

// cachedPulse has the time to which a power cut would take it back.
type cachedPulse struct {
	store.Pulse
	synced int64
}

func (p *cachedPulse) Sync() error {
	p.synced, _ = p.Changed()
	return nil
}

func TestACopyOfAnIdleFileIsASignFromTheNextCommitOn(t *testing.T) {
	for name, c := range map[string]struct {
		restarts bool
		stalls   int
	}{
		"at once":                    {},
		"after a restart":            {restarts: true},
		"after a write that stalls":  {stalls: 1},
		"after several such in turn": {stalls: 3},
	} {
		m, pass := clockedMachine(t)
		pulse := &cachedPulse{Pulse: m.pulse}
		m.pulse = pulse
		m.mustStart()
		m.idle(pass)
		_ = pulse.Sync()
		backup := m.file.Clone()
		m.idle(pass)
		if c.restarts {
			m.mustStart()
		}
		m.file.Fault = func() error {
			if c.stalls--; c.stalls >= 0 {
				pass(time.Minute)
			}
			return nil
		}
		m.mustCommit(1, 10, 9)
		pass(time.Hour)
		m.file, m.pulse = backup.Overwritten(), &fakedisk.Pulse{Clock: func() int64 { return pulse.synced }}
		_ = m.pulse.Touch()
		if m.reboot(); m.Old() != store.Changed {
			t.Errorf("%s: the sign is %q", name, m.Old())
		}
	}
}

// idle tends the store as a node does, until its pulse has come to rest.
func (m *machine) idle(pass func(time.Duration)) {
	for range 20 {
		pass(store.WriteLease / 8)
		if err := m.Tend(); err != nil {
			m.t.Fatal(err)
		}
	}
}

func (m *machine) failWrites() {
	m.file.Fault = func() error { m.file.Scratch(); return syscall.ENOSPC }
}

func TestNoFailedWriteExcusesARestore(t *testing.T) {
	for _, format := range []release.Version{release.V4, release.Current} {
		for _, failsBefore := range []bool{true, false} {
			m, pass := clockedMachineAt(t, format)
			backup := m.file.Clone()
			m.mustCommit(1, 10, 9)
			m.idle(pass)
			pass(time.Hour)
			if failsBefore {
				m.failWrites()
				_ = m.commit(10, 9)
			}
			if m.file, m.marker = backup.Overwritten(), new(fakedisk.Marker); !failsBefore {
				m.failWrites()
				_ = m.start()
				m.file.Fault = nil
			}
			if m.reboot(); m.Old() != store.Changed {
				t.Errorf("format %d, failing before the restore %t: the sign is %q", format, failsBefore, m.Old())
			}
		}
	}
}

func TestAWriteThatFailsAtAnyTimeAfterTheLastCommitIsNoSign(t *testing.T) {
	for tends := range 30 {
		m, pass := clockedMachine(t)
		for range tends {
			pass(store.WriteLease / 8)
			_ = m.Tend() // The start shows any harm.
		}
		pass(time.Hour)
		m.failWrites()
		_ = m.commit(10, 9)
		m.file.Fault = nil
		if m.reboot(); m.Old() != 0 {
			t.Errorf("after %d tends: %q", tends, m.Old())
		}
	}
}

func TestAWriteThatFailsAfterAPauseIsNoSign(t *testing.T) {
	m, pass := clockedMachine(t)
	pass(2 * store.WriteLease)
	if err := m.Tend(); err != nil {
		t.Fatal(err)
	}
	pass(time.Minute)
	m.failWrites()
	_ = m.commit(10, 9)
	m.file.Fault = nil
	if m.reboot(); m.Old() != 0 {
		t.Error(m.Old())
	}
}

func TestAnIdleFileComesToRest(t *testing.T) {
	for _, step := range []time.Duration{0, -time.Hour, time.Hour} {
		m, pass := clockedMachine(t)
		pass(step)
		m.idle(pass)
		written := m.Stats().WrittenBytes
		if m.idle(pass); m.Stats().WrittenBytes != written {
			t.Errorf("it is still written after the clock has stepped by %v", step)
		}
	}
}
