package front

import (
	"context"
	"errors"
	"strings"
	"testing"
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
		r.await("the last command", func(s Stats) bool { return s.BytesRead > read })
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
		r.await("the first part", func(s Stats) bool { return s.BytesRead == 1000 })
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
