//go:build linux

package chaos

import (
	"errors"
	"slices"
	"time"
)

// outlastGrace is longer than a takeover waits for members that are missing.
const outlastGrace = 7 * time.Second

// goAway replaces a node, and keeps its disk for comeBack. The node dies before it
// is removed, so that its disk still says that it is a member.
func (f *fault) goAway() error {
	if f.alone {
		f.victims = f.members[:1]
	}
	return f.dismiss(f.victims[0])
}

func (f *fault) dismiss(m *member) error {
	if err := f.join(); err != nil {
		return err
	}
	m.busy.Lock()
	m.leave()
	m.busy.Unlock()
	args := []string{m.Name}
	if f.rng.IntN(2) == 0 {
		args = append(args, "--lost")
	}
	if err := f.remove(args...); err != nil {
		return err
	}
	return f.grid.keepFormer(m)
}

// keepFormer saves what a node knew when it left. There are never more former
// members than a slot has members.
func (g *grid) keepFormer(m *member) error {
	g.returning.Lock()
	defer g.returning.Unlock()
	if !m.hasOldCopy {
		if err := copyDir(m.Dir, m.oldCopy()); err != nil {
			return err
		}
	}
	g.former = append(g.former, m)
	if len(g.former) <= g.run.Replicas {
		return nil
	}
	oldest := g.former[0]
	g.former = g.former[1:]
	return oldest.erase()
}

// comeBack starts all former members, and has clients use them. Half of the time
// they see only each other at first, so that nobody can tell them that they have left.
func (f *fault) comeBack() error {
	g := f.grid
	if f.alone && len(g.former) == 0 {
		if err := f.goAway(); err != nil {
			return err
		}
	}
	g.returning.Lock()
	defer g.returning.Unlock()
	if len(g.former) == 0 {
		return nil
	}
	apart, lift := around(slices.Clone(g.former)), func() {}
	if f.rng.IntN(2) == 0 {
		lift = g.network.Impose(apart)
	}
	var err error
	for i, m := range g.former {
		// Each comes back as it left, or on an older copy. Only one may hide that.
		restore := (*member).restoreCopy
		if i == 0 && f.has(hides) {
			restore = (*member).restoreSnapshot
		}
		if m.hasOldCopy && f.rng.IntN(2) == 0 {
			err = errors.Join(err, restore(m), m.dropMarker())
		}
		m.hasOldCopy, m.tampered = true, true
		endpoint := f.load.Add(m.Addr, m.advertised)
		defer f.load.During(&endpoint.Faulty)()
		defer m.Kill()
		defer f.load.Remove(endpoint)
		if refusal := m.start(f.ctx); refusal != nil { // a disk that was declared lost is turned away
			f.logf("%s did not come back: %v", m.Name, refusal)
		}
	}
	if f.has(long) {
		f.length = outlastGrace
	}
	f.sleep(f.length)
	lift()
	g.network.Reset(apart)
	f.hold()
	return err
}

// formerMajority replaces most of the nodes, one at a time, and brings them back
// together. By their disks, they are a majority of a cluster that has moved on.
func (f *fault) formerMajority() error {
	for _, m := range f.victims {
		if err := f.copyDisk(m, m.oldCopy()); err != nil {
			return err
		}
		m.hasOldCopy = true
	}
	for _, m := range f.victims {
		if err := errors.Join(f.dismiss(m), f.grid.awaitWhole(f.ctx)); err != nil {
			return err
		}
	}
	return f.comeBack()
}
