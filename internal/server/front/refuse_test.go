package front

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// crampedRig has room for 8 unsent replies of a megabyte. Its sockets take nothing while blocked is set.
type crampedRig struct {
	*rig
	blocked atomic.Bool
}

func startCramped(t *testing.T, stallTime time.Duration) *crampedRig {
	r := new(crampedRig)
	r.rig = startRig(t, Config{stallTime: stallTime, write: func(s *poll.Socket, p []byte) (int, bool, error) {
		if r.blocked.Load() {
			return 0, true, nil
		}
		return s.Write(p)
	}})
	r.server.SetBufferLimit(8 << 20 * heldPart)
	r.answerWith(answerBig)
	return r
}

// surprise sends requests whose replies the node expects to be small, and has them all arrive while the socket is blocked.
func (r *crampedRig) surprise(c *testClient, lines string) {
	r.surpriseWith(c, lines, strings.Count(lines, "\n"))
}

func (r *crampedRig) surpriseWith(c *testClient, lines string, requests int) {
	r.hold()
	c.sendRaw(lines)
	r.awaitHeld(requests)
	r.blocked.Store(true)
	var held []*engine.Request
	r.locked(func() { held, r.held, r.holding = r.held, nil, false })
	held[0].Context.(*call).session.socket.Do(func() { // so that one visit finds them all
		r.locked(func() { r.complete(held) })
	})
	r.await("the replies", func(s stats.Stats) bool { return s.InFlight == 0 })
}

// count reads so many replies, and counts the megabytes and each error.
func (c *testClient) count(replies int) map[string]int {
	counts := map[string]int{}
	for range replies {
		if got := c.read(); string(got.Bytes) == megabyte {
			counts["value"]++
		} else {
			counts[strings.TrimPrefix(string(got.Bytes), "ERR ")]++
		}
	}
	return counts
}

func TestReadsAreRefusedBeforeTheirReaderIsClosed(t *testing.T) {
	for _, gets := range []int{10, 40} { // over the limit, and over the ceiling
		r := startCramped(t, time.Hour)
		c := r.dialWarm()
		r.surprise(c, strings.Repeat("GET big\r\n", gets)+"INCR n\r\n")
		r.await("the limit", func(s stats.Stats) bool { return s.BufferedBytes < 8<<20 })
		r.blocked.Store(false)
		if got := c.count(gets); got["value"] < 6 || got["value"] > 7 || got["value"]+got[errNoRoomForRead] != gets {
			t.Errorf("%d reads got %v", gets, got)
		}
		c.expect(`"n"`)
	}
}

func TestAReadIsNotRefusedOnceAWriteBehindItHasStarted(t *testing.T) {
	r := startCramped(t, time.Hour)
	c := r.dialWarm()
	r.surpriseWith(c, strings.Repeat("GET big\r\n", 9)+"GETDEL big\r\n"+strings.Repeat("GET big\r\n", 10), 9)
	r.await("the last reads to be refused", func(s stats.Stats) bool { return s.InFlight == 0 && s.Reads.Count == 119 && s.BufferedBytes < 11<<20 })
	r.blocked.Store(false)
	if before, after := c.count(10), c.count(10); before["value"] != 10 || after[errNoRoomForRead] != 10 {
		t.Errorf("got %v up to the write, and then %v", before, after)
	}
}

func TestAWriteDoesNotStartBehindAReadThatIsRefusedForRoom(t *testing.T) {
	for read, requests := range map[string]int{"GET big": 20, "MGET big a": 40} {
		r := startCramped(t, time.Hour)
		c := r.dialWarm()
		r.answerWith(func(req *engine.Request) {
			if req.Kind != engine.Read {
				t.Errorf("the write has started behind %s", read)
			} else if op.ShapeOf(req.Op) == op.OldValueList {
				req.Reply = op.AppendArray(req.Reply, 1)
			}
			answerBig(req)
		})
		r.surpriseWith(c, strings.Repeat(read+"\r\n", 20)+"DEL big\r\n", requests)
		r.await("the limit", func(s stats.Stats) bool { return s.BufferedBytes < 8<<20 })
		r.blocked.Store(false)
		if got := c.count(20); got[errNoRoomForRead] == 0 {
			t.Errorf("%s got %v", read, got)
		}
		c.expect("-ERR " + errBarred)
	}
}

