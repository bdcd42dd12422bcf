// Package shard lets a node use several cores for consensus, by running several whole engines.
//
// Each engine, or shard, has some of the slots, and talks only to the shard of the same number at
// each peer. So no rule of consensus knows of shards. They share the node's links, its limits and
// its file, in whose commits engine.File joins their records. The stored format does not depend
// on them: each record names its slot.
//
// A node starts with all slots in the first shard, unless its cluster is known to be sharded, and
// can spread them while it runs (spread.go). Like an engine, a Set has no sockets, files, clocks
// or goroutines, so the simulator runs it as it is.
package shard

import (
	"cmp"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

// Config is what a Set needs to know.
type Config struct {
	// Engine is for all shards, and has the limits of the whole node.
	Engine engine.Config
	// Layout may be left zero, which means Standard.
	Layout Layout
	// Spread says that the slots are in their own shards from the start.
	Spread bool
}

// Set is a node's shards. A shard's step is an advance, its inputs, and Flush. Once the slots are
// spread, steps of different shards may run at the same time. All other methods need the whole set
// to themselves. Call them with all shards advanced, and then give each a step.
type Set struct {
	// File makes the commits.
	File *engine.File

	layout  Layout
	engines []*engine.Node
	spreading
	// resting is the Ready of a shard that can have no slots yet.
	resting engine.Ready

	// mu guards uses, which has each shard's as of its last step.
	mu   sync.Mutex
	uses [Most]engine.Use
}

// New returns a set with no slots. Load its disk into it, then call Start.
func New(config Config) *Set {
	c := config.Engine
	c.Limits = cmp.Or(c.Limits, engine.DefaultLimits())
	c.File = engine.NewFile(c.Limits)
	s := &Set{File: c.File, layout: cmp.Or(config.Layout, Standard), resting: engine.Ready{Wake: time.Hour}}
	s.linked = map[engine.NodeID]stage{}
	if config.Spread {
		s.stage = spread
	}
	for i := range s.layout.Shards {
		c.Shard, c.Home, c.Has = i, s.layout.Of, func(slot uint16) bool { return s.Of(slot) == i }
		s.engines = append(s.engines, engine.New(c))
	}
	return s
}

// Len returns the number of shards, whether they have slots yet or not.
func (s *Set) Len() int { return len(s.engines) }

// InUse returns the number of shards that have slots. They are the first.
func (s *Set) InUse() int {
	if !s.IsSpread() {
		return 1
	}
	return len(s.engines)
}

// Layout returns the one by which the slots are spread, or will be.
func (s *Set) Layout() Layout { return s.layout }

// Of returns the shard that has a slot now.
func (s *Set) Of(slot uint16) int {
	if !s.IsSpread() {
		return 0
	}
	return s.layout.Of(slot)
}

// Divide counts a commit that is kept on disk, and appends its records to one part for each shard.
// Whenever a part has reached the size, it calls full, which must empty or replace that part. Call it
// for each commit, oldest first. Like Load and Start, it fails if the disk is damaged.
//
// All shards load their own slots, even if those are not to be spread: one alone would take nearly
// three times as long.
func (s *Set) Divide(payload []byte, parts [][]byte, size int, full func(shard int)) (err error) {
	s.File.Count(payload)
	for len(payload) > 0 && err == nil {
		payload, err = engine.Divide(payload, parts, size, s.layout.Of)
		for i := range parts {
			if len(parts[i]) >= size {
				full(i)
			}
		}
	}
	return err
}

// Load takes in what Divide has put into a shard's part. It may run at the same time as Divide, and
// as the loading of other shards.
func (s *Set) Load(shard int, part []byte) error { return s.engines[shard].Load(part) }

// Start ends the loading of the commits keptFrom to lastCommit.
func (s *Set) Start(lastCommit, keptFrom uint64) error {
	for _, e := range s.engines[s.InUse():] {
		s.engines[0].Gather(e)
	}
	for i, e := range s.engines {
		if err := e.Start(lastCommit, keptFrom); err != nil {
			return err
		}
		s.uses[i] = e.Use()
	}
	return nil
}

// Mask is some of the shards.
type Mask [Most]bool

// All is every shard.
var All = Mask{true, true, true, true}

// Advance begins the step of a shard that runs beside others. See engine.Node.Advance.
func (s *Set) Advance(shard int, mono time.Duration, wall time.Time) {
	s.share(shard)
	s.engines[shard].Advance(mono, wall)
}

func (s *Set) share(shard int) {
	if s.InUse() > 1 {
		s.engines[shard].Share(s.InUse(), s.useBeside(shard))
	}
}

// AdvanceTogether begins steps that are taken one after another, in the order of the shards. It
// returns which are to be taken: those that are wanted, and perhaps more.
//
// If one shard's timers are due, all look at theirs. They so stay in phase, and wake the node
// and send their heartbeats together.
func (s *Set) AdvanceTogether(wanted Mask, mono time.Duration, wall time.Time) (steps Mask) {
	s.mono, s.wall = mono, wall
	ticking := false
	for i, e := range s.engines {
		steps[i] = wanted[i] || s.Spreading()
		if steps[i] {
			s.Advance(i, mono, wall)
			ticking = ticking || i < s.InUse() && e.TickDue()
		}
	}
	for i := 0; ticking && i < s.InUse(); i++ {
		if !steps[i] {
			steps[i] = true
			s.Advance(i, mono, wall)
		}
		s.engines[i].TickNow()
	}
	return steps
}

func (s *Set) useBeside(shard int) (sum engine.Use) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range s.engines {
		if i != shard {
			sum.Add(&s.uses[i])
		}
	}
	return sum
}

