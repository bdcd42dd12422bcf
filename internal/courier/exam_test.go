package courier

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/routing"
)

func (f *fakes) awaitStanding(t *testing.T, want Standing) {
	t.Helper()
	eventually(t, "the owner has the standing", func() bool {
		f.exchange(t.Context(), "GET", "k")
		return f.StandingOf(f.nodes[0].addr) == want
	})
}

func TestDatagramsThatDoNotPassAreFoundOut(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]func(packet) bool{
		"all":           func(packet) bool { return true },
		"replies":       func(p packet) bool { return p.isReply },
		"large ones":    func(p packet) bool { return p.size > 1000 },
		"large replies": func(p packet) bool { return p.size > 1000 && p.isReply },
		"to the owner":  func(p packet) bool { return p.node == 0 },
	} {
		t.Run(name+" from the start", func(t *testing.T) {
			t.Parallel()
			f := layOut(t, "127.0.0.1", 3, routing.Silence)
			f.with(func() { f.network = losing(lost) })
			f.awaitStanding(t, Blocked)
			same(t, slices.ContainsFunc(f.takeSeen(), func(p packet) bool { return p.node == 0 }), false)
			same(t, f.exchange(t.Context(), "GET", "k"), outcome{err: ErrNeedsTCP})
		})
		t.Run(name+" for a while", func(t *testing.T) {
			t.Parallel()
			f := start(t, 3, routing.Silence)
			f.with(func() {
				f.network = losing(lost)
				f.script = func(int, []string) datagram.Reply { return says("+" + string(make([]byte, 1000))) }
			})
			f.awaitStanding(t, Blocked)
			f.with(func() { f.network = losing(func(packet) bool { return false }) })
			f.awaitStanding(t, Carried)
			f.with(func() { same(t, f.logins, 1) })
		})
	}
}

func TestOnlyOneCallWaitsForANodeThatIsNotReached(t *testing.T) {
	t.Parallel()
	f, tried := start(t, 3, routing.Silence), 0
	f.with(func() {
		f.hints.Route = datagram.Route{Node: datagram.NodeName(f.nodes[0].addr), Last: 10}
		f.network = losing(func(p packet) bool {
			if p.node == 0 && p.size == datagram.UsualSize {
				tried++
			}
			return p.node == 0
		})
	})
	f.awaitStanding(t, Blocked)
	f.with(func() { same(t, tried, 1) })
}

func TestANewPortIsTriedFirst(t *testing.T) {
	t.Parallel()
	f, stale := start(t, 1, longestGap), uint16(0)
	f.with(func() {
		f.network = losing(func(p packet) bool {
			if stale == 0 {
				stale = p.port
			}
			return p.port == stale
		})
	})
	same(t, f.persist(t, "GET", "k").reply, "k")
}

func TestSilenceIsNoReasonToFallBack(t *testing.T) {
	t.Parallel()
	f := start(t, 2, routing.Silence)
	f.with(func() {
		f.network = losing(func(packet) bool { return true })
		f.nodes[0].frozen.Store(true)
		f.nodes[1].frozen.Store(true)
	})
	eventually(t, "the nodes are found absent", func() bool {
		err := f.exchange(t.Context(), "GET", "k").err
		same(t, errors.Is(err, ErrNeedsTCP), false)
		return errors.Is(err, ErrNoNode)
	})
	f.with(func() { f.network = losing(func(packet) bool { return false }) })
	same(t, f.persist(t, "GET", "k").reply, "k")
}

func TestAPathThatTurnsSlowIsLeftToTCP(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		roundTrip time.Duration
		blocked   bool
	}{
		"too slow for probes":   {2 * time.Second, false},
		"slow, and without UDP": {600 * time.Millisecond, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, 3, routing.Silence)
			for _, n := range f.nodes {
				n.lag.Store(int64(2 * c.roundTrip))
			}
			f.with(func() {
				if f.network = func(packet) []time.Duration { return []time.Duration{c.roundTrip / 2} }; c.blocked {
					f.network = losing(func(packet) bool { return true })
				}
			})
			same(t, f.persist(t, "GET", "k").err, ErrNeedsTCP)
		})
	}
}

// The node answers the TCP checks of its freeze when it thaws, before any probe.
func TestALongFreezeCostsNoLogin(t *testing.T) {
	t.Parallel()
	const freeze = slowVerdict + probeLife
	f := start(t, 1, routing.Silence)
	f.nodes[0].lag.Store(int64(freeze))
	f.with(func() {
		thawsAt := time.Now().Add(freeze)
		f.network = losing(func(packet) bool { return time.Now().Before(thawsAt) })
	})
	same(t, f.persist(t, "GET", "k").reply, "k")
}

