package cluster

import (
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
)

func TestANodeThatHearsLateOfAShorterWindowHasTheMapCoverItsIDs(t *testing.T) {
	s := newStage(t)
	late := s.start("late", "late:1", t.TempDir())
	must(t, late.try())
	must(t, s.steward.edit(t.Context(), func(d *clustermap.Editor) error { return d.SetRetryWindow(time.Second, time.Now().Add(-time.Hour)) }))
	ran := clustermap.LatestID(late.currentMap().RetryWindow, time.Now())

	s.mu.Lock()
	s.idle = newStageThatHasServed(t).core
	s.mu.Unlock()
	must(t, late.adopt(s.stewardsMap()))
	var loop sync.WaitGroup
	loop.Go(func() { late.coverIDs(t.Context()) })
	t.Cleanup(loop.Wait)
	for deadline := time.Now().Add(time.Minute); s.stewardsMap().IDsUpTo < ran; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("an export would not allow for its ids")
		}
	}
}

func newStageThatHasServed(t *testing.T) *stage {
	s := newStage(t)
	s.stewardsMap()
	return s
}
