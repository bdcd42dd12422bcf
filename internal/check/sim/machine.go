package sim

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"syscall"
	"time"

	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/persist"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// extentSize is small, so that commits span extents and space is used again.
const extentSize = 4 * store.BlockSize

// machine is what outlasts a process: a disk, a marker and a clock.
type machine struct {
	*world
	name   string
	id     engine.NodeID
	file   *fakedisk.File
	marker *fakedisk.Marker
	pulse  fakedisk.Pulse
	clock  clock
	// bootID is zero while the power is off. mono is what the kernel's monotonic clock read at the latest step.
	bootID        uint64
	mono, stepped time.Duration
	// stalls counts the faults that keep the disk from finishing anything.
	stalls int
	// stalledSince is when the disk last took a write, while it is stalled.
	stalledSince time.Duration
	memory       engine.Memory
	quota        quota
	// capacity and liveLimit, unless zero, are told to the process in place of its disk's.
	capacity, liveLimit int64
	// crowded has the process say that requests queue.
	crowded bool
	// busy, unless zero, is the share of its time for which the process says that it is, as it last did at busyAt.
	busy   float64
	busyAt time.Duration
	// unplugged is set while the machine is away, or gone for good.
	unplugged bool
	// changed is when the node last changed its standing in a slot, or its disk.
	changed time.Duration
	backups []backup
	// fellows are the members of one of its slots, as of when it went away.
	fellows []engine.NodeID
	// process is nil while the machine runs none.
	process *process
}

// quota is for how long a process runs at the start of each period. The zero value sets none.
type quota struct{ runs, period time.Duration }

func (m *machine) String() string { return m.name }

// boot starts a process, as a node does: one that finds damage starts empty.
func (m *machine) boot() {
	if m.process != nil || m.unplugged {
		return
	}
	m.file.Fault, m.marker.Frozen = nil, false
	p, err := m.open()
	if _, impaired := m.impaired[m.id]; impaired && errors.Is(err, store.ErrDamaged) {
		m.logf("%v finds damage: %v", m, err)
		m.file = &fakedisk.File{}
		p, err = m.open()
	}
	if errors.Is(err, syscall.ENOSPC) {
		m.later(m.boot)
		return
	}
	if err != nil {
		m.failf("%v cannot start: %v", m, err)
	}
	m.logf("%v starts with commits %d to %d; resumed %t, incarnation %x, run %x",
		m, p.store.KeptFrom(), p.store.Last(), p.store.Resumed(), p.store.Incarnation(), p.store.Run())
	m.process = p
	m.noteAbsence(m.now)
	m.brief(p)
	m.observe(p)
	p.after(confirmEvery, p.confirmSlots)
	p.after(tendEvery, p.tend)
}

func (m *machine) open() (*process, error) {
	m.file.Clock = func() int64 { return m.clock.wall(m.now).UnixNano() }
	m.pulse.Clock, m.stalledSince = m.file.Clock, m.now
	s, err := store.Open(m.file, store.Options{
		Node: uint64(m.id), Marker: m.marker, Pulse: &m.pulse, ExtentSize: cmp.Or(m.profile.extentSize, extentSize), Random: m.rng.Uint64,
	})
	if err != nil {
		return nil, err
	}
	last, err := s.LastPayload()
	if err != nil {
		return nil, err
	}
	if m.bootID == 0 {
		m.boots++
		m.bootID, m.mono, m.stepped = m.boots<<32|m.boots<<1, time.Duration(m.boots%3)*time.Hour, m.now
	}
	core := shard.New(engine.Config{
		Layout: m.nextLayout(),
		ID:     m.id, Incarnation: s.Incarnation(), Past: s.Past(), Position: s.Notes(), Run: s.Run(), Boot: persist.Stay(m.bootID, last, s.Run()), Version: m.upgrade.versionAt(m.now, m.id),
		Old: s.Notes().Old(), InDoubt: s.Doubt() != 0, Replicas: m.believedReplicas(), Notes: m.notesOf(s), RetryWindow: m.retryWindow(), Limits: m.profile.limits,
		OnDoomed: m.reportDoomed,
	})
	core.SetPrefixes(m.listedPrefixes())
	core.SetChannels(channel.Prefixes{channelName})
	if err := m.load(s, core); err != nil {
		return nil, err
	}
	if err := core.Start(s.Last(), s.KeptFrom()); err != nil {
		return nil, fmt.Errorf("%w: %w", store.ErrDamaged, err)
	}
	return &process{
		machine: m, id: m.id, core: core, store: s, seen: make([]slotView, m.profile.slots),
		links: map[engine.NodeID]*end{}, dialling: map[engine.NodeID]bool{},
	}, nil
}

