package front

import (
	"crypto/tls"
	"fmt"
	"net"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// watched is a backend whose keys all have one state, and which holds watches until told.
type watched struct {
	*rig
	stamp uint64
	value *string
	// status, unless OK, is how every read ends.
	status  engine.Status
	watches []*engine.Request
	// valuesSent counts the replies that held a value.
	valuesSent int
}

func watch(r *rig, stamp uint64, value string) *watched {
	w := &watched{rig: r, stamp: stamp, value: &value}
	r.locked(func() { r.answer, r.withhold = w.read, w.withhold })
	return w
}

func (w *watched) unchanged(req *engine.Request) bool {
	var o op.Op
	o.Decode(req.Op)
	return w.value == nil && o.Version == 0 || w.value != nil && o.Version == w.stamp
}

func (w *watched) withhold(req *engine.Request) bool {
	held := req.Kind == engine.Watch && w.status == engine.OK && w.unchanged(req)
	if held {
		w.watches = append(w.watches, req)
	}
	return held
}

func (w *watched) read(req *engine.Request) {
	switch head := op.AppendInt(op.AppendArray(nil, 2), int64(w.stamp)); {
	case w.status != engine.OK:
		req.Status = w.status
	case req.Kind.Writes():
		w.stamp++
		req.Reply = op.AppendOK(req.Reply)
	case w.value == nil:
		req.Reply = op.AppendNil(head)
	case w.unchanged(req):
		req.Reply = op.AppendNil(req.Reply)
	default:
		w.valuesSent++
		req.Reply = op.AppendText(head, op.Bulk, *w.value)
	}
}

// change runs f, and then answers the held watches.
func (w *watched) change(f func()) {
	w.locked(func() {
		f()
		watches := w.watches
		w.watches = nil
		for _, req := range watches {
			req.Status, req.Reply = engine.OK, nil
			w.read(req)
		}
		w.server.Complete(watches)
	})
}

func (w *watched) set(stamp uint64, value string) {
	w.change(func() { w.stamp, w.value = stamp, &value })
}

func (w *watched) awaitWatches(n int) {
	w.t.Helper()
	w.await(fmt.Sprint(n, " held watches"), func(stats.Stats) (ok bool) {
		w.locked(func() { ok = len(w.watches) == n })
		return ok
	})
}

func (w *watched) awaitWatchers(n int) {
	w.t.Helper()
	w.await(fmt.Sprint(n, " watchers"), func(s stats.Stats) bool { return s.Watched.Watchers == n })
}

func TestSubscriberGetsThePresentStateAndThenNewerOnes(t *testing.T) {
	eachVariant(t, Config{}, func(_ *testing.T, r *rig) {
		w, c := watch(r, 7, "a b"), r.dial()
		c.converse(`SUBSCRIBE k -> ["subscribe" "k" 1]`)
		c.expect(`["message" "k" "7 a b"]`)
		w.change(func() { w.stamp, w.value = 8, nil })
		c.expect(`["message" "k" "8"]`)
		w.change(func() { w.stamp = 20 }) // still absent
		w.awaitWatches(1)
		w.set(21, "")
		c.expect(`["message" "k" "21 "]`)
		c.converse(`SUBSCRIBE k -> ["subscribe" "k" 1]`)
		c.expect(`["message" "k" "21 "]`)
		c.converse(`
			PING -> ["pong" ""]
			GET k -> -ERR Can't execute 'GET'...
			PUNSUBSCRIBE -> ["punsubscribe" nil 1]
			UNSUBSCRIBE -> ["unsubscribe" "k" 0]
			UNSUBSCRIBE -> ["unsubscribe" nil 0]
			PING -> PONG
			SSUBSCRIBE k -> ["ssubscribe" "k" 1]`)
		c.expect(`["smessage" "k" "21 "]`)
		c.converse("RESET -> RESET\nPING -> PONG\nSUBSCRIBE " + strings.Repeat("k", op.MaxKey+1) + " -> -ERR a channel is a key...")
		w.awaitWatchers(0)
	})
}

func TestRESP3SubscriberMayRunOtherCommands(t *testing.T) {
	r := startRig(t, Config{})
	watch(r, 7, "v")
	c := r.dial()
	c.do("HELLO 3")
	r.hold()
	c.sendRaw("SET k v\r\nSUBSCRIBE k\r\n")
	r.awaitHeld(1)
	r.release()
	c.expect("OK")
	for _, want := range []string{`["subscribe" "k" 1]`, `["message" "k" "8 v"]`} {
		if got := c.read(); got.Kind != resp.Push || got.String() != want {
			t.Fatalf("got %c %v, want the push %s", got.Kind, got, want)
		}
	}
	c.converse("PING -> PONG\nSET k v -> OK")
}

func TestWatchersShareOneWatchAndOneValue(t *testing.T) {
	r := startRig(t, Config{})
	w := watch(r, 7, "old")
	var subscribers, waiters []*testClient
	for range 20 {
		subscriber, waiter := r.dial(), r.dial()
		subscriber.sendRaw("SUBSCRIBE k\r\n")
		subscriber.expect(`["subscribe" "k" 1]`, `["message" "k" "7 old"]`)
		waiter.converse(`REG.WAIT k 7 1 -> [7 "old"]`)
		waiter.sendRaw("REG.WAIT k 7 3600000\r\n")
		subscribers, waiters = append(subscribers, subscriber), append(waiters, waiter)
	}
	w.awaitWatchers(40)
	w.change(func() {}) // the watch's time is up
	w.awaitWatches(1)
	r.dial().converse(`REG.WAIT k 7 0 -> [7 "old"]`) // so no check is under way
	w.set(9, "new")
	for i := range subscribers {
		subscribers[i].expect(`["message" "k" "9 new"]`)
		waiters[i].expect(`[9 "new"]`)
		subscribers[i].Close()
	}
	w.awaitWatchers(0)
	r.await("the feed to end", func(s stats.Stats) bool {
		w.change(func() {})
		return s.Watched.Keys == 0 && s.Watched.Bytes == 0
	})
	if w.valuesSent != 2 {
		t.Errorf("two values were sent %d times", w.valuesSent)
	}
}

func TestNewWatcherNeverSeesALaggingCopy(t *testing.T) {
	r := startRig(t, Config{})
	w, first := watch(r, 7, "old"), r.dial()
	first.sendRaw("SUBSCRIBE k\r\n")
	first.expect(`["subscribe" "k" 1]`, `["message" "k" "7 old"]`)
	w.awaitWatches(1)
	r.locked(func() { w.stamp = 9 }) // and the answer to the watch is delayed
	r.dial().converse(`REG.WAIT k 9 1 -> [9 "old"]`)
	first.expect(`["message" "k" "9 old"]`)

	w.change(func() { w.stamp = 8 }) // the delayed answer
	w.set(10, "new")
	first.expect(`["message" "k" "10 new"]`)
}

func TestSlowSubscriberCostsOneValue(t *testing.T) {
	const changes = 100
	r := startRig(t, Config{})
	large := strings.Repeat("x", op.MaxValue)
	w, slow, prompt := watch(r, 1, large), r.dial(), r.dial()
	slow.converse(`SUBSCRIBE k -> ["subscribe" "k" 1]`)
	for stamp := uint64(2); stamp <= changes; stamp++ {
		w.set(stamp, large)
		prompt.do(fmt.Sprintf("REG.WAIT k %d 3600000", stamp-1)) // so the node has each version
	}
	r.await("one value to be buffered at most", func(s stats.Stats) bool { return s.BufferedBytes < op.MaxValue+largeReply })
	messages := 0
	for last := 0; last < changes; messages++ {
		stamp, value, _ := strings.Cut(string(slow.read().Elems[2].Bytes), " ")
		next, _ := strconv.Atoi(stamp)
		if next <= last || value != large {
			t.Fatalf("after %d came %d, with %d bytes", last, next, len(value))
		}
		last = next
	}
	if messages > changes/2 {
		t.Errorf("%d messages were queued", messages)
	}
}

func TestUnreadableKeyFailsWaitsAndLaterSubscribers(t *testing.T) {
	r := startRig(t, Config{subscriberPatience: patience})
	w, subscriber, waiter := watch(r, 7, "v"), r.dial(), r.dial()
	subscriber.sendRaw("SUBSCRIBE k\r\n")
	subscriber.expect(`["subscribe" "k" 1]`, `["message" "k" "7 v"]`)
	waiter.sendRaw("REG.WAIT k 7 3600000\r\n")
	w.awaitWatchers(2)
	w.change(func() { w.status = engine.Unavailable })
	waiter.expect("-ERR CLUSTERDOWN...")
	w.change(func() { w.status, w.stamp = engine.OK, 8 })
	subscriber.expect(`["message" "k" "8 v"]`)

	r = startRig(t, Config{subscriberPatience: time.Millisecond})
	w, subscriber = watch(r, 7, "v"), r.dial()
	w.change(func() { w.status = engine.Unavailable })
	subscriber.converse(`SUBSCRIBE k -> ["subscribe" "k" 1]`)
	subscriber.expectEnd()
}

func TestWatchedKeysHaveALimit(t *testing.T) {
	r := startRig(t, Config{})
	w, c := watch(r, 7, strings.Repeat("v", 4000)), r.dial()
	r.server.feeds.SetLimit(3000)
	c.do("SET k v") // A connection that has done nothing else would be closed.
	c.converse(`
		REG.WAIT k 7 3600000 -> -ERR TRYAGAIN...
		SUBSCRIBE a b c -> -ERR TRYAGAIN this node watches...
		PING -> PONG`)
	w.awaitWatchers(0)
}

func TestWaitEndsWithItsClient(t *testing.T) {
	eachVariant(t, Config{}, func(_ *testing.T, r *rig) {
		w, c := watch(r, 7, "v"), r.dial()
		c.sendRaw("REG.WAIT k 7 3600000\r\nPING\r\n")
		w.awaitWatchers(1)
		c.Close()
		r.await("the wait to end", func(s stats.Stats) bool { return s.Clients == 0 && s.Watched.Watchers == 0 })
	})
}

func TestWaitSeesItsConnectionsEarlierWrite(t *testing.T) {
	r := startRig(t, Config{})
	watch(r, 7, "v")
	r.hold()
	c := r.dial()
	c.sendRaw("SET k v\r\nREG.WAIT k 7 0\r\n")
	r.awaitHeld(1)
	r.release()
	c.expect("OK", `[8 "v"]`)
}

func TestWaitingBehindOwnWaitIsExcused(t *testing.T) {
	r := startRig(t, Config{})
	watch(r, 8, "v")
	r.hold()
	c := r.dial()
	c.sendRaw("REG.WAIT k 7 3600000\r\nREG.GET k\r\n")
	r.awaitHeld(1)
	r.age(2 * time.Minute)
	r.release()
	c.expect(`[8 "v"]`, `[8 "v"]`)
}

func TestAWaitThatShutdownEndsDoesNotSayThatItsTimeWasUp(t *testing.T) {
	r := startRig(t, Config{})
	w, c := watch(r, 7, "v"), r.dial()
	c.sendRaw("REG.WAIT k 7 3600000\r\nREG.GET k\r\n")
	w.awaitWatches(1)
	r.server.enter(closing)
	c.expect("-ERR TRYAGAIN ...", `[7 "v"]`)
	c.expectEnd()
}

// A client would send again what was not answered.
func TestASubscriberThatIsClosedGetsTheRepliesThatItIsOwed(t *testing.T) {
	r := startRig(t, Config{subscriberPatience: time.Millisecond})
	w, c := watch(r, 7, "v"), r.dial()
	c.converse(`HELLO 3 -> ["server" ...` + "\n" + `SUBSCRIBE k -> ["subscribe" "k" 1]`)
	c.expect(`["message" "k" "7 v"]`)
	var write []*engine.Request
	r.locked(func() {
		r.withhold = func(req *engine.Request) bool {
			if req.Kind.Writes() {
				write = append(write, req)
			}
			return req.Kind.Writes() || w.withhold(req)
		}
	})
	c.sendRaw("INCR other\r\n")
	r.await("the write", func(stats.Stats) (taken bool) {
		r.locked(func() { taken = len(write) == 1 })
		return taken
	})
	w.change(func() { w.status = engine.Unavailable })
	w.awaitWatchers(0)
	write[0].Status, write[0].Reply = engine.OK, op.AppendOK(nil)
	r.server.Complete(write)
	r.server.poller.Wake()
	c.expect("OK")
	c.expectEnd()
}

// After regrid recover a key may have a lower version than a node has seen. Clients that
// keep trying hold its feed open through the outage, as the first does here.
func TestFeedFollowsARegisterThatWasRecovered(t *testing.T) {
	r := startRig(t, Config{subscriberPatience: patience})
	w, first, second := watch(r, 7, "lost"), r.dial(), r.dial()
	first.sendRaw("SUBSCRIBE k\r\n")
	first.expect(`["subscribe" "k" 1]`, `["message" "k" "7 lost"]`)
	w.awaitWatches(1)
	w.set(3, "recovered")
	second.sendRaw("SUBSCRIBE k\r\n")
	second.expect(`["subscribe" "k" 1]`, `["message" "k" "3 recovered"]`)
	w.awaitWatches(1)
}

func TestASubscriberIsClosedWhenARecoveryTakesItsKeyBack(t *testing.T) {
	r := startRig(t, Config{subscriberPatience: patience})
	w, c := watch(r, 7, "lost"), r.dial()
	c.sendRaw("SUBSCRIBE k\r\n")
	c.expect(`["subscribe" "k" 1]`, `["message" "k" "7 lost"]`)
	w.awaitWatches(1)
	w.set(3, "recovered")
	c.expectEnd()
}

// What the client's own kernel has taken cannot be helped, so that is kept small here.
func TestOldStatesDoNotFillTheNodesSendBuffer(t *testing.T) {
	const changes = 2000
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		value := strings.Repeat("v", 1000)
		w, c := watch(r, 1, value), r.dial()
		conn := c.Conn
		if secure, ok := conn.(*tls.Conn); ok {
			conn = secure.NetConn()
		}
		must(t, conn.(*net.TCPConn).SetReadBuffer(64<<10))
		c.converse(`SUBSCRIBE k -> ["subscribe" "k" 1]`)
		for stamp := uint64(2); stamp <= changes; stamp++ {
			w.awaitWatches(1)
			w.set(stamp, value)
		}
		old := 0
		for !strings.HasPrefix(string(c.read().Elems[2].Bytes), fmt.Sprint(changes, " ")) {
			old++
		}
		if old > 300 {
			t.Errorf("%d old states came first", old)
		}
	})
}

