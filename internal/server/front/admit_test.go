package front

import (
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/front/admission"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// calmWindow is how many small requests a calm node lets be in flight.
const calmWindow = 8192

// One short pipeline can ask for more than can be sent in a second.
func TestTheTimeToCarryLargeRepliesDoesNotCountAgainstLaterCommands(t *testing.T) {
	a := arrivals{received: 100, strictUntil: 100}
	a.date(100, 0)
	const replies, each = 10, 100 * time.Millisecond
	for i := range time.Duration(replies) {
		a.served(1<<20, (i+1)*each)
	}
	if waited := a.waited(replies * each); waited > maxWait {
		t.Errorf("the next command has waited %v", waited)
	}
}

func TestFloodFillsOnlyTheWindow(t *testing.T) {
	const floods = 4
	r := startRig(t, Config{})
	light, deep := r.dialWarm(), make([]*testClient, floods)
	for i := range deep {
		deep[i] = r.dialWarm()
	}
	r.hold()
	before := r.server.Stats().BytesRead
	for _, c := range deep {
		c.sendRaw(strings.Repeat("GET a\r\n", maxPipeline))
	}
	light.sendRaw("GET b\r\n")
	r.awaitInput(before + 7*(floods*maxPipeline+1))
	if n := r.heldCount(); n > calmWindow*5/4+floods*16+maxBatch {
		t.Errorf("%d requests are in flight", n)
	}
	r.release()
	light.expect(`"b"`)
	for _, c := range deep {
		for range maxPipeline {
			c.expect(`"a"`)
		}
	}
}

func TestLargeWritesFillTheWindowSooner(t *testing.T) {
	const fit = calmWindow * admission.Overhead / op.MaxValue
	r := startRig(t, Config{})
	c := r.dialWarm()
	r.hold()
	var writer sync.WaitGroup
	writer.Go(func() { c.sendRaw(strings.Repeat(encode("SET a "+megabyte), 2*fit)) })
	r.await("reading to stop", func(stats.Stats) (stopped bool) {
		r.server.eachSession(func(s *session) { stopped = !s.reading })
		return stopped
	})
	if n := r.heldCount(); n != fit {
		t.Errorf("%d writes of a megabyte are in flight", n)
	}
	r.release()
	for range 2 * fit {
		c.expect(`"a"`)
	}
	writer.Wait()
}

// overloaded returns a server whose clock has stopped just as it began to refuse a flood. The flood has
// sent so many commands, and its first requests are still held.
func overloaded(t *testing.T) (r *rig, flood *testClient, sent int) {
	const batch = 1000
	r = startRig(t, Config{})
	var now atomic.Int64
	r.paused(func() { r.server.clock = func(time.Time) time.Duration { return time.Duration(now.Load()) } })
	flood = r.dialWarm()
	r.hold()
	before := r.server.Stats()
	for s := before; s.Commands-s.Reads.Count == uint64(s.InFlight); s = r.server.Stats() {
		if sent += batch; sent > 4*calmWindow {
			t.Fatal("nothing is refused")
		}
		now.Add(int64(admission.Interval))
		flood.sendRaw(strings.Repeat("REG.GET a\r\n", batch))
		r.await("a request", func(stats.Stats) bool { return r.heldCount() > 0 })
		r.locked(func() { r.complete(r.held[:1]); r.held = r.held[1:] })
		flood.expect(`"a"`)
	}
	r.await("the flood to be read", func(s stats.Stats) bool { return s.Commands == before.Commands+uint64(sent) })
	return r, flood, sent - sent/batch
}

// endFlood checks its replies, of which those that are held come first.
func (r *rig) endFlood(flood *testClient, sent int) {
	r.release()
	served := 0
	for i := range sent {
		switch reply := flood.read().String(); {
		case reply == `"a"` && served == i:
			served++
		case reply != "-ERR "+errRefusedEarly:
			r.t.Fatalf("reply %d is %s", i, reply)
		}
	}
	if s := r.server.Stats(); served > maxPipeline || s.Errors["TRYAGAIN"] != uint64(sent-served) || s.Overloaded != uint64(sent-served) {
		r.t.Errorf("%d of %d were served, and the errors were counted as %v, with %d for load", served, sent, s.Errors, s.Overloaded)
	}
}

func TestOverloadRefusesNeitherALightClientNorABulkLoad(t *testing.T) {
	r, flood, sent := overloaded(t)
	light, bulk, held := r.dial(), r.dial(), r.heldCount()
	light.sendRaw(strings.Repeat("REG.GET b\r\n", 3))
	bulk.sendRaw(strings.Repeat("GET c\r\n", 10_000))
	r.awaitHeld(held + 3 + 16)
	r.endFlood(flood, sent)
	light.expect(`"b"`, `"b"`, `"b"`)
	for range 10_000 {
		bulk.expect(`"c"`)
	}
}

func TestOverloadRunsTheNewestCommandsOfAQueue(t *testing.T) {
	r, c, sent := overloaded(t)
	r.endFlood(c, sent)
	stale := "REG.GET " + strings.Repeat("k", 1014) + "\r\n"
	queue := "MULTI\r\nINCR k\r\nONCE x:1 EXEC\r\n" + strings.Repeat(stale, readSize/len(stale)-1) + "GET " + stale[8:] + "REG.GET new\r\n"
	r.server.eachSession(func(s *session) {
		c.sendRaw(queue)
		for deadline := time.Now().Add(patience); s.socket.Unread() < len(queue) && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
	})
	c.expect("OK", "QUEUED")
	for range readSize / len(stale) {
		c.expect("-ERR " + errRefusedEarly)
	}
	c.expect(`"kkk...`, `"new"`)
}

func TestAConnectionInLineIsServedThoughItHasFinishedSending(t *testing.T) {
	r, c, sent := overloaded(t)
	r.endFlood(c, sent)
	r.hold()
	other := r.dial()
	other.sendRaw(encode("SET big " + megabyte)) // which fills the window
	r.awaitHeld(1)
	c.sendRaw("GET a\r\n")
	must(t, c.Conn.(*net.TCPConn).CloseWrite())
	r.await("it to wait", func(stats.Stats) (waits bool) {
		r.server.eachSession(func(s *session) { waits = waits || s.awaitsAdmission() && s.inputEnded })
		return waits
	})
	r.release()
	c.expect(`"a"`)
	c.expectEnd()
}

func TestAdmissionIsToldTheBusyTimeOfTheAverageWorkerThatRuns(t *testing.T) {
	r := startRig(t, Config{})
	r.dialWarm()
	s := r.server
	before, told, after := s.poller.Busy(), (&admissionHost{Server: s}).Busy(), s.poller.Busy()
	if workers := time.Duration(s.config.Workers); before == 0 || told < before/workers || told > after/workers {
		t.Errorf("%d workers have been busy for %v in all, and admission is told %v", workers, before, told)
	}
}
