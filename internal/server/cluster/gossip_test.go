package cluster

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/engine"
)

func edited(tb testing.TB, m *clustermap.Map, change func(*clustermap.Editor)) *clustermap.Map {
	d := m.Edit()
	change(d)
	next, err := d.Finish()
	if err != nil {
		tb.Fatal(err)
	}
	return next
}

func withHotSlot(tb testing.TB, m *clustermap.Map, slot uint16) *clustermap.Map {
	return edited(tb, m, func(d *clustermap.Editor) {
		d.Prefer(slot, m.Members(slot)[2])
		d.Bequeath(slot, m.Members(slot)[3])
	})
}

func TestARevisionForLoadTravelsAsItsOverridesAndIsNotStored(t *testing.T) {
	s, first := newStage(t), testMap(t, 200)
	ahead, behind := s.start("ahead", "ahead:1", t.TempDir()), s.start("behind", "behind:1", t.TempDir())
	must(t, behind.adopt(first))
	// catchUp returns the size of the answer, and the revision that is then on disk.
	catchUp := func(m *clustermap.Map) (size int, stored uint64) {
		must(t, ahead.adopt(m))
		answer, err := ahead.answerGossip(t.Context(), behind.tell())
		must(t, err)
		data, err := json.Marshal(answer)
		must(t, err)
		must(t, behind.exchange(t.Context(), "ahead:1"))
		got := behind.currentMap()
		if !bytes.Equal(got.Bytes(), m.Bytes()) || !slices.Equal(got.Members(7), m.Members(7)) || !slices.Equal(got.Members(9), m.Members(9)) {
			t.Fatalf("revision %d has arrived as another", m.Number)
		}
		must(t, behind.file.Flush())
		file, err := identity.Load(behind.dir)
		must(t, err)
		return len(data), file.Record().Map.Number
	}
	hot := withHotSlot(t, withHotSlot(t, first, 7), 9)
	cooled := edited(t, hot, func(d *clustermap.Editor) { d.Prefer(7, 0) })
	for _, m := range []*clustermap.Map{hot, cooled} {
		if size, stored := catchUp(m); size > 1000 || stored != first.Number {
			t.Errorf("revision %d took %d bytes, and revision %d is on disk", m.Number, size, stored)
		}
	}
	owner := cooled.Members(7)[0]
	far := edited(t, cooled, func(d *clustermap.Editor) { d.SetDistance(owner, 60) })
	if size, stored := catchUp(far); size > 1000 || stored != far.Number || far.Members(7)[0] == owner {
		t.Errorf("a new distance took %d bytes, left revision %d on disk, and gives slot 7 to %v", size, stored, far.Members(7))
	}
	other := edited(t, far, func(d *clustermap.Editor) { d.RetryWindow = time.Hour })
	if _, stored := catchUp(other); stored != other.Number {
		t.Errorf("a change of a setting left revision %d on disk", stored)
	}
	if _, err := first.With(withHotSlot(t, other, 11).Overrides()); err == nil {
		t.Error("overrides were taken for a map with another base")
	}
}

// BenchmarkRevision is what one of 1,000 nodes does with a revision for load: it reads it, and passes it on once.
func BenchmarkRevision(b *testing.B) {
	first := testMap(b, 1000)
	next := withHotSlot(b, first, 7)
	for name, message := range map[string]gossip{"whole": {Map: next}, "overrides": {Overrides: next.Overrides()}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var got gossip
				data, err := json.Marshal(message)
				if err == nil {
					err = json.Unmarshal(data, &got)
				}
				if got.Overrides != nil {
					_, err = first.With(got.Overrides)
				}
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestOverridesAreToldToOneNeighbourAndOtherNewsToAll(t *testing.T) {
	s := newStage(t)
	p := s.start("n", "n:1", t.TempDir())
	nodes := append(slices.Clone(testMap(t, 50).Nodes), p.self)
	first, err := clustermap.Found(nodes, 5, time.Minute)
	must(t, err)
	must(t, p.adopt(first))
	audience := func(next *clustermap.Map) int {
		before := p.file.Record()
		must(t, p.adopt(next))
		return len(p.audience(before, p.file.Record())) - farPeers
	}
	hot := withHotSlot(t, first, 7)
	if told := audience(hot); told != 1 {
		t.Errorf("%d neighbours are told of overrides", told)
	}
	setting := edited(t, hot, func(d *clustermap.Editor) { d.RetryWindow = time.Hour })
	if told, all := audience(setting), len(first.Layout.Neighbours(p.self.ID)); told != all {
		t.Errorf("%d of %d neighbours are told of a setting", told, all)
	}
}

func TestOverridesGoRoundTheRingPastSilentNodes(t *testing.T) {
	m := testMap(t, 9)
	ring := m.Layout.Ring
	for silent, want := range []engine.NodeID{ring[7], ring[8], ring[0], ring[1], ring[7]} {
		hears := func(id engine.NodeID) bool { return (slices.Index(ring, id)+2)%9 >= silent }
		if got := firstHeard(m, ring[7], hears); got != want {
			t.Errorf("with %d silent, node %d is told, not %d", silent, got, want)
		}
	}
}