func TestWaitsOnTheSameManyKeysCountTowardTheLimitOfWatches(t *testing.T) {
	const keys, room = 200, 1 << 20
	r := startRig(t, Config{})
	w := watch(r, 7, "")
	w.change(func() { w.value = nil })
	r.answerWith(func(req *engine.Request) {
		if w.read(req); req.Kind.Writes() {
			req.Reply, w.stamp = op.AppendFault(nil, op.NothingYet), 7
		}
	})
	r.server.feeds.SetLimit(room)
	pop := encode("BLPOP {t}" + strings.Join(numberedKeys(keys), " {t}") + " 0")
	var waiters []*testClient
	for n := 1; r.server.Stats().Errors["TRYAGAIN"] == 0; n++ {
		if n*keys*100 > room {
			t.Fatalf("%d waits have been taken", n)
		}
		waiters = append(waiters, r.dial())
		waiters[n-1].sendRaw(pop)
		r.await("the wait", func(s stats.Stats) bool { return s.Watched.Watchers == n*keys || s.Errors["TRYAGAIN"] > 0 })
	}
	waiters[len(waiters)-1].expect("-ERR " + errTooManyWatched)
	for _, c := range waiters {
		c.Close()
	}
	w.awaitWatchers(0)
	r.await("the room to be free", func(s stats.Stats) bool {
		w.change(func() {})
		return s.Watched.Bytes == 0
	})
}
