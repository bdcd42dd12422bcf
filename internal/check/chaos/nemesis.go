//go:build linux

package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

// Mode says how faults are combined.
type Mode string

const (
	// Alone injects one fault at a time into a healthy cluster, so that its cost
	// can be measured.
	Alone Mode = "alone"
	// Mixed injects storms, in which faults overlap each other and the recovery
	// from earlier ones.
	Mixed Mode = "mixed"
	// Both takes turns.
	Both Mode = "both"
)

const (
	stormSize = 32
	// stormGap is the mean time between the starts of a storm's faults.
	stormGap = 300 * time.Millisecond
	// calmTime is the stretch without faults, for comparison, at the start.
	calmTime = 2 * time.Second
)

// nemesis decides on the faults. Each episode, be it one fault or a storm, starts
// from a whole cluster and must end in one.
type nemesis struct {
	*run
	rng   *rand.Rand
	kinds []*kind
	// turns are the kinds that have yet to come alone in this round.
	turns []*kind
}

func newNemesis(r *run, kinds []*kind) *nemesis {
	return &nemesis{run: r, kinds: kinds, rng: rand.New(rand.NewPCG(r.Load.Seed, ^uint64(0)))}
}

func (n *nemesis) disturb(ctx context.Context) error {
	n.grid.counters.advance(n.grid.current())
	err := n.episode(ctx, "no fault", nil)
	for i := 0; err == nil && !n.over(ctx); i++ {
		if len(n.kinds) == 0 {
			err = n.episode(ctx, "no fault", nil)
		} else if n.Mode == Mixed || (n.Mode == Both && i%2 == 1) {
			err = n.episode(ctx, "storm", n.storm(ctx))
		} else {
			f := n.alone(ctx)
			err = n.episode(ctx, f.name, []*fault{f})
		}
		if err == nil && n.upgradeDue() {
			members := n.grid.current()
			err = n.episode(ctx, finishUpgrade.name, []*fault{n.plan(ctx, finishUpgrade, members, members)})
		}
	}
	if err == nil {
		n.load.Enter("last healing")
		err = errors.Join(n.grid.awaitHealth(ctx), n.grid.checkAgent())
	}
	if ctx.Err() != nil {
		return errors.New("interrupted")
	}
	return err
}

func (n *nemesis) episode(ctx context.Context, name string, faults []*fault) (err error) {
	n.load.Enter(name)
	attended, stopAttending := n.attendance(faults), func() error { return nil }
	defer func() { err = errors.Join(err, stopAttending()) }()
	if attended == throughout {
		stopAttending = n.grid.attend(ctx, faults...)
	}
	if len(faults) == 0 {
		time.Sleep(calmTime)
	}
	errs := make([]error, len(faults))
	var running sync.WaitGroup
	for i, f := range faults {
		running.Go(func() { errs[i] = f.happen() })
	}
	running.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	if attended == atTheEnd {
		stopAttending = n.grid.attend(ctx, faults...)
	}
	ended := time.Now()
	if len(faults) == 1 && !faults[0].lifted.IsZero() {
		ended = faults[0].lifted // A restart counts toward the recovery.
	}
	if err := n.grid.awaitWhole(ctx); err != nil {
		return fmt.Errorf("after %s: %w", name, err)
	}
	took := time.Since(ended)
	if n.Mode == Alone {
		// The next victim should own its share of the slots.
		if err := n.grid.awaitHealth(ctx); err != nil {
			return fmt.Errorf("after %s: %w", name, err)
		}
	}
	risen := n.grid.counters.advance(n.grid.current())
	n.logf("whole %v after %s; %d takeovers", took.Round(time.Millisecond), name, risen.takeovers)
	if n.episodes[name] == nil {
		n.episodes[name] = &Episodes{}
	}
	n.episodes[name].add(took, risen)
	return nil
}

// attendance says when an operator runs `regrid resume` if the status asks for it.
type attendance int

const (
	never attendance = iota
	atTheEnd
	throughout
)

// attendance allows an operator only where a member stays away undeclared, or a bare majority may be all that is left.
// If a disk may hide a loss, the operator waits until every node is back.
func (n *nemesis) attendance(faults []*fault) attendance {
	var seen trait
	destroyed := map[*member]bool{}
	for _, f := range faults {
		seen |= f.traits
		if f.has(destroys) {
			destroyed[f.victims[0]] = true
		}
	}
	awaited := !n.FourOfFive && slices.ContainsFunc(faults, (*fault).leavesSilence)
	switch {
	case seen&distrusts == 0 || len(destroyed) < n.tolerated() && !awaited:
		return never
	case seen&hides != 0:
		return atTheEnd
	}
	return throughout
}

// leavesSilence reports whether its victim's id may never come back, and not be declared lost.
func (f *fault) leavesSilence() bool { return f.has(unseats) && f.name != "replace-lost" }

// mayTear reports whether it can leave a sound disk in doubt, by cutting a write short below the node.
func (f *fault) mayTear() bool { return f.has(needsDisks) }

