package regridredis

import (
	"cmp"
	"runtime"
	"strings"
	"sync"
)

// go-redis replaces a PubSub's connection without a word, as after a Receive that outlasts its context. The new one must
// tell of the keys that were deleted meanwhile. Nothing shows which PubSub a connection is for, so the followers of
// one pattern share what they leave. One may then hear of the deletion of a key that only another had.

const (
	// maxEstate counts patterns and keys. A PubSub that is closed while it has no connection never comes for its own.
	maxEstate = 1 << 18
	forgotten = "ERR deletions may have been missed: drop the keys of this prefix, which is listed anew"
)

// estate is what dropped connections have left to those that replace them. The zero value is ready.
type estate struct {
	mu         sync.Mutex
	byPattern  map[string]*bequest
	size       int
	overflowed bool
}

type bequest struct {
	stamps map[string]uint64
	heirs  int
}

// leave takes the keys that a follower may believe to exist.
func (e *estate) leave(pattern string, stamps map[string]uint64) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if full := e.size+len(stamps) >= maxEstate; full || e.byPattern == nil {
		e.byPattern, e.size, e.overflowed = map[string]*bequest{}, 0, full
	}
	b := e.byPattern[pattern]
	if b == nil {
		b = &bequest{stamps: map[string]uint64{}}
		e.byPattern[pattern] = b
		e.size++
	}
	b.heirs++
	e.size -= len(b.stamps)
	for key, stamp := range stamps {
		b.stamps[key] = max(b.stamps[key], stamp)
	}
	e.size += len(b.stamps)
}

// inherit returns a mirror that tells each key again, and whether that surely lacks none.
func (e *estate) inherit(pattern string) (_ *mirror, whole bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	m, b := newMirror(), e.byPattern[pattern]
	if b != nil {
		for key, stamp := range b.stamps {
			m.told[key] = keyState{stamp: stamp}
		}
		if b.heirs--; b.heirs == 0 {
			delete(e.byPattern, pattern)
			e.size -= 1 + len(b.stamps)
		}
	}
	return m, b != nil && !e.overflowed // A PubSub whose PSUBSCRIBE reached no connection may have taken it.
}

func (c *conn) notePatterns(sent command) {
	switch sent.lower(0) {
	case "psubscribe":
		for _, pattern := range sent[1:] {
			c.patterns[pattern] = true
		}
	case "punsubscribe":
		if len(sent) == 1 {
			clear(c.patterns)
		}
		for _, pattern := range sent[1:] {
			delete(c.patterns, pattern)
		}
	}
}

// bequeath leaves something for every pattern, or the next connection would take what another follower has left.
func (c *conn) bequeath() {
	for c.inbox.peek() != nil {
		if sent := c.inbox.take(); sent.lower(0) != "psubscribe" || !c.resumes.Swap(false) { // or else the last bequest still stands
			c.notePatterns(sent)
		}
	}
	for pattern := range c.patterns {
		c.session.nodes.estate.leave(pattern, cmp.Or(c.subscriber.mirrors[pattern], newMirror()).believed())
	}
}

// resume comes before the PSUBSCRIBE with which go-redis restores a PubSub. It returns what the caller must hear first.
func (s *subscriber) resume(e *estate, patterns []string) string {
	var warnings strings.Builder
	for _, pattern := range patterns {
		var whole bool
		if s.mirrors[pattern], whole = e.inherit(pattern); !whole {
			warnings.WriteString(errorReply(forgotten) + s.inProtocol(unreadable(channel{"p", pattern}).push))
		}
	}
	return warnings.String()
}

// withinPubSub reports whether that method of a PubSub has led here. go-redis has no hook for them.
func withinPubSub(method string) bool {
	return calledBy(func(name string) bool { return strings.HasSuffix(name, ".(*PubSub)."+method) })
}

// withinChannel reports whether this is the goroutine of a PubSub's Channel.
func withinChannel() bool {
	return calledBy(func(name string) bool {
		return strings.Contains(name, "go-redis/") && strings.Contains(name, "(*channel).init")
	})
}

func calledBy(matches func(function string) bool) bool {
	var callers [32]uintptr
	frames := runtime.CallersFrames(callers[:runtime.Callers(2, callers[:])])
	for {
		frame, more := frames.Next()
		if found := matches(frame.Function); found || !more {
			return found
		}
	}
}
