package front

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/feed"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// This file holds SUBSCRIBE and the related commands. Each key is a channel, whose messages are its states.

const (
	// maxSubscriptions bounds the channels of one connection.
	maxSubscriptions = feed.MaxKeys
	// subscriptionBytes is about what one takes besides its key.
	subscriptionBytes = 256
	// writesInTurn bounds the writes of messages to one connection before others have their turn.
	writesInTurn = 4
	// messageBytes is about what a message takes besides its names and value.
	messageBytes = 48
	// subscriberPatience outlasts any failover. A node that cannot read a key for so long
	// closes its subscribers' connections, since they take silence to mean no change.
	subscriberPatience = 3 * time.Second
)

// A family is the prefix of a set of commands and messages. Redis counts the sharded channels apart.
type family string

const (
	global  family = ""
	sharded family = "s"
	pattern family = "p"
)

var errLongChannel = fmt.Sprintf("ERR a channel is a key, which has at most %d bytes", op.MaxKey)

// subscriber is a connection's subscriptions. A session without any has none.
type subscriber struct {
	inbox    feed.Inbox
	channels map[family]map[string]*subscription
	count    int
	bytes    int // of those that are opening too
	opening  *opening
}

type subscription struct {
	watcher feed.Watcher
	family  family
	// key is a pattern, in that family.
	key              string
	confirmed, ended bool
	// If told is set, the others describe the last state that the client was sent.
	told, sentPresent bool
	sentStamp         uint64
}

// isNotification reports whether Redis would itself publish on a channel.
// Taken for a key, it would stay silent for ever.
func isNotification(channel []byte) bool {
	return slices.ContainsFunc([]string{"__keyspace@", "__keyevent@", "__redis__:invalidate"}, func(prefix string) bool {
		return bytes.HasPrefix(channel, []byte(prefix))
	})
}

// channelRefusal returns why a channel or pattern cannot be subscribed to, if it cannot.
func (s *session) channelRefusal(f family, channel []byte) string {
	switch {
	case f == pattern:
		return s.patternRefusal(channel)
	case len(channel) > op.MaxKey:
		return errLongChannel
	case isNotification(channel):
		return builtin.ErrNoNotifications
	case !s.user.MaySubscribe(channel):
		return errNoChannelRight
	}
	return ""
}

func subscribeTo(f family) func(*session, [][]byte) {
	return func(s *session, args [][]byte) {
		keys := make([]string, len(args))
		for i, arg := range args {
			if refusal := s.channelRefusal(f, arg); refusal != "" {
				s.replyError(refusal)
				return
			}
			keys[i] = string(arg)
		}
		s.afterEarlier(func() { s.subscribe(f, keys) })
	}
}

func unsubscribeFrom(f family) func(*session, [][]byte) {
	return func(s *session, args [][]byte) {
		var keys []string
		for _, arg := range args {
			keys = append(keys, string(arg))
		}
		if len(keys) == 0 && s.subscriber != nil {
			keys = slices.Sorted(maps.Keys(s.subscriber.channels[f]))
		}
		out := s.scratch()
		for _, key := range keys {
			s.removeSubscription(f, key)
			out = s.appendConfirmation(out, f, "unsubscribe", &key)
		}
		if len(keys) == 0 {
			out = s.appendConfirmation(out, f, "unsubscribe", nil)
		}
		if s.subscriber != nil && s.subscriber.count == 0 {
			s.subscriber = nil
		}
		s.reply(out)
	}
}

func (s *session) removeSubscription(f family, key string) {
	if sub := s.subscriber; sub != nil && sub.channels[f][key] != nil {
		s.end(sub.channels[f][key])
		delete(sub.channels[f], key)
		sub.count--
		sub.bytes -= subscriptionBytes + len(key)
	}
}

// end leaves the work to the hub if it is more than a visit may do.
func (s *session) end(subscriptions ...*subscription) {
	var later []*feed.Watcher
	for i, c := range subscriptions {
		if c.ended = true; i < joinsInTurn {
			s.server.feeds.Leave(&c.watcher)
		} else {
			later = append(later, &c.watcher)
		}
	}
	s.server.feeds.LeaveSoon(later)
}

// endSubscriptions needs no worker.
func (s *session) endSubscriptions() {
	if s.subscriber == nil {
		return
	}
	var all []*subscription
	if s.opens() {
		all = s.subscriber.opening.joined
	}
	for _, channels := range s.subscriber.channels {
		all = slices.AppendSeq(all, maps.Values(channels))
	}
	s.end(all...)
	s.subscriber = nil
}

