package node

import (
	"cmp"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/shard"
	"github.com/regrid/regrid/internal/server/store"
	"github.com/regrid/regrid/internal/server/transport"
)

// scriptedDisk stores nothing, and fails when told to.
type scriptedDisk struct {
	failure  atomic.Pointer[error]
	failures atomic.Int64
}

func (d *scriptedDisk) Commit([]byte, uint64) error {
	if err := d.failure.Load(); err != nil {
		d.failures.Add(1)
		return *err
	}
	return nil
}

func (d *scriptedDisk) LiveLimit() int64 {
	if d.failure.Load() == &store.ErrFull {
		return 1
	}
	return 0
}

func (d *scriptedDisk) Capacity() int64 { return 0 }
func (d *scriptedDisk) Replenish()      {}
func (d *scriptedDisk) SetLive(int64)   {}

// solo is the driver and the committer of a cluster of one, with no peers.
type solo struct {
	*driver
	disk      scriptedDisk
	diskError chan error
	// Once timeStopsAt is set, no request meets its deadline, however slow the machine is.
	timeStopsAt atomic.Int64
}

func (s *solo) clock() time.Duration {
	return cmp.Or(time.Duration(s.timeStopsAt.Load()), kernelClock())
}

func startSolo(t *testing.T) *solo { return startSoloOn(t, nil) }

// startSoloOn uses the scripted disk if it is given no other.
func startSoloOn(t *testing.T, other disk) *solo {
	core := shard.New(engine.Config{ID: 1, Incarnation: 1, Run: 1, Layout: shard.LayoutFor(4)})
	if err := core.Start(0, 1); err != nil {
		t.Fatal(err)
	}
	return startSoloWith(t, core, 1, other)
}

func startSoloWith(t *testing.T, core *shard.Set, id engine.NodeID, other disk) *solo {
	members := []engine.NodeID{id}
	core.SetPlacement(func(uint16) []engine.NodeID { return members })
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := &solo{diskError: make(chan error, 1)}
	l, err := newDriver(core, cmp.Or[disk](other, &s.disk), 3, slog.New(slog.DiscardHandler), func(time.Duration) {})
	if err != nil {
		t.Fatal(err)
	}
	ctx := t.Context()
	s.driver = l
	s.links.clock, s.age = s.clock, func(time.Time) time.Duration { return s.clock() }
	s.connect(transport.New(transport.Config{Poller: l.poller}, listener), func(done []*engine.Request) {
		for _, r := range done {
			r.Context.(chan engine.Status) <- r.Status
		}
	})
	var running sync.WaitGroup
	t.Cleanup(func() {
		running.Wait()
		s.peers.Close()
		s.close()
	})
	running.Go(func() { s.diskError <- s.committer.run(ctx) })
	running.Go(func() { s.run(ctx) })
	s.Do((*shard.Set).Found)
	// Idle slots are taken in turns. A test's first commit must be its own.
	for settled := false; !settled; time.Sleep(time.Millisecond) {
		s.Do(func(core *shard.Set) { settled = core.Stats().Takeovers == engine.Slots && core.Durable() })
	}
	s.awaitWrite(t)
	return s
}

func increment(key string) *engine.Request {
	add := op.Op{Code: op.Add, Shape: op.VerdictNumber, Number: 1}
	return &engine.Request{Kind: engine.Write, Key: []byte("u" + key), Op: add.Append(nil)}
}

func (s *solo) submit(r *engine.Request) engine.Status {
	status := make(chan engine.Status, 1)
	r.Context = status
	s.Submit([]*engine.Request{r})
	s.poller.Wake()
	return <-status
}

func (s *solo) awaitWrite(t *testing.T) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); s.submit(increment("probe")) != engine.OK; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("no write succeeds")
		}
	}
}

// Under the race detector this shows that only one goroutine steps a shard at a time, whether the driver is wide or not.
func TestEveryWayInReachesTheCoreOnce(t *testing.T) {
	s := startSolo(t)
	s.Do(func(*shard.Set) { s.timeStopsAt.Store(int64(kernelClock())) })
	s.width.until.Store(int64(time.Hour))
	const callers, rounds = 8, 300
	calls := 0
	var before, after uint64
	s.Do(func(core *shard.Set) { before = core.Stats().Operations })
	var group sync.WaitGroup
	for range callers {
		group.Go(func() {
			for round := range uint16(rounds) {
				if round%50 == 0 {
					s.width.wide.Store(round%100 == 0)
				}
				own, other := increment("k"), increment("k")
				own.Slot, other.Slot = 50*round, 51*round
				err := s.Execute(t.Context(), own)
				if status := s.submit(other); err != nil || own.Status != engine.OK || status != engine.OK {
					t.Errorf("Execute: %v, %d; Submit: %d", err, own.Status, status)
				}
				s.poller.Wake()
				s.Do(func(*shard.Set) { calls++ })
			}
		})
	}
	group.Wait()
	s.Do(func(core *shard.Set) { after = core.Stats().Operations })
	if calls != callers*rounds || after-before != 2*callers*rounds {
		t.Errorf("%d calls and %d operations", calls, after-before)
	}
}

