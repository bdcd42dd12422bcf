//go:build linux

package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"
)

// crash kills the victims, does something to each while it is down, and starts
// them again.
func (f *fault) crash(meanwhile func(*member) error) error {
	err := each(f.victims, func(m *member) error {
		m.Kill()
		return meanwhile(m)
	})
	if err != nil {
		return err
	}
	f.hold()
	return f.startAll(f.victims)
}

func (f *fault) kill() error { return f.crash(func(*member) error { return nil }) }

// killOne kills one of the victims in the middle of a longer fault, and starts it again.
func (f *fault) killOne() error {
	m := f.victims[f.rng.IntN(len(f.victims))]
	f.sleep(f.length / 2)
	if err := m.checkAlive(); err != nil {
		return err
	}
	defer f.load.During(&m.endpoint.Faulty)()
	m.Kill()
	f.sleep(f.length)
	return m.start(f.ctx)
}

func (f *fault) reboot() error { return f.crash((*member).dropMarker) }

func (f *fault) pause() error {
	for _, m := range f.victims {
		defer f.freeze(m)()
	}
	f.hold()
	return nil
}

// slowCPU lets the victim run for a quarter of the time, as a container does that uses up its quota.
func (f *fault) slowCPU() error {
	const period = 100 * time.Millisecond
	for end := time.Now().Add(2 * f.length); time.Now().Before(end) && f.ctx.Err() == nil; {
		thaw := f.freeze(f.victims[0])
		f.sleep(period * 3 / 4)
		thaw()
		f.sleep(period / 4)
	}
	return nil
}

func (f *fault) freeze(m *member) (thaw func()) {
	end := f.load.During(&m.endpoint.Frozen)
	m.Pause()
	return func() {
		m.Resume()
		end()
	}
}

// roll restarts the nodes as an operator would: cleanly, and one at a time.
func (f *fault) roll() error {
	for _, m := range f.victims {
		end := f.load.During(&m.endpoint.Faulty)
		err := m.Stop()
		if err == nil {
			err = m.start(f.ctx)
		}
		if err == nil {
			err = f.grid.awaitWhole(f.ctx)
		}
		end()
		if err != nil {
			return err
		}
	}
	return nil
}

const (
	overloadTime = 5 * time.Second
	// reliefTime is how long a cluster may take to work off an overload.
	reliefTime = 2 * time.Second
)

func (f *fault) overload() error {
	ctx, cancel := context.WithTimeout(f.ctx, overloadTime)
	defer cancel()
	f.load.Flood(ctx)
	f.sleep(reliefTime)
	f.load.Enter(f.name + afterwards)
	f.sleep(time.Second)
	return nil
}

// replace brings a new node in and drains an old one. Alone, it takes the oldest,
// so that repeating it replaces every original node.
func (f *fault) replace() error {
	if f.alone {
		f.victims = f.members[:1]
	}
	old := f.victims[0]
	if err := f.join(); err != nil {
		return err
	}
	if err := f.remove(old.Name); err != nil {
		return err
	}
	old.busy.Lock()
	defer old.busy.Unlock()
	return old.erase()
}

func (f *fault) replaceLost() error {
	old := f.victims[0]
	if err := f.join(); err != nil {
		return err
	}
	old.busy.Lock()
	err := old.erase()
	old.busy.Unlock()
	if err != nil {
		return err
	}
	return f.remove(old.Name, "--lost")
}

// join starts a new node, and returns when the cluster knows of it.
func (f *fault) join() error {
	m, err := f.grid.add()
	if err != nil {
		return err
	}
	if err := m.start(f.ctx); err != nil {
		return err
	}
	f.grid.mu.Lock()
	f.grid.members = append(f.grid.members, m)
	f.grid.mu.Unlock()
	return f.insist(func(ctx context.Context) error {
		_, err := f.Load.Target.Do(ctx, m.Addr, "GET", "chaos-join")
		return err
	})
}

// diskID finds the ids that --lost asks for, where a name has had several disks.
var diskID = regexp.MustCompile(`\b([0-9a-f]{16}) \(`)

// remove gives up every disk of a name.
func (f *fault) remove(args ...string) error {
	return f.insist(func(ctx context.Context) error {
		err := f.grid.command(ctx, append([]string{"node", "remove"}, args...)...)
		if err == nil || !strings.Contains(err.Error(), "several disks") || !diskID.MatchString(err.Error()) {
			return err
		}
		var errs []error
		for _, id := range diskID.FindAllStringSubmatch(err.Error(), -1) {
			errs = append(errs, f.grid.command(ctx, "node", "remove", id[1], "--lost"))
		}
		return errors.Join(errs...)
	})
}

// insist repeats a step that other faults may cut short.
func (f *fault) insist(step func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(f.ctx, 2*healLimit)
	defer cancel()
	var earlier error
	for {
		err := step(ctx)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil {
			return errors.Join(earlier, err)
		}
		earlier = err
		f.sleep(100 * time.Millisecond)
	}
}

// clockVariable names a file that holds the seconds by which a node's wall clock
// is off. Only a binary from scripts/build-with-clock-faults.sh heeds it.
const clockVariable = "CHAOS_CLOCK_FILE"

func (m *member) clockFile() string { return m.LogFile + ".clock" }

// clockJump sets wall clocks an hour forward or back, and then right again.
func (f *fault) clockJump() error {
	for _, m := range f.victims {
		offset := 3600 * (2*f.rng.IntN(2) - 1)
		if err := os.WriteFile(m.clockFile(), fmt.Append(nil, offset), 0o600); err != nil {
			return err
		}
	}
	f.hold()
	return each(f.victims, func(m *member) error {
		if _, err := os.Stat(m.clockFile() + ".seen"); err != nil && f.alone {
			return errors.New("the nodes' binary cannot set its clock; build it with scripts/build-with-clock-faults.sh")
		}
		return os.WriteFile(m.clockFile(), []byte("0"), 0o600)
	})
}
