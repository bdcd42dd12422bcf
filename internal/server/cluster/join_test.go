package cluster

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/control"
	"github.com/regrid/regrid/internal/server/cluster/identity"
	"github.com/regrid/regrid/internal/server/cluster/room"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/quota"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/shard"
)

// stage runs agents that answer calls and write the map, and otherwise take only
// the steps that a test asks for. One core of its own holds the map's register.
type stage struct {
	t       *testing.T
	steward *actor

	mu    sync.Mutex
	core  *shard.Set
	idle  *shard.Set // if set, it stands for every agent's core
	now   time.Duration
	ports map[string]string // of the peer addresses that can be reached
}

// actor is an agent, and the Node that it runs in.
type actor struct {
	*Agent
	*stage
	dir      string
	listener net.Listener
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newStage(t *testing.T) *stage {
	s := &stage{t: t, core: shard.New(engine.Config{ID: 1, Incarnation: 1, Run: 1}), ports: map[string]string{}}
	must(t, s.core.Start(0, 1))
	s.core.SetPlacement(func(slot uint16) []engine.NodeID { return map[uint16][]engine.NodeID{mapSlot: {1}}[slot] })
	s.core.Found()
	s.steward = s.start("steward", "steward:1", t.TempDir())
	m, err := clustermap.Found([]clustermap.Node{s.steward.self}, 1, time.Minute)
	must(t, err)
	must(t, s.steward.adopt(m))
	return s
}

func (s *stage) Do(f func(*shard.Set)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.idle != nil {
		f(s.idle)
	}
}

func (s *stage) Report(onlyServing bool, visit func(*engine.SlotReport)) {
	s.Do(func(core *shard.Set) { core.ReportSome(0, 0, engine.Slots, onlyServing, visit) })
}

func (s *stage) Execute(_ context.Context, req *engine.Request) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.core.Submit(0, []*engine.Request{req}); ; s.now += time.Millisecond {
		s.core.Listen(s.now, time.Now())
		s.core.Advance(0, s.now, time.Now())
		ready := s.core.Flush(0)
		done := len(ready.Done) > 0
		if _, due := s.core.File.NextCommit(); due {
			s.core.File.Stored()
		}
		if done {
			return nil
		}
	}
}

func (s *stage) DialControl(ctx context.Context, addr string) (net.Conn, error) {
	s.mu.Lock()
	port, ok := s.ports[addr]
	s.mu.Unlock()
	if !ok {
		return nil, errors.New("unreachable")
	}
	return new(net.Dialer).DialContext(ctx, "tcp", port)
}

func (p *actor) Describe(r *status.Report) {
	r.Protocol, r.NewestProtocol = int(p.Version()), int(release.Current)
}

func (*actor) Effort() Effort { return Effort{} }

func (*actor) Limits() room.Size { return room.Size{} }

func (*actor) Prefixes() *quota.Accounts { return nil }

func (*actor) SetVersion(release.Version) {}

func (*actor) ReviewLinks() {}

func (p *actor) ControlListener() net.Listener { return p.listener }

func (s *stage) launch(name, addr, dir string) *actor {
	file, err := identity.Load(dir)
	must(s.t, err)
	p := &actor{stage: s, dir: dir}
	p.listener, err = net.Listen("tcp", "127.0.0.1:0")
	must(s.t, err)
	log := slog.New(slog.DiscardHandler)
	p.Agent = New(Config{Name: name, ClientAddr: addr, PeerAddr: addr, Join: []string{"steward:1"}, Log: log}, file, p)
	var parts sync.WaitGroup
	parts.Go(func() { _ = control.Serve(s.t.Context(), p.listener, p.local, log) })
	parts.Go(func() { p.writeEdits(s.t.Context()) })
	s.t.Cleanup(parts.Wait)
	s.setReachable(p, true)
	return p
}

func (s *stage) start(name, addr, dir string) *actor {
	p := s.launch(name, addr, dir)
	must(s.t, p.vetDirectory(s.t.Context()))
	return p
}