// A worker that waits for a lock stands for one that has lost its CPU.
func TestOthersStepTheShardsWhileARoundIsStalled(t *testing.T) {
	s := startSolo(t)
	s.width.mu.Lock() // Each round needs it.
	defer s.width.mu.Unlock()
	s.width.wide.Store(false)
	if !s.answersBesideAStall() {
		t.Error("a write waits for the stalled worker")
	}
}

// answersBesideAStall reports whether a write to slot 0 is answered. It sends another now and then,
// since the first can be in the very step that stalls.
func (s *solo) answersBesideAStall() bool {
	var answered atomic.Bool
	for tick, deadline := 0, time.Now().Add(time.Minute); !answered.Load() && time.Now().Before(deadline); tick++ {
		if tick%500 == 0 {
			go func() {
				s.submit(increment("k"))
				answered.Store(true)
			}()
		}
		s.poller.WakeAt(time.Now()) // like any input
		time.Sleep(time.Millisecond)
	}
	return answered.Load()
}

func TestAReportHasEachSlotOnceAndStopsNoOtherShard(t *testing.T) {
	s := startSolo(t)
	var seen [engine.Slots]int
	var answered bool
	var once sync.Once
	s.Report(true, func(r *engine.SlotReport) {
		if seen[r.Slot]++; s.core.Layout().Of(r.Slot) != s.core.Layout().Of(0) {
			once.Do(func() { answered = s.answersBesideAStall() })
		}
	})
	if slot := slices.IndexFunc(seen[:], func(times int) bool { return times != 1 }); slot >= 0 || !answered {
		t.Errorf("the first slot that was not reported once is %d; a write was answered meanwhile: %t", slot, answered)
	}
}

func TestThoseWhoWaitForAReportShareOnePass(t *testing.T) {
	const callers = 20
	s := startSolo(t)
	first := s.runners[0]
	var seen [callers][engine.Slots]int
	var turns []int // the caller of each visit in the first shard
	var all sync.WaitGroup
	first.reporting.Lock()
	for caller := range callers {
		all.Go(func() {
			s.Report(true, func(r *engine.SlotReport) {
				if seen[caller][r.Slot]++; s.core.Layout().Of(r.Slot) == first.shard {
					turns = append(turns, caller)
				}
			})
		})
	}
	for joined := 0; joined < callers; time.Sleep(time.Millisecond) {
		first.nextReports.mu.Lock()
		if next := first.nextReports.waiting[true]; next != nil {
			joined = len(next.visitors)
		}
		first.nextReports.mu.Unlock()
	}
	first.reporting.Unlock()
	all.Wait()
	if served := slices.Compact(slices.Sorted(slices.Values(turns[:callers]))); len(served) != callers {
		t.Errorf("the first pass served %v", served)
	}
	for caller := range seen {
		if slot := slices.IndexFunc(seen[caller][:], func(times int) bool { return times != 1 }); slot >= 0 {
			t.Errorf("caller %d saw slot %d %d times", caller, slot, seen[caller][slot])
		}
	}
}

func TestAChunkCountsEachWriteOfARun(t *testing.T) {
	var r runner
	for range chunkCommands {
		r.taken.Push(arrival{request: &engine.Request{Joined: chunkCommands/2 - 1}})
	}
	if r.fillChunk(0); len(r.chunk) != 2 {
		t.Errorf("it has %d runs of half its size", len(r.chunk))
	}
}

func TestFailedCommitIsNeitherAcknowledgedNorRetried(t *testing.T) {
	s := startSolo(t)
	s.disk.failure.Store(&store.ErrFailed)
	if s.submit(increment("k")) == engine.OK {
		t.Error("the write was acknowledged")
	}
	if err := <-s.diskError; !errors.Is(err, store.ErrFailed) || s.disk.failures.Load() != 1 {
		t.Errorf("%v, after %d tries", err, s.disk.failures.Load())
	}
}

func TestFullDiskIsWaitedOut(t *testing.T) {
	s := startSolo(t)
	s.disk.failure.Store(&store.ErrFull)
	if s.submit(increment("k")) == engine.OK {
		t.Error("the write was acknowledged")
	}
	s.disk.failure.Store(nil)
	s.awaitWrite(t)
}

func TestStoppedDriverKeepsNoCallerWaiting(t *testing.T) {
	s := startSolo(t)
	s.stop()
	s.Do(func(*shard.Set) { t.Error("a call ran") })
	s.Report(false, func(*engine.SlotReport) { t.Error("a slot was reported") })
	if err := s.Execute(t.Context(), increment("k")); !errors.Is(err, errStopped) {
		t.Errorf("Execute: %v", err)
	}
	if status := s.submit(increment("k")); status != engine.Unavailable {
		t.Errorf("Submit: status %d", status)
	}
}

func TestACallThatAwaitsAStalledShardStopsNoOther(t *testing.T) {
	s := startSolo(t)
	stalled := s.runners[(s.core.Layout().Of(0)+1)%len(s.runners)]
	stalled.stepping.Lock()
	ran := make(chan struct{})
	s.add(call{func(*shard.Set) {}, ran})
	for !s.caller.waiting.Load() && s.caller.retryAt.Load() == 0 {
		s.poller.Wake()
	}
	if !s.answersBesideAStall() {
		t.Error("a write waits for the call")
	}
	stalled.stepping.Unlock()
	<-ran
}
