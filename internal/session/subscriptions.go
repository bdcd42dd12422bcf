package session

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

// This file answers the commands of a subscriber. messages.go passes on what the nodes then say.

// subscriptions is a session's. The zero value has none.
type subscriptions struct {
	// feed is nil while there are none.
	feed relay.Feed
	// held has the topics that the client has been told it has, and shards counts those of SSUBSCRIBE.
	held   map[relay.Topic]bool
	shards int
	// opening is a command that awaits the nodes' confirmations. ping is one that awaits every state, until pongBy.
	opening *opening
	ping    []string
	pongBy  time.Time
	// flushing counts the channels whose messages the next command awaits, since it ends them. flushed is set once it has begun to.
	flushing int
	flushed  bool
	// out has whole replies and messages.
	out outbox
	// alarm is the last error that a library has been given, until a message follows.
	alarm string
}

// outbox is a queue that knows its bytes.
type outbox struct {
	fifo.Queue[[]byte]
	size int
}

func (o *outbox) Push(reply []byte) {
	o.size += len(reply)
	o.Queue.Push(reply)
}

func (o *outbox) Pop() []byte {
	reply := o.Queue.Pop()
	o.size -= len(reply)
	return reply
}

// isFull bounds what Advance makes ready.
func (o *outbox) isFull() bool { return o.Len() >= maxUnfetched || o.size >= relay.MaxUnread }

// opening is a command that subscribes.
type opening struct {
	topics []relay.Topic
	// confirmed has each of them, and awaited counts those that are not.
	confirmed map[relay.Topic]bool
	awaited   int
	// early has the newest event of each key that has come meanwhile.
	early map[[3]string]relay.Event
	// published has all the messages of its channels that have.
	published      []relay.Event
	publishedBytes int
	// abandoned is set if it has had an error, since the connection is closing.
	abandoned bool
}

func (b *subscriptions) active() bool { return b.feed != nil }
func (b *subscriptions) waiting() bool {
	return b.opening != nil && !b.opening.abandoned || b.ping != nil || b.flushing > 0
}

// abandon answers the command that is waiting.
func (b *subscriptions) abandon(text string) {
	if b.flushing > 0 { // That one has not been taken yet.
		b.flushing = 0
		return
	}
	if b.ping = nil; b.opening != nil {
		b.opening.abandoned = true
	}
	b.pongBy = time.Time{}
	b.out.Push(resp.AppendError(nil, text))
}

// goFirst reports whether the next command must wait, since a reply to an earlier one is owed.
func (b *subscriptions) goFirst() bool { return b.waiting() || b.out.Len() > 0 }

// onlyListens reports whether the client could not tell a command's reply from a message.
func (b *subscriptions) onlyListens(name string, resp3 bool) bool {
	return b.active() && !resp3 && !strings.HasSuffix(name, "subscribe") && name != "ping" && name != "quit" && name != "reset"
}

// Subscribed reports whether the session has subscriptions. Only the caller of Next may ask, as with the next three.
func (s *Session) Subscribed() bool { return s.subscriptions.active() }

// Holds reports whether it has that one.
func (s *Session) Holds(topic relay.Topic) bool { return s.subscriptions.held[topic] }

// IsChannel reports whether it does, and gets messages from it in place of states.
func (s *Session) IsChannel(topic relay.Topic) bool {
	return s.Holds(topic) && s.subscriptions.feed.IsChannel(topic)
}

// Followed returns, for each pattern, the versions of the keys that the client has been told of.
func (s *Session) Followed() map[string]map[string]uint64 {
	b, followed := &s.subscriptions, map[string]map[string]uint64{}
	topics := slices.Collect(maps.Keys(b.held))
	if b.opening != nil {
		topics = append(topics, b.opening.topics...)
	}
	for _, topic := range topics {
		if topic.Family == "p" {
			followed[topic.Name] = b.feed.Versions(topic.Name)
		}
	}
	return followed
}

