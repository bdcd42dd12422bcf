package cluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/control"
	"github.com/regrid/regrid/internal/server/cluster/rescue"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
	"github.com/regrid/regrid/internal/server/shard"
)

// After a power cut no node remembers the revisions for load, but the salvaged register has the last.
func TestTheRegisterDoesNotUndoARecoverysRevision(t *testing.T) {
	for _, revisions := range []int{3, 1500} {
		s := newStage(t)
		for range revisions {
			must(t, s.steward.swapMap(t.Context(), func(d *clustermap.Editor) { d.Prefer(7, s.steward.self.ID) }))
			must(t, s.steward.file.Flush())
		}
		s.steward = s.launch("steward", "steward:1", s.steward.copyOfDir())
		newcomer := s.launch("newcomer", "newcomer:1", t.TempDir()).self
		_, err := s.steward.reviseForRecovery(t.Context(), []clustermap.Node{newcomer})
		must(t, err)
		if _, listed := s.stewardsMap().Node(newcomer.ID); !listed {
			t.Errorf("after %d revisions for load, a node that has been given slots is not in the map", revisions)
		}
	}
}

// After a power cut the elders demote each other for some seconds, just as the operator resumes.
func TestOnlyAChangeOfMembersSpoilsAnInspection(t *testing.T) {
	s := newStage(t)
	other := s.start("other", "other:1", t.TempDir())
	must(t, other.try())
	asked := s.steward.file.Record()
	inspect := func() error {
		answer, err := s.steward.answerInspection(t.Context(), slotset.Set{})
		must(t, err)
		if !answer.Revision.After(asked.Map.Revision()) {
			t.Fatal("the map has not changed")
		}
		_, err = sumUp(t.Context(), asked, slotset.Set{}, map[engine.NodeID]inspection{s.steward.self.ID: answer})
		return err
	}
	must(t, s.steward.demote(t.Context(), asked.Map.Seniority()[0]))
	must(t, s.steward.swapMap(t.Context(), func(d *clustermap.Editor) { d.Prefer(7, s.steward.self.ID) }))
	if err := inspect(); err != nil {
		t.Errorf("after a demotion and a change for load: %v", err)
	}
	must(t, s.start("third", "third:1", t.TempDir()).try())
	if err := inspect(); !errors.Is(err, errMapChanged) {
		t.Errorf("after a join: %v", err)
	}
}

func TestARecoveryPlacesSlotsOnlyOnNodesThatRun(t *testing.T) {
	for _, name := range []string{"lost", "other"} {
		s := newStage(t)
		lost := s.start("lost", "lost:1", t.TempDir())
		must(t, lost.try())
		must(t, s.steward.edit(t.Context(), func(d *clustermap.Editor) error { return d.Remove(s.steward.self.ID, true) }))
		must(t, s.steward.learnLost([]engine.NodeID{lost.self.ID}))
		newcomer := s.start(name, "newcomer:1", t.TempDir()).self
		stopped := clustermap.Node{ID: 7, Name: "stopped", ClientAddr: "a:1", PeerAddr: "a:2"}
		next, err := s.steward.reviseForRecovery(t.Context(), []clustermap.Node{newcomer, stopped})
		must(t, err)
		if ring := next.Layout.Ring; len(ring) != 1 || ring[0] != newcomer.ID {
			t.Errorf("with a newcomer named %s, slots go to %v of %+v", name, ring, next.Nodes)
		}
	}
}

func TestANameOfTwoSilentDisksDeclaresNeitherLost(t *testing.T) {
	s := newStage(t)
	var disks []*actor
	for _, addr := range []string{"old:1", "new:1"} {
		disk := s.start("n", addr, t.TempDir())
		must(t, disk.try())
		s.setReachable(disk, false, s.steward)
		disks = append(disks, disk)
	}
	old, successor := disks[0].self.ID, disks[1].self.ID
	for _, name := range []string{"n", clustermap.FormatID(old), "n"} {
		_, err := s.steward.remove(t.Context(), Removal{Name: name, Lost: true})
		if byName := name == "n"; byName != (err != nil) || byName && !strings.Contains(err.Error(), clustermap.FormatID(old)+" (replaced)") {
			t.Errorf("%s: %v", name, err)
		}
	}
	if s.steward.Admits(old) || !s.steward.Admits(successor) {
		t.Errorf("%v are lost, and the old disk is %d", s.steward.file.Record().Lost, old)
	}
}

