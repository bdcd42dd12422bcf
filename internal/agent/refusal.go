package agent

import (
	"context"
	"time"

	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// This file finds the commands that a library has written before it could know that a read was refused.
// Their writes must not destroy what that read was to tell. See journal/bugs/agent-deletes-unread-keys.md.

const (
	// maxPrompts is fewer bytes than a refusal has, so that none is whole before the search is over.
	maxPrompts = 16
	// firstLook is the pause between the first two looks at a prompt. It doubles up to pipelineGap.
	firstLook = 50 * time.Microsecond
	// A library that reads and writes on different threads is given pipelineGap for its next command.
	// One that shares its connection may never pause, so that is awaited only for pipelinePatience.
	pipelineGap, pipelinePatience = 5 * time.Millisecond, 100 * time.Millisecond
	// socketRoom is less than an empty socket takes. A library that writes less in its turn has kept nothing back.
	socketRoom = 4 << 10
)

// search is one attempt to find the end of a pipeline.
type search struct {
	conn *conn
	// prompts is the start of the replies, and sent how much of that the library has been given.
	prompts []byte
	sent    int
}

// endBar returns what is left of the replies to be written. If it finds no end, the bar stays until it does for later ones.
func (c *conn) endBar(replies []byte) []byte {
	ctx, cancel := context.WithTimeout(c.life, c.agent.config.Timeout)
	defer cancel()
	s := search{conn: c, prompts: replies[:min(len(replies)-1, maxPrompts)]}
	if end, found := s.run(ctx); found {
		c.session.EndBar(end)
	}
	return replies[s.sent:]
}

// run first waits until the library reads, since one with a single thread may be stalled amid its pipeline.
func (s *search) run(ctx context.Context) (end int64, found bool) {
	if !s.prompt(ctx) {
		return 0, false
	}
	end, _ = s.conn.received()
	for began := time.Now(); s.pause(ctx, pipelineGap); {
		last, midway, busy := end, false, time.Since(began) > pipelinePatience
		if end, midway = s.conn.received(); midway || end != last && !busy {
			continue
		}
		// An event loop writes what it has kept back between any two of its reads.
		for range 2 {
			if !s.prompt(ctx) {
				return 0, false
			}
		}
		last = end
		if end, midway = s.conn.received(); !midway && (end == last || busy && end-last < socketRoom) {
			return end, true
		}
	}
	return 0, false
}

// prompt sends one more byte, and reports whether the library has read it.
func (s *search) prompt(ctx context.Context) bool {
	if s.sent == len(s.prompts) || s.conn.write(s.prompts[s.sent:s.sent+1]) != nil {
		return false
	}
	s.sent++
	for looks := 0; s.conn.socket.hasOutput(); looks++ {
		if !s.pause(ctx, routing.Doubled(firstLook, looks, pipelineGap)) {
			return false
		}
	}
	return true
}

// pause reports false if the search must be given up, as it must while the library waits for the agent to take more commands.
func (s *search) pause(ctx context.Context, d time.Duration) bool {
	return (s.conn.hasRoom() || !s.conn.socket.hasInput()) && wait.For(ctx, d)
}

// received returns the position of the next byte to come, and whether it is known that one will.
func (c *conn) received() (end int64, midway bool) {
	unread := c.socket.hasInput() // first, since all that is not there then is in the session
	end, midway = c.session.Received()
	return end, midway || unread
}