func (m *machine) load(s *store.Store, core *shard.Set) error {
	layout := core.Layout()
	sorter := persist.Sorter{StripeBits: layout.StripeBits, Slots: m.profile.slots}
	return s.Load(func(payload []byte) error {
		core.File.Count(payload)
		err := sorter.Sort(make([]byte, len(payload)), payload)
		for slot := uint16(0); int(slot) < sorter.Slots && err == nil; slot += 1 << layout.StripeBits {
			err = core.Load(layout.Of(slot), sorter.Stripe(slot))
		}
		return err
	})
}

// kill ends the process at some step of any commit that it has begun. Its
// sockets are closed for it, unless the machine goes too.
func (m *machine) kill(silently bool) {
	p := m.process
	if p == nil {
		return
	}
	m.process, p.dead = nil, true
	if p.commit != nil && m.stalls == 0 {
		m.file.Fault = fakedisk.FailAfter(m.rng.IntN(4), fakedisk.ErrCrashed)
		m.marker.Frozen = true
		_ = p.store.Commit(p.commit.Payload, p.commit.KeepFrom) // how far it got is for the next start to find
	} else if p.commit != nil {
		p.landStalledWrites()
	}
	for _, id := range slices.Sorted(maps.Keys(p.links)) {
		p.links[id].severed = p.links[id].severed || silently
		m.net.close(p.links[id])
	}
	for _, a := range slices.Clone(p.attempts) {
		a.lose()
	}
}

func (m *machine) powerOff() {
	m.kill(true)
	m.file.PowerLoss(m.rng)
	m.marker, m.bootID = &fakedisk.Marker{}, 0
}

// unplug takes a machine that has stopped out of the run.
func (m *machine) unplug() {
	m.unplugged = true
	m.machines = slices.DeleteFunc(slices.Clone(m.machines), func(other *machine) bool { return other == m })
}

// process is one run of a node: the real core and the real store, driven as the node's driver
// drives them.
type process struct {
	*machine
	id           engine.NodeID
	core         *shard.Set
	store        *store.Store
	dead, paused bool
	// revision is that of the settings which it has heard.
	revision uint64
	// resumed is when the latest pause ended.
	resumed time.Duration

	stepper
	// commit is with the disk.
	commit   *engine.Commit
	links    map[engine.NodeID]*end
	dialling map[engine.NodeID]bool
	attempts []*attempt
	// seen is the latest report of each slot.
	seen []slotView
}

func (p *process) finishCommit() {
	if p.dead {
		return
	}
	if p.stalls > 0 {
		p.after(p.about(20*time.Millisecond), p.finishCommit)
		return
	}
	if want := p.store.Last() + 1; p.commit.Number != want {
		p.failf("%v offers commit %d, where %d is next", p, p.commit.Number, want)
	}
	// Most commits are replaced before any start reads them.
	if err := persist.Check(p.commit.Payload); err != nil {
		p.failf("%w: %v writes commit %d, which it could not read: %w", ErrUnsafe, p, p.commit.Number, err)
	}
	err := p.store.Commit(p.commit.Payload, p.commit.KeepFrom)
	if errors.Is(err, store.ErrFull) {
		p.after(50*time.Millisecond, p.finishCommit)
		return
	}
	if p.trace != nil {
		p.logf("%v commits %d, %d bytes, keeping from %d: %v", p, p.commit.Number, len(p.commit.Payload), p.commit.KeepFrom, err)
	}
	p.commit = nil
	if err != nil {
		p.crash()
		return
	}
	p.totals.Commits++
	p.changed = p.now
	p.noteStored()
}

// resume ends a pause.
func (p *process) resume() {
	if p.paused {
		p.paused, p.resumed = false, p.now
		p.input(func() {})
	}
}