// mayLeaveDoubt reports whether its victim may lose data, and come back with no more than a doubt.
func (f *fault) mayLeaveDoubt() bool { return f.has(hides) || f.name == "old-disk-in-place" }

func (n *nemesis) alone(ctx context.Context) *fault {
	if len(n.turns) == 0 {
		n.turns = shuffled(n.rng, n.kinds)
	}
	members := n.grid.current()
	f := n.plan(ctx, n.turns[0], members, members)
	f.alone, f.length, n.turns = true, time.Second+f.length/2, n.turns[1:]
	return f
}

// storm plans faults that together stay within the promise: whatever destroys
// data keeps to one minority, and whatever hides that to one node. In half of the
// storms nothing hides, so that the operator may vouch for the disks. Only there may
// lost ids meet a wide loss of trust.
func (n *nemesis) storm(ctx context.Context) []*fault {
	members := n.grid.current()
	fragile := shuffled(n.rng, members)[:n.tolerated()]
	var faults []*fault
	var seen trait
	var start time.Duration
	barred := [...]trait{hides, vouches}[n.rng.IntN(2)]
	for tries := 0; len(faults) < stormSize && tries < 10*stormSize; tries++ {
		k := n.kinds[n.rng.IntN(len(n.kinds))]
		repeated := slices.ContainsFunc(faults, func(f *fault) bool { return f.kind == k })
		stranding := barred != hides && (seen|k.traits)&(unseats|distrusts) == unseats|distrusts
		if k.has(long|barred) || (k.has(single) && repeated) || k.has(seen&removes) || stranding {
			continue
		}
		pool := fragile
		if k.has(hides) {
			pool = fragile[:1]
		}
		f := n.plan(ctx, k, members, pool)
		if slices.ContainsFunc(faults, f.clashes) {
			continue
		}
		seen |= k.traits
		f.start, start = start, start+time.Duration(n.rng.ExpFloat64()*float64(stormGap))
		faults = append(faults, f)
	}
	return faults
}

// clashes keeps a node from getting an empty disk while it is being removed. It
// could then join as a new node, just as the run takes it for gone.
func (f *fault) clashes(other *fault) bool {
	return f.has(removes|unseats) && other.has(removes|unseats) && f.victims[0] == other.victims[0]
}

// tolerated is the number of nodes that may fail.
func (r *run) tolerated() int { return (r.Replicas - 1) / 2 }

func (n *nemesis) plan(ctx context.Context, k *kind, members, fragile []*member) *fault {
	f := &fault{run: n.run, kind: k, ctx: ctx, rng: rand.New(rand.NewPCG(n.rng.Uint64(), 0)), members: members}
	f.length = time.Duration(f.rng.Float64() * f.rng.Float64() * float64(2500*time.Millisecond))
	pool := members
	if k.has(destroys) {
		pool = fragile
	}
	count := [...]int{one: 1, minority: n.tolerated(), majority: len(pool)/2 + 1, everyone: len(pool)}[k.victims]
	chosen := shuffled(f.rng, pool)[:count]
	// Victims are locked in the members' order, which rules out a deadlock.
	f.victims = slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return !slices.Contains(chosen, m) })
	return f
}

func shuffled[T any](rng *rand.Rand, items []T) []T {
	items = slices.Clone(items)
	rng.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}

// fault is one injection.
type fault struct {
	*run
	*kind
	ctx context.Context
	rng *rand.Rand
	// members are those at the start of the episode, oldest first.
	members, victims []*member
	start, length    time.Duration
	alone            bool
	lifted           time.Time
}

func (f *fault) happen() error {
	f.sleep(f.start)
	for _, m := range slices.Clone(f.victims) {
		if !f.has(handles) {
			continue
		}
		m.busy.Lock()
		defer m.busy.Unlock()
		if m.gone {
			f.victims = slices.DeleteFunc(f.victims, func(other *member) bool { return other == m })
		} else if err := m.checkAlive(); err != nil {
			return err
		}
	}
	if len(f.victims) == 0 || f.ctx.Err() != nil {
		return nil
	}
	var names []string
	for _, m := range f.victims {
		names = append(names, m.Name)
		if f.kind.victims != everyone || (f.has(handles) && !f.has(long)) {
			defer f.load.During(&m.endpoint.Faulty)()
		}
	}
	f.logf("%s %s for %v", f.name, strings.Join(names, " "), f.length.Round(time.Millisecond))
	f.count(f.name)
	if err := f.inject(f); err != nil {
		return fmt.Errorf("%s: %w", f.name, err)
	}
	return nil
}

// hold lets the fault last. What follows counts as the recovery from it.
func (f *fault) hold() {
	f.sleep(f.length)
	if f.alone {
		f.lifted = time.Now()
		f.load.Enter(f.name + afterwards)
	}
}

func (f *fault) sleep(d time.Duration) {
	select {
	case <-f.ctx.Done():
	case <-time.After(d):
	}
}
