package explore

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

// ErrUnsafe marks a path that breaks an invariant.
var ErrUnsafe = errors.New("unsafe")

// Totals count what a search has met.
type Totals struct {
	// States are those of the world at which there was a choice, and LocalStates those of single processes.
	States, LocalStates int64
	// Steps are the events after which the invariants were checked.
	Steps int64
	// Takeovers counts the states in which a later owner than the first serves.
	Takeovers int64
}

// Search visits every state within the bounds, on all processors. It stops at the first that
// breaks an invariant, or when the context ends.
func Search(ctx context.Context, b Bounds) (Totals, error) {
	if err := b.Validate(); err != nil {
		return Totals{}, err
	}
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	s := &search{lib: &library{bounds: &b}, limits: b.limits(), seed: maphash.MakeSeed(), stop: stop, tasks: make(chan task, 256)}
	defer context.AfterFunc(ctx, func() { s.stopped.Store(true) })()
	if err := s.found(); err != nil {
		return Totals{}, err
	}
	s.share(&s.first, nil)
	workers := make([]worker, runtime.GOMAXPROCS(0))
	var running sync.WaitGroup
	for i := range workers {
		workers[i].search = s
		running.Go(workers[i].work)
	}
	s.unfinished.Wait()
	close(s.tasks)
	running.Wait()
	totals := Totals{LocalStates: s.lib.locals.size.Load()}
	for i := range workers {
		totals.States += workers[i].totals.States
		totals.Steps += workers[i].totals.Steps
		totals.Takeovers += workers[i].totals.Takeovers
	}
	return totals, context.Cause(ctx)
}

type search struct {
	lib    *library
	limits [budgets]int
	first  world

	// visited has a 64-bit hash of each state.
	seed    maphash.Seed
	visited [1 << 12]struct {
		sync.Mutex
		hashes map[uint64]struct{}
	}

	tasks      chan task
	unfinished sync.WaitGroup
	stop       context.CancelCauseFunc
	stopped    atomic.Bool
}

// task is a state whose successors have yet to be visited.
type task struct {
	world world
	path  []event
}

// found starts the nodes, and has the first serve the slot.
func (s *search) found() error {
	w, b := &s.first, s.lib.bounds
	members := nodeSet(1<<b.Members - 1)
	*w = world{lib: s.lib, placement: members, involved: members, resizing: resizing{grown: b.Members == more}}
	for m := range machine(b.nodes()) {
		w.machines[m] = s.lib.start(boot{id: quorum.NodeID(m + 1), incarnation: firstIncarnation(m), disk: s.lib.diskOf(nil)})
		w.tell(m, input{kind: inFound, number: uint64(members)})
	}
	w.campaign(0, machineSet(members)&^1, false)
	w.settle()
	if w.fault != nil || !w.machines[0].holding.Serving {
		return errors.Join(errors.New("the slot cannot be founded"), w.fault)
	}
	w.noteAtFirst()
	for range 2 * min(b.Reads, 1) { // The first read learns the members' counts, and the second swears the owner in.
		w.tell(0, input{kind: inRead})
		w.settle()
	}
	return w.fault
}

func (w *world) settle() {
	for e, found := w.due(); found; e, found = w.due() {
		w.apply(e)
	}
}

// share offers a state to other workers, and reports whether there was room.
func (s *search) share(w *world, path []event) bool {
	if len(s.tasks) >= cap(s.tasks)/2 {
		return false
	}
	t := task{path: slices.Clone(path)}
	t.world.copyFrom(w)
	s.unfinished.Add(1)
	select {
	case s.tasks <- t:
		return true
	default:
		s.unfinished.Done()
		return false
	}
}

// isNew reports whether a state is met for the first time.
func (s *search) isNew(encoded []byte) bool {
	hash := maphash.Bytes(s.seed, encoded)
	part := &s.visited[hash%uint64(len(s.visited))]
	part.Lock()
	defer part.Unlock()
	if part.hashes == nil {
		part.hashes = map[uint64]struct{}{}
	}
	before := len(part.hashes)
	part.hashes[hash] = struct{}{}
	return len(part.hashes) > before
}

// report ends the search with the story of a fault.
func (s *search) report(fault error, path []event) {
	var w world
	var story strings.Builder
	w.copyFrom(&s.first)
	for _, e := range path {
		fmt.Fprintf(&story, "\n%s", w.describe(e))
		w.apply(e)
	}
	s.stop(fmt.Errorf("%w: %w, after:%s", ErrUnsafe, fault, &story))
}

// worker searches depth first.
type worker struct {
	*search
	path    []event
	levels  []*level
	encoded []byte
	totals  Totals
}

// level is the memory for one depth of the search.
type level struct {
	next   world
	events []event
}

func (k *worker) work() {
	for t := range k.tasks {
		k.path = t.path
		k.expand(&t.world, 0)
		k.unfinished.Done()
	}
}

func (k *worker) expand(w *world, depth int) {
	if depth == len(k.levels) {
		k.levels = append(k.levels, new(level))
	}
	here := k.levels[depth]
	here.events = w.possible(&k.limits, here.events[:0])
	for _, e := range here.events {
		if k.stopped.Load() {
			return
		}
		here.next.copyFrom(w)
		before := len(k.path)
		if k.advance(&here.next, e) && k.admit(&here.next) && !k.share(&here.next, k.path) {
			k.expand(&here.next, depth+1)
		}
		k.path = k.path[:before]
	}
}

// advance applies an event and those that must follow it, and reports whether the search goes on from there.
func (k *worker) advance(w *world, e event) bool {
	for forced := true; forced; e, forced = w.forced() {
		w.apply(e)
		k.path = append(k.path, e)
		k.totals.Steps++
		if w.fault != nil {
			k.report(w.fault, k.path)
		}
		if w.fault != nil || w.futile || w.decided() {
			return false
		}
	}
	return true
}

// admit counts a state, and reports whether it is new.
func (k *worker) admit(w *world) bool {
	if k.encoded = w.encode(k.encoded[:0]); !k.isNew(k.encoded) {
		return false
	}
	k.totals.States++
	if w.saved.epoch > k.first.saved.epoch {
		k.totals.Takeovers++
	}
	return true
}
