package routing

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/keyslot"
)

const (
	ms    = time.Millisecond
	start = time.Hour
	// Node 0 owns lowSlot, and node 2 highSlot.
	lowSlot, highSlot = 100, 9000
)

func newSender() *Sender {
	s := new(Sender)
	s.SetIndex(NewIndex(&Table{
		Nodes: []Node{{"a:1", "west"}, {"b:1", "west"}, {"c:1", "east"}, {"d:1", "east"}, {"e:1", "north"}},
		Runs:  []Run{{0, 8191, []int{0, 1, 2, 3, 4}}, {8192, keyslot.Count - 1, []int{2, 4, 0, 1, 3}}},
	}))
	return s
}

// tell has node 4 answer a call for a slot.
func tell(s *Sender, slot uint16, route datagram.Route, away ...datagram.Name) {
	r := datagram.Reply{Hints: datagram.Hints{Route: route}}
	copy(r.Hints.Away[:], away)
	s.Heard(4, slot, &r, start-ms, start)
}

func expectPicks(t *testing.T, s *Sender, slot uint16, now time.Duration, want ...int) {
	t.Helper()
	picked := map[int]bool{}
	for range 1000 {
		picked[s.Pick(slot, -1, now)] = true
	}
	if got := slices.Sorted(maps.Keys(picked)); !slices.Equal(got, want) {
		t.Errorf("slot %d goes to the nodes %v, not %v", slot, got, want)
	}
}

func TestOneReplySparesAllTimeoutsInASilentZone(t *testing.T) {
	s := newSender()
	expectPicks(t, s, lowSlot, start, 0)
	tell(s, highSlot, datagram.Route{}, datagram.ZoneName("west"))
	expectPicks(t, s, lowSlot, start, 2)
	expectPicks(t, s, lowSlot, start+toldAway, 0)
}

func TestAHintedOwnerIsUsedUntilTheTableIsRightAgain(t *testing.T) {
	s := newSender()
	tell(s, lowSlot, datagram.Route{Node: datagram.NodeName("d:1"), First: 0, Last: 4000}, datagram.NodeName("a:1"))
	expectPicks(t, s, 4000, start, 3)
	expectPicks(t, s, 4001, start, 2)
	tell(s, lowSlot, datagram.Route{Node: datagram.NodeName("a:1"), First: 0, Last: 8191})
	expectPicks(t, s, 4000, start, 0)
	if len(s.routes) != 0 || s.Outdated() {
		t.Errorf("it keeps %v", s.routes)
	}
}

func TestAHotSlotIsSpreadAtOnceAfterAFailure(t *testing.T) {
	s := newSender()
	tell(s, lowSlot, datagram.Route{Node: datagram.NodeName("b:1"), First: lowSlot, Last: lowSlot, Hot: true})
	tell(s, lowSlot+1, datagram.Route{Node: datagram.NodeName("d:1"), First: 0, Last: 4000})
	expectPicks(t, s, lowSlot, start, 1)
	s.Unanswered(2, start, start+leastWait)
	expectPicks(t, s, lowSlot, start+leastWait, 0, 1, 3, 4)
	tell(s, lowSlot, datagram.Route{Node: datagram.NodeName("a:1"), First: 0, Last: 8191})
	expectPicks(t, s, lowSlot, start+leastWait, 0)
}

func TestAHotSlotsRepeatGoesToAnotherZone(t *testing.T) {
	s := newSender()
	tell(s, lowSlot, datagram.Route{First: lowSlot, Last: lowSlot, Node: datagram.NodeName("a:1"), Hot: true})
	s.Unanswered(0, start+ms, start+20*ms)
	picked := map[int]bool{}
	for range 1000 {
		picked[s.Pick(lowSlot, 0, start+20*ms)] = true
	}
	if got := slices.Sorted(maps.Keys(picked)); !slices.Equal(got, []int{2, 3, 4}) {
		t.Errorf("it goes to the nodes %v", got)
	}
	s.Unanswered(2, start+20*ms, start+50*ms)
	for range 1000 {
		if third := s.Pick(lowSlot, 2, start+50*ms); third != 4 {
			t.Fatalf("the next goes to node %d", third)
		}
	}
}

func TestADetoursRepeatDoesNotGoToAnOwnerInTheSameZone(t *testing.T) {
	s := newSender()
	s.Unanswered(1, start, start+leastWait)
	if node := s.Pick(lowSlot, 1, start+leastWait); node != 2 {
		t.Errorf("it goes to node %d", node)
	}
}

