package courier

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/routing"
)

func TestACallIsOnePacketToItsOwner(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "::1", "localhost"} {
		t.Run(host, func(t *testing.T) {
			if probe, err := net.Listen("tcp", net.JoinHostPort(host, "0")); err != nil {
				t.Skip("this machine lacks the address")
			} else {
				probe.Close()
			}
			f := layOut(t, host, 3, patient)
			f.Start(t.Context())
			f.awaitOpen(t)
			same(t, f.exchange(t.Context(), "GET", "k"), outcome{reply: "k"})
			same(t, fmt.Sprint(f.takeSeen()), fmt.Sprint([]packet{{size: datagram.UsualSize}}))
		})
	}
}

// Each attempt runs or is refused at random, so any outcome that is sure can be checked against what ran.
func TestOutcomesAreTrueOnABadNetwork(t *testing.T) {
	t.Parallel()
	f, random, runs := start(t, 3, 4*time.Millisecond), rand.New(rand.NewPCG(1, 2)), map[string]int{}
	f.with(func() {
		f.network = func(packet) (delays []time.Duration) {
			for range []int{0, 1, 1, 1, 1, 1, 1, 1, 2, 3}[random.IntN(10)] {
				delays = append(delays, []time.Duration{0, 0, 0, 0, 0, 1, 2, 9}[random.IntN(8)]*time.Millisecond)
			}
			return delays
		}
		f.script = func(node int, args []string) datagram.Reply {
			if random.IntN(3) == 0 {
				return says("-TRYAGAIN " + args[1])
			}
			runs[args[1]]++
			return echo(node, args)
		}
	})
	var callers sync.WaitGroup
	var outcomes [8][100]outcome
	for i := range outcomes {
		callers.Go(func() {
			for j := range outcomes[i] {
				f.config.Budget.EarnFor(20)
				outcomes[i][j] = f.exchange(t.Context(), "INCR", fmt.Sprint(i, ":", j))
				for outcomes[i][j] == (outcome{err: ErrNeedsTCP}) { // Nothing has run.
					time.Sleep(time.Millisecond)
					outcomes[i][j] = f.exchange(t.Context(), "INCR", fmt.Sprint(i, ":", j))
				}
			}
		})
	}
	callers.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	kinds := map[string]int{}
	for i := range outcomes {
		for j, o := range outcomes[i] {
			key, ran := fmt.Sprint(i, ":", j), 0
			switch {
			case o.reply == key:
				ran = 1
			case o.err == nil && o.reply != "TRYAGAIN "+key:
				t.Errorf("%s has the reply %q", key, o.reply)
			}
			if runs[key] < ran || runs[key] > ran && !o.inDoubt {
				t.Errorf("%s ran %d times, and has the outcome %+v", key, runs[key], o)
			}
			kinds[fmt.Sprint(ran, o.inDoubt)]++
		}
	}
	same(t, len(kinds), 4)
}

func TestWhichRepliesLeaveDoubt(t *testing.T) {
	for name, c := range map[string]struct {
		first datagram.Reply
		want  outcome
	}{
		"a refusal":             {says("-CLUSTERDOWN no"), outcome{reply: "CLUSTERDOWN no"}},
		"a kind that needs TCP": {datagram.Reply{Status: datagram.NeedsTCP}, outcome{err: ErrNeedsTCP}},
		"a stale stamp":         {datagram.Reply{Status: datagram.Restamp}, outcome{reply: "k", inDoubt: true}},
		"a long reply":          {says("+" + strings.Repeat("x", 900)), outcome{reply: "k", inDoubt: true}},
		"one too long":          {says("+" + strings.Repeat("x", 2000)), outcome{err: ErrNeedsTCP, inDoubt: true}},
	} {
		t.Run(name, func(t *testing.T) {
			f := start(t, 2, patient)
			f.with(func() {
				f.script = func(int, []string) datagram.Reply {
					f.script = echo
					return c.first
				}
			})
			same(t, f.exchange(t.Context(), "INCR", "k"), c.want)
		})
	}
}

func TestAFinalRefusalAwaitsTheHedgeBehindIt(t *testing.T) {
	call := NewCall()
	defer call.Free()
	first, hedge := &call.attempts[0], &call.attempts[1]
	call.sent, hedge.sentAt, hedge.awaited = 2, time.Millisecond, true
	call.take(first, []byte("-OOM no room\r\n"), false)
	same(t, call.decided, false)
	hedge.awaited = false
	call.take(hedge, []byte("-OOM no room\r\n"), false)
	same(t, call.decided && first.harmless, true)
}

func TestSizesAreLearned(t *testing.T) {
	f := start(t, 1, patient)
	f.with(func() {
		f.script = func(_ int, args []string) datagram.Reply {
			length, _ := strconv.Atoi(args[1])
			return says("+" + strings.Repeat("x", length))
		}
	})
	expect := func(key string, packets int, err error) {
		t.Helper()
		same(t, f.exchange(t.Context(), "GET", key).err, err)
		same(t, len(f.takeSeen()), packets)
	}
	expect("900", 2, nil)
	expect("900", 1, nil)
	expect("899", 1, nil) // which is new, but like the last
	expect("5000", 1, ErrNeedsTCP)
	for range 20 {
		expect("5000", 0, ErrNeedsTCP)
	}
	expect("10", 1, nil)

	for i := range 2 * longScore { // A key may be taken for another.
		f.exchange(t.Context(), "GET", strconv.Itoa(6000+i))
	}
	f.takeSeen()
	expect("7000", 0, ErrNeedsTCP)
	f.Learn(ShapeOf([]byte("GET"), "20"), 20)
	expect("20", 1, nil)
}

