package turns

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/server/table/moment"
)

const ms = time.Millisecond

// scene has one lease, its owner, and clients that do as clients/SPEC.md says.
type scene struct {
	*testing.T
	keeper Keeper
	now    moment.Moment
	events []event
	random *rand.Rand

	line   Line
	number uint64
	// version is zero while the lease is free, as it has been since freed.
	version, versions uint64
	freed, changed    time.Duration
	watchers          []func()

	served      []int
	asks        int
	longestIdle time.Duration
}

type event struct {
	at time.Duration
	do func()
}

type client struct {
	name int
	// delay is the most that one way takes. It is at least half of that.
	delay, hold time.Duration
	ticket      Ticket
	gone        bool
}

func newScene(t *testing.T) *scene {
	s := &scene{T: t, random: rand.New(rand.NewPCG(1, 1)), now: moment.Moment{Epoch: 1, Reading: time.Hour}}
	s.change(true)
	return s
}

func (s *scene) after(d time.Duration, do func()) {
	at := s.now.Reading + d
	s.events = slices.Insert(s.events, sort.Search(len(s.events), func(i int) bool { return s.events[i].at > at }), event{at, do})
}

func (s *scene) pass(d time.Duration) {
	end := s.now.Reading + d
	for len(s.events) > 0 && s.events[0].at <= end {
		e := s.events[0]
		s.events, s.now.Reading = s.events[1:], e.at
		e.do()
	}
	s.now.Reading = end
}

func (s *scene) change(held bool) {
	s.changed = s.now.Reading
	if s.versions++; held {
		s.version = s.versions
		s.keeper.Granted([]byte("k"), s.now)
	} else {
		s.version, s.freed = 0, s.now.Reading
	}
	for _, wake := range s.watchers {
		wake()
	}
	s.watchers = nil
}

func (s *scene) way(c *client) time.Duration {
	return c.delay/2 + time.Duration(s.random.Int64N(int64(c.delay/2)))
}

func (s *scene) run(c *client, decide func(*Ask) Answer) Answer {
	answer := decide(&Ask{Lease: []byte("k"), Free: s.version == 0, Version: s.version, Age: s.now.Reading - s.changed, Line: s.line, Ticket: c.ticket, Number: s.number, Now: s.now})
	if c.ticket = answer.Ticket; answer.Changed {
		s.line, s.number = answer.Line, s.number+1
	}
	return answer
}

func (s *scene) ask(c *client) {
	if c.gone {
		return
	}
	s.asks++
	ticket := c.ticket
	answer, seen := s.run(c, s.keeper.Decide), s.version
	if answer.Grant {
		if seen != 0 {
			s.Fatal("a held lease was granted")
		}
		s.served, s.longestIdle = append(s.served, c.name), max(s.longestIdle, s.now.Reading-s.freed)
		s.change(true)
		s.after(2*s.way(c)+c.hold, func() { s.change(false) })
		return
	}
	again := func() { s.after(2*s.way(c), func() { s.ask(c) }) }
	s.after(answer.Pause, func() {
		if seen == 0 || seen != s.version || answer.Ticket != ticket {
			again()
		} else {
			s.watchers = append(s.watchers, again)
		}
	})
}

// lineUp has clients like c join, whose names count on from its own.
func (s *scene) lineUp(count int, c client) (all []*client) {
	for range count {
		all = append(all, new(c))
		s.ask(all[len(all)-1])
		c.name++
	}
	return all
}

func (s *scene) release() {
	s.change(false)
	s.pass(time.Hour)
}

func (s *scene) want(served int, longestIdle time.Duration) {
	s.Helper()
	if len(s.served) != served || !slices.IsSorted(s.served) {
		s.Errorf("served %d of %d: %v", len(s.served), served, s.served)
	}
	if s.longestIdle > longestIdle {
		s.Errorf("the lease lay free for %v", s.longestIdle)
	}
	if len(s.line)+s.keeper.timers.len()+s.keeper.waiters.len() > 0 {
		s.Errorf("%d tickets, %d timers and %d waiters are left", s.line.Len(), s.keeper.timers.len(), s.keeper.waiters.len())
	}
}

