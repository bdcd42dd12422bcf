package feed

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/engine"
)

const (
	// MaxBehind bounds the messages of one channel that a node keeps for its slowest subscriber. Each counts messageCost more.
	MaxBehind   = 32 << 20
	messageCost = 64
)

// These end a channel's watchers at once.
var (
	missed    = refusal("TRYAGAIN this subscriber has missed messages: subscribe again")
	farBehind = refusal(fmt.Sprintf("TRYAGAIN this subscriber is over %d MiB behind, or the node has no room for its messages: subscribe again", MaxBehind>>20))
)

// channelCopy is the replica of a channel. It has the messages that some watcher has yet to take, and its check keeps the channel alive.
// A read's basis is a readFrom.
type channelCopy struct {
	*feed
	// mu is also needed to change the next two, so that connections can read them without the hub's lock.
	mu sync.RWMutex
	// messages follow the number start, which is zero while there is no copy.
	start    uint64
	messages []channel.Message
	bytes    int64
	// restarts counts the times that start was set anew.
	restarts   int
	listenedAt time.Time
}

type readFrom struct {
	number   uint64
	restarts int
}

// Listener is where a watcher is in its channel.
type Listener struct {
	copy    *channelCopy
	watcher *Watcher
	// taken is the number of the last message that it has had.
	taken atomic.Uint64
	// Newest is that of the channel's last, at some moment since JoinChannel.
	Newest uint64
}

// Taken returns the number after which its messages follow.
func (l *Listener) Taken() uint64 { return l.taken.Load() }

// Next takes a message, if there is one, or else may fail the watcher. It is for one goroutine at a time.
func (l *Listener) Next() (channel.Message, bool) {
	c := l.copy
	c.mu.RLock()
	defer c.mu.RUnlock()
	if taken := l.Taken(); taken < c.start {
		l.watcher.failure.CompareAndSwap(nil, missed)
	} else if taken < c.end() {
		l.taken.Store(taken + 1)
		return c.messages[taken-c.start], true
	}
	return channel.Message{}, false
}

func (c *channelCopy) end() uint64   { return c.start + uint64(len(c.messages)) }
func (c *channelCopy) now() readFrom { return readFrom{c.end(), c.restarts} }
func (c *channelCopy) known() bool   { return c.start != 0 }

func (c *channelCopy) blinds(watch *read) bool { return c.known() && watch.basis != c.now() }

func (c *channelCopy) untilCheck() time.Duration {
	return channel.RenewAfter - time.Since(c.listenedAt)
}

func (c *channelCopy) ask(r *read) {
	if r.basis = c.now(); r.request.Kind == engine.Watch {
		r.request.Op = channel.AppendRead(r.request.Op[:0], c.end())
	} else {
		r.request.Kind, r.request.Op = engine.WriteOnce, channel.AppendListen(r.request.Op[:0])
	}
}

func (c *channelCopy) learn(r *read, reply []byte) (isNews bool, _ *Failure) {
	page, ok := channel.ParsePage(reply, c.end())
	switch {
	case !ok && r.request.Kind != engine.Watch && op.IsFault(reply, op.WrongType, op.MemoryFull, op.PrefixFull):
		c.dismiss(c.hub, &Failure{Reply: reply, Limit: true}, func(w *Watcher) bool { return w.group == &c.checking })
		fallthrough
	case !ok:
		return false, &Failure{Reply: reply}
	case r.request.Kind != engine.Watch:
		c.listenedAt = r.began
		c.seat(&page)
	case r.basis != c.now():
	case page.Reaches(c.end()):
		c.extend(page.Messages)
	default:
		c.passGap(&page)
	}
	c.trim()
	return len(page.Messages) > 0, nil
}

// seat starts the watchers that are checking at the newest message, or where they ask to if the channel still has that.
func (c *channelCopy) seat(page *channel.Page) {
	for _, w := range c.checking {
		l, from := &Listener{copy: c, watcher: w, Newest: page.Last}, page.Last
		if page.Reaches(w.Resumes) {
			from = w.Resumes
		}
		if l.taken.Store(from); !c.known() || from < c.start || len(c.current) == 0 && w.index == 0 {
			c.restart(from) // Those who are further on wait until it has caught up.
		}
		w.listener.Store(l)
	}
	c.admit()
}

// passGap is for a channel that has dropped the next message, or has ended.
func (c *channelCopy) passGap(page *channel.Page) {
	c.dismiss(c.hub, missed, func(w *Watcher) bool { return w.group == &c.current && !page.Reaches(w.Listener().Taken()) })
	c.restart(page.Dropped)
}

func (c *channelCopy) restart(from uint64) {
	c.replace(from, nil, -c.bytes)
	c.restarts++
}

func (c *channelCopy) extend(messages []channel.Message) {
	if len(messages) == 0 {
		return
	}
	c.replace(c.start, append(c.messages, messages...), costOf(messages))
	for _, w := range c.current {
		c.hub.tell(w)
	}
}

// trim lets go of the messages that all have taken, and of the slowest watchers while the rest is too much. If the node
// lacks room, those are of the channel that holds most.
func (c *channelCopy) trim() {
	for c.dropTaken() < c.end() {
		switch {
		case c.bytes > MaxBehind:
			c.dismissSlowest()
		case c.hub.mayGrow(&c.audience, 1):
			return
		default:
			if largest := c.largestBacklog(); !c.hub.mayGrow(&c.audience, 1) {
				if largest.dismissSlowest(); largest != c {
					largest.advance()
				}
			}
		}
	}
}

// dropTaken returns the number of the last message that all have taken.
func (c *channelCopy) dropTaken() (slowest uint64) {
	slowest = c.end()
	if len(c.messages) == 0 {
		return slowest
	}
	for _, w := range c.current {
		slowest = min(slowest, w.Listener().Taken())
	}
	c.dropThrough(slowest)
	return slowest
}

func (c *channelCopy) dismissSlowest() {
	if slowest := c.dropTaken(); slowest < c.end() {
		c.dismiss(c.hub, farBehind, func(w *Watcher) bool { return w.group == &c.current && w.Listener().Taken() <= slowest })
		c.dropTaken()
	}
}

// largestBacklog drops what has been taken of all channels. It chooses among those whose users hold as much as c's does.
func (c *channelCopy) largestBacklog() *channelCopy {
	largest, room := c, &c.hub.pools[ofBytes]
	for other := range c.hub.backlogs {
		if other.dropTaken() < other.end() && other.bytes > largest.bytes && room.Of(other.payer) >= room.Of(c.payer) {
			largest = other
		}
	}
	return largest
}

// dropThrough keeps what a check that is out may start its watchers at.
func (c *channelCopy) dropThrough(number uint64) {
	if from, out := c.check.basis.(readFrom); out && c.check.out && c.bytes <= MaxBehind {
		number = min(number, from.number)
	}
	if count := int(number - c.start); number > c.start {
		freed, rest := costOf(c.messages[:count]), c.messages[count:]
		if count >= len(rest) { // or the array would keep them
			rest = slices.Clone(rest)
		}
		c.replace(number, rest, -freed)
	}
}

func (c *channelCopy) replace(start uint64, messages []channel.Message, growth int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.start, c.messages, c.bytes = start, messages, c.bytes+growth
	c.hub.charge(&c.audience, cost{ofBytes: growth}, 1)
	if c.bytes > 0 {
		c.hub.backlogs[c] = true
	} else {
		delete(c.hub.backlogs, c)
	}
}

func costOf(messages []channel.Message) (bytes int64) {
	for _, m := range messages {
		bytes += int64(messageCost + len(m.Data))
	}
	return bytes
}