func TestWhichSilencesAreLosses(t *testing.T) {
	const sentAt = time.Second
	for name, c := range map[string]struct {
		sent                   int
		heardAt, sheddingUntil time.Duration
		want                   bool
	}{
		"probes pass":      {sent: 1, heardAt: 2 * sentAt, want: true},
		"nothing was sent": {heardAt: 2 * sentAt},
		"nodes froze":      {sent: 1, heardAt: sentAt + time.Millisecond},
		"nodes shed load":  {sent: 1, heardAt: 2 * sentAt, sheddingUntil: time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			var call Call
			call.sent, call.attempts[0].sentAt = c.sent, sentAt
			clerk := Clerk{heardAt: c.heardAt, sheddingUntil: c.sheddingUntil}
			same(t, clerk.isLost(&call, 3*sentAt), c.want)
		})
	}
}

func TestStrainPutsTheVerdictOff(t *testing.T) {
	t.Parallel()
	for name, strain := range map[string]func(*fakes){
		"a hint to shed":   func(f *fakes) { f.hints.Shed = 1 },
		"a slow TCP check": func(f *fakes) { f.nodes[0].lag.Store(int64(3 * routing.Silence)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := start(t, 1, routing.Silence)
			f.with(func() { strain(f) })
			eventually(t, "a call is answered", func() bool { return f.exchange(t.Context(), "GET", "k").reply == "k" })
			began := f.now()
			f.with(func() { f.network = losing(func(packet) bool { return true }) })
			f.awaitStanding(t, Blocked)
			// A busy machine may have had the peer shut a little earlier.
			if took := f.now() - began; took < slowVerdict/2 {
				t.Errorf("it fell back after %v", took)
			}
		})
	}
}

func TestANodeThatIsCalledAwayGetsNoTCPCheck(t *testing.T) {
	t.Parallel()
	f := start(t, 3, longestGap)
	f.with(func() { f.network = losing(func(p packet) bool { return p.node == 0 }) })
	f.with(func() { f.hints.Away[0] = datagram.NodeName(f.nodes[0].addr) })
	same(t, f.persist(t, "GET", "k").reply, "k")
	f.Courier.mu.Lock()
	owner := f.view.Load().peers[0]
	owner.exam.since -= slowVerdict
	f.Courier.mu.Unlock()
	same(t, f.wantsVerdict(owner), false)
}

func TestATicketThatIsRefusedIsReplaced(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*fakes)
		inDoubt bool
	}{
		"new keys":       {func(f *fakes) { f.keyring = newKeyring(t) }, true},
		"a new password": {func(f *fakes) { f.login[0]++ }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 3, patient)
			f.with(func() { c.change(f) })
			same(t, f.exchange(t.Context(), "INCR", "k"), outcome{reply: "k", inDoubt: c.inDoubt})
			f.with(func() { same(t, f.logins, 2) })
		})
	}
}

func TestWithoutATicketCallsTakeTCP(t *testing.T) {
	t.Parallel()
	f := start(t, 3, patient)
	f.with(func() { f.login[0], f.noTicket = 1, errors.New("WRONGPASS") })
	began := time.Now()
	for time.Since(began) < 500*time.Millisecond {
		same(t, f.exchange(t.Context(), "INCR", "k"), outcome{err: ErrNeedsTCP})
	}
	f.with(func() {
		// The pauses double from 10 ms at least.
		if f.logins > 3 && 5*time.Millisecond<<(f.logins-2) > time.Since(began) {
			t.Errorf("%d logins in %v", f.logins, time.Since(began))
		}
		f.noTicket = nil
	})
	f.awaitStanding(t, Carried)
}

func TestTicketsAreRenewed(t *testing.T) {
	for name, age := range map[string]func(*tickets){
		"when replies say so": func(t *tickets) { t.renewAt = min(t.renewAt, 1) },
		"after many packets":  func(t *tickets) { t.packets = mostPackets },
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 1, patient)
			f.with(func() { f.hints.Renew = true })
			f.exchange(t.Context(), "GET", "k")
			f.Courier.mu.Lock()
			old := f.clerk.tickets.current
			age(&f.clerk.tickets)
			f.Courier.mu.Unlock()
			eventually(t, "there is a new ticket", func() bool {
				same(t, f.exchange(t.Context(), "GET", "k"), outcome{reply: "k"})
				f.Courier.mu.Lock()
				defer f.Courier.mu.Unlock()
				return f.clerk.tickets.current != old
			})
		})
	}
}

func TestNodesBehindOneAddressGetNoDatagrams(t *testing.T) {
	f := layOut(t, "127.0.0.1", 2, patient)
	table := *f.view.Load().index.Table
	table.Nodes = []routing.Node{table.Nodes[0], table.Nodes[0]}
	f.SetTable(&table)
	eventually(t, "there is a ticket", func() bool {
		same(t, f.exchange(t.Context(), "GET", "k"), outcome{err: ErrNeedsTCP})
		f.Courier.mu.Lock()
		defer f.Courier.mu.Unlock()
		return f.clerk.tickets.current != nil
	})
	f.Courier.mu.Lock()
	defer f.Courier.mu.Unlock()
	for _, p := range f.view.Load().peers {
		same(t, p.exam.stop == nil && p.exam.rounds == 0 && p.state == shut, true)
	}
}
