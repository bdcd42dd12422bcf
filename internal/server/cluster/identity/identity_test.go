package identity

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

func mustLoad(t *testing.T, dir string) *File {
	t.Helper()
	f, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func TestUpdatesLastAndRefusalsLeaveNoTrace(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	f := mustLoad(t, dir)
	if err := f.Update(func(r *Record) error { r.Cluster, r.Lost = 7, []engine.NodeID{9}; return nil }); err != nil {
		t.Fatal(err)
	}
	refusal := errors.New("no")
	if err := f.Update(func(r *Record) error { r.Cluster = 8; return refusal }); !errors.Is(err, refusal) {
		t.Fatal(err)
	}
	for _, r := range []*Record{f.Record(), mustLoad(t, dir).Record()} {
		if r.Node != f.NodeID() || r.Cluster != 7 || !slices.Equal(r.Lost, []engine.NodeID{9}) {
			t.Errorf("got %+v", r)
		}
	}
	if mustLoad(t, t.TempDir()).NodeID() == f.NodeID() {
		t.Error("an empty disk got an old id")
	}
}

func TestRacingStartsAgreeOnOneID(t *testing.T) {
	dir, ids := t.TempDir(), make([]engine.NodeID, 8)
	var starts sync.WaitGroup
	for i := range ids {
		starts.Go(func() {
			if f, err := Load(dir); err == nil {
				ids[i] = f.NodeID()
			}
		})
	}
	starts.Wait()
	ids = slices.Compact(ids)
	if len(ids) != 1 || ids[0] == 0 {
		t.Errorf("got ids %v", ids)
	}
}

func TestDamageIsSurvivedOrReported(t *testing.T) {
	dir := t.TempDir()
	want := mustLoad(t, dir).NodeID()
	good, err := os.ReadFile(filepath.Join(dir, FileName))
	if err != nil {
		t.Fatal(err)
	}
	for i := range 8 * len(good) {
		bad := slices.Clone(good)
		bad[i/8] ^= 1 << (i % 8)
		if r, err := decode(bad); err != nil || r.Node != want {
			t.Errorf("flipping bit %d gave %+v, %v", i, r, err)
		}
	}
	for size := range good {
		oneCopy := size >= len(good)/2-1
		if _, err := decode(good[:size]); oneCopy && err != nil || !oneCopy && !errors.Is(err, ErrDamaged) {
			t.Errorf("the first %d bytes gave %v", size, err)
		}
	}
}

func TestLaterFormatIsRefused(t *testing.T) {
	_, err := decode(frame(clustermap.FormatOf(release.Current)+1, []byte(`{"node":1}`)))
	if err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "format 4") {
		t.Errorf("got %v", err)
	}
}
