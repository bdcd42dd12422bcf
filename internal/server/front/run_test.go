package front

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// answerWithNumbers gives each add its own number, or for zero an error.
func answerWithNumbers(req *engine.Request) {
	writes := [][]byte{req.Op}
	if req.Joined > 0 {
		writes = slices.Collect(forward.Writes(req.Op))
	}
	for _, write := range writes {
		var o op.Op
		if o.Decode(write) && o.Number != 0 {
			req.Reply = op.AppendInt(op.AppendArray(req.Reply, 1), o.Number)
		} else {
			req.Reply = op.AppendFault(req.Reply, op.IDReused)
		}
	}
}

func onceAdd(key string, n int) string {
	return fmt.Sprintf("ONCE a%d@1799152840123456 REG.ADD %s %d\r\n", n, key, n)
}

func TestOnlyConsecutiveCheapWritesWithIDsAreJoined(t *testing.T) {
	r := startRig(t, Config{})
	c := r.dialWarm()
	c.do("CLUSTER ID") // or SETRANGE would wait for INCRBY
	r.answerWith(answerWithNumbers)
	r.hold()
	commands := onceAdd("a", 1) + onceAdd("a", 0) + onceAdd("a", 3) + onceAdd("b", 4) + "INCRBY b 5\r\n" + onceAdd("b", 6) + "PING\r\n" +
		onceAdd("b", 7) + "ONCE a@1799152840123456 SETRANGE b 8 x\r\n"
	for n := range maxRun + 2 {
		commands += onceAdd("b", 100+n)
	}
	c.sendRaw(commands)
	want := []int{3, 1, 1, 1, 1, 1, maxRun, 2}
	r.awaitHeld(len(want))
	r.locked(func() {
		for i, req := range r.held {
			if req.Joined+1 != want[i] {
				t.Errorf("request %d has %d writes, want %d", i, req.Joined+1, want[i])
			}
		}
	})
	r.await("every write to count as in flight", func(s stats.Stats) bool { return s.InFlight == maxRun+10 })
	r.release()
	c.expect("[1]", "-IDREUSED ...", "[3]", "[4]", "[5]", "[6]", "PONG", "[7]", "[8]")
	for n := range maxRun + 2 {
		c.expect(fmt.Sprintf("[%d]", 100+n))
	}
	if s := r.server.Stats(); s.Writes.Count != maxRun+10 || s.Errors["IDREUSED"] != 1 || s.InFlight != 0 || s.BufferedBytes > keptInputBytes {
		t.Errorf("stats: %+v", s)
	}
}

func TestEachWriteOfARunThatFailsIsTold(t *testing.T) {
	r := startRig(t, Config{})
	c := r.dialWarm()
	r.answerWith(func(req *engine.Request) { req.Status = engine.Unknown })
	c.sendRaw(onceAdd("a", 1) + onceAdd("a", 2) + "PING\r\n")
	c.expect("-"+errUnknownOnce, "-"+errUnknownOnce, "PONG")
}

func TestRunsCountTowardThePipelinesLimit(t *testing.T) {
	r := startRig(t, Config{})
	c := r.dialWarm()
	r.answerWith(answerWithNumbers)
	r.hold()
	before, commands := r.server.Stats().BytesRead, strings.Repeat(onceAdd("a", 1), maxPipeline+100)
	c.sendRaw(commands)
	r.await("all input", func(s stats.Stats) bool {
		return s.BytesRead == before+uint64(len(commands)) && s.InFlight == maxPipeline
	})
	r.release()
	for range maxPipeline + 100 {
		c.expect("[1]")
	}
}

// The workers are held up while the writes gather, so that each then has several connections in hand.
func TestWritesOfConnectionsThatAreReadTogetherStayApart(t *testing.T) {
	r := startRig(t, Config{})
	clients := make([]*testClient, 100)
	for i := range clients {
		clients[i] = r.dialWarm()
	}
	r.answerWith(answerWithNumbers)
	r.locked(func() {
		for i, c := range clients {
			c.sendRaw(onceAdd("a", 1+i) + onceAdd("a", 1001+i))
		}
	})
	for i, c := range clients {
		for _, want := range []int{1 + i, 1001 + i} {
			if got := c.read(); len(got.Elems) != 1 || got.Elems[0].Int != int64(want) {
				t.Fatalf("the write of %d got %v", want, got)
			}
		}
	}
}
