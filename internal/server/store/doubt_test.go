package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

func TestNoBlankSectorHidesTheLossOfACommit(t *testing.T) {
	for seed := range uint64(40) {
		m := newMachine(t, seed)
		for range 1 + m.rng.IntN(12) {
			m.mustCommit(1, m.rng.IntN(100<<m.rng.IntN(9)), m.rng.Uint64N(9))
		}
		sound, last := m.file.Clone(), m.Last()
		if m.reboot(); m.Doubt() != 0 {
			t.Fatalf("seed %d: a sound file has the doubt %q", seed, m.Doubt())
		}
		size, _ := sound.Size()
		for at := int64(2 * store.BlockSize); at < min(size, 12*extentSize); at += 512 {
			if at%store.BlockSize > 512 && m.rng.IntN(8) > 0 {
				continue
			}
			m.file, m.marker = sound.Clone(), &fakedisk.Marker{}
			m.file.Blank(at)
			if m.start() != nil || m.Last() == last {
				continue
			}
			if m.reboot(); m.Doubt() == 0 && m.Old() == 0 {
				t.Fatalf("seed %d: a blank sector at %d has cost commit %d, and nothing shows it", seed, at, last)
			}
		}
	}
}

func TestAPowerCutInAFileThatHasStoppedGrowingLeavesNoDoubt(t *testing.T) {
	m := newMachine(t, 1)
	m.mustCommit(200, 1500, 4)
	for round := range 100 {
		m.mustCommit(m.rng.IntN(5), 1500, 4)
		m.file.Fault = fakedisk.FailAfter(1, fakedisk.ErrCrashed)
		_ = m.commit(1500, 4)
		m.file.Fault = nil
		if m.reboot(); m.Doubt() != 0 {
			t.Fatalf("round %d: %q", round, m.Doubt())
		}
		m.mustCommit(12, 1500, 4) // An extent that was erased is blank until it is used again.
	}
}

func TestABrokenLastCommitOfFormat3LeavesADoubt(t *testing.T) {
	const second = 3 * store.BlockSize
	for name, damage := range map[string]func(*fakedisk.File){
		"its payload":      func(f *fakedisk.File) { f.Flip(second+900, 1) },
		"its header":       func(f *fakedisk.File) { f.Flip(second+20, 1) },
		"its first sector": func(f *fakedisk.File) { f.Blank(second) },
	} {
		m := newMachineAt(t, 1, release.V3)
		m.mustCommit(2, 1000, 9)
		damage(m.file)
		if m.reboot(); m.Last() != 1 || m.Doubt() != store.Unfinished {
			t.Errorf("%s: %d commits are left, and nothing shows it", name, m.Last())
		}
	}
}

func TestALateChangeThatMayBeHarmlessLeavesADoubtUntilItIsHeeded(t *testing.T) {
	for name, change := range map[string]func(*machine){
		"chmod": func(m *machine) { m.file.Scratch() },
		"a write that fails": func(m *machine) {
			m.mustTend()
			m.failWrites()
			_ = m.commit(10, 9)
		},
		"starts that fail": func(m *machine) {
			m.failWrites()
			for range 3 {
				_ = m.start()
			}
		},
	} {
		for _, format := range []release.Version{release.V3, release.Current} {
			m, pass := clockedMachineAt(t, format)
			m.idle(pass)
			pass(time.Hour)
			change(m)
			m.file.Fault = nil
			for _, next := range []func(){m.reboot, m.mustStart, m.reboot} {
				if next(); m.Old() != 0 || m.Doubt() != store.Late {
					t.Fatalf("%s, in format %d: the sign is %q, and the doubt %q", name, format, m.Old(), m.Doubt())
				}
			}
			if err := m.Heed(); err != nil {
				t.Fatal(err)
			}
			if m.reboot(); m.Doubt() != 0 {
				t.Errorf("%s: the doubt has outlived Heed", name)
			}
		}
	}
}

func TestASignThatIsHeededIsOnlyShown(t *testing.T) {
	m := newMachine(t, 1)
	m.mustCommit(1, 10, 9)
	for copies := 1; copies <= 2; copies++ {
		m.file = m.file.Copy()
		if m.reboot(); !m.Notes().Old() {
			t.Fatalf("copy %d keeps its grants", copies)
		}
		if err := m.Heed(); err != nil {
			t.Fatal(err)
		}
		if m.reboot(); m.Notes().Old() || m.Old() != store.Copied {
			t.Fatalf("it would lose its grants: %t; it shows %q", m.Notes().Old(), m.Old())
		}
	}
}

func TestAFileRemembersItsLastIncarnationsThatMadeACommit(t *testing.T) {
	m := newMachine(t, 1)
	var past []uint64
	for range 50 {
		m.mustCommit(1, 10, 9)
		past = append(past, m.Incarnation())
		m.reboot()
		m.reboot()
		want := past
		if len(past) > 40 {
			want = append([]uint64{paxos.Forgotten}, past[len(past)-39:]...)
		}
		if m.mustStart(); !slices.Equal(m.Past(), want) {
			t.Fatalf("after %x it has %x", past, m.Past())
		}
	}
}

func TestAFileShowsThatAnEarlierReleaseHasErasedItsPast(t *testing.T) {
	m := newMachine(t, 1)
	m.mustCommit(1, 10, 9)
	last, record := m.Incarnation(), make([]byte, store.BlockSize)
	_, _ = m.file.ReadAt(record, store.BlockSize)
	clear(record[96:512])
	_, _ = m.file.WriteAt(record, store.BlockSize)
	m.file = m.file.Clone()
	if m.reboot(); !slices.Equal(m.Past(), []uint64{paxos.Forgotten, last}) {
		t.Errorf("it has %x", m.Past())
	}
}

func TestAKillDuringAStartCostsNoIncarnation(t *testing.T) {
	for steps := range 8 {
		m, pass := clockedMachine(t)
		first := m.Incarnation()
		for range 2 {
			pass(time.Minute)
			fault := fakedisk.FailAfter(steps, fakedisk.ErrCrashed)
			m.file.Fault = func() error {
				err := fault()
				m.marker.Frozen = err != nil
				return err
			}
			_ = m.start()
			m.file.Fault, m.marker.Frozen = nil, false
		}
		if m.mustStart(); m.Incarnation() != first {
			t.Errorf("after %d steps", steps)
		}
	}
}

func TestDamageInAPieceOfAnExtentIsNoSignLater(t *testing.T) {
	m := newMachine(t, 1)
	size, _ := m.file.Size()
	if err := m.file.Truncate(size - store.BlockSize); err != nil {
		t.Fatal(err)
	}
	m.file.Flip(size-extentSize, 1)
	m.file = m.file.Clone()
	m.reboot()
	m.mustCommit(1, 10, 9)
	if m.reboot(); m.Old() != 0 || m.Doubt() != 0 {
		t.Errorf("the sign is %q, and the doubt %q", m.Old(), m.Doubt())
	}
}
