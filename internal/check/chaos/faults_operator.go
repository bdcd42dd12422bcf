//go:build linux

package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/wait"
)

const (
	// commandLimit cuts a command short, as Ctrl-C would.
	commandLimit = 3 * time.Second
	// notesStoredWithin allows a second for a node that has just rebooted to give its position
	// again, one for its peers to store that, and one to spare.
	notesStoredWithin = 3 * time.Second
	// attendInterval is how often an attentive operator looks at the status.
	attendInterval = 500 * time.Millisecond
)

// try runs a command that may well be refused. It must never give data up, since
// no fault destroys a majority.
func (g *grid) try(ctx context.Context, limit time.Duration, args ...string) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	out, _ := g.output(ctx, args...)
	for _, loss := range []string{"may have lost recent writes", "start empty", "lack any write"} {
		if strings.Contains(string(out), loss) {
			return fmt.Errorf("regrid %s gave data up: %s", args[0], out)
		}
	}
	return nil
}

// operate repeats a command until it succeeds.
func (f *fault) operate(args ...string) error {
	return f.insist(func(ctx context.Context) error { return f.grid.command(ctx, args...) })
}

// needlessCommands runs what a worried operator might, though nothing calls for it.
// Its init also names the nodes that are down. Naming only new ones would ask for a second cluster.
func (f *fault) needlessCommands() error {
	found := []string{"init"}
	for _, m := range f.grid.current() {
		found = append(found, "--addr", m.Addr)
	}
	for _, args := range shuffled(f.rng, [][]string{found, {"recover", "--accept-data-loss"}, {"status"}}) {
		if err := f.grid.try(f.ctx, commandLimit, args...); err != nil {
			return err
		}
	}
	return nil
}

func (f *fault) resume() error { return f.grid.try(f.ctx, commandLimit, "resume") }

// attend runs `regrid resume` whenever the status asks for it, until stop is called. It accepts disks in
// doubt only if the faults can have put sound ones there, and no others. So a false doubt fails the run.
func (g *grid) attend(ctx context.Context, faults ...*fault) (stop func() error) {
	intact := slices.ContainsFunc(faults, (*fault).mayTear) && !slices.ContainsFunc(faults, (*fault).mayLeaveDoubt)
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan error, 1)
	go func() {
		var err error
		asks := func(p status.Problem) bool { return strings.Contains(p.Action, "regrid resume") }
		doubts := func(p status.Problem) bool { return strings.Contains(p.Action, "regrid resume --accept-data-loss") }
		for err == nil && wait.For(ctx, attendInterval) {
			if st, _ := g.status(ctx); st != nil && slices.ContainsFunc(st.Problems, asks) {
				g.run.logf("the status asks for regrid resume")
				err = g.try(ctx, commandLimit, "resume", fmt.Sprint("--accept-data-loss=", intact && slices.ContainsFunc(st.Problems, doubts)))
			}
		}
		done <- err
	}()
	return func() error {
		cancel()
		return <-done
	}
}

// withFourOfFive runs a fault in a cluster that has chosen to let four of five go on by themselves.
func withFourOfFive(inject func(*fault) error) func(*fault) error {
	return func(f *fault) error { return f.under("four-of-five", inject) }
}

// under runs a fault with a setting of `resume --automatic`, and then goes back to the run's own.
func (f *fault) under(setting string, inject func(*fault) error) error {
	choose := func(setting string) error { return f.operate("resume", "--automatic", setting) }
	if err := choose(setting); err != nil {
		return err
	}
	if err := inject(f); err != nil {
		return err
	}
	if f.FourOfFive {
		return choose("four-of-five")
	}
	return choose("strict")
}

// rebootAllButOne reboots every machine, and one stays down. The rest must serve by
// themselves, although one of them is back on a snapshot that lacks recent writes,
// and that nothing reveals.
// It comes up first, with only the nodes that missed those writes.
func (f *fault) rebootAllButOne() error {
	nodes := shuffled(f.rng, f.members)
	reverted, behind, rest := nodes[0], nodes[1:1+f.tolerated()], nodes[1+f.tolerated():]
	if err := f.copyDisk(reverted, reverted.oldCopy()); err != nil {
		return err
	}
	reverted.hasOldCopy, reverted.tampered = true, true
	if err := errors.Join(f.rebootAfterMissing(behind), reverted.restoreUnnoticed()); err != nil {
		return err
	}
	if err := f.startAll(append([]*member{reverted}, behind...)); err != nil {
		return err
	}
	f.sleep(outlastGrace)
	if err := f.startAll(rest[1:]); err != nil {
		return err
	}
	return f.serveWithout(rest[:1])
}

// rebootOnTwoSnapshots reboots every machine. Two are back on snapshots that show no sign, two
// have missed the latest writes, and the one that has those comes late. Only the peers' notes
// keep the four from serving without it.
func (f *fault) rebootOnTwoSnapshots() error { return f.rebootWithTwo((*member).restoreSnapshot) }

// rebootOnTwoHiddenSnapshots does the same where no note reveals them, so that only waiting for the fifth keeps the writes.
func (f *fault) rebootOnTwoHiddenSnapshots() error {
	return f.under("strict", func(f *fault) error { return f.rebootWithTwo((*member).restoreUnnoticed) })
}

func (f *fault) rebootWithTwo(restore func(*member) error) error {
	nodes := shuffled(f.rng, f.members)
	reverted, behind, late := nodes[:2], nodes[2:4], nodes[4:]
	for _, m := range reverted {
		if err := f.copyDisk(m, m.oldCopy()); err != nil {
			return err
		}
		m.hasOldCopy, m.tampered = true, true
	}
	f.sleep(notesStoredWithin)
	if err := errors.Join(f.rebootAfterMissing(behind), restore(reverted[0]), restore(reverted[1])); err != nil {
		return err
	}
	if err := f.startAll(nodes[:4]); err != nil {
		return err
	}
	f.sleep(outlastGrace)
	return f.startAll(late)
}

// rebootBareMajority reboots every machine, and a minority stays down. The rest must
// serve on the operator's word, with the writes that some of them missed.
func (f *fault) rebootBareMajority() error {
	nodes := shuffled(f.rng, f.members)
	down, back := nodes[:f.tolerated()], nodes[f.tolerated():]
	if err := errors.Join(f.rebootAfterMissing(back[:f.tolerated()]), f.startAll(back)); err != nil {
		return err
	}
	stop := f.grid.attend(f.ctx, f)
	return errors.Join(f.serveWithout(down), stop())
}

// rebootAfterMissing takes every machine down, after some have missed a second of writes.
func (f *fault) rebootAfterMissing(behind []*member) error {
	defer f.grid.network.Impose(around(behind))()
	defer f.grid.network.Reset(around(behind))
	f.sleep(time.Second)
	return each(f.members, func(m *member) error {
		m.Kill()
		return m.dropMarker()
	})
}

func (f *fault) startAll(members []*member) error {
	return each(members, func(m *member) error { return m.start(f.ctx) })
}

// serveWithout waits until every slot serves, and only then starts the missing nodes.
func (f *fault) serveWithout(missing []*member) error {
	began := time.Now()
	err := f.grid.await(f.ctx, "serving", func(st *status.Status) (bool, error) { return st.Slots.Serving == st.Slots.Total, nil })
	if err != nil {
		return err
	}
	f.logf("serving after %v, with %d nodes down", time.Since(began).Round(time.Millisecond), len(missing))
	f.hold()
	return f.startAll(missing)
}