// PeerUp reports a new link. Each shard must be told, in order with its own frames.
func (s *Set) PeerUp(shard int, id engine.NodeID, incarnation, run uint64) {
	s.engines[shard].PeerUp(id, incarnation, run)
	if shard == 0 {
		s.noteLink(id)
	}
}

// PeerDown reports to one shard that a link has ended.
func (s *Set) PeerDown(shard int, id engine.NodeID) {
	s.engines[shard].PeerDown(id)
	if shard == 0 {
		delete(s.linked, id)
	}
}

// Receive handles a frame in the step of the shard that Reader names for its channel.
func (s *Set) Receive(channel int, from engine.NodeID, frame []byte) error {
	switch {
	case channel == noticeChannel:
		return s.onNotice(from, frame)
	case channel >= len(s.engines):
		return errChannel
	}
	return s.engines[channel].Receive(from, frame)
}

// TickDue is engine.Node.TickDue for one shard. One that has no slots yet has no timers.
func (s *Set) TickDue(shard int) bool { return shard < s.InUse() && s.engines[shard].TickDue() }

// Arriving is engine.Node.Arriving for one shard. The bytes may be of any channel.
func (s *Set) Arriving(shard int, id engine.NodeID, ahead int) { s.engines[shard].Arriving(id, ahead) }

// SetJams is engine.Node.SetJams for one shard.
func (s *Set) SetJams(shard int, ids []engine.NodeID) { s.engines[shard].SetJams(ids) }

// Submit gives a shard requests for its own slots, once the slots are spread.
func (s *Set) Submit(shard int, requests []*engine.Request) { s.engines[shard].SubmitAll(requests) }

// SubmitAny takes requests for any slots. Until those are spread it may be called in a step of the first shard.
func (s *Set) SubmitAny(requests []*engine.Request) {
	if s.stage == gathered {
		s.engines[0].SubmitAll(requests)
		return
	}
	for _, r := range requests {
		if s.IsSpread() {
			s.engineOf(r.Slot).Submit(r)
		} else {
			s.held = append(s.held, heldRequest{r, s.mono})
		}
	}
}

// Flush ends a shard's step. Its frames go on the channel of its number, after the notices.
// The caller should then ask the File for a commit.
func (s *Set) Flush(shard int) (ready *engine.Ready, notices []Notice) {
	if shard >= s.InUse() {
		return &s.resting, nil
	}
	e := s.engines[shard]
	if shard == 0 {
		notices = s.spreadMore()
	}
	ready = e.Flush()
	if shard == 0 && s.Spreading() {
		s.distance = ready.Distance
		ready.Wake = min(ready.Wake, s.untilNextStage())
	}
	if s.InUse() > 1 {
		use := e.Use()
		s.mu.Lock()
		s.uses[shard] = use
		s.mu.Unlock()
	}
	return ready, notices
}