func TestALostPacketIsNotHeldAgainstANodeThatAnswers(t *testing.T) {
	s := newSender()
	tell(s, highSlot, datagram.Route{})
	if s.Unanswered(4, start-5*ms, start+leastWait); s.Away(4, start+leastWait) {
		t.Error("the node counts as away")
	}
}

func TestEveryNodeIsTriedWhileAllSeemAway(t *testing.T) {
	s := newSender()
	for node := range 5 {
		s.Unanswered(node, start, start)
	}
	expectPicks(t, s, lowSlot, start, 0, 1, 2, 3, 4)
}

func TestAnUnknownNodeOrTooManyHintsOutdateTheTable(t *testing.T) {
	s := newSender()
	if tell(s, lowSlot, datagram.Route{Node: datagram.NodeName("new:1"), Last: lowSlot}); !s.Outdated() {
		t.Error("an unknown node does not")
	}
	s = newSender()
	for slot := range uint16(mostRoutes + 1) {
		tell(s, slot, datagram.Route{Node: datagram.NodeName("e:1"), First: slot, Last: slot})
	}
	if !s.Outdated() || len(s.routes) != mostRoutes {
		t.Errorf("it keeps %d hints, and outdated is %v", len(s.routes), s.Outdated())
	}
}

func TestStampsFollowTheNodesClockThroughPausesRestartsAndNewTables(t *testing.T) {
	s := newSender()
	expect := func(node int, now time.Duration, want datagram.Stamp) {
		t.Helper()
		if got := s.Stamp(node, now); got != want {
			t.Errorf("the stamp is %+v, not %+v", got, want)
		}
	}
	expect(1, start, datagram.Stamp{})
	s.Heard(1, 0, &datagram.Reply{Stamp: datagram.Stamp{Run: 7, Millis: 5000}}, start-ms, start)
	expect(1, start+time.Second, datagram.Stamp{Run: 7, Millis: 6000})
	// The client reads this reply five seconds late.
	s.Heard(1, 0, &datagram.Reply{Stamp: datagram.Stamp{Run: 7, Millis: 6001}}, start+time.Second, start+6*time.Second)
	expect(1, start+6*time.Second, datagram.Stamp{Run: 7, Millis: 11_000})
	// The node's clock has stood still.
	s.Heard(1, 0, &datagram.Reply{Stamp: datagram.Stamp{Run: 7, Millis: 8000}}, start+7*time.Second-ms, start+7*time.Second)
	expect(1, start+7*time.Second, datagram.Stamp{Run: 7, Millis: 8000})
	s.Heard(1, 0, &datagram.Reply{Stamp: datagram.Stamp{Run: 9, Millis: 8000}}, start+7*time.Second, start+7*time.Second)
	s.SetIndex(NewIndex(&Table{Nodes: []Node{{Addr: "b:1"}}, Runs: []Run{{0, keyslot.Count - 1, []int{0}}}}))
	expect(0, start+7*time.Second, datagram.Stamp{Run: 9, Millis: 8000})
}

func TestANodesWishForFewerCallsLapses(t *testing.T) {
	s := newSender()
	s.Heard(1, 0, &datagram.Reply{Hints: datagram.Hints{Shed: 128}}, start, start)
	count := func(node int, now time.Duration) (shed int) {
		for range 10_000 {
			if s.Sheds(node, now) {
				shed++
			}
		}
		return shed
	}
	notes := [3]datagram.Note{s.Note(1, start), s.RepeatNote(-1, 10*ms), s.Note(1, start+newsLasts)}
	if notes != [3]datagram.Note{{Shed: 128}, {}, {}} {
		t.Errorf("a call, the repeat of one to a node that has left, and a later call say %+v", notes)
	}
	if now, other, later := count(1, start), count(2, start), count(1, start+newsLasts); now < 4500 || now > 5500 || other+later > 0 {
		t.Errorf("of 10,000 calls it sheds %d at once, %d to another node, and %d later", now, other, later)
	}
}

func TestAClientThatHearsNothingSendsOneCallASecondAndNotItsPile(t *testing.T) {
	s := newSender()
	s.Heard(1, 0, &datagram.Reply{Hints: datagram.Hints{Shed: 255}}, start, start)
	var sentAt time.Duration
	sent := 0
	for after := time.Duration(0); after <= 10*newsLasts; after += 50 * ms {
		if !s.Sheds(1, start+after) {
			sent, sentAt = sent+1, after
		} else if after-sentAt >= newsLasts {
			t.Fatalf("no call has gone from %v to %v", sentAt, after)
		}
	}
	if sent > 25 {
		t.Errorf("%d calls of 200 have gone", sent)
	}
}

