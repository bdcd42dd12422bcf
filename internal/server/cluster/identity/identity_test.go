package identity

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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
	length := bytes.Index(good, []byte("\n\n")) + 1
	for i := range 8 * len(good) {
		if i/8%(len(good)/2) > length && i%997 != 0 { // Blank lines are all alike.
			continue
		}
		bad := slices.Clone(good)
		bad[i/8] ^= 1 << (i % 8)
		if r, err := decode(bad); err != nil || r.Node != want {
			t.Errorf("flipping bit %d gave %+v, %v", i, r, err)
		}
	}
	for size := range good {
		oneCopy := size >= length-1
		if _, err := decode(good[:size]); oneCopy && err != nil || !oneCopy && !errors.Is(err, ErrDamaged) {
			t.Errorf("the first %d bytes gave %v", size, err)
		}
	}
}

func TestLaterFormatIsRefused(t *testing.T) {
	_, err := decode(frame(clustermap.FormatOf(release.Current)+1, []byte(`{"node":1}`)))
	if err == nil || errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "format 7") {
		t.Errorf("got %v", err)
	}
}

// refuseNewFiles stands for a full disk, on which only blocks that a file has already can be written.
func refuseNewFiles(t *testing.T, dir string) (allow func()) {
	t.Helper()
	obstacle := filepath.Join(dir, FileName+".new")
	if err := os.MkdirAll(filepath.Join(obstacle, "x"), 0o700); err != nil {
		t.Fatal(err)
	}
	return func() { _ = os.RemoveAll(obstacle) }
}

func founded(t *testing.T) (*File, string) {
	t.Helper()
	dir := t.TempDir()
	f := mustLoad(t, dir)
	m, err := clustermap.Found([]clustermap.Node{{ID: f.NodeID(), Name: "n1", ClientAddr: "a:1", PeerAddr: "a:2"}}, 1, time.Minute)
	if err == nil {
		err = f.Update(func(r *Record) error { r.Cluster, r.Map = m.Cluster, m; return nil })
	}
	if err != nil {
		t.Fatal(err)
	}
	return f, dir
}

func lose(count int) func(*Record) error {
	return func(r *Record) error {
		r.Lost = slices.Repeat([]engine.NodeID{1 << 63}, count)
		return nil
	}
}

func TestAFullDiskTakesAChange(t *testing.T) {
	_, dir := founded(t)
	refuseNewFiles(t, dir)
	for _, count := range []int{1, 700, 2} {
		if err := mustLoad(t, dir).Update(lose(count)); err != nil {
			t.Fatal(err)
		}
		if got := len(mustLoad(t, dir).Record().Lost); got != count {
			t.Errorf("%d of %d losses are stored", got, count)
		}
	}
}

func TestWhatTheDiskRefusesCountsAndIsWrittenLater(t *testing.T) {
	f, dir := founded(t)
	allow := refuseNewFiles(t, dir)
	if err := f.Update(lose(5000)); !errors.Is(err, ErrOnlyInMemory) || len(f.Record().Lost) != 5000 {
		t.Fatalf("%d losses count, with %v", len(f.Record().Lost), err)
	}
	if f.Mend() == nil || f.Flush() == nil {
		t.Error("it passes for stored")
	}
	allow()
	if f.Mend() != nil || len(mustLoad(t, dir).Record().Lost) != 5000 {
		t.Error("it is never stored")
	}
}

func TestAFileWithoutRoomIsGivenSome(t *testing.T) {
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, FileName), bytes.Repeat(frame(1, []byte(`{"node":1}`)), 2), 0o600); err != nil {
		t.Fatal(err)
	}
	f := mustLoad(t, dir)
	if err := f.Mend(); err != nil {
		t.Fatal(err)
	}
	refuseNewFiles(t, dir)
	if err := f.Update(lose(1)); err != nil || len(mustLoad(t, dir).Record().Lost) != 1 {
		t.Errorf("the loss is not stored: %v", err)
	}
}

func TestTheSoundHalfIsWrittenLast(t *testing.T) {
	_, dir := founded(t)
	good, err := os.ReadFile(filepath.Join(dir, FileName))
	if err != nil {
		t.Fatal(err)
	}
	for torn := range 2 {
		data := slices.Clone(good)
		data[torn*len(data)/2+50]++
		if h := halvesOf(data); h.weaker != torn {
			t.Errorf("with half %d torn, half %d is written first", torn, h.weaker)
		}
	}
}

func TestTheFileStaysInItsOwnDirectory(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	dir := filepath.Join(t.TempDir(), "node")
	f := mustLoad(t, dir)
	must(errors.Join(os.Rename(dir, dir+"-renamed"), os.Mkdir(dir, 0o700)))
	f.Renew()
	other := mustLoad(t, dir).NodeID()
	must(f.Update(func(r *Record) error { r.Cluster = 7; return nil }))
	if got := mustLoad(t, dir).NodeID(); got != other || got == f.NodeID() || mustLoad(t, dir+"-renamed").Record().Cluster != 7 {
		t.Error("it was written to the directory that took its path")
	}
	must(errors.Join(os.RemoveAll(dir+"-renamed"), os.RemoveAll(dir), os.Mkdir(dir, 0o700)))
	if !f.Renew() || mustLoad(t, dir).NodeID() != f.NodeID() {
		t.Error("it is not put back with its directory deleted and made again")
	}
}

func TestTheOldestPeerFollowsTheRecord(t *testing.T) {
	if got := mustLoad(t, t.TempDir()).OldestPeer(); got != 0 {
		t.Errorf("without a map it is %d", got)
	}
	f, dir := founded(t)
	draft := f.Record().Map.Edit()
	draft.Format = clustermap.FormatOf(release.Oldest)
	old, err := draft.Finish()
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		finishers []engine.NodeID
		want      release.Version
	}{{nil, release.Oldest}, {[]engine.NodeID{1}, release.Current}} {
		if err := f.Update(func(r *Record) error {
			r.Map, r.Finishing, r.Finishers = old, release.Current, step.finishers
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		if got, loaded := f.OldestPeer(), mustLoad(t, dir).OldestPeer(); got != step.want || loaded != step.want {
			t.Errorf("with finishers %v it is %d, and %d after a restart", step.finishers, got, loaded)
		}
	}
}