func TestPopsStartOnlyAsTheNodeHasRoomForTheirReplies(t *testing.T) {
	for _, pop := range []string{"LPOP big\r\n", "SET big v GET\r\n", encode("EVAL redis.call('LPOP',KEYS[1]) 1 big")} {
		r := startCramped(t, time.Hour)
		c := r.dialWarm()
		r.hold()
		r.blocked.Store(true)
		c.sendRaw(strings.Repeat(pop, 40))
		r.await("some to start", func(s stats.Stats) bool { return r.heldCount() >= 8 })
		r.release()
		r.await("their replies", func(s stats.Stats) bool { return s.InFlight == 0 && s.BufferedBytes >= 8<<20 })
		r.blocked.Store(false)
		if got := c.count(40); got["value"] != 40 {
			t.Errorf("%q got %v", pop, got)
		}
		if reserved := r.server.reservedBytes.Load(); reserved != 0 {
			t.Errorf("%d bytes are still set aside", reserved)
		}
	}
}

func TestWorkersThatPopAllAtOnceAreNotClosedAtTheCeiling(t *testing.T) {
	r := startCramped(t, time.Hour)
	workers := make([]*testClient, 20)
	r.hold()
	r.blocked.Store(true)
	for i := range workers {
		workers[i] = r.dial()
		workers[i].sendRaw("LPOP big\r\n")
	}
	r.awaitHeld(len(workers))
	r.release()
	r.await("the replies", func(s stats.Stats) bool { return s.InFlight == 0 })
	r.blocked.Store(false)
	for _, c := range workers {
		if got := c.count(1); got["value"] != 1 {
			t.Fatalf("got %v", got)
		}
	}
}

func TestNearTheCeilingNoLongReplyOfAReadIsBegun(t *testing.T) {
	r := startCramped(t, time.Hour)
	slow, other := r.dialWarm(), r.dialWarm()
	slow.do("CLUSTER ID") // A stock client's pops would not all start.
	r.surprise(slow, strings.Repeat("LPOP big\r\n", 11))
	r.surprise(other, strings.Repeat("GET big\r\n", 5))
	r.blocked.Store(false)
	if got := other.count(5); got[errNoRoomForRead] != 5 {
		t.Errorf("got %v", got)
	}
}

func TestAClientThatTakesNothingIsClosed(t *testing.T) {
	r := startCramped(t, time.Millisecond)
	r.surprise(r.dialWarm(), strings.Repeat("LPOP big\r\n", 8))
	r.await("the eviction", func(s stats.Stats) bool { return s.Evicted == 1 })
}

func TestRepliesBehindASlowOneHoldUpTheirPipelineWhenRoomIsShort(t *testing.T) {
	r := startCramped(t, time.Hour)
	c, value := r.dialWarm(), megabyte[:64<<10]
	var slow []*engine.Request
	r.locked(func() {
		r.withhold = func(req *engine.Request) bool {
			if req.Kind == engine.Write {
				slow = append(slow, req)
			}
			return req.Kind == engine.Write
		}
	})
	r.answerWith(func(req *engine.Request) { req.Reply = op.AppendText(req.Reply, op.Bulk, value) })
	c.do("GET a")
	c.sendRaw("LPOP slow\r\n" + strings.Repeat("GET a\r\n", 400))
	r.await("half of the room to be taken", func(s stats.Stats) bool { return s.BufferedBytes > 4<<20 && s.InFlight == 1 })
	r.locked(func() {
		r.withhold = nil
		r.complete(slow)
	})
	if got := c.count(401); got[value] != 401 {
		t.Errorf("%d reads were refused", got[errNoRoomForRead])
	}
}

func TestEarlyRepliesToWritesDoNotHideTheLargeReadsBetweenThem(t *testing.T) {
	r := startRig(t, Config{})
	r.answerWith(answerBig)
	c := r.dialWarm()
	c.do("GET big")
	r.locked(func() {
		r.withhold = func(req *engine.Request) bool {
			if req.Kind == engine.Read {
				r.held = append(r.held, req)
			}
			return req.Kind == engine.Read
		}
	})
	rounds := strings.Repeat("GET big\r\n"+strings.Repeat("INCR a\r\nINCR b\r\n", 5), 60)
	c.sendRaw(rounds)
	const most = maxExpectedBytes / (1 << 20)
	r.await("the writes to be answered", func(s stats.Stats) bool { return r.heldCount() >= most && s.InFlight == r.heldCount() })
	r.locked(func() {
		if r.withhold = nil; len(r.held) > most {
			t.Errorf("%d large reads started at once", len(r.held))
		}
	})
	r.release()
	c.hear(strings.Count(rounds, "\n"))
}