// appendConfirmation ends with the number of channels that are left. A nil key stands for none.
func (s *session) appendConfirmation(b []byte, f family, verb string, key *string) []byte {
	b = resp.AppendBulk(resp.AppendPush(b, 3, s.resp3), string(f)+verb)
	if key == nil {
		b = resp.AppendNull(b, s.resp3)
	} else {
		b = resp.AppendBulk(b, *key)
	}
	left := 0
	if s.subscriber != nil {
		if left = len(s.subscriber.channels[sharded]); f != sharded {
			left = s.subscriber.count - left
		}
	}
	return resp.AppendInt(b, int64(left))
}

// onlyListens reports whether the client could not tell a reply from a message.
func (s *session) onlyListens() bool { return s.subscriber != nil && !s.resp3 }

var listenersCommands = strings.Fields("subscribe ssubscribe psubscribe unsubscribe sunsubscribe punsubscribe ping quit reset")

func errOnlyListens(name []byte) string {
	return fmt.Sprintf("ERR Can't execute '%s': only (P|S)SUBSCRIBE / (P|S)UNSUBSCRIBE / PING / QUIT / RESET are allowed in this context", builtin.Printable(name))
}

// pong is how a connection that only listens answers PING.
func (s *session) pong(args [][]byte) {
	s.reply(resp.AppendCommand(s.scratch(), []byte("pong"), slices.Concat(args...)))
}

// sendMessages follows sendReplies, and stops when the socket is full. What changes
// until it has room again is sent as one state for each key.
func (s *session) sendMessages() {
	if s.subscriber == nil || s.calls.length > 0 && s.calls.first.isDue() {
		return // That reply may be a confirmation, which must come first.
	}
	inbox, out := &s.subscriber.inbox, s.scratch()
	for writes := 0; !s.full && !s.leaving; {
		if writes == writesInTurn {
			s.server.poller.Nudge(s.socket)
			break
		}
		w := inbox.Next()
		if w == nil {
			break
		}
		switch c, state := w.Context.(*subscription), w.State(); {
		case c.ended:
		case !c.confirmed: // It may have come since continueOpening looked, and have woken no one.
			s.server.poller.Nudge(s.socket)
		case w.Failure() != nil:
			if s.server.evicted.Add(1); c.family == pattern && s.calls.length == 0 && s.mayHearOfFailure() {
				out = s.finishReply(resp.AppendError(out, failureText(w.Failure())), len(out), &call{bare: s.origin == builtin.Own})
			}
			s.leave()
		case c.family == pattern:
			out = s.appendPatternMessages(out, c)
		case c.isAhead(state):
			s.server.evicted.Add(1)
			s.leave()
		case c.isNews(state):
			out = s.appendMessage(out, c, c.key, state)
		}
		if len(out) >= writeSize {
			s.send(out, false)
			out, writes = out[:0], writes+1
		}
	}
	s.send(out, false)
	s.worker.output = out
}

// isAhead reports whether the client was sent a state that a recovery has lost. Its numbers may not fall, so it must subscribe again.
func (c *subscription) isAhead(state *feed.State) bool {
	return c.told && state.Stamp < c.sentStamp && (state.Present || c.sentPresent)
}

func (c *subscription) isNews(state *feed.State) bool {
	return !c.told || state.Stamp > c.sentStamp && (state.Present || c.sentPresent)
}

// appendMessage appends the stamp, and then a space and the value if there is one.
// It sends a large value from where it is, so that slow readers share it.
func (s *session) appendMessage(out []byte, c *subscription, key string, state *feed.State) []byte {
	c.told, c.sentStamp, c.sentPresent = true, state.Stamp, state.Present
	s.worker.counters.Messages++
	var room [24]byte
	head := strconv.AppendUint(room[:0], state.Stamp, 10)
	if state.Present {
		head = append(head, ' ')
	}
	if c.family == pattern {
		out = resp.AppendBulk(resp.AppendBulk(resp.AppendPush(out, 4, s.resp3), "pmessage"), c.key)
	} else {
		out = resp.AppendBulk(resp.AppendPush(out, 3, s.resp3), string(c.family)+"message")
	}
	out = resp.AppendBulk(out, key)
	out = append(resp.AppendBulkHeader(out, len(head)+len(state.Value)), head...)
	if len(state.Value) >= largeReply {
		s.send(out, false)
		s.send(state.Value, true)
		return append(out[:0], "\r\n"...)
	}
	return append(append(out, state.Value...), "\r\n"...)
}
