package store_test

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"github.com/zeebo/xxh3"

	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

const extentSize = 4 * store.BlockSize

// machine is a fake disk and marker, with a record of what was committed.
type machine struct {
	*store.Store
	t    testing.TB
	rng  *rand.Rand
	file *fakedisk.File
	// disk, if set, stands between the store and file.
	disk   store.File
	marker *fakedisk.Marker
	// pulse is nil unless a test gives the machine one.
	pulse  store.Pulse
	format release.Version
	// tried holds the latest payload that was offered under each number.
	tried map[uint64][]byte
}

func newMachine(t testing.TB, seed uint64) *machine { return newMachineAt(t, seed, release.Current) }

func newMachineAt(t testing.TB, seed uint64, format release.Version) *machine {
	m := &machine{
		t: t, format: format, rng: rand.New(rand.NewPCG(seed, 0)),
		file: &fakedisk.File{}, marker: &fakedisk.Marker{}, tried: map[uint64][]byte{},
	}
	m.mustStart()
	return m
}

// start opens the file, and checks that it hands back exactly the kept commits.
func (m *machine) start() error {
	s, err := store.Open(cmp.Or[store.File](m.disk, m.file), store.Options{
		Node: 7, Marker: m.marker, Pulse: m.pulse, LeastFormat: min(m.format, release.Oldest), ExtentSize: extentSize, Random: m.rng.Uint64,
	})
	if err != nil {
		return err
	}
	s.SetFormat(m.format)
	next := s.KeptFrom()
	err = s.Load(func(payload []byte) error {
		if want, ok := m.tried[next]; !ok || !bytes.Equal(payload, want) {
			m.t.Fatalf("commit %d came back as %d other bytes", next, len(payload))
		}
		next++
		return nil
	})
	if err != nil {
		return err
	}
	if next != s.Last()+1 {
		m.t.Fatalf("loaded up to %d of %d", next-1, s.Last())
	}
	m.Store = s
	return nil
}

func (m *machine) mustStart() {
	m.t.Helper()
	if err := m.start(); err != nil {
		m.t.Fatal(err)
	}
}

// commit stores random bytes, and keeps the given number of older commits.
func (m *machine) commit(size int, older uint64) error {
	payload := make([]byte, size)
	for i := 0; i < size; i += 61 {
		payload[i] = byte(m.rng.Uint32())
	}
	number := m.Last() + 1
	m.tried[number] = payload
	return m.Commit(payload, number-min(number, older))
}

func (m *machine) mustCommit(count, size int, older uint64) {
	m.t.Helper()
	for range count {
		if err := m.commit(size, older); err != nil {
			m.t.Fatal(err)
		}
	}
}

func (m *machine) randomSize() int {
	if m.rng.IntN(4) == 0 {
		return max(0, m.rng.IntN(9)*(store.BlockSize-32*m.rng.IntN(2))-88*m.rng.IntN(3)+m.rng.IntN(3)-1)
	}
	return m.rng.IntN(100 << m.rng.IntN(11))
}

