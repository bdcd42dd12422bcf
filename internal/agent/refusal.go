package agent

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/wait"
)

// This file finds the commands that a library has written before it could know that a read was refused.
// Their writes must not destroy what that read was to tell. See journal/ending-a-bar.md.

const (
	// The pauses between looks at what a library has read grow from firstLook to slowestLook, or to pipelineGap while a reply is held.
	firstLook, slowestLook = 50 * time.Microsecond, 100 * time.Millisecond
	// A library that reads and writes on different threads is given pipelineGap for its next command.
	// One that shares its connection may never pause, so that is awaited only for pipelinePatience.
	pipelineGap, pipelinePatience = 5 * time.Millisecond, 100 * time.Millisecond
	// An event loop writes what it has kept back between any two of its reads, which are its turns.
	turns = 2
	// Some libraries take a reply for whole without its CRLF, but none without the last unfinished bytes.
	unfinished = 3
	// socketRoom is less than an empty socket takes. A library that writes less at a time has not found its socket full.
	socketRoom = 4 << 10
)

// lookout ends the bars of one connection. Until it has, they stay up.
type lookout struct {
	conn *conn
	// heldFor is the count of refusals at the last reply that was held. It belongs to the goroutine that writes.
	heldFor uint64
	// flushed is the socket's count of bulks when the library was last known to keep nothing back.
	flushed atomic.Uint64

	watching sync.Once
	told     atomic.Pointer[mark]
	news     chan struct{}
}

// mark says that the replies to the commands before a position lie within so many written bytes.
type mark struct {
	answered int64
	written  uint64
}

// write sends what the session has just given.
func (l *lookout) write(replies []byte) error {
	c := l.conn
	refusals, barring := c.session.Bars().Endless()
	if !barring {
		return c.write(replies)
	}
	answered := c.session.Answered()
	if (refusals != l.heldFor || l.mayKeepBack()) && c.isIdleAt(answered) {
		l.heldFor = refusals
		replies = l.hold(replies, answered)
	}
	err := c.write(replies)
	l.told.Store(&mark{answered, c.socket.written.Load()})
	l.watching.Do(func() { c.running.Go(l.watch) })
	wait.Signal(l.news)
	return err
}

func (l *lookout) mayKeepBack() bool { return l.conn.socket.bulks.Load() != l.flushed.Load() }

// hold is for a connection on which nothing else waits. It keeps the last bytes back until the bars have ended, so that a caller
// who awaits them is never refused. It gives up as soon as a command comes, and returns what is left to write.
func (l *lookout) hold(replies []byte, answered int64) (rest []byte) {
	c := l.conn
	ctx, cancel := context.WithTimeout(c.life, c.agent.config.Timeout)
	defer cancel()
	if _, known := c.socket.taken(); !known {
		return replies
	}
	pause := func(d time.Duration) bool {
		select {
		case <-time.After(min(d, pipelineGap)):
		case <-c.came:
		case <-ctx.Done():
		}
		return ctx.Err() == nil && c.isIdleAt(answered)
	}
	rest = replies
	give := func(left int) bool {
		part := rest[:len(rest)-left]
		rest = rest[len(part):]
		return c.write(part) == nil && l.awaitRead(c.socket.written.Load(), pause)
	}
	held := min(turns+unfinished, len(replies)) // No reply is as short as turns.
	if !give(held) {
		return rest
	}
	for until := time.Now().Add(pipelineGap); time.Now().Before(until); {
		if !pause(time.Until(until)) {
			return rest
		}
	}
	for turn := range turns {
		if !give(held - 1 - turn) {
			return rest
		}
	}
	if bulks := c.socket.bulks.Load(); c.isIdleAt(answered) {
		l.flushed.Store(bulks)
		c.session.Bars().End(answered, answered)
	}
	return rest
}

// watch ends bars beside the serving. A caller may then have had its error for a moment, and still be refused.
func (l *lookout) watch() {
	c := l.conn
	pause := func(d time.Duration) bool {
		_, barring := c.session.Bars().Endless()
		return barring && wait.For(c.life, d)
	}
	for {
		select {
		case <-c.life.Done():
			return
		case <-l.news:
		}
		if told := l.told.Load(); l.awaitRead(told.written, pause) {
			if end, found := l.findEnd(pause); found {
				c.session.Bars().End(told.answered, end)
			}
		}
	}
}

// findEnd is for a library that has just been seen to read its refusals.
func (l *lookout) findEnd(pause func(time.Duration) bool) (end int64, found bool) {
	c, began := l.conn, time.Now()
	for {
		flushed := l.awaitFlush(pause)
		last, _ := c.received()
		if !pause(pipelineGap) {
			return 0, false
		}
		end, midway := c.received()
		if busy := time.Since(began) > pipelinePatience; flushed && !midway && (end == last || busy) {
			return end, true
		}
	}
}

// awaitFlush reports whether a library that may have found its socket full has since written all that it kept back.
func (l *lookout) awaitFlush(pause func(time.Duration) bool) bool {
	s := l.conn.socket
	bulks := s.bulks.Load()
	for turn := 0; turn < turns && l.mayKeepBack(); turn++ {
		if !l.awaitRead(s.written.Load()+1, pause) {
			return false
		}
	}
	if s.hasBulk(bulks) {
		return false
	}
	l.flushed.Store(bulks)
	return true
}

// awaitRead returns once the kernel says that the library has read so many bytes, or else when pause fails.
func (l *lookout) awaitRead(bytes uint64, pause func(time.Duration) bool) bool {
	for began := time.Now(); ; {
		if taken, known := l.conn.socket.taken(); known && taken >= bytes {
			return true
		}
		if !pause(min(max(time.Since(began)/2, firstLook), slowestLook)) {
			return false
		}
	}
}

// received returns the position of the next byte to come, and whether it is known that one will.
func (c *conn) received() (end int64, midway bool) {
	unread := c.socket.input() > 0 // first, since all that is not there then is in the session
	end, midway = c.session.Received()
	return end, midway || unread
}

// isIdleAt reports whether nothing has come from that position on.
func (c *conn) isIdleAt(position int64) bool {
	if size, _ := c.session.Backlog(); size > 0 {
		return false
	}
	end, midway := c.received()
	return end == position && !midway
}
