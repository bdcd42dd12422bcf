package cluster

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/cluster/clustermap"
	"github.com/regrid/regrid/internal/server/cluster/room"
	"github.com/regrid/regrid/internal/server/cluster/slotset"
	"github.com/regrid/regrid/internal/server/cluster/status"
	"github.com/regrid/regrid/internal/server/engine"
)

func testMap(t testing.TB, n int) *clustermap.Map {
	t.Helper()
	var nodes []clustermap.Node
	for i := 1; i <= n; i++ {
		nodes = append(nodes, clustermap.Node{ID: engine.NodeID(i), Name: fmt.Sprintf("n%03d", i), ClientAddr: "a:1", PeerAddr: "a:2"})
	}
	m, err := clustermap.Found(nodes, 5, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	return m
}

func TestRepairIsPacedAndHeldBackInAnOutage(t *testing.T) {
	m := testMap(t, 200)
	// Nodes 1 to silent do not answer, and node 200 reports on every slot.
	survey := func(silent int, change func(*status.Report)) status.Survey {
		s := status.Survey{Map: m, Reports: map[engine.NodeID]*status.Report{}}
		for _, n := range m.Nodes[silent:] {
			s.Reports[n.ID] = &status.Report{Revision: m.Revision()}
		}
		s.Reports[200].Serving = slotset.Set{}.Complement()
		change(s.Reports[200])
		return s
	}
	calm := func(*status.Report) {}
	hung := survey(10, func(r *status.Report) { r.Moving.Add(engine.Slots / 2) })
	hung.Reports[m.Members(engine.Slots / 2)[0]].Disk.CommitSeconds = 60
	for name, c := range map[string]struct {
		survey status.Survey
		want   []engine.NodeID
	}{
		"one dead, two only cut off": {survey(1, calm), []engine.NodeID{1}},
		"a machine of ten":           {survey(10, calm), []engine.NodeID{1, 2}},
		"a zone":                     {survey(66, calm), nil},
		"a repair under way":         {survey(10, func(r *status.Report) { r.Moving.Add(engine.Slots / 2) }), nil},
		"a move toward a dead node":  {survey(10, func(r *status.Report) { r.Moving.Add(1) }), []engine.NodeID{1, 2}},
		"a move toward a hung disk":  {hung, []engine.NodeID{1, 2}},
		"a slot without an owner":    {survey(10, func(r *status.Report) { r.Serving = r.Serving.Without(slotset.Of(9)) }), nil},
	} {
		if got := repairable(c.survey, complaints{dead: []engine.NodeID{1, 2, 3}}); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestTheLatestContactWins(t *testing.T) {
	m := testMap(t, 5)
	at := func(addr string, age time.Duration) contact {
		n := m.Nodes[0]
		n.PeerAddr = addr
		return contact{n, age}
	}
	var c contacts
	for _, word := range []contact{at("b:1", 5*time.Second), at("c:1", 0), at("b:1", 5*time.Second), at("d:1", -time.Hour), at("bad", 0)} {
		c.note(m, word)
	}
	if n, _ := c.find(1); n.PeerAddr != "c:1" {
		t.Errorf("found at %q", n.PeerAddr)
	}
	c.note(m, at(m.Nodes[0].PeerAddr, 0))
	if moved, joining := c.unlisted(m); len(moved)+len(joining) > 0 {
		t.Errorf("a node that is back where the map has it is unlisted: %v %v", moved, joining)
	}
}

// A call to a frozen node lasts until its timeout, for which hot slots would wait.
func TestAStewardThatHasJustBeenPassedOverIsNotAskedAgain(t *testing.T) {
	s := newStage(t)
	next := s.start("n", "n:1", t.TempDir())
	must(t, next.try())
	if next.isSteward(t.Context(), next.currentMap()) {
		t.Error("there are two stewards")
	}
	next.stewards.passOver(s.steward.self.ID)
	if !next.isSteward(t.Context(), next.currentMap()) {
		t.Error("the first is still waited for")
	}
}

func TestANodeThatDiedBeforeItGotASlotIsReportedDead(t *testing.T) {
	s := newStage(t)
	a := s.steward
	a.config.RepairAfter = time.Minute
	m := edited(t, a.currentMap(), func(d *clustermap.Editor) {
		must(t, d.Join(clustermap.Node{ID: 7, Name: "dead", ClientAddr: "a:1", PeerAddr: "a:2"}, clustermap.Node{}))
	})
	accounts := map[engine.NodeID]*room.Account{a.self.ID: {}}
	since := a.reportSilent(m, accounts, nil)
	early := a.reported().dead
	since[7] = since[7].Add(-time.Minute)
	if a.reportSilent(m, accounts, since); len(early) > 0 || !slices.Equal(a.reported().dead, []engine.NodeID{7}) {
		t.Errorf("dead are %v at first, and %v after a minute", early, a.reported().dead)
	}
}

func TestRepairGoesByWhatIsOfNoUse(t *testing.T) {
	nine := testMap(t, 9)
	eight := edited(t, nine, func(d *clustermap.Editor) { d.Evict(1) })
	eight = edited(t, eight, func(d *clustermap.Editor) { d.Release(eight.Held()) })
	ids := func(ids ...engine.NodeID) []engine.NodeID { return ids }
	hang := func(r *status.Report) { r.Disk.CommitSeconds = 60 }
	for name, c := range map[string]struct {
		m      *clustermap.Map
		silent int
		said   complaints
		// The reports of nodes 2 to 4 are changed.
		change func(*status.Report)
		want   []engine.NodeID
	}{
		"a death after a repair":     {m: eight, silent: 2, said: complaints{dead: ids(2)}, want: ids(2)},
		"a hung disk":                {m: nine, said: complaints{dead: ids(2)}, change: hang, want: ids(2)},
		"a disk that works again":    {m: nine, said: complaints{dead: ids(2)}},
		"three hung disks":           {m: nine, said: complaints{dead: ids(2, 3, 4)}, change: hang},
		"one that never catches up":  {m: nine, said: complaints{stuck: ids(2)}, want: ids(2)},
		"one that lacks room for it": {m: nine, said: complaints{stuck: ids(2)}, change: func(r *status.Report) { r.Disk.Full = true }},
		"a zone":                     {m: nine, silent: 3, said: complaints{dead: ids(1, 2, 3)}},
		"a zone, much later":         {m: nine, silent: 3, said: complaints{dead: ids(1, 2, 3), abandoned: ids(1, 2, 3)}, want: ids(1, 2, 3)},
		"a zone that has just come":  {m: nine, said: complaints{dead: ids(1, 2, 3), abandoned: ids(1, 2, 3)}},
	} {
		s := status.Survey{Map: c.m, Reports: map[engine.NodeID]*status.Report{}}
		for _, n := range c.m.Nodes[c.silent:] {
			s.Reports[n.ID] = &status.Report{Revision: c.m.Revision()}
			if c.change != nil && n.ID >= 2 && n.ID <= 4 {
				c.change(s.Reports[n.ID])
			}
		}
		s.Reports[9].Serving = slotset.Set{}.Complement()
		if got := repairable(s, c.said); !slices.Equal(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAnOwnerThatIsStuckItselfBlamesNobody(t *testing.T) {
	a := newStage(t).steward
	for from, stuck := range map[engine.NodeID][]engine.NodeID{1: {2, 3}, 2: {1}, 3: {1}} {
		_, _ = a.board.post(t.Context(), pulse{From: from, Stuck: stuck, Gap: time.Hour})
	}
	if got := a.reported().stuck; !slices.Equal(got, []engine.NodeID{1}) {
		t.Errorf("%v are stuck", got)
	}
}

func TestANodeThatWasStuckDoesNotUndoItsRepair(t *testing.T) {
	s := newStage(t)
	n := s.start("n", "n:1", t.TempDir())
	must(t, n.try())
	must(t, s.steward.edit(t.Context(), func(d *clustermap.Editor) error {
		d.Replicas = 1
		d.Abandon(n.self.ID)
		return nil
	}))
	must(t, n.adopt(s.stewardsMap()))
	isOut := func() bool {
		_ = n.try() // The map tells what has come of it.
		entry, _ := s.stewardsMap().Node(n.self.ID)
		return entry.State.IsOut()
	}
	_, _ = s.steward.board.post(t.Context(), pulse{From: 7, Stuck: []engine.NodeID{n.self.ID}, Gap: time.Hour})
	if !isOut() {
		t.Fatal("it is back while its slots are being rebuilt")
	}
	_, _ = s.steward.board.post(t.Context(), pulse{From: 7})
	if !isOut() {
		t.Fatal("it is back as soon as they are")
	}
	if n.rejoinAt = time.Now(); isOut() {
		t.Error("it never gets another try")
	}
}
