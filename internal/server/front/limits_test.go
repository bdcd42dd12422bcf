package front

import (
	"io"
	"strings"
	"sync"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/admission"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// dialWarm returns a client whose replies the server expects to be small.
func (r *rig) dialWarm() *testClient {
	c := r.dial()
	c.converse(strings.Repeat("GET a -> \"a\"\n", 100))
	return c
}

var megabyte = strings.Repeat("v", 1<<20)

// answerBig gives a megabyte for the key "big".
func answerBig(req *engine.Request) {
	if string(req.Key[1:]) == "big" {
		req.Reply = op.AppendText(req.Reply, op.Bulk, megabyte)
	} else {
		answerWithKey(req)
	}
}

func TestClientThatDoesNotReadIsPushedBack(t *testing.T) {
	const gets = 150
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		r.answerWith(answerBig)
		slow, other := r.dial(), r.dial()
		slow.sendRaw(strings.Repeat("GET big\r\n", gets))
		r.await("a backlog", func(s stats.Stats) bool { return s.BufferedBytes >= maxUnsentBytes && s.InFlight == 0 })
		for range 20 {
			other.converse(`GET a -> "a"`)
		}
		if s := r.server.Stats(); s.Commands > gets/2+20 || s.BufferedBytes > 70<<20 {
			t.Errorf("ran %d commands and holds %d bytes", s.Commands, s.BufferedBytes)
		}
		for range gets {
			if got := slow.read().Bytes; string(got) != megabyte {
				t.Fatalf("got %.50q", got)
			}
		}
	})
}

func TestCrowdAskingForLargeValuesIsPaced(t *testing.T) {
	const crowd = 40
	r := startRig(t, Config{})
	r.answerWith(answerBig)
	modest := r.dialWarm()
	r.hold()
	// The first two fill the quota with 16 requests each, and the rest get one each.
	for i := range crowd {
		r.dial().sendRaw(strings.Repeat("GET big\r\n", 100))
		r.awaitHeld(16*min(i+1, 2) + max(i-1, 0))
	}
	modest.sendRaw(strings.Repeat("GET a\r\n", 100))
	r.awaitHeld(2*16 + crowd - 2 + 100)
	r.release()
	r.await("a backlog", func(s stats.Stats) bool { return s.BufferedBytes >= DefaultBufferLimit/heldPart/2 && s.InFlight == 0 })
	if s := r.server.Stats(); s.Evicted > 0 {
		t.Errorf("stats: %+v", s)
	}
}

func TestWholePipelineMayBeWrittenBeforeReading(t *testing.T) {
	const commands = 200_000
	key := strings.Repeat("k", 80)
	c := startRig(t, Config{}).dial()
	c.sendRaw(strings.Repeat(encode("GET "+key), commands))
	for range commands {
		if got := c.read().Bytes; string(got) != key {
			t.Fatalf("got %q", got)
		}
	}
}

func TestPipelineDepthIsBounded(t *testing.T) {
	r := startRig(t, Config{})
	c := r.dialWarm()
	r.hold()
	var writer sync.WaitGroup
	writer.Go(func() { c.sendRaw(strings.Repeat("GET a\r\n", 3*maxPipeline)) })
	r.awaitHeld(maxPipeline)
	r.dial().converse("PING -> PONG")
	if n := r.heldCount(); n != maxPipeline {
		t.Errorf("%d requests in flight", n)
	}
	r.release()
	for range 3 * maxPipeline {
		c.expect(`"a"`)
	}
	writer.Wait()
}

func TestOverloadIsRefusedEarly(t *testing.T) {
	r := startRig(t, Config{})
	first, other, second := r.dial(), r.dial(), r.dial()
	r.server.SetBufferLimit(2 * admission.Overhead * requestsPart)
	r.hold()
	first.sendRaw("GET a\r\n")
	other.sendRaw("GET b\r\n")
	r.awaitHeld(2)
	second.converse("INCR c -> -ERR " + errOverloaded + "\nPING -> PONG")
	r.release()
	first.expect(`"a"`)
	other.expect(`"b"`)
	second.converse(`INCR c -> "c"`)
}

func TestDeepPipelineLeavesRoomForOthers(t *testing.T) {
	r := startRig(t, Config{})
	deep, light := r.dialWarm(), r.dial()
	r.server.SetBufferLimit(40 * admission.Overhead * requestsPart)
	r.hold()
	deep.sendRaw(strings.Repeat("GET a\r\n", 100))
	r.awaitHeld(20)
	light.sendRaw("GET b\r\n")
	r.awaitHeld(21)
	r.release()
	light.expect(`"b"`)
	for range 100 {
		deep.expect(`"a"`)
	}
}