func TestAnOlderFileIsRelabelledOnlyByACommit(t *testing.T) {
	m := newMachineAt(t, 1, release.V3)
	m.mustCommit(5, 100, 5)
	label := make([]byte, store.BlockSize)
	check := func(_ int, err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	check(m.file.ReadAt(label, 0))
	binary.LittleEndian.PutUint32(label[8:], 1)
	binary.LittleEndian.PutUint64(label[56:], xxh3.HashSeed(label[:56], 0))
	check(m.file.WriteAt(label, 0))

	for commits, want := range []uint32{1, uint32(release.V3)} {
		m.mustStart()
		m.mustCommit(commits, 100, 5)
		m.file.PowerLoss(m.rng)
		m.mustStart()
		check(m.file.ReadAt(label, 0))
		if version := binary.LittleEndian.Uint32(label[8:]); version != want || m.Last() != uint64(5+commits) || m.Outdated() != (want == 1) {
			t.Errorf("version %d, with %d commits", version, m.Last())
		}
	}
}

func TestAFileFromBeforeFormat5CannotSayAsWhichIncarnationsItHasRun(t *testing.T) {
	for _, format := range []release.Version{release.V3, release.V4, release.V5} {
		m := newMachineAt(t, 1, format)
		m.mustCommit(5, 100, 5)
		before := m.Incarnation()
		m.format = release.Current
		m.mustStart()
		forgot := m.Incarnation() != before && slices.Equal(m.Past(), []uint64{math.MaxUint64})
		if forgot != (format < release.V5) {
			t.Errorf("format %d goes from incarnation %x to %x, with the past %x", format, before, m.Incarnation(), m.Past())
		}
		m.mustCommit(1, 100, 5)
		raised := m.Incarnation()
		if m.mustStart(); m.Incarnation() != raised {
			t.Errorf("format %d loses its incarnation again", format)
		}
	}
}

func TestCommitsSurviveACrashAtAnyStep(t *testing.T) {
	for seed := range uint64(150) {
		m := newMachineAt(t, seed, release.V3)
		for round := range uint64(25) {
			if seed%2 == 1 && round == seed%30/2 && m.format < release.V4 {
				m.format = release.V4
				m.SetFormat(m.format)
			}
			if round == seed%30 {
				m.format = release.Current
				m.SetFormat(m.format)
			}
			m.crashAndRestart()
		}
	}
}

func (m *machine) crashAndRestart() {
	m.file.Fault = fakedisk.FailAfter(m.rng.IntN(60), fakedisk.ErrCrashed)
	older := m.rng.Uint64N(30)
	for m.commit(m.randomSize(), older) == nil {
		continue
	}
	acknowledged, keptFrom := m.Last(), m.KeptFrom()
	for {
		if m.rng.IntN(2) == 0 {
			m.file.PowerLoss(m.rng)
			m.marker = &fakedisk.Marker{}
		}
		m.file.Fault = fakedisk.FailAfter(m.rng.IntN(8), fakedisk.ErrCrashed)
		err := m.start()
		if err == nil {
			break
		}
		if !errors.Is(err, fakedisk.ErrCrashed) {
			m.t.Fatal(err)
		}
	}
	if m.Last() < acknowledged || m.Last() > acknowledged+1 || m.Last() == acknowledged && m.KeptFrom() != keptFrom {
		m.t.Fatalf("had commits %d to %d, and now %d to %d", keptFrom, acknowledged, m.KeptFrom(), m.Last())
	}
	if m.Old() != 0 {
		m.t.Fatalf("a crash has left the sign %q", m.Old())
	}
}

func TestWhatWasLoadedIsDurable(t *testing.T) {
	for seed := range uint64(20) {
		m := newMachine(t, seed)
		m.mustCommit(1, 100, 9)
		m.file.Fault = fakedisk.FailAfter(1, fakedisk.ErrCrashed)
		if m.commit(100, 9) == nil {
			t.Fatal("the sync did not fail")
		}
		m.file.Fault = nil
		m.mustStart()
		m.file.PowerLoss(m.rng)
		m.mustStart()
		if m.Last() != 2 {
			t.Fatalf("commit 2 was loaded from the cache, and then lost: last is %d", m.Last())
		}
	}
}

// A flipped bit is damage, or harmless, or leaves a sign. It never passes for a torn commit,
// whether or not the machine has rebooted. In format 3 that takes the marker.
func TestNoFlippedBitGoesUnnoticed(t *testing.T) {
	t.Run("current", func(t *testing.T) { flipBits(t, release.Current) })
	t.Run("4", func(t *testing.T) { flipBits(t, release.V4) })
	t.Run("3", func(t *testing.T) { flipBits(t, release.V3) })
}

func flipBits(t *testing.T, format release.Version) {
	outcomes := map[string]int{}
	for seed := range uint64(12) {
		m := newMachineAt(t, seed, format)
		for range 30 {
			m.mustCommit(1, m.randomSize()/8, 8)
		}
		sound, mark, last := m.file, *m.marker, m.Last()
		size, _ := sound.Size()
		for block := int64(0); block < size; block += store.BlockSize {
			for _, at := range []int64{0, 9, 17, 25, 65, 90, 510, 3000} {
				m.file, *m.marker = sound.Clone(), mark
				if format >= release.V4 && m.rng.IntN(2) == 1 {
					*m.marker = fakedisk.Marker{}
				}
				m.file.Flip(block+at, 1<<m.rng.IntN(8))
				outcomes[m.outcome(last)]++
			}
		}
	}
	if len(outcomes) != 3 {
		t.Fatalf("outcomes: %v", outcomes)
	}
}

func (m *machine) outcome(last uint64) string {
	err := m.start()
	switch {
	case errors.Is(err, store.ErrDamaged) && m.marker.Read() == store.Mark{}:
		return "damaged"
	case err == nil && m.Last() == last:
		return "harmless"
	case err == nil && m.Old() != 0 && !m.Resumed():
		return "revealed"
	}
	m.t.Fatalf("error %v, last %d of %d, resumed %v", err, m.Last(), last, m.Resumed())
	return ""
}

// Each try damages up to twenty places in the last commits: by a bit, or by a sector of noise.
// The start that finds it may itself be cut short.
func TestDamageToTheLastCommitsNeverPassesForATear(t *testing.T) {
	outcomes := map[string]int{}
	for seed := range uint64(600) {
		m := newMachine(t, seed)
		for range 12 {
			m.mustCommit(1, m.randomSize()/4, 3)
		}
		before := m.file.Clone()
		m.mustCommit(1+m.rng.IntN(2), m.randomSize(), 3)
		last, written := m.Last(), changedSectors(before, m.file)
		for range 1 + m.rng.IntN(20)>>m.rng.IntN(6) {
			sector, length := written[m.rng.IntN(len(written))], []int64{1, 1, 512}[seed%3]
			for at := range length {
				m.file.Flip(sector+(at+m.rng.Int64N(512))%512, 1<<m.rng.IntN(8))
			}
		}
		m.marker, m.file.Fault = &fakedisk.Marker{}, fakedisk.FailAfter(m.rng.IntN(6), fakedisk.ErrCrashed)
		_ = m.start() // only what it leaves counts
		m.file.PowerLoss(m.rng)
		m.marker, m.file.Fault = &fakedisk.Marker{}, nil
		outcome := m.outcome(last)
		if outcomes[outcome]++; outcome == "revealed" {
			m.recoverFromSign()
		}
	}
	if outcomes["revealed"] < 100 {
		t.Fatalf("outcomes: %v", outcomes)
	}
}

// recoverFromSign checks that damage which has been made good is not found again.
func (m *machine) recoverFromSign() {
	if err := m.ClearOld(); err != nil {
		m.t.Fatal(err)
	}
	m.reboot()
	if m.Old() != 0 {
		m.t.Fatalf("the sign %q has come back", m.Old())
	}
}

// changedSectors returns the offsets of those in the extents that differ.
func changedSectors(before, after *fakedisk.File) (offsets []int64) {
	size, _ := after.Size()
	old, fresh := make([]byte, size), make([]byte, size)
	_, _ = before.ReadAt(old, 0) // it may be shorter
	_, _ = after.ReadAt(fresh, 0)
	for at := int64(2 * store.BlockSize); at < size; at += 512 {
		if !bytes.Equal(old[at:at+512], fresh[at:at+512]) {
			offsets = append(offsets, at)
		}
	}
	return offsets
}

func TestTruncationIsDamage(t *testing.T) {
	m := newMachine(t, 1)
	m.mustCommit(20, 5000, 100)
	m.mustStart()
	m.mustCommit(1, 10, 100)
	sound := m.file
	size, _ := sound.Size()
	for cut := int64(store.BlockSize); cut < size-extentSize; cut += store.BlockSize {
		m.file = sound.Clone()
		if err := m.file.Truncate(cut); err != nil {
			t.Fatal(err)
		}
		if err := m.start(); !errors.Is(err, store.ErrDamaged) {
			t.Errorf("cut from %d to %d bytes: %v", size, cut, err)
		}
	}
}

// A client stores blocks of another data file, with higher commit numbers, so
// that they land on block boundaries at the offsets that they came from.
func TestStoredBytesAreNeverTakenForACommit(t *testing.T) {
	t.Run("current", func(t *testing.T) { storeAnotherFile(t, release.Current, 508) })
	t.Run("3", func(t *testing.T) { storeAnotherFile(t, release.V3, 512) })
}

// storeAnotherFile takes how many bytes of a sector are left for a commit's own.
func storeAnotherFile(t *testing.T, format release.Version, perSector int) {
	other := newMachineAt(t, 1, format)
	other.mustCommit(50, 10, 0)
	image := make([]byte, extentSize)
	if _, err := other.file.ReadAt(image, 2*store.BlockSize); err != nil {
		t.Fatal(err)
	}
	var data []byte
	for sector := range slices.Chunk(image, 512) {
		data = append(data, sector[:perSector]...)
	}
	m := newMachineAt(t, 2, format)
	m.tried[1] = data[88:]
	if err := m.Commit(m.tried[1], 1); err != nil {
		t.Fatal(err)
	}
	for want := uint64(2); want < 12; want++ {
		m.mustCommit(1, 10, 0)
		m.mustStart()
		if m.Last() != want {
			t.Fatalf("last is %d, want %d", m.Last(), want)
		}
	}
}

func TestAFailedWriteOrSyncIsFinal(t *testing.T) {
	for step := range 2 {
		m := newMachine(t, 1)
		m.file.Fault = fakedisk.FailAfter(step, syscall.EIO)
		first := m.commit(10, 0)
		m.file.Fault = nil
		if second := m.Commit(nil, 0); !errors.Is(first, syscall.EIO) || !errors.Is(second, store.ErrFailed) {
			t.Fatalf("errors: %v, then %v", first, second)
		}
		m.mustStart()
		if m.Resumed() {
			t.Fatal("the incarnation outlived an I/O error")
		}
	}
}

func TestAFullDiskRefusesGrowthAndLosesNothing(t *testing.T) {
	m := newMachine(t, 1)
	m.file.Capacity = 40 * extentSize
	for !m.Full() {
		m.mustCommit(1, 3000, 1000)
	}
	m.mustCommit(500, 3000, m.Last())
	if err := m.commit(10*extentSize, 1000); !errors.Is(err, store.ErrFull) {
		t.Fatalf("a commit larger than the reserve: %v", err)
	}
	m.mustCommit(1, 3000, 1000)
	m.mustStart()
	if !m.Resumed() || !m.Full() {
		t.Fatalf("after a restart: resumed %v, full %v", m.Resumed(), m.Full())
	}
	m.file.Capacity = 0
	m.Replenish()
	if m.Full() {
		t.Fatal("still full with room to spare")
	}
}

func TestADiskAtItsLimitStaysFull(t *testing.T) {
	m := newMachine(t, 1)
	m.file.Capacity = 40 * extentSize
	for !m.Full() {
		m.mustCommit(1, 3000, 1000)
	}
	for kept := m.Last() - 4; m.Last() < 500; {
		m.mustCommit(1, 3000, kept)
		if !m.Full() {
			t.Fatalf("commit %d found room, by freeing an extent", m.Last())
		}
	}
	m.mustCommit(2, 3000, 1)
	if m.Full() {
		t.Fatal("still full with next to nothing kept")
	}
}

func TestSpaceFollowsLiveData(t *testing.T) {
	m := newMachine(t, 1)
	m.mustCommit(2000, 3000, 400)
	if got := m.file.Allocated() / extentSize; got > 120 || m.Stats().AllocatedBytes != m.file.Allocated() {
		t.Fatalf("100 extents of data take %d; stats %+v", got, m.Stats())
	}
	m.mustCommit(4, 3000, 1)
	if got := m.file.Allocated() / extentSize; got > 10 {
		t.Fatalf("2 commits take %d extents", got)
	}
	m.mustCommit(20, 3000, 1)
	if size, _ := m.file.Size(); size/extentSize > 10 {
		t.Fatalf("the file is still %d extents long", size/extentSize)
	}
	m.mustStart()
}

func TestOnlyTheLatestDiskOnALiveMachineKeepsItsIncarnation(t *testing.T) {
	cases := map[string]struct {
		happen func(m *machine)
		keeps  bool
	}{
		"process crash": {func(*machine) {}, true},
		"reboot":        {func(m *machine) { m.marker = &fakedisk.Marker{} }, false},
		"empty disk":    {func(m *machine) { m.file = &fakedisk.File{} }, false},
		"copy from before a commit": {func(m *machine) {
			old := m.file.Clone()
			m.mustCommit(1, 10, 9)
			m.file = old
		}, false},
		"copy from an earlier run": {func(m *machine) {
			old := m.file.Clone()
			m.mustStart()
			m.file = old
		}, false},
	}
	for name, c := range cases {
		m := newMachine(t, 1)
		m.mustCommit(3, 10, 9)
		incarnation, run := m.Incarnation(), m.Run()
		c.happen(m)
		m.mustStart()
		if (m.Incarnation() == incarnation) != c.keeps || m.Resumed() != c.keeps || m.Run() == run {
			t.Errorf("%s: incarnation %x, then %x; run %x, then %x", name, incarnation, m.Incarnation(), run, m.Run())
		}
	}
}

func TestAnotherNodesFileAndALoadErrorAreDamage(t *testing.T) {
	m := newMachine(t, 1)
	m.mustCommit(40, 5000, 100)
	if _, err := store.Open(m.file, store.Options{Node: 8}); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("another node's file: %v", err)
	}
	s, err := store.Open(m.file, store.Options{Node: 7})
	if err != nil {
		t.Fatal(err)
	}
	refusal := errors.New("refused")
	if err := s.Load(func([]byte) error { return refusal }); !errors.Is(err, store.ErrDamaged) || !errors.Is(err, refusal) {
		t.Errorf("load error: %v", err)
	}
	if s.Commit(nil, 0) == nil {
		t.Error("a commit was taken without a load")
	}
}