func (s *Session) subscribe(dst []byte, words []string, _ time.Time) []byte {
	b, name := &s.subscriptions, lower(words[0])
	if len(words) == 1 {
		return resp.AppendError(dst, wrongArity(name))
	}
	if err := s.join(); err != nil {
		return resp.AppendError(dst, err.Error())
	}
	if b.feed == nil {
		b.feed, b.held = s.login.relay.NewFeed(s.wake), map[relay.Topic]bool{}
	}
	o := &opening{confirmed: map[relay.Topic]bool{}, early: map[[3]string]relay.Event{}}
	for _, word := range words[1:] {
		topic := relay.Topic{Family: strings.TrimSuffix(name, "subscribe"), Name: strings.Clone(word)}
		o.topics = append(o.topics, topic)
		if _, named := o.confirmed[topic]; !named {
			o.confirmed[topic] = false
			b.feed.Add(topic, s.inherit(topic))
		}
	}
	b.opening, o.awaited = o, len(o.confirmed)
	return dst
}

func (s *Session) inherit(topic relay.Topic) map[string]uint64 {
	if s.library == nil || s.library.Inherit == nil || topic.Family != "p" || s.subscriptions.held[topic] {
		return nil
	}
	versions, whole := s.library.Inherit(topic.Name)
	if !whole {
		s.warn(topic, "ERR deletions may have been missed: drop the keys of this prefix, which is listed anew")
	}
	return versions
}

// confirm ends the opening, whose subscriptions the client then has.
func (s *Session) confirm() {
	b := &s.subscriptions
	o := b.opening
	for _, topic := range o.topics {
		s.note(topic, true)
		b.out.Push(s.confirmation(topic.Family+"subscribe", &topic.Name, topic.Family))
	}
	b.opening = nil
	s.passEarly(o)
}

func (s *Session) passEarly(o *opening) {
	for _, event := range slices.AppendSeq(o.published, maps.Values(o.early)) {
		s.pass(event)
	}
}

// refuse ends the opening with an error. As at a node, the client then has none of its new subscriptions.
func (s *Session) refuse(refused relay.Event) {
	b := &s.subscriptions
	o := b.opening
	b.opening, b.alarm = nil, refused.Error
	b.out.Push(resp.AppendError(nil, refused.Error))
	for topic := range o.confirmed {
		if b.held[topic] && topic != refused.Topic {
			continue
		}
		if s.library != nil || b.held[topic] {
			s.warn(topic, refused.Error)
		}
		b.feed.Remove(topic)
		s.note(topic, false)
	}
	s.passEarly(o)
	s.dropIdleFeed()
}

// maxUnfetched bounds the replies and messages that Advance makes ready.
const maxUnfetched = 1 << 16

// Advance starts a subscriber's commands, for a library that may not read for long. Next gives their replies.
// It never waits, and reports whether one is left that a later call could start. It must not run beside Next.
func (s *Session) Advance() (again bool) {
	for b := &s.subscriptions; len(s.batch.commands) == 0 && !s.isLeaving() && !s.transaction.open && !b.out.isFull(); {
		head, _ := s.inbox.peek()
		if head.words == nil || head.refusal != "" {
			break
		}
		switch name := lower(head.words[0]); {
		case !isSubscribers(name) && (name != "ping" || !b.active()):
			return false
		case !b.waiting():
			if refusal := s.answer(nil, head); len(refusal) > 0 {
				b.out.Push(refusal)
			}
		case !s.takeEvent() && b.waiting():
			return true
		}
	}
	return false
}

// HasUnfetched reports whether Advance has made something ready that Next has yet to give. Followed counts that as told.
func (s *Session) HasUnfetched() bool { return s.subscriptions.out.Len() > 0 }

func isSubscribers(name string) bool {
	return resp.Is(name, "subscribe", "ssubscribe", "psubscribe", "unsubscribe", "sunsubscribe", "punsubscribe")
}

