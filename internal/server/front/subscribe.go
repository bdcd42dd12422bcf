package front

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/front/builtin"
	"github.com/regrid/regrid/internal/server/front/subscription"
)

// This file checks SUBSCRIBE and the related commands, and joins a session to its subscription.Set.

// subscriberPatience outlasts any failover. A node that cannot read a key for so long
// closes its subscribers' connections, since they take silence to mean no change.
const subscriberPatience = 3 * time.Second

var errLongChannel = fmt.Sprintf("ERR a channel is a key, which has at most %d bytes", op.MaxKey)

// isNotification reports whether Redis would itself publish on a channel.
// Taken for a key, it would stay silent for ever.
func isNotification(channel []byte) bool {
	return slices.ContainsFunc([]string{"__keyspace@", "__keyevent@", "__redis__:invalidate"}, func(prefix string) bool {
		return bytes.HasPrefix(channel, []byte(prefix))
	})
}

// channelRefusal returns why a channel or pattern cannot be subscribed to, if it cannot.
func (s *session) channelRefusal(f subscription.Family, channel []byte) string {
	switch {
	case f == subscription.Pattern:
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

func subscribeTo(f subscription.Family) func(*session, [][]byte) {
	return func(s *session, args [][]byte) {
		keys := make([]string, len(args))
		for i, arg := range args {
			if refusal := s.channelRefusal(f, arg); refusal != "" {
				s.replyError(refusal)
				return
			}
			keys[i] = string(arg)
		}
		s.afterEarlier(func() {
			s.subscriptions().Open(f, keys, s.sharer())
			s.continueSubscribing()
		})
	}
}

func unsubscribeFrom(f subscription.Family) func(*session, [][]byte) {
	return func(s *session, args [][]byte) {
		var keys []string
		for _, arg := range args {
			keys = append(keys, string(arg))
		}
		s.afterMessages(keys, func() {
			if s.subscriptions().Unsubscribe(f, keys); s.subscriber.Empty() {
				s.subscriber = nil
			}
		}, f)
	}
}

// afterMessages runs the rest of a command once the client has been sent what has been published on those keys of the
// families, or on all if none is given.
func (s *session) afterMessages(keys []string, rest func(), families ...subscription.Family) {
	var channels subscription.Channels
	for _, f := range families {
		if s.subscriber != nil {
			channels = append(channels, s.subscriber.ChannelsAmong(f, keys)...)
		}
	}
	if len(channels) == 0 {
		rest()
		return
	}
	s.afterEarlier(func() {
		s.subscriber.AfterMessages(channels, rest)
		s.continueSubscribing()
	})
}

// resume serves CLIENT RESUME SUBSCRIBE|SSUBSCRIBE channel number.
func (s *session) resume(args [][]byte) {
	family, isVerb := map[string]subscription.Family{"subscribe": subscription.Global, "ssubscribe": subscription.Sharded}[builtin.Lower(args[0])]
	switch number, _ := op.ParseInt(args[2]); {
	case !isVerb || number <= 0 || len(args[1]) > op.MaxKey || s.resumptions == nil:
		s.replyError("ERR send CLIENT CAPA numbers, and then CLIENT RESUME SUBSCRIBE|SSUBSCRIBE channel number")
	default:
		s.confirm("OK", s.resumptions.Add(family, string(args[1]), uint64(number)))
	}
}

func (c client) NumberMessages() {
	if c.s.resumptions == nil {
		c.s.resumptions = new(subscription.Resumptions)
	}
}

// ChannelsChanged has each subscriber of a key look whether that has become the name of a channel.
func (s *Server) ChannelsChanged() { go s.feeds.TellKeyWatchers() }

func (s *session) isChannel(name []byte) bool {
	prefixes := s.server.config.Channels
	return prefixes != nil && prefixes().Cover(name)
}

// subscriptions makes the session's set if need be. A session keeps none that is empty.
func (s *session) subscriptions() *subscription.Set {
	if s.subscriber == nil {
		s.subscriber = subscription.New(subscription.Config{
			Feeds: s.server.feeds, Poller: s.server.poller, Patience: s.server.config.subscriberPatience,
			WriteSize: writeSize, LargeValue: largeReply,
		}, subscriberConn{client{s}}, s.socket)
	}
	return s.subscriber
}

// endSubscriptions needs no worker.
func (s *session) endSubscriptions() {
	if s.subscriber != nil {
		s.subscriber.Close()
		s.subscriber = nil
	}
}

func (s *session) subscribing() bool    { return s.subscriber != nil && s.subscriber.Waits() }
func (s *session) endSubscribing() bool { return s.subscriber != nil && s.subscriber.EndWait() }

func (s *session) continueSubscribing() {
	switch verdict := s.subscriber.Continue(); {
	case verdict.Close:
		if s.hearsOfFailure() {
			s.replyError(verdict.Error)
		}
		s.dismiss(verdict)
	case verdict.Error != "":
		if s.replyError(verdict.Error); s.subscriber.Empty() {
			s.subscriber = nil
		}
	}
}

// sendMessages follows sendReplies.
func (s *session) sendMessages() {
	if s.subscriber == nil || s.calls.length > 0 && s.calls.first.isDue() {
		return // That reply may be a confirmation, which must come first.
	}
	out, verdict := s.subscriber.AppendMessages(s.scratch())
	if verdict.Error != "" && s.calls.length == 0 && s.hearsOfFailure() {
		out = s.finishReply(resp.AppendError(out, verdict.Error), len(out), &call{bare: true})
	}
	if verdict.Close {
		s.dismiss(verdict)
	}
	s.send(out, false)
	s.worker.output = out
}

// hearsOfFailure is false for a stock library. That would take the error for the reply to its next command, or for a broken protocol.
func (s *session) hearsOfFailure() bool { return s.origin == builtin.Own }

// dismiss ends a subscriber that cannot be kept current. The log has the reason for one a second.
func (s *session) dismiss(verdict subscription.Verdict) {
	second := int64(s.worker.now/time.Second) + 1
	if verdict.Error != "" && !s.hearsOfFailure() && s.server.dismissedAt.Swap(second) != second {
		s.server.config.Log.Warn("closing a subscriber", "client", s.addr, "reason", verdict.Error)
	}
	s.server.evicted.Add(1)
	s.leave()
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

// subscriberConn is a session as a subscription.Conn.
type subscriberConn struct{ client }

func (c subscriberConn) HearsOfListings() bool      { return c.s.profile.HearsOfListings }
func (c subscriberConn) HungUp() bool               { return c.s.inputEnded }
func (c subscriberConn) HasCommand() bool           { return c.s.hasCommand() }
func (c subscriberConn) Send(p []byte, shared bool) { c.s.send(p, shared) }
func (c subscriberConn) Full() bool                 { return c.s.full }
func (c subscriberConn) CountMessage()              { c.s.worker.counters.Messages++ }

func (c subscriberConn) IsChannel(name string) bool { return c.s.isChannel([]byte(name)) }

func (c subscriberConn) Resumptions() *subscription.Resumptions { return c.s.resumptions }

func (c subscriberConn) MayBeRestoring() bool { return c.s.origin != builtin.Own && !c.s.usesKeys }

func (c subscriberConn) Spend(keys int) bool {
	user, now := c.s.standing.User(), c.s.worker.now
	within := user.Spend(now)
	if within {
		user.Charge(now, keys-1)
	}
	return within
}

func (c subscriberConn) MayJoin() bool {
	c.s.worker.joins++
	return c.s.worker.joins <= subscription.JoinsInTurn
}