// setReachable affects new connections, so callers must drop their idle ones.
func (s *stage) setReachable(p *actor, reachable bool, callers ...*actor) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ports[p.self.PeerAddr] = p.listener.Addr().String()
	if !reachable {
		delete(s.ports, p.self.PeerAddr)
	}
	for _, caller := range callers {
		caller.peers.Close()
	}
}

func (p *actor) copyOfDir() string {
	dir := p.t.TempDir()
	must(p.t, p.file.Flush())
	must(p.t, os.CopyFS(dir, os.DirFS(p.dir)))
	return dir
}

// try is one round of Agent.belong.
func (p *actor) try() error {
	p.search(p.t.Context())
	return p.enrol(p.t.Context())
}

func (s *stage) expectHolder(p *actor) {
	s.t.Helper()
	for _, n := range s.stewardsMap().Nodes {
		if n.Name == p.self.Name && !n.State.Departing() && n != p.self {
			s.t.Fatalf("the map has %+v, want %+v", n, p.self)
		}
	}
	must(s.t, p.try())
	if entry, _ := s.stewardsMap().Node(p.self.ID); entry != p.self || p.ClusterID() == 0 {
		s.t.Fatalf("%s has entry %+v and cluster %d", p.self.PeerAddr, entry, p.ClusterID())
	}
}

func (s *stage) stewardsMap() *clustermap.Map {
	_, err := s.steward.readMap(s.t.Context())
	must(s.t, err)
	return s.steward.currentMap()
}

func isFatal(err error) bool { return errors.As(err, new(fatalError)) }

func TestACopyIsRefusedAtEveryStageOfJoining(t *testing.T) {
	steps := []func(*actor){
		func(*actor) {},
		func(p *actor) { p.search(p.t.Context()) },
		func(p *actor) { must(p.t, p.try()) },
	}
	for copiedAt := range steps {
		for startedAt := copiedAt; startedAt < len(steps); startedAt++ {
			s := newStage(t)
			original := s.start("n", "original:1", t.TempDir())
			steps[copiedAt](original)
			dir := original.copyOfDir()
			steps[startedAt](original)

			twin := s.launch("n", "twin:1", dir)
			err := twin.vetDirectory(t.Context())
			if err == nil {
				if err = twin.try(); !isFatal(err) {
					t.Errorf("copied at %d, started at %d: the copy goes on after %v", copiedAt, startedAt, err)
				}
			}
			if err == nil || !strings.Contains(err.Error(), "is a copy") || twin.ClusterID() != 0 {
				t.Errorf("copied at %d, started at %d: %v, with cluster %d", copiedAt, startedAt, err, twin.ClusterID())
			}
			s.expectHolder(original)
		}
	}
}

// rivals are the two ways to claim a node's place without knowing of it.
var rivals = map[string]func(first *actor) *actor{
	"the same id": func(first *actor) *actor {
		first.setReachable(first, false)
		defer first.setReachable(first, true)
		return first.start("n", "second:1", first.copyOfDir())
	},
	"the same name": func(first *actor) *actor { return first.start("n", "second:1", first.t.TempDir()) },
}

func TestTheStewardRefusesARivalWhoseMapIsBehind(t *testing.T) {
	for name, startRival := range rivals {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			first := s.start("n", "first:1", t.TempDir())
			second := startRival(first)
			second.search(t.Context())
			must(t, first.try())
			if err := second.enrol(t.Context()); !control.Refused(err) {
				t.Errorf("asking with the old map: %v", err)
			}
			if err := second.try(); !isFatal(err) {
				t.Errorf("asking with the new map: %v", err)
			}
			s.expectHolder(first)
		})
	}
}

func TestOneRevisionAdmitsOnlyOneOfTwoRivals(t *testing.T) {
	for name, startRival := range rivals {
		s := newStage(t)
		first := s.start("n", "first:1", t.TempDir())
		second, d := startRival(first), s.stewardsMap().Edit()
		must(t, d.Join(first.self, clustermap.Node{}))
		if d.Join(second.self, clustermap.Node{}) == nil {
			t.Errorf("%s: both were admitted", name)
		}
	}
}

