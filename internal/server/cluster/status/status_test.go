package status

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/engine"
)

func node(i int) clustermap.Node {
	return clustermap.Node{ID: engine.NodeID(i), Name: fmt.Sprint("n", i), ClientAddr: "a:1", PeerAddr: "a:2"}
}

func founded(t *testing.T, n int) *clustermap.Map {
	t.Helper()
	var nodes []clustermap.Node
	for i := range n {
		nodes = append(nodes, node(i+1))
	}
	m, err := clustermap.Found(nodes, 5, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func finished(t *testing.T, d *clustermap.Editor) *clustermap.Map {
	t.Helper()
	m, err := d.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func released(t *testing.T, m *clustermap.Map) *clustermap.Map {
	t.Helper()
	d := m.Edit()
	d.Release(m.Held())
	return finished(t, d)
}

// surveyOf is the survey of a cluster whose slots are where actual puts them,
// whose nodes have heard of the map heard, and of which some are down.
func surveyOf(actual, heard *clustermap.Map, down ...engine.NodeID) Survey {
	tallies := map[engine.NodeID]*Tally{}
	for _, n := range heard.Nodes {
		tallies[n.ID] = NewTally(heard, n.ID)
	}
	for slot := range uint16(engine.Slots) {
		r := engine.SlotReport{Slot: slot, Trusted: true}
		var live []engine.NodeID
		for _, id := range actual.Members(slot) {
			up := !slices.Contains(down, id)
			r.Members = append(r.Members, engine.MemberReport{ID: id, Voter: true, Reachable: up, Trusted: true, CaughtUp: up})
			if up {
				live = append(live, id)
			}
		}
		if len(live) >= 3 {
			r.Owner = live[0]
		}
		r.Stuck = r.Owner == 0
		for _, id := range live {
			r.Serving = id == r.Owner
			tallies[id].Add(&r)
		}
	}
	s := Survey{Map: heard, Reports: map[engine.NodeID]*Report{}}
	for id, tally := range tallies {
		if !slices.Contains(down, id) {
			s.Reports[id] = tally.Report(nil)
		}
	}
	return s
}

func expect(t *testing.T, s Survey, healthy bool, texts ...string) string {
	t.Helper()
	var out strings.Builder
	s.Cases = rescueOf(s, s.Stuck()).Cases()
	st := s.Status()
	if err := st.Render(&out, false); err != nil || st.Healthy != healthy {
		t.Errorf("healthy is %v, error %v:\n%s", st.Healthy, err, &out)
	}
	for _, text := range texts {
		if !strings.Contains(out.String(), text) {
			t.Errorf("%q is missing from:\n%s", text, &out)
		}
	}
	return out.String()
}

func TestTroubleIsNamedWithItsWayOut(t *testing.T) {
	m := founded(t, 5)
	expect(t, surveyOf(m, m), true, "5 up", "16384 of 16384 serving", "Detector of virtual machine snapshots on n1")
	expect(t, surveyOf(m, m, 2), false, "No answer from n2.", "Start it again", "regrid node remove n2", "16384 degraded")
	s := surveyOf(m, m, 1, 2, 3)
	expect(t, s, false, "16384 slots have no owner (0-16383), waiting for n1, n2, n3.", "remove NAME --lost", "Start each again, and keep its disk")
	s.Lost = []engine.NodeID{1, 2}
	expect(t, s, false, "waiting for n3.", "regrid node remove n3 --lost")
	s.Lost = []engine.NodeID{1, 2, 3}
	expect(t, s, false, "regrid recover")
	s.Lost = nil
	for id := range engine.NodeID(3) {
		s.Reports[id+1] = &Report{Revision: m.Revision()}
	}
	expect(t, s, false, "no copy is left on n1, n2, n3.")
}

func TestASlowNodeIsNotGivenUp(t *testing.T) {
	m := founded(t, 5)
	s := surveyOf(m, m)
	for id := range engine.NodeID(3) {
		delete(s.Reports, id+1)
	}
	s.Slow = s.Silent()
	if len(s.Slow) != 3 {
		t.Fatalf("silent: %v", s.Slow)
	}
	out := expect(t, s, false, "2 up, 3 slow", "not reported", "no report in time: n1, n2, n3.")
	for _, wrong := range []string{"down", "no owner", "remove", "recover"} {
		if strings.Contains(out, wrong) {
			t.Errorf("%q is in:\n%s", wrong, out)
		}
	}

	if heard, silent := surveyOf(m, m, 2).Silent()[2]; heard || !silent {
		t.Errorf("a dead node: heard %v, silent %v", heard, silent)
	}
	s = surveyOf(m, m, 1, 2, 3)
	delete(s.Reports, 4)
	s.Slow = map[engine.NodeID]bool{4: true}
	expect(t, s, false, "16384 slots have no owner (0-16383), waiting for n1, n2, n3.", "no report in time: n4.")
}

func TestARemovalWaitsForRoomOnceClientsHaveFilledAReceiver(t *testing.T) {
	before := founded(t, 6)
	d := before.Edit()
	if err := d.Remove(6, false); err != nil {
		t.Fatal(err)
	}
	s := surveyOf(before, released(t, finished(t, d)))
	if stuck := s.stuckAt()[6]; stuck != 0 {
		t.Errorf("%d slots are stuck though all nodes have room", stuck)
	}
	for _, used := range []int64{100, 96} {
		s.Reports[1].Memory = Memory{LimitBytes: 100, UsedBytes: used}
		expect(t, s, false, "regrid node remove n6 --cancel")
	}
	s.Reports[6].Memory = s.Reports[1].Memory
	if stuck := s.stuckAt()[6]; stuck != 0 {
		t.Errorf("%d slots are stuck though they leave a node that is as full", stuck)
	}
}

func TestAChangeIsPendingFromTheMomentThatTheMapHasIt(t *testing.T) {
	before := founded(t, 6)
	d := before.Edit()
	if err := d.Remove(6, false); err != nil {
		t.Fatal(err)
	}
	held := finished(t, d)
	expect(t, surveyOf(before, held), false, "slots wait to move")
	after := released(t, held)
	unheard := surveyOf(before, before)
	unheard.Map = after
	unmoved, done := surveyOf(before, after), surveyOf(after, after)
	expect(t, unheard, false, "has not reached every node")
	expect(t, unmoved, false, "slots are moving")
	expect(t, done, true, "1 leaving")
	if got := fmt.Sprint(unheard.Drained(), unmoved.Drained(), done.Drained(), surveyOf(after, after, 1, 2, 3).Drained()); got != "[] [] [6] []" {
		t.Errorf("drained: %s", got)
	}
}

func TestAWaitingNodeIsPending(t *testing.T) {
	m := founded(t, 5)
	s := surveyOf(m, m)
	s.Reports[1].Joining = []clustermap.Node{node(6), node(5)}
	s.Reports[2].Joining = []clustermap.Node{node(6)}
	if text := expect(t, s, false, "Waiting to join: n6."); strings.Contains(text, "n6: none") {
		t.Errorf("it is said to miss reverts:\n%s", text)
	}
}

func TestAnOldNodeHidesNoFinishThatWasCutShort(t *testing.T) {
	st := Status{Cluster: "c", Protocol: 7, Nodes: []Node{
		{Name: "n1", Answers: true, NewestProtocol: 7},
		{Name: "n2", Answers: true, NewestProtocol: 8, Finishing: true},
	}}
	if step, mayFinish := st.NextUpgradeStep(); mayFinish || !strings.Contains(step.What, "cut short") || !strings.Contains(step.What, "runs on n1.") {
		t.Errorf("%v, and it may be finished: %t", step, mayFinish)
	}
}

func TestAThousandNodesFitOnAScreen(t *testing.T) {
	m := founded(t, 1000)
	var down []engine.NodeID
	for id := range engine.NodeID(333) {
		down = append(down, 3*id+1)
	}
	healthy := expect(t, surveyOf(m, m), true, "1000 up")
	outage := expect(t, surveyOf(m, m, down...), false, "667 up, 333 down", "and 325 more")
	if a, b := strings.Count(healthy, "\n"), strings.Count(outage, "\n"); a > 10 || b > 50 {
		t.Errorf("%d and %d lines", a, b)
	}
}

func TestAnOutageIsNamedByItsDomains(t *testing.T) {
	var nodes []clustermap.Node
	down := []engine.NodeID{3}
	for i := 1; i <= 60; i++ {
		n := node(i)
		n.Host, n.Zone = fmt.Sprint("h", i%12), fmt.Sprint("z", i%3)
		nodes = append(nodes, n)
		if n.Zone == "z1" || n.Host == "h2" {
			down = append(down, n.ID)
		}
	}
	m, err := clustermap.Found(nodes, 5, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	expect(t, surveyOf(m, m, down...), false,
		"No answer from all 20 nodes of zone z1, all 5 nodes of host h2, n3.", "rebuilt only after six times --repair-after")
}

func TestASlowDiskIsANoteAndASparedMemberNoProblem(t *testing.T) {
	m := founded(t, 5)
	s, tally := surveyOf(m, m), NewTally(m, 1)
	for slot := range uint16(engine.Slots) {
		home := m.Members(slot)[0]
		r := engine.SlotReport{Slot: slot, Trusted: true, Serving: home <= 2}
		for _, id := range m.Members(slot) {
			r.Members = append(r.Members, engine.MemberReport{
				ID: id, Voter: true, Reachable: true, Trusted: true, CaughtUp: id != 3, Spared: id == 3, Slow: id == 2,
			})
		}
		tally.Add(&r)
	}
	s.Reports[1], s.Reports[2] = tally.Report(nil), NewTally(m, 2).Report(nil)
	if out := expect(t, s, true, "Given fewer slots after overload or slow answers, though the latest commit was quick: n2.", "lost packets"); strings.Contains(out, "check the disk") {
		t.Error(out)
	}
	s.Reports[2].Disk.CommitSeconds = 2 * slowCommit
	expect(t, s, true, "Given no slots while the disk is slow: n2.", "check the disk")

	delete(s.Reports, 2) // Its peers still have what it said last.
	if out := expect(t, s, false, "No answer from n2."); strings.Contains(out, "Given") {
		t.Error(out)
	}
}

func TestANodeThatAnswersLateIsNamed(t *testing.T) {
	m := founded(t, 5)
	s := surveyOf(m, m)
	s.Reports[2].Benched = true
	expect(t, s, false, "Given no slots after late answers: n2.", "processor time")
}

func TestANodeOnAnEmptyDirectoryIsNotCalledSilent(t *testing.T) {
	m := founded(t, 5)
	s := surveyOf(m, m, 1, 2, 3)
	emptied := node(3)
	emptied.ID = 33
	s.Reports[4].Joining = []clustermap.Node{emptied}
	expect(t, s, false, "No answer from n1, n2.", "the earlier disk counts as down: n3.", "regrid node remove n3 --lost")
}

func TestAMemberThatNeverCatchesUpIsNotSaidToPass(t *testing.T) {
	m := founded(t, 7)
	s := surveyOf(m, m)
	s.Reports[1].Members[2].Behind, s.Reports[1].Stuck = 5, []engine.NodeID{2}
	if out := expect(t, s, false, "Behind, and not catching up: n2."); strings.Contains(out, "passes by itself") {
		t.Error(out)
	}
}
