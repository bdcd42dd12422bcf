package session

import (
	"strconv"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

// Unreadable is the payload of a message which says that its key's state is not known: no node has served it for
// the timeout, or its subscription has been refused. For a prefix, one such message has the pattern as its channel.
const Unreadable = "?"

// messageBytes is about the most that a subscriber behind a socket is given at once. The rest may yet be overtaken by newer states.
const messageBytes = 16 << 10

// appendMessages appends what a subscriber has yet to get.
func (s *Session) appendMessages(dst []byte) []byte {
	for start := len(dst); (len(dst) == start || s.library == nil && len(dst) < start+messageBytes) && s.HasMessage(); {
		dst = append(dst, s.subscriptions.out.Pop()...)
	}
	return dst
}

// HasMessage reports whether a subscriber would get something at once. Only the caller of Next may ask.
func (s *Session) HasMessage() bool {
	for s.subscriptions.out.Len() == 0 {
		if s.isLeaving() || !s.takeEvent() && s.subscriptions.out.Len() == 0 {
			return false
		}
	}
	return true
}

// takeEvent reports false if there is none. It may then have answered a ping.
func (s *Session) takeEvent() bool {
	b := &s.subscriptions
	// Every state that a pong vouches for must go before it, so this is asked before they are taken.
	current := b.ping != nil && (b.feed == nil || b.feed.Current())
	var event relay.Event
	var found bool
	if b.feed != nil {
		event, found = b.feed.Next()
	}
	switch {
	case found && event.Kind == relay.Lost:
		s.quit(errClosing)
	case found && event.Kind == relay.Flushed:
		b.flushing--
	case found && b.opening != nil:
		s.open(event)
	case found:
		s.pass(event)
	case b.ping != nil:
		s.pong(current)
	}
	return found
}

// open takes an event while a command awaits confirmations. An outage ends no subscription, so that one is confirmed too.
func (s *Session) open(event relay.Event) {
	o := s.subscriptions.opening
	confirmed, named := o.confirmed[event.Topic]
	switch {
	case !named:
		s.pass(event)
		return
	case event.Kind == relay.Refused:
		s.hub.retire(s.login)
		s.refuse(event)
		return
	case (event.Kind == relay.Changed || event.Kind == relay.Published) && !confirmed: // which is of an earlier subscription
		s.pass(event)
		return
	case event.Kind == relay.Published:
		o.published, o.publishedBytes = append(o.published, event), o.publishedBytes+len(event.Data)
		if o.publishedBytes > relay.MaxUnread {
			s.quit(errClosing)
		}
		return
	case event.Kind == relay.Unreadable:
		s.sound(event.Error)
		event.Key = event.Topic.Name
	}
	if event.Kind != relay.Confirmed {
		o.early[[3]string{event.Topic.Family, event.Topic.Name, event.Key}] = event
	}
	if !confirmed {
		o.confirmed[event.Topic] = true
		o.awaited--
	}
	if o.awaited == 0 {
		s.confirm()
	}
}

// pass gives the client an event of a subscription that it has.
func (s *Session) pass(event relay.Event) {
	b := &s.subscriptions
	if !b.held[event.Topic] {
		return
	}
	switch event.Kind {
	case relay.Confirmed, relay.Lost, relay.Flushed:
	case relay.Published:
		b.out.Push(s.message(event.Topic, event.Key, event.Data))
	case relay.Changed:
		payload := strconv.AppendUint(nil, event.Stamp, 10)
		if event.Data != nil {
			payload = append(append(payload, ' '), event.Data...)
		}
		b.out.Push(s.message(event.Topic, event.Key, payload))
		b.alarm = ""
	case relay.Unreadable:
		s.hub.retire(s.login)
		s.warn(event.Topic, event.Error)
	case relay.Refused:
		s.hub.retire(s.login)
		s.warn(event.Topic, event.Error)
		s.note(event.Topic, false)
		s.dropIdleFeed()
	}
}

func (s *Session) warn(topic relay.Topic, text string) {
	s.sound(text)
	s.subscriptions.out.Push(s.message(topic, topic.Name, []byte(Unreadable)))
}

// sound gives a library an error once, however many keys it is about. A client behind a socket could take it for the reply to its next command.
func (s *Session) sound(text string) {
	if b := &s.subscriptions; s.library != nil && text != b.alarm {
		b.alarm = text
		b.out.Push(resp.AppendError(nil, text))
	}
}

func (s *Session) message(topic relay.Topic, key string, payload []byte) []byte {
	message := make([]byte, 0, len(topic.Name)+len(key)+len(payload)+64)
	if topic.Family == "p" {
		message = resp.AppendBulk(resp.AppendBulk(resp.AppendPush(message, 4, s.credentials.resp3), "pmessage"), topic.Name)
	} else {
		message = resp.AppendBulk(resp.AppendPush(message, 3, s.credentials.resp3), topic.Family+"message")
	}
	return resp.AppendBulk(resp.AppendBulk(message, key), payload)
}