func TestACrowdIsServedInOrderWithFewRequests(t *testing.T) {
	const crowd = 1000
	s := newScene(t)
	s.lineUp(crowd, client{delay: ms, hold: 5 * ms})
	s.release()
	if s.want(crowd, 5*ms); s.asks > 25*crowd {
		t.Errorf("each asked %d times", s.asks/crowd)
	}
}

func TestManyDeadWaitersCostOneTurn(t *testing.T) {
	for _, dead := range []int{1, 1000} {
		s := newScene(t)
		for _, c := range s.lineUp(dead+5, client{delay: ms})[:dead] {
			c.gone = true
		}
		s.pass(longestPause)
		s.release()
		s.want(5, 2*Turn+10*ms)
	}
}

func TestOrderOutlastsAnOwner(t *testing.T) {
	s := newScene(t)
	s.lineUp(5, client{delay: ms})[0].delay = grace / 2 // It has to find another node.
	s.pass(0)
	s.keeper, s.now.Epoch = Keeper{}, 2
	s.release()
	s.want(5, grace)
}

func TestATurnStartsOnceTheNewsIsOut(t *testing.T) {
	s := newScene(t)
	both := s.lineUp(2, client{delay: ms})
	s.events = nil
	s.change(false)
	s.run(both[1], s.keeper.Decide)
	s.pass(5 * Turn) // for the disks
	s.ask(both[1])
	s.ask(both[0])
	s.pass(time.Hour)
	s.want(2, 5*Turn)
}

func TestThoseWhoWerePassedComeBackInOrder(t *testing.T) {
	s := newScene(t)
	all := s.lineUp(6, client{delay: ms, hold: time.Minute})
	all[0].gone, all[1].gone, all[2].gone = true, true, true
	s.change(false)
	s.pass(time.Second)
	for _, i := range []int{1, 2, 0} {
		all[i].gone = false
		s.ask(all[i])
	}
	if s.pass(time.Hour); !slices.Equal(s.served, []int{3, 0, 1, 2, 4, 5}) {
		t.Errorf("served %v", s.served)
	}
}

func TestOrderOutlastsAJumpOfTheNumbers(t *testing.T) {
	for before := 1; before < 6; before++ {
		s := newScene(t)
		s.number = numbers - 100
		all := s.lineUp(before, client{delay: ms, hold: time.Minute})
		s.number = 7*numbers + 100
		all = append(all, s.lineUp(6-before, client{name: before, delay: ms, hold: time.Minute})...)
		all[0].gone, all[1].gone, all[2].gone = true, true, true
		s.change(false)
		s.pass(time.Second)
		for _, i := range []int{1, 2, 0} {
			all[i].gone = false
			s.ask(all[i])
		}
		if s.pass(time.Hour); !slices.Equal(s.served, []int{3, 0, 1, 2, 4, 5}) {
			t.Errorf("with a jump after %d, served %v", before, s.served)
		}
	}
}

func TestAFarWaiterIsLeftMoreTime(t *testing.T) {
	s := newScene(t)
	s.lineUp(1, client{delay: 5 * Turn})
	s.lineUp(20, client{name: 1, delay: ms, hold: 3 * time.Second})
	if s.release(); !slices.Contains(s.served[1:5], 0) {
		t.Errorf("served %v", s.served)
	}
}

func TestAFarWaiterKeepsItsTurn(t *testing.T) {
	for _, delay := range []time.Duration{Turn, 2 * Turn, 4 * Turn} {
		s := newScene(t)
		s.lineUp(3, client{delay: delay, hold: 3 * time.Second})
		s.lineUp(3, client{name: 3, delay: ms})
		s.pass(5 * time.Second)
		s.release()
		s.want(6, 2*delay)
	}
}

