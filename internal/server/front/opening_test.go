package front

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
	"github.com/regrid/regrid/internal/server/front/subscription"
)

func TestALargeSubscribeTakesSeveralVisits(t *testing.T) {
	keys := numberedKeys(2000)
	var untilFirstWrite atomic.Pointer[Server]
	var joinedAtFirstWrite atomic.Int64
	r := startRig(t, Config{write: func(s *poll.Socket, p []byte) (int, bool, error) {
		if server := untilFirstWrite.Swap(nil); server != nil {
			joinedAtFirstWrite.Store(int64(server.feeds.Stats().Watchers))
		}
		return s.Write(p)
	}})
	untilFirstWrite.Store(r.server)
	r.serveValue("v")
	c := r.dial()
	c.sendRaw("PING\r\n" + encode("SUBSCRIBE "+strings.Join(keys, " ")))
	c.expect("PONG")
	for i, key := range keys {
		c.expect(fmt.Sprintf(`["subscribe" %q %d]`, key, i+1))
	}
	for range keys {
		c.expect(`["message" ...`)
	}
	if joinedAtFirstWrite.Load() == int64(len(keys)) {
		t.Error("one visit joined all keys")
	}
	c.Close()
	r.awaitNothingHeld()
}

func TestSubscriptionsCountAsHeldBeforeTheyAreConfirmed(t *testing.T) {
	const patterns = 1000
	r := startRig(t, Config{})
	r.serveValue("v")
	r.hold()
	c := r.dial()
	c.sendRaw(encode("PSUBSCRIBE" + strings.Repeat(" {t}*", patterns)))
	r.await("them to join", func(s stats.Stats) bool { return s.Watched.Watchers == patterns })
	r.await("them to count", func(s stats.Stats) bool { return s.BufferedBytes >= patterns*subscription.BytesEach })
	r.server.SetBufferLimit(patterns * subscription.BytesEach)
	c.expectEnd()
	r.awaitNothingHeld()
}

func TestAPrefixThatCannotBeReadIsConfirmedAndItsConnectionClosed(t *testing.T) {
	r := startRig(t, Config{subscriberPatience: time.Millisecond})
	r.answerWith(func(req *engine.Request) { req.Status = engine.Unavailable })
	c := r.dial()
	c.sendRaw("PSUBSCRIBE {t}* {u}*\r\n")
	c.expect(`["psubscribe" "{t}*" 1]`, `["psubscribe" "{u}*" 2]`)
	c.expectEnd()

	c = r.dial()
	c.sendRaw("PSUBSCRIBE {t}*\r\nSSUBSCRIBE k\r\n")
	c.expect(`["psubscribe" "{t}*" 1]`)
	c.expectEnd()
}

// A stock library subscribes again only after a close.
func TestALimitClosesAConnectionThatMayBeRestoringItsSubscriptions(t *testing.T) {
	r := startRig(t, Config{subscriberPatience: time.Millisecond})
	w := watch(r, 7, "v")
	r.server.feeds.SetLimit(3000)
	c := r.dial()
	c.sendRaw("SSUBSCRIBE a b c\r\n")
	c.expect(`["ssubscribe" "a" 1]`, `["ssubscribe" "b" 2]`, `["ssubscribe" "c" 3]`)
	c.expectEnd()

	c = r.dial()
	c.sendRaw("PSUBSCRIBE wide*\r\nSUBSCRIBE k\r\n")
	c.expect(`["psubscribe" "wide*" 1]`)
	c.expectEnd()
	w.awaitWatchers(0)
	r.awaitNothingHeld()
}

func TestALimitIsOnlyARefusalOnAConnectionThatIsInUse(t *testing.T) {
	const wait = 300 * time.Millisecond
	r := startRig(t, Config{subscriberPatience: wait})
	watch(r, 7, "v")
	r.server.feeds.SetLimit(3000)
	own, writer, subscriber := r.dial(), r.dial(), r.dial()
	own.do("CLUSTER ID")
	writer.do("SET k v")
	subscriber.sendRaw("SUBSCRIBE k\r\n")
	subscriber.expect(`["subscribe" "k" 1]`, `["message" "k" "8 v"]`)
	time.Sleep(wait)
	for _, c := range []*testClient{own, writer, subscriber} {
		c.converse("PSUBSCRIBE wide* -> -...")
		if got := c.do("PING").String(); !strings.Contains(strings.ToLower(got), "pong") {
			t.Errorf("got %s", got)
		}
	}
}

// A package restores them all at once, and takes a refusal for a node without room.
func TestSubscriptionsToKeysCountTowardNoRate(t *testing.T) {
	r := startRig(t, withUsers(t, "user slow on >s rate=1 ~* +@all"))
	watch(r, 7, "v")
	own := r.dial()
	own.converse("AUTH slow s -> OK")
	own.do("CLUSTER ID")
	own.sendRaw(encode("SUBSCRIBE " + strings.Join(numberedKeys(100), " ")))
	own.hear(200)
	own.converse(`SUBSCRIBE k -> ["subscribe" "k" 101]`)
}

// ioredis takes an error that answers no command for a broken protocol, and ends its program.
func TestOnlyRegridsOwnClientsAreToldWhyTheirSubscriptionsEnd(t *testing.T) {
	r := startRig(t, Config{subscriberPatience: time.Millisecond})
	r.answerWith(func(req *engine.Request) { req.Status = engine.Unavailable })
	stock, own := r.dial(), r.dial()
	own.do("CLUSTER ID")
	for _, c := range []*testClient{stock, own} {
		c.converse(`PSUBSCRIBE {t}* -> ["psubscribe" "{t}*" 1]`)
	}
	own.expect("-ERR CLUSTERDOWN...")
	own.expectEnd()
	stock.expectEnd()
}
