package relay

// MaxUnread bounds the bytes of the messages that wait for one subscriber, of all its channels.
const MaxUnread = 32 << 20

// MaxPatterns bounds those of a Feed, each of which takes a connection.
const MaxPatterns = 256

// Topic is what a subscriber names.
type Topic struct {
	// Family is the letter before its SUBSCRIBE: none, "s" or "p". Only with "p" is Name a pattern, and else a key or a channel.
	Family, Name string
}

// EventKind says what an Event tells.
type EventKind uint8

// The kinds of Event.
const (
	// Confirmed comes once a node has taken the subscription, and for a pattern has listed its keys.
	Confirmed EventKind = iota
	// Changed gives a state of a key: its present one first, and then newer ones.
	Changed
	// Unreadable says that no node has served the topic for RetryFor. Once one does, every state comes anew.
	Unreadable
	// Refused ends the subscription.
	Refused
	// Published gives the Data of a message of a channel, which has no states.
	Published
	// Lost says that a channel's messages cannot all be given, so the reader's connection must close.
	Lost
	// Flushed follows the last message that a Flush is about.
	Flushed
)

// Event is news of one Topic.
type Event struct {
	Kind  EventKind
	Topic Topic
	// A change has a Key, a Stamp that orders it, and Data unless the key is absent. The Data is shared.
	Key   string
	Stamp uint64
	Data  []byte
	// Error is an error reply's text.
	Error string
}

// Feed is the subscriptions of one connection of a Redis client. They go on through any failover, and a slow
// reader skips to the newest states. It is not safe for concurrent use.
type Feed interface {
	// Add subscribes, or does so anew. For a pattern, has may give the versions of keys that the reader has from an earlier subscription.
	Add(topic Topic, has map[string]uint64)
	// Remove ends a subscription, if there is one. Next may still give events of it that were waiting.
	Remove(topic Topic)
	// Flush is for a channel. It gives Flushed behind all messages that have been published by now, or else Lost.
	Flush(topic Topic)
	// Next reports false if there is no event now.
	Next() (Event, bool)
	// Versions returns those of the keys of a pattern that its reader takes to exist, or will once Next has no more.
	Versions(pattern string) map[string]uint64
	// Current reports whether every topic has had its states from a node that has not failed since.
	Current() bool
	// IsChannel reports whether a node has confirmed the topic as one.
	IsChannel(topic Topic) bool
	// Close ends all subscriptions.
	Close()
}