func TestAFarWaiterIsTimedThoughTheLeaseChanges(t *testing.T) {
	for _, changes := range []time.Duration{1, 8} {
		s, far, near := newScene(t), &client{}, &client{}
		s.run(far, s.keeper.Decide)
		for range changes {
			s.pass(10 * ms)
			s.change(true)
			s.pass(800*ms/changes - 10*ms)
			s.run(near, s.keeper.Decide)
		}
		s.run(far, s.keeper.Decide)
		s.change(false)
		for range 80 {
			if s.pass(10 * ms); s.run(near, s.keeper.Decide).Grant {
				t.Fatalf("after %d changes, the far waiter was passed", changes)
			}
		}
	}
}

func TestAWaitForAChangeIsNoRoundTrip(t *testing.T) {
	s, dead := newScene(t), &client{}
	s.run(dead, s.keeper.Decide)
	s.pass(800 * ms)
	s.change(true)
	s.run(dead, s.keeper.Decide)
	s.lineUp(1, client{delay: ms})
	s.pass(longestPause)
	s.release()
	s.want(1, 2*Turn+10*ms)
}

func TestHastyWaitersGetAFreeLease(t *testing.T) {
	for name, dead := range map[string]string{"alone": "", "behind the dead": strings.Repeat(".crashed", 3000), "behind a returner": "+far-off"} {
		for _, gap := range []time.Duration{2 * ms, time.Second} {
			t.Run(fmt.Sprint(name, gap), func(t *testing.T) {
				s := newScene(t)
				s.line = Line(dead)
				s.keeper.timerOf(&Ask{Lease: []byte("k"), Now: s.now}).pace = slowestPace
				s.after(time.Second, func() { s.change(false) })
				for began := s.now.Reading; len(s.served) == 0; s.pass(gap) {
					c := s.lineUp(1, client{delay: ms / 10})[0]
					s.after(Turn/2, func() { c.gone = true; s.run(c, s.keeper.Leave) })
					if s.now.Reading-began > 12*time.Second {
						t.Fatal("none was served")
					}
				}
			})
		}
	}
}

func TestWaitersThatAskOnlyOncePassTheDead(t *testing.T) {
	s := newScene(t)
	s.line = Line(".crashed")
	s.change(false)
	for range 20 {
		c := s.lineUp(1, client{delay: ms})[0]
		c.gone = true
		s.run(c, s.keeper.Leave)
		s.pass(Turn)
	}
	if len(s.served) == 0 {
		t.Error("none was served")
	}
}

// Such a client asks after a turn for each bit of its place, and of the number of marks before it, and any extra time.
func TestClientsOfRelease5AreLeftTheirTime(t *testing.T) {
	for line, asksAfter := range map[string]time.Duration{
		".waiting": 0, strings.Repeat(".crashed", 7) + ".waiting": 3 * Turn, strings.Repeat("!present", 8): 6 * Turn, "&far-off.waiting": 17 * Turn,
	} {
		s := newScene(t)
		s.line = Line(line)
		s.lineUp(1, client{delay: ms})
		s.release()
		if s.want(1, asksAfter+3*Turn); s.longestIdle < asksAfter+Turn {
			t.Errorf("%s was left %v", line, s.longestIdle)
		}
	}
}

func TestAFullLineKeepsItsWaiters(t *testing.T) {
	s := newScene(t)
	s.line = Line(strings.Repeat(".crashed", lines.MaxWaiters-1))
	all := s.lineUp(2, client{delay: ms})
	if all[0].ticket == (Ticket{}) || all[1].ticket != (Ticket{}) || s.line.Len() != lines.MaxWaiters {
		t.Fatalf("%d stand in line", s.line.Len())
	}
	all[0].gone = true
	s.release()
	s.want(1, 3*time.Second)
}

func TestAbandonedLinesAreForgotten(t *testing.T) {
	var k Keeper
	for i := range 5 * generation {
		k.Decide(&Ask{Lease: fmt.Append(nil, i)})
	}
	if max(k.timers.len(), k.waiters.len()) > 2*generation {
		t.Errorf("it has %d timers and %d waiters", k.timers.len(), k.waiters.len())
	}
}
