package persist

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/paxos/msg"
)

// engine is one that owns a slot by itself, and stores it in a file.
type engine struct {
	*parttest.Rig
	disk   *Disk
	leader *paxos.Leader
	// stuck keeps the engine from having commits made.
	stuck bool
	// fresh is the size of all its new records.
	fresh int
}

// medium is a file, and the commits that it has kept.
type medium struct {
	file    *File
	commits [][]byte
	last    uint64
	// written is the size of all commits, and largest that of the largest.
	written, largest int
	// peak is the most that has been on disk at once.
	peak int
}

func newMedium(t *testing.T) *medium {
	limits := parttest.New(t).Limits
	limits.BlockBytes = 512
	return &medium{file: NewFile(limits)}
}

func (m *medium) commit() {
	if c, due := m.file.NextCommit(); due {
		m.commits, m.last = append(m.commits, bytes.Clone(c.Payload)), c.Number
		m.peak = max(m.peak, m.kept())
		m.commits = m.commits[len(m.commits)-int(c.Number+1-c.KeepFrom):]
		m.written, m.largest = m.written+len(c.Payload), max(m.largest, len(c.Payload))
		m.file.Stored()
	}
}

func (m *medium) kept() (size int) {
	for _, payload := range m.commits {
		size += len(payload)
	}
	return size
}

// join adds an engine with no slots. All must join before any serves.
func (m *medium) join(t *testing.T) *engine {
	e := &engine{Rig: parttest.New(t)}
	e.Limits.KeptBytes = 0
	e.disk = New(m.file, e.Node, e.Clock, &e.Limits)
	e.disk.Start(0, 1)
	e.OnTick, e.Commits = e.disk.Tick, func() (needed, durable uint64) { return e.disk.Needed(), m.file.Durable() }
	e.OnStep = func() {
		e.fresh += len(e.Node.Output.Records)
		e.disk.Flush()
		if !e.stuck {
			m.commit()
		}
		e.disk.Advance(1)
	}
	return e
}

func serveAlone(t *testing.T) (*medium, *engine) {
	m := newMedium(t)
	e := m.join(t)
	e.leader = e.ServeAlone(0)
	return m, e
}

// rewrite writes some registers, a hundred in each step. Their values are of one size and byte.
func (e *engine) rewrite(registers, size int, value byte) {
	for i := range registers {
		parttest.Write(e.leader, fmt.Sprint("u", i), bytes.Repeat([]byte{value}, size))
		if i%100 == 99 {
			e.Pass(parttest.Step)
		}
	}
	e.Until("the writes are chosen", e.leader.Idle)
}

func TestAnAnswerWaitsForItsCommitAndEndsWithItsLink(t *testing.T) {
	_, e := serveAlone(t)
	steady, broken := e.Connect(2), e.Connect(3)
	e.stuck = true
	parttest.Write(e.leader, "uk", []byte("v"))
	for _, p := range []*parttest.Peer{steady, broken} {
		e.Links.SendAfterSync(p.Peer, msg.Append(nil, 0, 0, &msg.Who{}))
	}
	if e.Pass(10 * time.Millisecond); len(steady.Take(msg.KindWho)) > 0 || e.disk.Durable() {
		t.Fatal("an answer vouches for what is not stored")
	}
	e.Disconnect(broken)
	broken = e.Connect(3)
	e.stuck = false
	e.Pass(10 * time.Millisecond)
	if sent, resent := len(steady.Take(msg.KindWho)), len(broken.Take(msg.KindWho)); sent != 1 || resent != 0 {
		t.Errorf("%d answers went on the same link, and %d on a new one", sent, resent)
	}
}

func TestTheCommitsThatAreKeptHaveEveryRegister(t *testing.T) {
	const cold, hot = 1000, 100
	m, e := serveAlone(t)
	e.rewrite(cold, 50, 'c')
	for range 200 {
		e.rewrite(hot, 50, 'h')
	}
	if live := int(e.Node.Table.Bytes); m.kept() > 6*live {
		t.Errorf("%d bytes are kept for %d", m.kept(), live)
	}
	next := newMedium(t).join(t)
	for _, payload := range m.commits {
		if err := next.disk.Load(payload); err != nil {
			t.Fatal(err)
		}
	}
	if before, after := e.Node.Slot(0).Registers(), next.Node.Slot(0).Registers(); before.Digest() != after.Digest() {
		t.Errorf("%d records were loaded, of %d", next.Node.Table.Records, e.Node.Table.Records)
	}
}

func TestRegistersInUseAreSeldomCarried(t *testing.T) {
	const registers, steps, each = 2000, 400, 100
	m, e := serveAlone(t)
	e.rewrite(registers, 20, 'v')
	m.written, e.fresh = 0, 0
	for range steps {
		for range each {
			parttest.Write(e.leader, fmt.Sprint("u", e.Random.IntN(registers)), bytes.Repeat([]byte{'v'}, 20))
		}
		e.Pass(parttest.Step)
	}
	if carried := m.written - e.fresh; carried > e.fresh/8 {
		t.Errorf("%d bytes were carried beside %d new ones", carried, e.fresh)
	}
}

func TestAFullDiskKeepsLittleMoreThanWhatIsLive(t *testing.T) {
	m, e := serveAlone(t)
	m.file.SetFull(true)
	for range 20 {
		e.rewrite(2000, 500, 'v')
		if live := int(e.Node.Table.Bytes); m.kept() > 2*live {
			t.Fatalf("%d bytes are kept for %d", m.kept(), live)
		}
	}
}

func TestTheFileShrinksAfterDeletionsWithoutMoreWrites(t *testing.T) {
	const registers = 2000
	m, e := serveAlone(t)
	e.rewrite(registers, 2000, 'v')
	e.rewrite(registers, 1, 'v')
	before := m.kept()
	if e.Pass(5 * time.Second); m.kept() > before/3 {
		t.Errorf("it has gone from %d bytes to %d", before, m.kept())
	}
}

// One commit of all that had piled up would hold up the node when the disk came back.
func TestAStalledDiskTakesFewRecords(t *testing.T) {
	_, e := serveAlone(t)
	e.stuck = true
	parttest.Write(e.leader, "uk", []byte("v"))
	e.Until("the disk is slow", e.disk.Slow)
	usual := e.Node.RecordLimit
	e.Until("the disk is stalled", e.disk.Stalled)
	if limit := e.Node.RecordLimit; limit > usual/10 {
		t.Errorf("it takes %d bytes, and usually %d", limit, usual)
	}
	e.stuck = false
	e.Until("it takes as much as before", func() bool { return !e.disk.Stalled() && e.Node.RecordLimit >= usual })
}

// The busy engine has earned much carrying by the time that the one with most of the data takes a step.
func TestAnEngineCarriesForAnotherInShortSteps(t *testing.T) {
	m := newMedium(t)
	large, busy := m.join(t), m.join(t)
	large.leader, busy.leader = large.ServeAlone(0), busy.ServeAlone(1)
	large.rewrite(2000, 1000, 'v')
	for range 40 {
		busy.rewrite(100, 1000, 'v')
	}
	before := m.written
	m.largest = 0
	large.Pass(50 * parttest.Step)
	if carried := m.written - before; carried < 1<<20 || m.largest > 2*large.Limits.CarryBytes {
		t.Errorf("it has carried %d bytes, and up to %d in one step", carried, m.largest)
	}
}