// FuzzOpen damages a sound file. Each four bytes of input flip bits in a block,
// copy a block over another, or cut the file.
func FuzzOpen(f *testing.F) {
	f.Add(uint64(1), []byte{0, 3, 20, 1})
	f.Add(uint64(2), []byte{1, 6, 2, 0, 2, 14, 0, 0})
	f.Fuzz(func(t *testing.T, seed uint64, edits []byte) {
		m := newMachine(t, seed)
		for range 12 {
			m.mustCommit(1, m.randomSize()/4, 5)
		}
		last := m.Last()
		for edit := range slices.Chunk(edits[:len(edits)/4*4], 4) {
			m.edit(edit)
		}
		if err := m.start(); err != nil {
			if !errors.Is(err, store.ErrDamaged) {
				t.Fatal(err)
			}
			return
		}
		if m.Resumed() && m.Last() != last {
			t.Fatalf("resumed with %d commits of %d", m.Last(), last)
		}
	})
}

func (m *machine) edit(e []byte) {
	size, _ := m.file.Size()
	block := func(b byte) int64 { return int64(b) * store.BlockSize % size }
	switch e[0] % 3 {
	case 0:
		m.file.Flip(block(e[1])+int64(e[2]), e[3])
	case 1:
		data := make([]byte, store.BlockSize)
		_, _ = m.file.ReadAt(data, block(e[2]))
		_, _ = m.file.WriteAt(data, block(e[1]))
	default:
		_ = m.file.Truncate(block(e[1]) + store.BlockSize)
	}
}
