package front

import (
	"crypto/tls"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

func TestRepliesKeepTheirOrder(t *testing.T) {
	eachVariant(t, Config{}, func(_ *testing.T, r *rig) {
		r.hold()
		c := r.dial()
		c.sendRaw(encode("GET a") + "PING\r\n\r\nGET \"b c\"\n" + encode("NOPE") + encode("SET d 1"))
		r.awaitHeld(3)
		r.release()
		c.expect(`"a"`, "PONG", `"b c"`, "-ERR unknown command 'NOPE'", `"d"`)
	})
}

// Commands of all sizes are cut at random places, on several connections at once.
func TestAnyFraming(t *testing.T) {
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		r.answerWith(func(req *engine.Request) {
			var o op.Op
			o.Decode(req.Op)
			req.Reply = op.AppendText(req.Reply, op.Bulk, o.Value)
		})
		var writers sync.WaitGroup
		defer writers.Wait()
		for seed := range uint64(4) {
			random, c := rand.New(rand.NewPCG(seed, 1)), r.dial()
			var stream []byte
			var want []string
			for i := range 300 {
				value := fmt.Sprint(i, strings.Repeat("v", random.IntN(1<<random.IntN(20))))
				stream, want = resp.AppendCommand(stream, "SET", "k", value), append(want, `"`+value+`"`)
			}
			writers.Go(func() { writeInPieces(t, c, stream, random) })
			defer c.expect(want...)
		}
	})
}

func writeInPieces(t *testing.T, w io.Writer, stream []byte, random *rand.Rand) {
	for len(stream) > 0 {
		n, err := w.Write(stream[:min(len(stream), 1+random.IntN(1<<random.IntN(18)))])
		if err != nil {
			t.Error(err)
			return
		}
		stream = stream[n:]
	}
}

func TestBadInputGetsAnErrorAfterEarlierReplies(t *testing.T) {
	eachVariant(t, Config{}, func(_ *testing.T, r *rig) {
		for input, want := range map[string]string{
			"*1\r\n:1\r\n":                        "-ERR Protocol error: expected '$', got ':'",
			"*99999999\r\n":                       "-ERR Protocol error: invalid multibulk length...",
			"POST / HTTP/1.1\r\nDEL k\r\n":        "-ERR this port speaks the Redis protocol, not HTTP",
			strings.Repeat("x", resp.MaxInline):   "-ERR Protocol error: too big inline request",
			"*1\r\n$999999999\r\nand so it goes ": "-ERR Protocol error: invalid bulk length...",
		} {
			c := r.dial()
			c.sendRaw(encode("GET a") + input)
			c.expect(`"a"`, want)
			c.expectEnd()
		}
	})
}

func TestValueTooLargeKeepsTheConnection(t *testing.T) {
	startRig(t, Config{}).dial().converse("SET k " + strings.Repeat("v", op.MaxValue+1) + " -> -ERR ...\nPING -> PONG")
}

func TestHalfClosedClientGetsItsReplies(t *testing.T) {
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		r.hold()
		c := r.dial()
		c.sendRaw("GET a\r\nDBSIZE x\r\nINFO nothing\r\nGET b\r\nGET half")
		must(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
		r.awaitHeld(1)
		r.release()
		c.expect(`"a"`, "-ERR wrong number...", `""`, `"b"`)
		c.expectEnd()
	})
}

func TestClientThatVanishesLeavesNothing(t *testing.T) {
	eachVariant(t, Config{}, func(_ *testing.T, r *rig) {
		r.hold()
		c := r.dial()
		c.sendRaw("GET a\r\nPING\r\nSET b 1\r\nMULTI\r\nGET c\r\n*2\r\n$3\r\nGET\r\n$100\r\nhalf")
		r.awaitHeld(2)
		c.Close()
		r.release()
		r.await("the client to be forgotten", func(s stats.Stats) bool { return s.Clients+s.InFlight == 0 && s.BufferedBytes == 0 })
	})
}

func TestPlainClientIsToldToUseTLS(t *testing.T) {
	r := variants[1].start(t, Config{})
	c := r.dial()
	c.Conn = c.Conn.(*tls.Conn).NetConn()
	c.reader = resp.NewReader(c.Conn)
	c.converse("PING -> -ERR this port needs TLS...")
}
