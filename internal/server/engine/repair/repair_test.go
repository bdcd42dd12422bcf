package repair

import (
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/server/engine/parttest"
	"github.com/regrid/regrid/internal/server/paxos/msg"
	"github.com/regrid/regrid/internal/server/paxos/quorum"
)

func TestAnUrgentCatchUpLeavesTheWindowToOthers(t *testing.T) {
	for p := range priorities {
		rig := parttest.New(t)
		r, node, learner := New(rig.Links, new(Windows), rig.Clock, &rig.Limits), rig.Node, rig.Connect(2).Peer
		l := rig.ServeAlone(0)
		l.MoveTo([]quorum.NodeID{1, 2})

		j := r.jobFor(l, learner)
		r.start(j, p)
		if err := node.Step(learner, msg.Envelope{Epoch: l.Epoch()}, &msg.Differs{}); err != nil {
			t.Fatal(err)
		}
		r.pageDue(j)
		if charged := r.window(learner).pages.lanes[ordinary].charged; (charged == 0) != (p != ordinary) {
			t.Errorf("a page of priority %d takes %d bytes of the ordinary lane", p, charged)
		}
	}
}

func TestCatchUpsStartOnlyAsTheLinkHasCredit(t *testing.T) {
	const slots = 100
	rig := parttest.New(t)
	r, learner := New(rig.Links, new(Windows), rig.Clock, &rig.Limits), rig.Connect(2).Peer
	for slot := range uint16(slots) {
		l := rig.ServeAlone(slot)
		l.MoveTo([]quorum.NodeID{1, 2})
		r.queue(r.jobFor(l, learner))
	}
	if r.Pump(); r.window(learner).running == 0 || r.window(learner).running > slots/2 {
		t.Errorf("%d of %d catch-ups start at once on a new link", r.window(learner).running, slots)
	}
}

func TestAStepSendsFewOrdinaryPages(t *testing.T) {
	const slots = 3
	rig := parttest.New(t)
	r, learner := New(rig.Links, new(Windows), rig.Clock, &rig.Limits), rig.Connect(2).Peer
	for slot := range uint16(slots) {
		l := rig.ServeAlone(slot)
		for i := range pagedInStep / 100 {
			parttest.Write(l, fmt.Sprint("u", i), make([]byte, 100))
		}
		l.MoveTo([]quorum.NodeID{1, 2})
		r.start(r.jobFor(l, learner), ordinary)
		if err := rig.Node.Step(learner, msg.Envelope{Slot: slot, Epoch: l.Epoch()}, &msg.Differs{}); err != nil {
			t.Fatal(err)
		}
		r.pageDue(r.jobFor(l, learner))
	}
	for left := slots - 1; left >= 0; left-- {
		r.Pump()
		if waiting, unfinished := r.window(learner).paused[ordinary].Len(), r.EndStep(); waiting != left || unfinished != (left > 0) {
			t.Errorf("%d pages wait, not %d; another step is asked for: %t", waiting, left, unfinished)
		}
	}
}

func TestALongLinkTakesMoreOrdinaryPagesUntilItHasAQueue(t *testing.T) {
	const page = 4 << 10
	rig := parttest.New(t)
	ps, learner := new(pages), rig.Connect(2).Peer
	// trip fills the window, has its pages answered one by one, and returns how many bytes it took at once.
	trip := func(free bool) int {
		fill := func() {
			for ps.takeTurn(ordinary, rig.Links, learner, &rig.Limits) {
				ps.charge(ordinary, page)
			}
		}
		fill()
		for range ps.lanes[ordinary].charged / page {
			ps.answer(ordinary, page, true, free, 0)
			fill()
		}
		return ps.lanes[ordinary].charged
	}
	least, bytes := rig.Limits.CatchUpBytes, 0
	for trips := 1; trips <= 100; trips++ {
		if bytes = trip(true); trips == 12 && (bytes < least*3/2 || bytes > least*5/2) {
			t.Errorf("after twelve round trips the window has %d bytes", bytes)
		}
	}
	if bytes != least+mostStretched {
		t.Errorf("in the end it has %d bytes", bytes)
	}
	if bytes = trip(false); bytes != least {
		t.Errorf("behind a queue it has %d bytes", bytes)
	}
}
