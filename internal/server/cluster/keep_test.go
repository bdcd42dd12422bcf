//go:build unix

package cluster

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/shard"
)

// hangDisk makes the steward's disk hang until thaw, which then waits for what was started on keeping.
func (s *stage) hangDisk() (keeping *sync.WaitGroup, thaw func()) {
	t, path := s.t, filepath.Join(s.steward.dir, identity.FileName)
	must(t, os.Remove(path))
	must(t, syscall.Mkfifo(path, 0o600)) // To open it hangs, until it has a reader.
	ctx, stop := context.WithCancel(t.Context())
	keeping = new(sync.WaitGroup)
	keeping.Go(func() { s.steward.keepIdentity(ctx) })
	return keeping, sync.OnceFunc(func() {
		reader, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		must(t, err)
		must(t, os.Remove(path))
		stop()
		keeping.Wait()
		must(t, reader.Close())
	})
}

func TestADiskThatHangsBetweenTheStepsOfAFinishHoldsUpNoMap(t *testing.T) {
	s := upgrading(t)
	_, err := s.steward.finishing(t.Context(), finishing{Version: release.Current})
	must(t, err)
	keeping, thaw := s.hangDisk()
	defer thaw()
	finished, err := s.steward.currentMap().AtLeast(release.Current)
	must(t, err)
	followed := make(chan error, 1)
	keeping.Go(func() { followed <- errors.Join(s.steward.adopt(finished), s.steward.learnLost([]engine.NodeID{7})) })
	select {
	case err := <-followed:
		must(t, err)
	case <-time.After(time.Minute):
		t.Fatal("the second step of a finish holds up every change")
	}
	thaw()
	stored, err := identity.Load(s.steward.dir)
	must(t, err)
	if r := stored.Record(); r.Version() != release.Current || len(r.Lost) != 1 {
		t.Errorf("the disk has version %d and %d losses", r.Version(), len(r.Lost))
	}
}

func TestAStewardWhoseDiskHangsStillFollowsAndChangesTheMap(t *testing.T) {
	s := newStage(t)
	keeping, thaw := s.hangDisk()
	defer thaw()

	for _, name := range []string{"first", "second"} {
		newcomer := s.start(name, name+":1", t.TempDir())
		must(t, newcomer.try())
		s.expectHolder(newcomer)
	}
	keeping.Go(func() { _, _ = s.steward.finishing(t.Context(), finishing{Version: release.Current}) }) // It waits for the disk.
	for deadline := time.Now().Add(time.Minute); s.steward.file.Record().Finishing == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the first step of a finish holds up every change")
		}
	}
	must(t, s.steward.learnLost([]engine.NodeID{7}))

	thaw()
	stored, err := identity.Load(s.steward.dir)
	must(t, err)
	if r := stored.Record(); len(r.Map.Nodes) != 3 || len(r.Lost) != 1 {
		t.Errorf("the disk has %d nodes and %d losses", len(r.Map.Nodes), len(r.Lost))
	}
}

// upgrading is a stage whose cluster runs at release 7.
func upgrading(t *testing.T) *stage {
	s := newStage(t)
	s.idle = shard.New(engine.Config{ID: 2, Incarnation: 1, Run: 1})
	s.steward.putBackTo(release.Oldest)
	return s
}

func (p *actor) putBackTo(version release.Version) {
	d := p.currentMap().Edit()
	d.Format = clustermap.FormatOf(version)
	m, err := d.Finish()
	must(p.t, err)
	must(p.t, p.file.Update(func(r *identity.Record) error { r.Map = m; return nil }))
}

// finishUpgradeAtOnce does so as if every slot served.
func (s *stage) finishUpgradeAtOnce() error {
	st, err := s.steward.Status(s.t.Context())
	must(s.t, err)
	st.Slots.Serving = st.Slots.Total
	return s.steward.finish(s.t.Context(), st)
}

// A recover goes past the map's register, so it may overtake a finish that it has not heard of.
func TestALaterMapDoesNotLowerTheVersion(t *testing.T) {
	s := upgrading(t)
	recovering := s.steward.currentMap().Edit()
	must(t, s.steward.raiseTo(release.Current))
	must(t, recovering.Join(clustermap.Node{ID: 7, Name: "n", ClientAddr: "a:1", PeerAddr: "a:2"}, clustermap.Node{}))
	overtaking, err := recovering.Overtake()
	must(t, err)
	must(t, s.steward.adopt(overtaking))
	if m := s.steward.currentMap(); m.Version() != release.Current || len(m.Nodes) != 2 || !m.Revision().After(overtaking.Revision()) {
		t.Errorf("revision %d has version %d and %d nodes", m.Number, m.Version(), len(m.Nodes))
	}
}

func TestAFinishHidesNoEditThatItHasNotHeardOf(t *testing.T) {
	s := upgrading(t)
	for id := range engine.NodeID(20) { // A hash would decide each by chance.
		base := s.steward.currentMap()
		d := base.Edit()
		must(t, d.Join(clustermap.Node{ID: 7 + id, Name: "n", ClientAddr: "a:1", PeerAddr: "a:2"}, clustermap.Node{}))
		edited, err := d.Finish()
		must(t, err)
		finished, err := base.AtLeast(release.Current)
		must(t, err)
		if !finished.Revision().After(base.Revision()) || !edited.Revision().After(finished.Revision()) {
			t.Fatalf("%v, %v and %v are out of order", base.Revision(), finished.Revision(), edited.Revision())
		}
	}
}