func TestARepeatNamesTheNodeAndZoneThatWereTriedFirst(t *testing.T) {
	s := newSender()
	note, first := s.RepeatNote(1, 10*ms), s.Index().Nodes[1]
	for name, want := range map[datagram.Name]bool{datagram.NodeName(first.Addr): true, datagram.ZoneName(first.Zone): true, datagram.NodeName("other"): false} {
		if note.Awaited != 10*ms || note.WentAway([datagram.MaxAway]datagram.Name{name}) != want {
			t.Errorf("%+v, when %v is away", note, name)
		}
	}
}

func TestANodeThatAsksForFewerCallsIsNotPassedOverForBeingLate(t *testing.T) {
	s := newSender()
	s.Heard(1, 0, &datagram.Reply{Hints: datagram.Hints{Shed: 1}}, start, start)
	s.Unanswered(1, start+ms, start+20*ms)
	if s.Away(1, start+20*ms) || !s.Busy(1, start+20*ms) || s.Busy(1, start+newsLasts) {
		t.Errorf("it is known as %+v", s.nodes[1])
	}
}

func TestOnlyALongSilenceCallsForAProbe(t *testing.T) {
	s := newSender()
	s.Unanswered(1, start, start+leastWait)
	s.Unanswered(1, start+50*ms, start+60*ms)
	if s.Silent(1, start+SlowSilence-ms) || !s.Silent(1, start+SlowSilence) || s.Silent(2, start+SlowSilence) {
		t.Errorf("it is known as %+v", s.nodes[1])
	}
	if s.Heard(1, 0, &datagram.Reply{}, start, start+70*ms); s.Silent(1, start+time.Second) {
		t.Error("it is silent after a late reply")
	}
}

func TestACopyOfTheProcessNoticesItsOtherAddressOrTime(t *testing.T) {
	s := newSender()
	for i, c := range []struct {
		reply datagram.Reply
		moved bool
	}{
		{datagram.Reply{Hints: datagram.Hints{From: 1}}, true},
		{datagram.Reply{Hints: datagram.Hints{From: 1}}, false},
		{datagram.Reply{Hints: datagram.Hints{From: 2}}, true},
		{datagram.Reply{Hints: datagram.Hints{From: 2}, Status: datagram.Restamp}, true},
	} {
		if s.Heard(1, 0, &c.reply, start, start); s.Moved() != c.moved {
			t.Errorf("after reply %d, moved is not %v", i, c.moved)
		}
	}
}

func TestTheFirstRepeatIsEarlyUnlessTheLastCallWasSlow(t *testing.T) {
	answer := func(s *Sender, times int, wait time.Duration) {
		for range times {
			s.Heard(4, highSlot, &datagram.Reply{}, start-wait, start)
		}
	}
	// Of the thousands of calls that a killed node leaves open, the last is that of the most patient client.
	for name, c := range map[string]struct {
		trouble     func(*Sender)
		later       time.Duration
		least, most time.Duration
	}{
		"a late call":                  {func(s *Sender) { answer(s, 1, 80*ms) }, 0, 160 * ms, 200 * ms},
		"a late call, long ago":        {func(s *Sender) { answer(s, 1, 80*ms) }, newsLasts, 0, 13 * ms},
		"a late call and a prompt one": {func(s *Sender) { answer(s, 1, time.Second); answer(s, 1, ms) }, 0, 0, 13 * ms},
		"a hundred calls to a silent node": {func(s *Sender) {
			for range 100 {
				s.Unanswered(0, start-leastWait, start)
			}
		}, 0, 0, 13 * ms},
		"no reply from a node that sheds load": {func(s *Sender) {
			s.Heard(4, highSlot, &datagram.Reply{Hints: datagram.Hints{Shed: 1}}, start-ms, start)
			s.Unanswered(4, start+ms, start+31*ms)
		}, 31 * ms, 60 * ms, 75 * ms},
	} {
		s := newSender()
		answer(s, 50, ms)
		before := s.Wait(0, start)
		c.trouble(s)
		after := s.Wait(0, start+c.later)
		answer(s, 1, ms)
		if later := s.Wait(0, start); max(before, later) > 13*ms || after < c.least || after > c.most {
			t.Errorf("it waits %v, then %v after %s, and later %v", before, after, name, later)
		}
	}
}
