// Package shard lets a node use several cores for consensus, by dividing its slots among shards.
//
// Each shard is an engine.Node with its own table. They share the node's links, its limits and its file.
// Neither the peers nor the stored format know of them, so a node picks their number when it starts.
// Like a shard, a Set has no sockets, files, clocks or goroutines, so the simulator runs it as it is.
package shard

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/quota"
	"github.com/regrid/regrid/internal/spin"
)

// Set is a node's shards. A shard's step is Advance, Submit and Flush. Steps of different shards may run at the
// same time, and beside the Links. All other methods need the whole set to themselves: call them after Look,
// and then give each shard a step.
type Set struct {
	*engine.Shared

	layout   engine.Layout
	shards   []*engine.Node
	prefixes atomic.Pointer[quota.Accounts]
	// mono and wall are the clocks of the last Look.
	mono time.Duration
	wall time.Time

	// mu guards uses, which has each shard's as of its last step, and their total.
	mu    spin.Mutex
	uses  []engine.Use
	total engine.Use
}

// New returns a set with no slots. Load its disk into it, then call Start. The limits are those of the whole node.
func New(config engine.Config) *Set {
	s := &Set{Shared: engine.NewShared(config), layout: cmp.Or(config.Layout, engine.Layout{Shards: 1})}
	for i := range s.layout.Shards {
		s.shards = append(s.shards, engine.New(config, s.Shared, i))
	}
	s.uses = make([]engine.Use, len(s.shards))
	return s
}

// Len returns the number of shards.
func (s *Set) Len() int { return len(s.shards) }

// Layout says which shard has each slot.
func (s *Set) Layout() engine.Layout { return s.layout }

// Load takes in records of a shard's slots, each slot's oldest first. The File must Count their commits. It may run at the same
// time as the loading of other shards. Like Start, it fails if the disk is damaged.
func (s *Set) Load(shard int, part []byte) error { return s.shards[shard].Load(part) }

// Start ends the loading of the commits keptFrom to lastCommit.
func (s *Set) Start(lastCommit, keptFrom uint64) error {
	for i, e := range s.shards {
		if err := e.Start(lastCommit, keptFrom); err != nil {
			return err
		}
		s.noteUse(i)
	}
	return nil
}

// Listen precedes the frames and the Tick that the Links are given, and follows the end of each commit. See hub.Hub.Advance.
func (s *Set) Listen(mono time.Duration, wall time.Time) {
	s.Links.Advance(mono, wall, s.File.Durable())
}

// Look sets every shard's clocks. See engine.Node.Look.
func (s *Set) Look(mono time.Duration, wall time.Time) {
	s.mono, s.wall = mono, wall
	for i, e := range s.shards {
		s.share(i)
		e.Look(mono, wall)
	}
}

// Pending reports whether the links have something for a shard.
func (s *Set) Pending(shard int) bool { return s.Links.Port(shard).Pending() }

// Advance begins a shard's step. See engine.Node.Advance.
func (s *Set) Advance(shard int, mono time.Duration, wall time.Time) {
	s.share(shard)
	s.shards[shard].Advance(mono, wall)
}

func (s *Set) share(shard int) {
	if len(s.shards) > 1 {
		s.mu.Lock()
		others := s.total
		others.Add(&s.uses[shard], -1)
		s.mu.Unlock()
		s.shards[shard].Share(others)
	}
}

// Submit gives a shard requests for its own slots.
func (s *Set) Submit(shard int, requests []*engine.Request) { s.shards[shard].SubmitAll(requests) }

// Flush ends a shard's step. The caller should then flush the Links, and ask the File for a commit.
func (s *Set) Flush(shard int) *engine.Ready {
	ready := s.shards[shard].Flush()
	if len(s.shards) > 1 {
		s.noteUse(shard)
	}
	return ready
}

func (s *Set) noteUse(shard int) {
	use := s.shards[shard].Use()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.total.Add(&s.uses[shard], -1)
	s.total.Add(&use, 1)
	s.uses[shard] = use
}
