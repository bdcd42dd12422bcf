package front

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/stats"
)

func TestShutdownAnswersWhatIsInFlight(t *testing.T) {
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		idle, busy := r.dial(), r.dial()
		idle.converse("PING -> PONG")
		r.hold()
		busy.sendRaw("GET a\r\n")
		r.awaitHeld(1)
		done := make(chan error)
		r.server.drainTime = patience
		go func() { done <- r.server.Shutdown(context.Background()) }()
		idle.expectEnd()
		idle.Close()
		busy.sendRaw("GET b\r\n")
		r.awaitHeld(2)
		r.server.enter(closing)
		read := r.server.Stats().BytesRead
		busy.sendRaw("INCR c\r\n")
		r.await("the last command", func(s stats.Stats) bool { return s.BytesRead > read })
		r.release()
		busy.expect(`"a"`, `"b"`)
		busy.expectEnd()
		busy.Close()
		must(t, <-done)
	})
}

func TestShutdownCutsConnectionsWhenTimeIsUp(t *testing.T) {
	r := startRig(t, Config{})
	r.hold()
	c := r.dial()
	c.sendRaw("INCR a\r\n")
	r.awaitHeld(1)
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	if err := r.server.Shutdown(ctx); !errors.Is(err, context.Canceled) {
		t.Errorf("Shutdown returned %v", err)
	}
	c.expectEnd()
}

// The client writes all of its pipeline before it reads, and would repeat it after a cut.
func TestShutdownDoesNotCutAPipelineOfWrites(t *testing.T) {
	const commands = 20_000
	pipeline := strings.Repeat(encode("INCR k"), commands)
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		c := r.dial()
		c.sendRaw(pipeline[:1000])
		r.await("the first part", func(s stats.Stats) bool { return s.BytesRead == 1000 })
		r.server.enter(closing)
		for piece := range strings.SplitAfterSeq(pipeline[1000:], "*") { // never ends between commands
			c.sendRaw(piece)
		}
		for range commands {
			c.expect(`"k"`)
		}
		c.expectEnd()
	})
}

func TestShutdownKeepsTheLastReplyUntilAPipelineHasEnded(t *testing.T) {
	r := startRig(t, Config{})
	r.hold()
	c := r.dial()
	c.sendRaw("INCR a\r\nINCR b\r\n")
	r.awaitHeld(2)
	r.server.enter(draining)
	r.release()
	c.expect(`"a"`, `"b"`)
	_, _ = c.Write([]byte("INCR c\r\n")) // the connection may be closed already
	c.expectEnd()
	if s := r.server.Stats(); s.Commands != 2 {
		t.Errorf("%d commands ran", s.Commands)
	}
}

// sendSlowly sends a command so many times, each once the node has read and answered the last.
func (r *rig) sendSlowly(c *testClient, line string, times int) {
	r.t.Helper()
	for range times {
		before := r.server.Stats().Commands
		c.sendRaw(encode(line))
		r.await("the command to run", func(s stats.Stats) bool { return s.Commands > before && s.InFlight == 0 })
	}
}

// fallQuiet makes every client seem to have been silent for long.
func (r *rig) fallQuiet() {
	r.server.eachSession(func(s *session) { s.heardAt -= r.server.quietTime })
}

// The node is quicker than the link, so it has run all of its input after each packet.
func TestShutdownDoesNotCutAPipelineThatArrivesSlowly(t *testing.T) {
	eachVariant(t, Config{}, func(_ *testing.T, r *rig) {
		r.server.quietTime = patience
		c := r.dial()
		r.sendSlowly(c, "INCR k", 1)
		r.server.enter(draining)
		r.sendSlowly(c, "INCR k", 5)
		r.server.enter(closing)
		r.sendSlowly(c, "INCR k", 5)
		r.fallQuiet()
		c.expect(slices.Repeat([]string{`"k"`}, 11)...)
		c.expectEnd()
	})
}

func TestShutdownLetsATransactionGoOnStepByStep(t *testing.T) {
	r := startRig(t, Config{})
	c := r.dial()
	c.converse("INCR k -> \"k\"\nMULTI -> OK")
	r.server.enter(closing)
	c.converse("INCR k -> QUEUED")
	c.converse(`EXEC -> "k"`)
	c.expectEnd()
}

// The client will send it again, with the rest of its pipeline.
func TestAWriteThatWasHeldDoesNotRunOnceInputIsDropped(t *testing.T) {
	r := startRig(t, Config{})
	w, c := watch(r, 7, "v"), r.dial()
	c.sendRaw("REG.WAIT k 7 3600000\r\nINCR k\r\n")
	w.awaitWatches(1)
	r.server.enter(closing)
	c.expect("-ERR TRYAGAIN ...")
	c.expectEnd()
}

// A client with a short timeout would give up, and send the write again.
func TestShutdownKeepsNoReplyFromAClientThatHasNeverPipelined(t *testing.T) {
	r := startRig(t, Config{})
	r.server.quietTime = 2 * patience
	c := r.dial()
	c.converse("PING -> PONG\nPING -> PONG")
	c.converse(`INCR k -> "k"`)
	r.server.enter(closing)
	c.converse(`INCR k -> "k"`)
	r.fallQuiet()
	c.expectEnd()
}

// holdBack keeps the last byte of each write until the next.
type holdBack struct {
	net.Conn
	on   bool
	last []byte
}

func (h *holdBack) Write(p []byte) (int, error) {
	all := append(h.last, p...)
	if h.last = nil; h.on {
		all, h.last = all[:len(all)-1], []byte{all[len(all)-1]}
	}
	_, err := h.Conn.Write(all)
	return len(p), err
}

func TestHalfATLSRecordIsNoEndOfAPipeline(t *testing.T) {
	r := variants[1].start(t, Config{})
	c := r.dial()
	link := &holdBack{Conn: c.Conn.(*tls.Conn).NetConn()}
	c.Conn = tls.Client(link, r.clientTLS)
	c.reader = resp.NewReader(c.Conn)
	c.converse(`INCR a -> "a"`)
	link.on = true
	c.sendRaw(encode("SET b " + strings.Repeat("v", 10_000)))
	r.await("the record to be read", func(stats.Stats) bool { return r.server.ConnectionBytes() > tlsFootprint })
	r.server.enter(closing)
	r.fallQuiet()
	r.server.eachSession(func(s *session) {
		if !s.socket.InputPending() {
			t.Error("no input seems to be on its way")
		}
	})
	link.on = false
	_, err := link.Write(nil)
	must(t, err)
	c.expect(`"b"`)
}
