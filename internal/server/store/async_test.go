package store_test

import (
	"errors"
	"syscall"
	"testing"

	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/store/fakedisk"
)

// fakeWriter writes to a fake file when it is asked for the result.
type fakeWriter struct {
	file    *fakedisk.File
	refuses bool
	data    []byte
	offset  int64
}

func (w *fakeWriter) Start(b []byte, offset int64) bool {
	w.data, w.offset = b, offset
	return !w.refuses
}

func (w *fakeWriter) Done() bool { return true }

func (w *fakeWriter) Result() error {
	_, err := w.file.WriteAt(w.data, w.offset)
	return errors.Join(err, w.file.Sync())
}

// watchedFile knows whether it has writes that no sync has covered.
type watchedFile struct {
	*fakedisk.File
	unsynced bool
}

func (f *watchedFile) WriteAt(b []byte, offset int64) (int, error) {
	f.unsynced = true
	return f.File.WriteAt(b, offset)
}

func (f *watchedFile) Sync() error {
	f.unsynced = false
	return f.File.Sync()
}

// The twin gets the same payloads, all through Commit.
func TestBeginAndEndLeaveTheFileThatCommitWould(t *testing.T) {
	for seed := range uint64(30) {
		m, twin := newMachine(t, seed), newMachine(t, seed)
		var now int64
		watched := &watchedFile{File: m.file}
		m.file.Clock = func() int64 { return now }
		twin.file.Clock, m.disk = m.file.Clock, watched
		m.mustStart()
		twin.mustStart()
		begun, older := 0, uint64(20)
		for number := uint64(1); number <= 400; number++ {
			now += m.rng.Int64N(int64(store.WriteLease) / 20)
			if m.rng.IntN(50) == 0 {
				older = m.rng.Uint64N(100)
			}
			if m.rng.IntN(10) == 0 {
				live := m.rng.Int64N(10 * extentSize)
				m.SetLive(live)
				twin.SetLive(live)
				m.Replenish()
				twin.Replenish()
			}
			payload, keepFrom := make([]byte, m.rng.IntN(6000)), number-min(number, older)
			m.tried[number] = payload
			w := &fakeWriter{file: m.file, refuses: m.rng.IntN(8) == 0}
			var err error
			if m.Begin(w, payload, keepFrom) {
				if watched.unsynced {
					t.Fatalf("seed %d: commit %d would be durable before an earlier write", seed, number)
				}
				begun++
				err = m.End(w)
			} else {
				err = m.Commit(payload, keepFrom)
			}
			if err = errors.Join(err, twin.Commit(payload, keepFrom)); err != nil {
				t.Fatal(err)
			}
			if m.Stats() != twin.Stats() || m.marker.Read() != twin.marker.Read() {
				t.Fatalf("seed %d, commit %d: %+v, where Commit gives %+v", seed, number, m.Stats(), twin.Stats())
			}
		}
		m.file.PowerLoss(m.rng)
		m.mustStart()
		if begun < 30 || m.Last() != 400 || m.Old() != 0 {
			t.Fatalf("seed %d: %d begun, %d kept, sign %q", seed, begun, m.Last(), m.Old())
		}
	}
}

func TestAFailedAsyncWriteStopsTheStore(t *testing.T) {
	m := newMachine(t, 1)
	w := &fakeWriter{file: m.file}
	for !m.Begin(w, nil, 1) {
		m.mustCommit(1, 100, 5)
	}
	last := m.Last()
	m.file.Fault = fakedisk.FailAfter(0, syscall.EIO)
	err := m.End(w)
	m.file.Fault = nil
	if !errors.Is(err, store.ErrFailed) || m.Last() != last || m.Begin(w, nil, 1) || m.Commit(nil, 1) == nil || m.marker.Read() != (store.Mark{}) {
		t.Errorf("%v, at commit %d of %d", err, m.Last(), last)
	}
}
