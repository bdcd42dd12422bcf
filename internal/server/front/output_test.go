package front

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/pool"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
	"github.com/regrid/regrid/internal/server/front/subscription"
	"github.com/regrid/regrid/internal/server/prefix"
	"github.com/regrid/regrid/internal/server/table/arena"
)

// mishap is what becomes of one write.
type mishap func(*poll.Socket, []byte) (n int, full bool, err error)

func fails(*poll.Socket, []byte) (int, bool, error)        { return 0, false, io.ErrClosedPipe }
func takesNothing(*poll.Socket, []byte) (int, bool, error) { return 0, true, nil }

func takesHalf(s *poll.Socket, p []byte) (int, bool, error) {
	n, _, err := s.Write(p[:len(p)/2])
	return n, true, err
}

// faultyWrites lets the write that brings left to zero meet a mishap.
type faultyWrites struct {
	left   atomic.Int64
	mishap mishap
}

func (f *faultyWrites) write(s *poll.Socket, p []byte) (int, bool, error) {
	if len(p) > 0 && f.left.Add(-1) == 0 {
		return f.mishap(s, p)
	}
	return s.Write(p)
}

// serveValue gives every key that value, and every prefix four such keys. Nothing ever changes.
func (r *rig) serveValue(value string) {
	news := op.AppendText(op.AppendInt(op.AppendArray(nil, 2), 7), op.Bulk, value)
	var entries []byte
	for _, key := range strings.Fields("a b c d") {
		entries = prefix.AppendEntry(entries, []byte(key), news)
	}
	r.locked(func() { r.withhold = func(req *engine.Request) bool { return req.Hold > 0 } })
	r.answerWith(func(req *engine.Request) {
		switch {
		case req.Key[0] == engine.PrefixSpace:
			req.Reply = prefix.AppendPage(nil, true, prefix.Cursor{Tracker: 1, Since: 1}, entries)
		case op.CodeOf(req.Op) == op.Wait:
			req.Reply = append(req.Reply, news...)
		default:
			req.Reply = op.AppendText(op.AppendArray(req.Reply, 1), op.Bulk, value)
		}
	})
}

// hear returns so many replies, or fewer if the connection ends.
func (c *testClient) hear(replies int) string {
	var all strings.Builder
	for range replies {
		v, err := c.reader.Read()
		if err != nil {
			break
		}
		all.WriteString(v.String())
	}
	return all.String()
}

func (r *rig) awaitNothingHeld() {
	r.t.Helper()
	r.await("all to be let go", func(s stats.Stats) bool { return s.Clients+s.Watched.Watchers == 0 && s.BufferedBytes == 0 })
}

func TestAnyWriteMayFailOrFallShort(t *testing.T) {
	talks := []struct {
		commands string
		replies  int
	}{
		{"PSUBSCRIBE {t}*\r\nPING\r\n", 6},
		{"SUBSCRIBE a\r\n", 2},
		{"GET a\r\nGET b\r\nREG.WAIT a 1 0\r\nPING\r\n", 4},
		{"MGET a b c d\r\nPING\r\n", 2},
	}
	for name, m := range map[string]mishap{"fails": fails, "takes nothing": takesNothing, "takes half": takesHalf} {
		for _, size := range []int{1, largeReply - 1, largeReply, writeSize / 2, writeSize - 1, writeSize} {
			t.Run(fmt.Sprint(name, " at ", size), func(t *testing.T) {
				faulty := &faultyWrites{mishap: m}
				r := startRig(t, Config{write: faulty.write})
				r.serveValue(strings.Repeat("v", size))
				for _, talk := range talks {
					hearWithMishapAt := func(write int64) string {
						faulty.left.Store(write)
						c := r.dial()
						defer r.awaitNothingHeld()
						defer c.Close()
						c.sendRaw(talk.commands)
						return c.hear(talk.replies)
					}
					whole := hearWithMishapAt(0)
					for write := int64(1); faulty.left.Load() <= 0; write++ {
						got := hearWithMishapAt(write)
						if cut := name == "fails" && faulty.left.Load() <= 0; !strings.HasPrefix(whole, got) || cut == (got == whole) {
							t.Fatalf("%q, at write %d: got %d of %d bytes: %.100s", talk.commands, write, len(got), len(whole), got)
						}
					}
				}
			})
		}
	}
}

func TestAFollowerMayBeEvictedInTheMiddleOfAMessage(t *testing.T) {
	faulty := &faultyWrites{mishap: takesNothing}
	faulty.left.Store(3) // after the confirmation, and the message's head
	r := startRig(t, Config{write: faulty.write})
	r.serveValue(strings.Repeat("v", largeReply))
	r.server.bufferLimit.Store(largeReply)
	r.dial().converse(`PSUBSCRIBE {t}* -> ["psubscribe" "{t}*" 1]`)
	r.await("the eviction", func(s stats.Stats) bool { return s.Evicted == 1 })
	r.awaitNothingHeld()
}