// mustFlush reports whether a command has to wait for the messages that were published before it, and has them fetched.
func (s *Session) mustFlush(name string, words []string) bool {
	b := &s.subscriptions
	family, unsubscribes := strings.CutSuffix(name, "unsubscribe")
	if b.flushed || !b.active() || !unsubscribes && name != "reset" {
		b.flushed = false
		return false
	}
	ended := b.held
	if len(words) > 1 {
		ended = map[relay.Topic]bool{}
		for _, word := range words[1:] {
			ended[relay.Topic{Family: family, Name: word}] = true
		}
	}
	for topic := range ended {
		if (topic.Family == family || name == "reset") && s.IsChannel(topic) {
			b.feed.Flush(topic)
			b.flushing++
		}
	}
	b.flushed = b.flushing > 0
	return b.flushed
}

func (s *Session) unsubscribe(dst []byte, words []string, _ time.Time) []byte {
	b, name := &s.subscriptions, lower(words[0])
	family, names := strings.TrimSuffix(name, "unsubscribe"), words[1:]
	if len(names) == 0 {
		for topic := range b.held {
			if topic.Family == family {
				names = append(names, topic.Name)
			}
		}
		slices.Sort(names)
	}
	for _, word := range names {
		if topic := (relay.Topic{Family: family, Name: word}); b.held[topic] {
			b.feed.Remove(topic)
			s.note(topic, false)
		}
		b.out.Push(s.confirmation(name, &word, family))
	}
	if len(names) == 0 {
		b.out.Push(s.confirmation(name, nil, family))
	}
	s.dropIdleFeed()
	return dst
}

// note keeps the counts.
func (s *Session) note(topic relay.Topic, held bool) {
	b, change := &s.subscriptions, 1
	if b.held[topic] == held {
		return
	}
	if b.held[topic] = true; !held {
		delete(b.held, topic)
		change = -1
	}
	if s.hub.Stats.Subscriptions.Add(int64(change)); topic.Family == "s" {
		b.shards += change
	}
}

// confirmation takes a nil name for none.
func (s *Session) confirmation(command string, name *string, family string) []byte {
	b, resp3 := &s.subscriptions, s.credentials.resp3
	reply := resp.AppendBulk(resp.AppendPush(nil, 3, resp3), command)
	if name == nil {
		reply = resp.AppendNull(reply, resp3)
	} else {
		reply = resp.AppendBulk(reply, *name)
	}
	if family == "s" {
		return resp.AppendInt(reply, int64(b.shards))
	}
	return resp.AppendInt(reply, int64(len(b.held)-b.shards))
}

// ping marks the end of every listing, so it is answered only once each subscription has had its states.
func (s *Session) ping(dst []byte, words []string, _ time.Time) []byte {
	if len(words) > 2 {
		return resp.AppendError(dst, wrongArity("ping"))
	}
	s.subscriptions.ping, s.subscriptions.pongBy = words, time.Now().Add(s.hub.config.Client.RetryFor)
	return dst
}

// pong answers the ping, if that is due.
func (s *Session) pong(current bool) {
	b := &s.subscriptions
	switch {
	case !current && time.Now().Before(b.pongBy):
		return
	case !current:
		b.out.Push(resp.AppendError(nil, "ERR CLUSTERDOWN no node serves all of the subscriptions"))
	case !s.credentials.resp3:
		b.out.Push(resp.AppendCommand(nil, "pong", cmp.Or(b.ping[1:]...)))
	case len(b.ping) > 1:
		b.out.Push(resp.AppendBulk(nil, b.ping[1]))
	default:
		b.out.Push(resp.AppendSimple(nil, "PONG"))
	}
	b.ping, b.pongBy = nil, time.Time{}
}

func (s *Session) dropIdleFeed() {
	if b := &s.subscriptions; b.feed != nil && len(b.held) == 0 && b.opening == nil {
		b.feed.Close()
		b.feed = nil
	}
}

func (s *Session) endSubscriptions() {
	if b := &s.subscriptions; b.feed != nil {
		b.feed.Close()
		s.hub.Stats.Subscriptions.Add(-int64(len(b.held)))
	}
	s.subscriptions = subscriptions{}
}
