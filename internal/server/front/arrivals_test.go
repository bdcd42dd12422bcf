package front

import (
	"net"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// paused runs f while no worker serves a connection.
func (r *rig) paused(f func()) {
	for _, w := range r.server.workers {
		w.mu.Lock()
		defer w.mu.Unlock()
	}
	f()
}

// age makes all that the server has seen older, and lets commands wait for a minute.
func (r *rig) age(by time.Duration) {
	r.paused(func() { r.server.started, r.server.admission.MaxWait = r.server.started.Add(-by), time.Minute })
}

// awaitArrival waits until the only connection has stopped reading, and it or the kernel has so many bytes.
func (r *rig) awaitArrival(bytes int) {
	r.t.Helper()
	r.await("the input to arrive", func(stats.Stats) (arrived bool) {
		r.server.eachSession(func(s *session) { arrived = !s.reading && int(s.arrivals.received)+s.socket.Unread() == bytes })
		return arrived
	})
}

func TestTimeHeldBackCountsTowardTheDeadline(t *testing.T) {
	r := startRig(t, Config{})
	var queued []time.Duration
	r.answerWith(func(req *engine.Request) {
		queued = append(queued, req.Queued)
		answerWithKey(req)
	})
	r.hold()
	c := r.dial() // a new connection lets 16 requests out
	c.sendRaw(strings.Repeat("GET a\r\n", 16) + "REG.GET old\r\n")
	r.awaitHeld(16)
	r.age(40 * time.Second)
	c.sendRaw("REG.GET newer\r\n")
	r.awaitInput(16*7 + 13 + 15)
	r.age(21 * time.Second)
	r.release()
	for range 16 {
		c.expect(`"a"`)
	}
	c.expect("-ERR "+errOverloaded, `"newer"`)
	c.converse(`GET fresh -> "fresh"`)
	r.locked(func() {
		if len(queued) != 18 || queued[16] < 21*time.Second || queued[17] != 0 {
			t.Errorf("the requests had waited %v", queued)
		}
	})
}

func TestCommandsThatTheKernelKeptThroughAnOutageAreRefused(t *testing.T) {
	commands := 16 + 2*maxReadAhead/1024 + 1
	r := startRig(t, Config{})
	r.answerWith(func(req *engine.Request) { req.Status = engine.Unavailable })
	r.hold()
	c := r.dial()
	var writer sync.WaitGroup
	writer.Go(func() { c.sendRaw(strings.Repeat("GET "+strings.Repeat("k", 1018)+"\r\n", commands)) })
	r.awaitArrival(commands * 1024)
	r.age(2 * time.Minute)
	r.release()
	for range 16 {
		c.expect("-ERR " + errClusterDown)
	}
	for range commands - 16 {
		c.expect("-ERR " + errOverloaded)
	}
	writer.Wait()
}

func TestAPauseInReadingDuringAnOutageCountsTowardTheDeadline(t *testing.T) {
	const pause, commands = 20 * time.Second, 16 + 2*maxReadAhead/1024 + 1
	r := startRig(t, Config{})
	var last time.Duration
	r.answerWith(func(req *engine.Request) {
		last, req.Status = req.Queued, engine.Unavailable
	})
	r.hold()
	c := r.dial()
	command := "GET " + strings.Repeat("k", 1018) + "\r\n"
	c.sendRaw(strings.Repeat(command, 16+maxReadAhead/1024))
	r.await("reading to stop", func(s stats.Stats) bool { return s.BytesRead >= 16<<10+maxReadAhead })
	var writer sync.WaitGroup
	writer.Go(func() { c.sendRaw(strings.Repeat(command, commands-16-maxReadAhead/1024)) })
	r.awaitArrival(commands * len(command))
	r.age(pause)
	r.release()
	for range commands {
		c.expect("-ERR " + errClusterDown)
	}
	writer.Wait()
	r.locked(func() {
		if last < pause {
			t.Errorf("the last request counts as having waited %v", last)
		}
	})
}

func TestABulkLoadThatMovesIsNeverRefused(t *testing.T) {
	const commands = 16 + 4*maxReadAhead/1024
	for name, want := range map[string]string{"GET": `"v"`, "REG.GET": "-ERR TRYAGAIN ..."} {
		r := startRig(t, Config{})
		r.answerWith(func(req *engine.Request) { req.Reply = op.AppendText(req.Reply, op.Bulk, []byte("v")) })
		r.hold()
		c := r.dial()
		var writer sync.WaitGroup
		writer.Go(func() { c.sendRaw(strings.Repeat(name+" "+strings.Repeat("k", 1014)+"\r\n", commands)) })
		r.await("reading to stop", func(s stats.Stats) bool { return s.BytesRead >= 16<<10+maxReadAhead })
		r.age(2 * time.Minute)
		r.release()
		for range 16 {
			c.expect(`"v"`)
		}
		c.expect(want) // The sender of one of regrid's own commands tries again.
		for range commands - 17 {
			if reply := c.read(); name == "GET" && reply.Err() != nil {
				t.Fatal(reply)
			}
		}
		writer.Wait()
		c.converse(name + ` k -> "v"`)
	}
}

func TestAPlainCommandWaitsNoLongerThanTheDeadlineFromTheLastSuccess(t *testing.T) {
	const commands = 1000
	for sinceSuccess, want := range map[time.Duration]string{time.Second: errClusterDown, 61 * time.Second: errOverloaded} {
		r := startRig(t, Config{})
		r.hold()
		c := r.dial()
		pipeline := strings.Repeat("SET a 1\r\n", commands)
		c.sendRaw(pipeline)
		r.awaitInput(uint64(len(pipeline)))
		r.age(2 * time.Minute)
		r.locked(func() { r.complete(r.held[:1]); r.held = r.held[1:] })
		c.expect(`"a"`)
		r.age(sinceSuccess)
		r.answerWith(func(req *engine.Request) { req.Status = engine.Unavailable })
		r.release()
		for range commands - 2 {
			c.read()
		}
		c.expect("-ERR " + want)
	}
}

// recordWaits answers every request, and notes by key how long it had waited.
func (r *rig) recordWaits() func(key string) time.Duration {
	waits := map[string]time.Duration{}
	r.answerWith(func(req *engine.Request) {
		waits[string(req.Key[1:])] = req.Queued
		req.Reply = op.AppendText(req.Reply, op.Bulk, []byte("v"))
	})
	return func(key string) (wait time.Duration) {
		r.locked(func() { wait = waits[key] })
		return wait
	}
}

// With a deadline that began afresh, it would hold up the replies behind it.
func TestAPlainCommandAmongRegridsOwnIsNoBulkLoad(t *testing.T) {
	const held = 20 * time.Second
	first := strings.Repeat("GET a\r\n", 15)
	for name, test := range map[string]struct {
		earlier, pipeline string
		counts            bool
	}{
		"one is behind it":           {"", first + "GET a\r\nGET plain\r\nREG.GET b\r\n", true},
		"one is ahead of it":         {"", first + "REG.GET a\r\nGET plain\r\nGET b\r\n", true},
		"there is none":              {"", first + "GET a\r\nGET plain\r\nGET b\r\n", false},
		"one was in an earlier call": {"REG.DEL c", first + "GET a\r\nGET plain\r\nGET b\r\n", false},
	} {
		r := startRig(t, Config{})
		c := r.dial() // a new connection lets 16 reads out
		if test.earlier != "" {
			r.answerWith(func(req *engine.Request) { req.Status = engine.Overloaded })
			c.do(test.earlier)
		}
		waitOf := r.recordWaits()
		r.hold()
		before := r.server.Stats().BytesRead
		c.sendRaw(test.pipeline)
		r.awaitInput(before + uint64(len(test.pipeline)))
		r.age(held)
		r.release()
		for range 18 {
			c.expect(`"v"`)
		}
		if wait := waitOf("plain"); wait >= held != test.counts {
			t.Errorf("%s: it counts as having waited %v", name, wait)
		}
	}
}

func TestRegridsOwnCommandsAgeBehindALargeWriteThatStopsTheReading(t *testing.T) {
	const held = 20 * time.Second
	r := startRig(t, Config{})
	waitOf := r.recordWaits()
	r.hold()
	c := r.dial()
	ahead := strings.Repeat("REG.GET a\r\n", 16) + encode("REG.SET b "+megabyte[:maxReadAhead])
	c.sendRaw(ahead)
	r.awaitArrival(len(ahead))
	const last = "REG.GET last\r\n"
	c.sendRaw(last)
	r.await("it to be dated", func(stats.Stats) (dated bool) {
		r.server.eachSession(func(s *session) {
			dated = int(s.arrivals.dates[len(s.arrivals.dates)-1].end) == len(ahead)+len(last)
		})
		return dated
	})
	r.age(held)
	r.release()
	for range 18 {
		c.expect(`"v"`)
	}
	if wait := waitOf("last"); wait < held {
		t.Errorf("it counts as having waited %v", wait)
	}
}

func TestAJobAndTheCommandsBehindItKeepTheirDeadlines(t *testing.T) {
	const held = 20 * time.Second
	for job, requests := range map[string]int{"WATCH k": 0, "SCAN 0": 1, "INFO": 0, "DBSIZE": 0} {
		r := startRig(t, Config{})
		var waits []time.Duration
		r.answerWith(func(req *engine.Request) {
			waits, req.Status = append(waits, req.Queued), engine.Unavailable
		})
		r.hold()
		c := r.dial()
		pipeline := "GET a\r\n" + job + "\r\nREG.GET b\r\n"
		c.sendRaw(pipeline)
		r.awaitInput(uint64(len(pipeline)))
		r.age(held)
		r.release()
		for range 3 {
			c.read()
		}
		r.locked(func() {
			for _, wait := range waits[len(waits)-1-requests:] {
				if wait >= held == (job == "DBSIZE") {
					t.Errorf("with %s, a request counts as having waited %v", job, wait)
				}
			}
		})
	}
}

func TestWritesWithShortRepliesNeedNoRoomForValues(t *testing.T) {
	const each = 100
	r := startRig(t, Config{})
	r.hold()
	c := r.dial()
	pipeline := strings.Repeat("ONCE x:1 SET a 1\r\nONCE x:2 DEL b\r\n", each) + strings.Repeat("ONCE x:3 GETSET c 1\r\n", each)
	c.sendRaw(pipeline)
	r.awaitInput(uint64(len(pipeline)))
	if n := r.heldCount(); n != 2*each+16 {
		t.Errorf("%d requests are in flight", n)
	}
}

// If many began at full depth, their first writes would pass their deadlines.
func TestABulkLoadWithoutIDsStartsSlowly(t *testing.T) {
	r := startRig(t, Config{})
	r.hold()
	c := r.dial()
	pipeline := strings.Repeat("SET a 1\r\n", 100)
	c.sendRaw(pipeline)
	r.awaitInput(uint64(len(pipeline)))
	r.awaitHeld(16)
}

func TestALargeReplyExcusesOnlyTheTimeToCarryIt(t *testing.T) {
	r := startRig(t, Config{})
	var queued time.Duration
	r.answerWith(func(req *engine.Request) {
		queued = req.Queued
		answerBig(req)
	})
	r.hold()
	c := r.dial()
	c.sendRaw(strings.Repeat("GET big\r\n", 16) + "REG.GET last\r\n")
	r.awaitHeld(16)
	r.age(20 * time.Second)
	r.release()
	for range 16 {
		c.expect(strconv.Quote(megabyte))
	}
	c.expect(`"last"`)
	r.locked(func() {
		if least := 20*time.Second - 16<<20*replyByteTime; queued < least {
			t.Errorf("the last request had waited %v, less than %v", queued, least)
		}
	})
}

func TestACommandIsRepeatedWhileItsOwnerIndexes(t *testing.T) {
	r := startRig(t, Config{})
	tries := map[string]int{}
	r.answerWith(func(req *engine.Request) {
		tries[string(req.Key)]++
		if req.Kind == engine.Write && tries[string(req.Key)] < 3 {
			req.Reply = op.AppendFault(req.Reply, op.Indexing)
		} else {
			answerWithKey(req)
		}
	})
	c := r.dial()
	c.converse(`INCR alone -> "alone"`)
	r.hold()
	c.sendRaw("INCR followed\r\nGET followed\r\n")
	r.awaitHeld(2)
	r.release()
	c.expect("-ERR "+op.Indexing.Error(), `"followed"`)
}

func TestCommandsOfAClientThatGaveUpDoNotRun(t *testing.T) {
	r := startRig(t, Config{})
	ran := map[string]int{}
	r.answerWith(func(req *engine.Request) {
		ran[string(req.Key[1:])]++
		answerWithKey(req)
	})
	r.hold()
	c := r.dial() // a new connection lets 16 requests out
	c.sendRaw(strings.Repeat("REG.GET a\r\n", 16) + "REG.ADD abandoned 1\r\nINCR bulk\r\n")
	r.awaitHeld(16)
	must(t, c.Conn.(*net.TCPConn).CloseWrite())
	r.await("the end of the input", func(stats.Stats) (ended bool) {
		r.server.eachSession(func(s *session) { ended = s.inputEnded })
		return ended
	})
	r.age(time.Second)
	r.release()
	r.await("the session to end", func(s stats.Stats) bool { return s.Clients == 0 })
	r.locked(func() {
		if ran["abandoned"] != 0 || ran["bulk"] != 1 {
			t.Errorf("these ran: %v", ran)
		}
	})
}
