package engine

import (
	"github.com/regrid/regrid/internal/server/paxos"
	"github.com/regrid/regrid/internal/server/table"
)

// Most of the engine's time would go to waiting for memory, since each input is for another slot
// and register, and a register is three misses away. So inputs pass through a pipeline in groups.
// While one group is handled, the next awaits its records, the one after that its links, and the
// newest its slots.

const (
	// groupSize is a compromise. A prefetch holds the processor up until it has found the page, so
	// several should be issued together. But too many fill its queue, and it waits for that.
	groupSize = 16
	// groupsUnderWay is the length of the pipeline.
	groupsUnderWay = 4
)

// use is what one input concerns.
type use struct {
	hash table.Hash
	slot uint16
	// keyed says that it has a key, with that hash, and runs that it may be an operation to run here.
	keyed, runs bool
}

// group is some consecutive inputs.
type group struct {
	size int
	uses [groupSize]use
	// messages are the inputs, if they are a frame's.
	messages [groupSize]message
	// targets are the registers that the inputs name, and running the slots in which they may run an operation.
	targets []table.Target
	running []*paxos.Slot
}

// pipeline has read add inputs to an empty group until it adds none, and gives handle each group in that order.
func (n *Node) pipeline(read func(*group), handle func(*group) error) error {
	at := func(number int) *group { return &n.inbox.groups[uint(number)%groupsUnderWay] }
	for newest, count := 0, 0; newest < count+groupsUnderWay-1 || newest == 0; newest++ {
		if g := at(newest); newest == count {
			g.size, g.targets, g.running = 0, g.targets[:0], g.running[:0]
			read(g)
			n.prefetchSlots(g)
			count += min(g.size, 1)
		}
		if next := newest - 1; next >= 0 && next < count {
			n.paxos.Table.WarmIndexes(at(next).targets)
			for _, s := range at(next).running {
				s.Leader().Prefetch()
			}
		}
		if next := newest - 2; next >= 0 && next < count {
			n.paxos.Table.WarmRecords(at(next).targets)
		}
		if next := newest - 3; next >= 0 && next < count {
			n.paxos.Table.WarmParts(at(next).targets)
			if err := handle(at(next)); err != nil {
				return err
			}
		}
	}
	return nil
}

// prefetchSlots takes a new group's first step. Its loops are short, or their misses would not overlap.
func (n *Node) prefetchSlots(g *group) {
	var slots [groupSize]*paxos.Slot
	uses := g.uses[:g.size]
	for i := range uses {
		slots[i] = n.paxos.Slot(uses[i].slot)
	}
	for i, u := range uses {
		s := slots[i]
		if s == nil {
			continue
		}
		s.Prefetch()
		if u.keyed {
			g.targets = append(g.targets, table.Target{Slot: s.Registers(), Hash: u.hash})
		}
		if u.runs {
			g.running = append(g.running, s)
		}
	}
	for _, target := range g.targets {
		target.Slot.Prefetch()
	}
	for i, u := range uses {
		if u.runs {
			slots[i].PrefetchRoles()
			n.executor.Prefetch(u.slot)
		}
	}
}