func TestAWaitingCallEnds(t *testing.T) {
	closed := errors.New("closed")
	for _, want := range []error{context.Canceled, closed} {
		f := start(t, 1, patient)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		f.with(func() {
			f.network = losing(func(packet) bool {
				if errors.Is(want, closed) {
					f.stop(closed)
				} else {
					cancel()
				}
				return true
			})
		})
		same(t, f.exchange(ctx, "INCR", "k"), outcome{err: want, inDoubt: true})
		f.Courier.mu.Lock()
		same(t, len(f.clerk.inFlight)+f.clerk.calls, 0)
		f.Courier.mu.Unlock()
	}
}

func TestACallThatIsShedIsNotSent(t *testing.T) {
	f := start(t, 1, patient)
	f.with(func() { f.hints.Shed = 128 })
	answered, shed := 0, 0
	eventually(t, "calls are shed", func() bool {
		if o := f.exchange(t.Context(), "INCR", "k"); o.reply == "k" {
			answered++
		} else {
			same(t, routing.RefusalOf(o.reply) == routing.Busy && !o.inDoubt, true)
			shed++
		}
		return shed == 20
	})
	same(t, len(f.takeSeen()), answered)
}

func TestRepeatsStayWithinTheBudget(t *testing.T) {
	t.Parallel()
	const callers = 100
	f, began := start(t, 3, routing.Silence), time.Now()
	sent := 0
	f.with(func() {
		f.network = losing(func(p packet) bool {
			if p.size < datagram.MaxSize {
				sent++
			}
			return p.size < datagram.MaxSize
		})
	})
	var group sync.WaitGroup
	for range callers {
		group.Go(func() { f.exchange(t.Context(), "GET", "k") })
	}
	group.Wait()
	// Each may leave its first node once, as it would leave a broken connection.
	f.with(func() {
		if most := 2*callers + 17 + int(time.Since(began)/(100*time.Millisecond)); sent > most {
			t.Errorf("%d packets were sent, not at most %d", sent, most)
		}
	})
}

func TestCallsInFlightAreBounded(t *testing.T) {
	f := start(t, 1, patient)
	f.with(func() { f.network = losing(func(packet) bool { return true }) })
	for range mostCalls {
		go f.exchange(t.Context(), "GET", "k")
	}
	eventually(t, "all are in flight", func() bool {
		f.Courier.mu.Lock()
		defer f.Courier.mu.Unlock()
		return f.clerk.calls == mostCalls
	})
	same(t, f.exchange(t.Context(), "GET", "k"), outcome{err: ErrNeedsTCP})
}

func TestOnlyALastingCrowdTakesTCP(t *testing.T) {
	var p Peer
	for p.awaited = mostCalls; p.awaited > 0; p.awaited-- { // a pile behind a stall
		p.countCrowd(time.Second)
	}
	same(t, p.tcpUntil.Load(), 0)
	p.awaited = crowd + 1
	for range crowdedReplies {
		p.countCrowd(time.Second)
	}
	same(t, time.Duration(p.tcpUntil.Load()), time.Second+crowdLasts)
}

func TestAKilledNodeShowsAtOnce(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports bounces")
	}
	f := start(t, 3, patient)
	// A socket that is connected elsewhere keeps the port, and has the kernel refuse all others.
	held := f.nodes[0].udp.LocalAddr().(*net.UDPAddr)
	f.nodes[0].udp.Close()
	if keeper, err := net.DialUDP("udp", held, held); err == nil {
		defer keeper.Close()
	}
	ctx, cancel := context.WithTimeout(t.Context(), patient/2)
	defer cancel()
	same(t, f.exchange(ctx, "INCR", "k"), outcome{reply: "k", inDoubt: true})
	same(t, f.exchange(ctx, "INCR", "k"), outcome{reply: "k"})
}

func TestARestartCostsOneRoundTrip(t *testing.T) {
	f := start(t, 1, patient)
	f.with(func() { f.nodes[0].filter, f.events = datagram.NewFilter(1<<10), map[Event]int{} })
	same(t, f.exchange(t.Context(), "GET", "k").reply, "k")
	same(t, len(f.takeSeen()), 2)
	f.with(func() { same(t, [3]int{f.logins, f.events[Moved], f.events[Restarted]}, [3]int{1, 1, 1}) })
}

func TestHintsSteerCalls(t *testing.T) {
	f := start(t, 3, patient)
	f.with(func() { f.hints.Route = datagram.Route{Node: datagram.NodeName(f.nodes[2].addr), Last: 10} })
	f.exchange(t.Context(), "GET", "k")
	f.exchange(t.Context(), "GET", "k")
	same(t, f.takeSeen()[1].node, 2)

	f.with(func() { f.hints.Route.Node = datagram.NodeName("a new node") })
	for range routing.OutdatedReplies {
		f.exchange(t.Context(), "GET", "k")
	}
	f.with(func() { same(t, f.events[Outdated] > 0, true) })
}

func TestOneReplyIsEnoughToHaveAnOutdatedTableFetched(t *testing.T) {
	t.Parallel()
	f := start(t, 1, patient)
	f.with(func() { f.hints.Roster = datagram.NodeName(f.nodes[0].addr) + 1 })
	f.exchange(t.Context(), "GET", "k")
	eventually(t, "the user is told", func() (told bool) {
		f.with(func() { told = f.events[Outdated] > 0 })
		return told
	})
}