func TestANodeOfAnOlderReleaseIsNeitherAwaitedNorGivenSlots(t *testing.T) {
	s := newStage(t)
	s.idle = shard.New(engine.Config{ID: 2, Incarnation: 1, Run: 1})
	old := clustermap.Node{ID: 7, Name: "old", ClientAddr: "old:1", PeerAddr: "old:2"}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	greeter := control.Handlers{}
	HelloCall.Handle(greeter, func(context.Context, None) (Hello, error) { return Hello{Node: old, NewestProtocol: release.V4}, nil })
	var serving sync.WaitGroup
	serving.Go(func() { _ = control.Serve(t.Context(), listener, greeter, slog.New(slog.DiscardHandler)) })
	t.Cleanup(serving.Wait)
	s.ports[old.PeerAddr] = listener.Addr().String()
	knock := func() { must(t, s.steward.hear(gossip{Contacts: []contact{{Node: old}}})) }

	knock()
	st, err := s.steward.Status(t.Context())
	must(t, err)
	if said := fmt.Sprint(st.Problems); !strings.Contains(said, "Cannot join") || strings.Contains(said, "Waiting to join") {
		t.Errorf("status says %s", said)
	}
	knock()
	_, err = s.steward.recover(t.Context(), Recovering{})
	if _, listed := s.steward.currentMap().Node(old.ID); listed || err != nil {
		t.Errorf("after recover the node is in the map: %t (%v)", listed, err)
	}
}

func TestAResumeAwaitsASlowDiskButNotAHungOne(t *testing.T) {
	members := []engine.NodeID{1, 2, 3}
	for seconds, want := range map[float64]int{2: 3, 20: 2} {
		survey := rescue.Survey{Slots: slotset.Of(0), Answers: map[engine.NodeID]rescue.Answer{}}
		for _, id := range members {
			held := engine.Holding{Held: true, Whole: true, OnceTrusted: true, Voters: [][]engine.NodeID{members}}
			survey.Answers[id] = rescue.Answer{Holdings: []engine.Holding{held}}
		}
		state := status.Survey{Reports: map[engine.NodeID]*status.Report{1: {Disk: status.Disk{CommitSeconds: seconds}}}}
		if quorum := withoutHung(survey, state).Resume().Permits[2][0].Quorum; len(quorum) != want {
			t.Errorf("with a commit of %v s, the permit names %v", seconds, quorum)
		}
	}
}

func TestANewPermitAssumesNoMoreThanTheOperatorWasTold(t *testing.T) {
	voters := [][]engine.NodeID{{1, 2, 3}}
	sound, doubted := engine.Holding{Voters: voters, Held: true, Whole: true, OnceTrusted: true}, engine.Holding{Voters: voters, Held: true, Whole: true, OnceTrusted: true, InDoubt: true}
	inSlots := func(holdings ...engine.Holding) rescue.Answer {
		for i := range holdings {
			holdings[i].Slot = uint16(i)
		}
		return rescue.Answer{Incarnation: 7, Holdings: holdings}
	}
	survey := rescue.Survey{
		Slots: slotset.Of(0, 1, 2), Silent: []engine.NodeID{3},
		Answers: map[engine.NodeID]rescue.Answer{1: inSlots(sound, sound, sound), 2: inSlots(sound, doubted, doubted)},
	}
	told := Recovery{Resumed: slotset.Of(0, 1), Cases: []rescue.Case{{Slots: slotset.Of(1), Remedy: rescue.ResumeInDoubt}}}
	permits := newStandingWord(Resumption{AcceptDataLoss: true}, survey, survey.Slots, told).plan(survey).Permits[1]
	if len(permits) != 2 || permits[0].Slot != 0 || permits[1].Slot != 1 {
		t.Errorf("the permits are %+v", permits)
	}
}