func TestAHalfSentCommandIsRefusedAndItsPipelineGoesOn(t *testing.T) {
	const limit = 1 << 20
	long := encode("SET big " + megabyte + megabyte + megabyte)
	for _, onlyAtCeiling := range []bool{false, true} {
		r := startRig(t, Config{})
		r.server.SetBufferLimit(limit * heldPart)
		r.server.evicting.Store(onlyAtCeiling) // as if one were under way, for good
		c, sent := r.dialWarm(), len(long)*3/8
		if onlyAtCeiling {
			sent *= 2
		}
		r.hold()
		c.sendRaw("INCR a\r\n" + long[:sent])
		r.awaitHeld(1)
		r.release()
		c.expect(`"a"`, "-ERR "+errNoRoomToSend)
		c.sendRaw(long[sent:] + "INCR b\r\n")
		c.expect(`"b"`)
	}
}

func TestAnOpenTransactionIsAbortedBeforeItsConnectionIsClosed(t *testing.T) {
	r := startRig(t, Config{})
	c := r.dial()
	c.converse("MULTI -> OK")
	c.sendRaw(encode("SET k " + megabyte))
	c.expect("QUEUED")
	r.await("the step to count", func(s stats.Stats) bool { return s.BufferedBytes > 1<<20 })
	r.server.SetBufferLimit(1 << 19 * heldPart)
	r.await("the step to go", func(s stats.Stats) bool { return s.BufferedBytes < 1<<19 })
	c.converse("INCR k -> QUEUED\nEXEC -> -EXECABORT ...\nPING -> PONG")
}

func TestAConnectionThatHoldsMostInSubscriptionsGetsItsRepliesBeforeItsClose(t *testing.T) {
	r := startRig(t, Config{})
	r.serveValue("v")
	r.hold()
	c, keys := r.dial(), numberedKeys(1000)
	c.do("HELLO 3")
	c.sendRaw(encode("SUBSCRIBE " + strings.Join(keys, " ")))
	c.hear(len(keys))
	c.sendRaw("INCR a\r\n")
	r.await("the write", func(s stats.Stats) bool { return s.InFlight == 1 })
	r.server.SetBufferLimit(200 << 10 * heldPart)
	r.await("the eviction", func(s stats.Stats) bool { return s.Evicted == 1 })
	r.release()
	c.hear(1)
	c.expectEnd()
}

func TestWritesWithShortRepliesNeedNoRoomSetAside(t *testing.T) {
	r := startCramped(t, time.Hour)
	c := r.dialWarm()
	r.hold()
	c.sendRaw(strings.Repeat("REG.SET a v\r\nREG.PATCH b 0 v\r\nREG.DEL c\r\n", 20))
	r.awaitHeld(60)
	r.release()
}

func TestAPreviewFreesOnlyTheRoomThatItsReplyDoesNotNeed(t *testing.T) {
	for reply, want := range map[string]int{"short": 40, strings.Repeat("x", op.MaxReply): 8, string(op.AppendFault(nil, op.Indexing)): 8} {
		r := startCramped(t, time.Hour)
		c := r.dialWarm()
		r.hold()
		c.sendRaw(strings.Repeat("LPOP big\r\n", 40))
		shown := 1 // The first has no room set aside.
		r.await("all to start that can", func(stats.Stats) (done bool) {
			r.locked(func() {
				for ; shown < len(r.held); shown++ {
					r.held[shown].Context.(engine.Previewer).Preview([]byte(reply))
				}
			})
			r.server.eachSession(func(*session) {})
			return shown >= want
		})
		if r.server.eachSession(func(*session) {}); r.heldCount() != want {
			t.Errorf("%d have started behind replies of %d bytes", r.heldCount(), len(reply))
		}
		r.release()
		c.count(40)
		r.server.eachSession(func(s *session) {
			if s.room.spare.Load() != 0 || s.room.reserved != 0 {
				t.Errorf("%d bytes are spare, and %d set aside", s.room.spare.Load(), s.room.reserved)
			}
		})
	}
}