func TestLargeWritesDoNotCrowdOutSmallOnes(t *testing.T) {
	r := startRig(t, Config{})
	first, second := r.dialWarm(), r.dialWarm()
	r.server.SetBufferLimit(2 << 20 * requestsPart)
	r.hold()
	first.sendRaw(encode("SET a " + megabyte))
	r.awaitHeld(1)
	second.sendRaw(encode("SET b "+megabyte) + encode("SET c 1"))
	r.awaitHeld(2)
	r.release()
	first.expect(`"a"`)
	second.expect("-ERR "+errOverloaded, `"c"`)
}

func TestALargeWriteWaitsForRoomIfItCanBeHeld(t *testing.T) {
	r := startRig(t, Config{})
	first, second := r.dial(), r.dial()
	r.server.SetBufferLimit(2 << 20 * requestsPart)
	r.hold()
	filling, large := encode("SET a "+megabyte), encode("SET b "+megabyte[:64<<10])
	first.sendRaw(filling)
	r.awaitHeld(1)
	second.sendRaw(large)
	r.awaitInput(uint64(len(filling) + len(large)))
	if n := r.heldCount(); n != 1 {
		t.Errorf("%d requests are in flight", n)
	}
	r.dial().sendRaw("SET c 1\r\n")
	r.awaitHeld(2)
	r.release()
	second.expect(`"b"`)
}

func TestLargestHolderOfMemoryIsEvicted(t *testing.T) {
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		r.server.SetBufferLimit(1 << 20 * heldPart)
		modest, greedy := r.dial(), r.dial()
		greedy.do("CLUSTER ID") // A stock client would get a refusal.
		modest.sendRaw("*2\r\n$3\r\nGET\r\n$1\r\n")
		_, _ = io.WriteString(greedy, "*1\r\n$3000000\r\n"+megabyte+megabyte) // it may be cut off already
		r.await("an eviction", func(s stats.Stats) bool { return s.Evicted == 1 })
		if _, err := greedy.reader.Read(); err == nil {
			t.Error("the greedy client got a reply")
		}
		modest.sendRaw("a\r\n")
		modest.expect(`"a"`)
	})
}

// A stock client gets a refusal, and one of regrid's own is closed.
func TestHeldMemoryIsBoundedHoweverSlowEvictionsAre(t *testing.T) {
	const limit, senders = 1 << 20, 20
	for greeting, ended := range map[string]func(stats.Stats) bool{
		"PING":       func(s stats.Stats) bool { return s.BytesRead >= senders<<20 },
		"CLUSTER ID": func(s stats.Stats) bool { return s.Evicted >= senders-2 },
	} {
		r := startRig(t, Config{})
		r.server.SetBufferLimit(limit * heldPart)
		r.server.evicting.Store(true) // as if one were under way, for good
		var clients []io.Writer
		for range senders {
			c := r.dial()
			c.do(greeting)
			clients = append(clients, c)
		}
		for _, c := range clients {
			_, _ = io.WriteString(c, "*2\r\n$4\r\nECHO\r\n$3000000\r\n"+megabyte) // it may be cut off already
		}
		r.await("all input or the evictions", ended)
		if held := r.server.BufferedBytes(); held > 3*limit {
			t.Errorf("after %s, %d bytes are held", greeting, held)
		}
		c := r.dial()
		c.sendRaw(encode("GET a"))
		c.expect(`"a"`)
	}
}

func TestClaimedLengthReservesNothing(t *testing.T) {
	r := startRig(t, Config{})
	r.dial().sendRaw("*1\r\n$4000000\r\nabc")
	r.await("the input", func(s stats.Stats) bool { return s.BytesRead > 0 })
	if held := r.server.Stats().BufferedBytes; held > keptInputBytes {
		t.Errorf("holds %d bytes", held)
	}
}

func TestMaxClients(t *testing.T) {
	r := startRig(t, Config{MaxClients: 1})
	first := r.dial()
	first.converse("PING -> PONG")
	r.dial().expect("-ERR max number of clients reached")
	first.Close()
	r.await("a free place", func(s stats.Stats) bool { return s.Clients == 0 })
	r.dial().converse("PING -> PONG")
}

func TestLateRepliesToWritesDoNotHideTheLargeReadsBetweenThem(t *testing.T) {
	const writes = 200
	r := startRig(t, Config{})
	r.answerWith(answerBig)
	c := r.dialWarm()
	r.hold()
	c.sendRaw(strings.Repeat("SET a 1\r\n", writes) + "GET big\r\n")
	r.awaitHeld(writes + 1)
	r.release()
	c.hear(writes + 1)
	r.hold()
	reads, before := strings.Repeat("GET big\r\n", 30), r.server.Stats().BytesRead
	c.sendRaw(reads)
	r.awaitInput(before + uint64(len(reads)))
	if started := r.heldCount(); started > maxExpectedBytes/len(megabyte) {
		t.Errorf("%d large reads started at once", started)
	}
	r.release()
	c.hear(30)
}