// The register would hold a map that a node which has gone back can neither read nor replace.
func TestFinishWritesNoMapUntilNoNodeCanGoBack(t *testing.T) {
	s := upgrading(t)
	other := s.start("n", "other:1", t.TempDir())
	must(t, other.try())
	absent := s.start("absent", "absent:1", t.TempDir())
	must(t, absent.try())
	must(t, s.steward.edit(t.Context(), func(d *clustermap.Editor) error { d.Holds = nil; return nil })) // Some slots now need each node.
	s.setReachable(absent, false, s.steward)
	must(t, other.file.Flush())
	must(t, os.RemoveAll(other.dir))
	if err := s.finishUpgradeAtOnce(); err == nil || !strings.Contains(err.Error(), "n did not") {
		t.Errorf("got %v", err)
	}
	if version := s.stewardsMap().Version(); version != release.V7 {
		t.Fatalf("the register has version %d", version)
	}
	if !s.steward.MayLink(absent.self.ID, release.V7) {
		t.Error("a finish that has failed shuts a node out")
	}
	if stored, err := os.ReadFile(filepath.Join(s.steward.dir, identity.FileName)); err != nil || !strings.HasPrefix(string(stored), "regrid identity 6 ") {
		t.Errorf("an older release would start on %.20q (%v)", stored, err)
	}
	st, err := s.steward.Status(t.Context())
	must(t, err)
	if step, _ := st.NextUpgradeStep(); !strings.Contains(step.What, "steward cannot go back") {
		t.Errorf("status says %q", step)
	}

	must(t, os.Mkdir(other.dir, 0o700))
	if err := s.finishUpgradeAtOnce(); err != nil || s.stewardsMap().Version() != release.Current {
		t.Errorf("a second finish: %v", err)
	}
}

func TestNoLinkLeadsFromAFinishedUpgradeToANodeThatMissedIt(t *testing.T) {
	s := upgrading(t)
	present, absent := s.start("present", "present:1", t.TempDir()), s.start("absent", "absent:1", t.TempDir())
	must(t, present.try())
	must(t, absent.try())
	expect := func(when string, from, to *actor, madeAt release.Version, want bool) {
		t.Helper()
		if from.MayLink(to.self.ID, madeAt) != want {
			t.Errorf("%s, %s may keep a link of version %d with %s: %t", when, from.self.Name, madeAt, to.self.Name, !want)
		}
	}
	s.setReachable(absent, false, s.steward, present)
	must(t, s.finishUpgradeAtOnce())
	expect("after the finish", s.steward, present, release.V7, true)
	expect("after the finish", s.steward, absent, release.V7, false)
	expect("after the finish", s.steward, absent, release.Current, true)
	expect("before it has heard", present, absent, release.V7, false)
	expect("after a restart", s.launch("present", "present:1", present.copyOfDir()), absent, release.V7, false)

	expect("before it has heard", absent, present, release.V7, true)
	must(t, absent.adopt(s.stewardsMap()))
	expect("once it has heard", absent, present, release.V7, false)
}

// A cluster of version 6 may have nodes of release 7, which may finish its own upgrade there.
func TestAFinishByRelease7EndsAtItsVersionAndExcusesNoLaterOne(t *testing.T) {
	s := upgrading(t)
	other := s.start("other", "other:1", t.TempDir())
	must(t, other.try())
	s.steward.putBackTo(release.V6)
	other.putBackTo(release.V6)
	_, err := other.finishing(t.Context(), finishing{release.V7})
	must(t, err)
	must(t, other.closeRanks(release.V7, []engine.NodeID{s.steward.self.ID, other.self.ID}))
	if _, err := other.finishing(t.Context(), finishing{release.V8}); err == nil {
		t.Error("it forgets whom the first finish has shut out")
	}

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	go func() {
		for other.Version() == release.V6 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		cancel()
	}()
	if other.carryFinishThrough(ctx); other.Version() != release.V7 {
		t.Fatalf("it has gone to version %d", other.Version())
	}
	if !other.MayLink(s.steward.self.ID, release.V6) {
		t.Error("the finishers end their link")
	}
	must(t, other.raiseTo(release.V8))
	if other.MayLink(s.steward.self.ID, release.V7) {
		t.Error("a node that missed the second finish keeps a link on which release 7 may be")
	}
}

func TestAnyNodeThatHasShutOthersOutEndsTheFinish(t *testing.T) {
	s := upgrading(t)
	told, untold := s.start("told", "told:1", t.TempDir()), s.start("untold", "untold:1", t.TempDir())
	must(t, untold.try())
	must(t, told.try())
	st, err := s.steward.Status(t.Context())
	must(t, err)
	finishers, err := s.steward.endWayBack(t.Context(), st, release.Current)
	must(t, err)
	must(t, told.closeRanks(release.Current, finishers))
	s.setReachable(s.steward, false, told)

	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if told.carryFinishThrough(ctx); told.Version() != release.Current {
		t.Fatalf("it stays at version %d", told.Version())
	}
	must(t, untold.adopt(told.currentMap()))
	if !told.MayLink(untold.self.ID, release.V7) || !untold.MayLink(told.self.ID, release.V7) {
		t.Error("the two that are left end their link")
	}
	const newcomer = 7
	for _, id := range []engine.NodeID{s.steward.self.ID, newcomer} {
		if told.MayLink(id, release.V7) || untold.MayLink(id, release.V7) {
			t.Errorf("a link lasts with %x, which may have one with the previous release", id)
		}
	}
}