func TestASubscriberThatIsBeingClosedConfirmsNothingMore(t *testing.T) {
	r := startRig(t, Config{})
	r.serveValue("v")
	c := r.dial()
	r.hold()
	c.sendRaw("GET a\r\nPSUBSCRIBE {t}*\r\n")
	r.awaitHeld(1)
	r.server.eachSession((*session).leave) // as when another of its subscriptions fails
	r.release()
	c.expect(`["v"]`)
	c.expectEnd()
}

func TestAPrefixIsNotConfirmedToAClientThatHasHungUp(t *testing.T) {
	r := startRig(t, Config{})
	r.serveValue("v")
	c := r.dial()
	r.hold()
	c.sendRaw("PSUBSCRIBE {t}*\r\n")
	must(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
	c.expect("-" + subscription.ErrHungUp)
	c.expectEnd()
}

func TestAKeyThatWaitedBehindAPrefixIsNotConfirmedToAClientThatHasHungUp(t *testing.T) {
	r := startRig(t, Config{})
	r.serveValue("v")
	c := r.dial()
	r.hold()
	c.sendRaw("PSUBSCRIBE {t}*\r\nSSUBSCRIBE k\r\n")
	must(t, c.Conn.(interface{ CloseWrite() error }).CloseWrite())
	r.await("the end of the input", func(stats.Stats) bool {
		var ended atomic.Bool
		r.server.eachSession(func(s *session) { ended.Store(s.inputEnded) })
		return ended.Load()
	})
	r.release()
	if heard := c.hear(10); !strings.Contains(heard, subscription.ErrHungUp) || strings.Contains(heard, "ssubscribe") {
		t.Error(heard)
	}
}

// A large reply is sent from its own buffer, which the pool may lend to the next as soon as it has that back.
func TestLargeRepliesStayWholeWhileTheyWaitForTheSocket(t *testing.T) {
	pool.Spoil()
	valueOf := func(i int) string { return strings.Repeat(string(rune('a'+i%26)), pool.Least-3000+i*1500) }
	var writes, offers atomic.Int64
	choppy := func(s *poll.Socket, p []byte) (int, bool, error) {
		if kind := writes.Add(1) % 5; len(p) > 1 && kind < 2 {
			return []mishap{takesNothing, takesHalf}[kind](s, p)
		}
		return s.Write(p)
	}
	offer := func(s *poll.Socket, parts [][]byte) int {
		whole := slices.Concat(parts...)
		ends := []int{0, 1, len(parts[0]), len(whole) / 2, len(whole) - 3, len(whole) - 1, len(whole)}
		return s.Offer([][]byte{whole[:ends[offers.Add(1)%7]]})
	}
	eachVariant(t, Config{write: choppy, offer: offer}, func(t *testing.T, r *rig) {
		var cells arena.Arena
		var loans []*arena.Loan
		lend := func(value string) *arena.Loan {
			ref := cells.Alloc(len(value))
			defer cells.Free(ref) // A later value takes its place once the loan has ended.
			loans = append(loans, cells.Lend(ref, 0, copy(cells.Cell(ref), value)))
			return loans[len(loans)-1]
		}
		r.answerWith(func(req *engine.Request) {
			i, _ := strconv.Atoi(string(req.Key[1:]))
			if req.Reply = pool.Borrow(req.Reply, len(valueOf(i))+20); i%2 == 0 {
				req.Reply = op.AppendInt(op.AppendArray(req.Reply, 2), 7)
			}
			if value := valueOf(i); i%3 == 0 && len(value) >= pool.Least && req.TakesLoan {
				req.Reply, req.Loan = op.AppendText(req.Reply, op.Bulk, ""), lend(value)
			} else {
				req.Reply = op.AppendText(req.Reply, op.Bulk, value)
			}
		})
		c := r.dial()
		for i := range 100 {
			c.sendRaw(encode(fmt.Sprint("GET ", i)) + encode("PING"))
		}
		for i := range 100 {
			reply := c.read()
			if i%2 == 0 {
				reply = reply.Elems[1]
			}
			if string(reply.Bytes) != valueOf(i) {
				t.Fatalf("reply %d is spoiled", i)
			}
			c.expect("PONG")
		}
		c.Close()
		r.awaitNothingHeld()
		r.locked(func() {
			if cells.Reclaim(); len(loans) == 0 || cells.Used() > 0 {
				t.Errorf("%d loans still keep %d bytes", len(loans), cells.Used())
			}
		})
	})
}