func TestAProcessThatLosesTheRaceToALaterOneStandsBy(t *testing.T) {
	for name, startRival := range rivals {
		t.Run(name, func(t *testing.T) {
			s := newStage(t)
			first := s.start("n", "first:1", t.TempDir())
			first.started = first.started.Add(-time.Hour)
			second := startRival(first)
			must(t, second.try())
			if err := first.try(); err == nil || isFatal(err) || first.ClusterID() != 0 {
				t.Errorf("the first process got %v, and has cluster %d", err, first.ClusterID())
			}
			s.expectHolder(second)

			s.setReachable(second, false, first, s.steward)
			must(t, first.try())
			s.expectHolder(first)
		})
	}
}

func TestAStewardThatCannotWriteItsDiskStillAdmitsNodes(t *testing.T) {
	s := newStage(t)
	must(t, os.RemoveAll(s.steward.dir))
	newcomer := s.start("n", "newcomer:1", t.TempDir())
	must(t, newcomer.try())
	s.expectHolder(newcomer)
	if _, err := s.steward.declareLost(t.Context(), "gone", []engine.NodeID{7}); err == nil {
		t.Error("a loss was confirmed without being stored")
	}
	if _, err := s.steward.store(t.Context(), s.stewardsMap()); err == nil {
		t.Error("a map was confirmed without being stored")
	}
}

func TestALostNodeThatCannotWriteItsDiskStillGivesUp(t *testing.T) {
	s := newStage(t)
	lost := s.start("n", "lost:1", t.TempDir())
	must(t, lost.try())
	must(t, os.RemoveAll(lost.dir))
	_ = lost.learnLost([]engine.NodeID{lost.self.ID})
	if err := lost.enrol(t.Context()); !isFatal(err) {
		t.Errorf("it goes on, with %v", err)
	}
}

// Such a node would keep the status unhealthy, and recover would give it slots.
func TestANodeThatWasOnlyCalledIsNotWaitingToJoin(t *testing.T) {
	s := newStage(t)
	idle := s.start("idle", "idle:1", t.TempDir())
	must(t, s.steward.exchange(t.Context(), idle.self.PeerAddr))
	if _, joining := s.steward.contacts.unlisted(s.stewardsMap()); len(joining) > 0 {
		t.Errorf("%v is taken to be joining", joining)
	}
	idle.search(t.Context())
	if _, joining := s.steward.contacts.unlisted(s.stewardsMap()); len(joining) != 1 {
		t.Errorf("once it has called, %v is joining", joining)
	}
}

func TestAReplacedDiskTakesItsPlaceBackOnlyFromASilentSuccessor(t *testing.T) {
	s := newStage(t)
	sound := s.start("n", "sound:1", t.TempDir())
	must(t, sound.try())
	s.setReachable(sound, false, s.steward)
	empty := s.start("n", "empty:1", t.TempDir())
	must(t, empty.try())
	s.setReachable(sound, true)
	must(t, sound.try())
	s.expectHolder(empty)

	s.setReachable(empty, false, sound, s.steward)
	must(t, sound.try())
	s.expectHolder(sound)
}

// A join that waits for the map's slot is let through by the return of the very disk that it would replace.
func TestAChangeIsDroppedOnceItsCallerHasGone(t *testing.T) {
	s := newStage(t)
	gone, cancel := context.WithCancel(t.Context())
	cancel()
	stopped := clustermap.Node{ID: 7, Name: "stopped", ClientAddr: "a:1", PeerAddr: "a:2"}
	if _, err := s.steward.admit(gone, stopped); err == nil {
		t.Error("it was admitted")
	}
	must(t, s.start("n", "next:1", t.TempDir()).try())
	if _, listed := s.stewardsMap().Node(stopped.ID); listed {
		t.Error("the map lists a node that had stopped asking")
	}
}
