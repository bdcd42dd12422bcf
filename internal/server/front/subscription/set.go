// Package subscription keeps one connection's subscriptions, and encodes their confirmations and messages.
// The messages of a key are its states, and those of a channel are what is published. Package feed supplies both.
package subscription

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/feed"
)

const (
	// maxCount bounds the channels of one connection.
	maxCount = feed.MaxKeys
	// BytesEach is about what a subscription takes besides its key.
	BytesEach = 256
	// JoinsInTurn bounds the subscriptions that one visit begins or ends. The rest wait behind other connections' commands.
	JoinsInTurn = 256
)

// A Family is the prefix of a set of commands and messages. Redis counts the sharded channels apart.
type Family string

// These are the families of SUBSCRIBE, SSUBSCRIBE and PSUBSCRIBE.
const (
	Global  Family = ""
	Sharded Family = "s"
	Pattern Family = "p"
)

// Conn is what a Set needs of its connection. No method may end the set.
type Conn interface {
	RESP3() bool
	// HearsOfListings reports whether the client wants signs of life while a prefix is read.
	HearsOfListings() bool
	// IsChannel reports whether a name is that of a channel, and no key.
	IsChannel(name string) bool
	// Resumptions is nil unless the client wants its messages numbered.
	Resumptions() *Resumptions
	// HungUp reports whether the client sends no more, and HasCommand whether a command waits behind the present one.
	HungUp() bool
	HasCommand() bool
	// MayBeRestoring reports whether the client is a stock one that has used this connection for nothing else.
	MayBeRestoring() bool
	// MayJoin reports whether this visit may begin another subscription, and counts it.
	MayJoin() bool
	// Spend counts a command with so many keys toward its user's rate, unless the user is over that.
	Spend(keys int) bool

	// Reply copies what was built in Scratch to the next place in the line of replies.
	Scratch() []byte
	Reply(encoded []byte)
	// Send writes messages, which have no place in that line. It keeps p only if that is shared.
	Send(p []byte, shared bool)
	// Full reports whether what is sent now would wait in the node.
	Full() bool
	CountMessage()
}

// Config is what all of a node's sets have in common.
type Config struct {
	Feeds  *feed.Hub
	Poller *poll.Poller
	// Patience is for how long a key may be unreadable before its subscribers' connections must close.
	Patience time.Duration
	// WriteSize is how much is gathered for one write. A value of LargeValue bytes is sent from where it lies.
	WriteSize, LargeValue int
}

// Set is one connection's subscriptions. Its socket's lock guards it.
type Set struct {
	config Config
	conn   Conn
	inbox  feed.Inbox
	// topics has those that are confirmed.
	topics map[Family]map[string]*topic
	// bytes counts those that are opening too.
	bytes   int
	opening *opening
	closing *closing
	// openedAt is when the last opening ended. Libraries restore all at once, so one that begins long after that is new, as are all later ones.
	openedAt    time.Time
	established bool
}

// topic is one subscription.
type topic struct {
	watcher feed.Watcher
	family  Family
	// key is a pattern, in that family.
	key                         string
	isChannel, confirmed, ended bool
	// If told is set, the others describe the last state that the client was sent.
	told, sentPresent bool
	sentStamp         uint64
}

// A Verdict is what a set leaves its connection to do. The zero value asks for nothing.
type Verdict struct {
	// Error says why, unless it is empty.
	Error string
	// Close says that the client can no longer be kept current, so the connection must end.
	Close bool
}

// New returns an empty set.
func New(config Config, conn Conn, socket *poll.Socket) *Set {
	return &Set{
		config: config, conn: conn, inbox: feed.Inbox{Socket: socket},
		topics: map[Family]map[string]*topic{Global: {}, Sharded: {}, Pattern: {}},
	}
}

// Empty reports whether the set has no subscription, and is opening none.
func (s *Set) Empty() bool {
	empty := s.count() == 0 && s.opening == nil
	s.assert(!empty || s.bytes == 0, "an empty set holds no memory")
	return empty
}

// Waits reports whether later commands must wait. Each visit must then call Continue, and after AppendMessages, EndWait.
func (s *Set) Waits() bool { return s.opening != nil || s.closing != nil }

// Continue goes on with the command that they wait for. A verdict that does not close the connection is its refusal.
func (s *Set) Continue() Verdict {
	if s.closing != nil {
		return s.learnNewest(s.closing)
	}
	return s.continueOpening(s.opening)
}

// EndWait reports whether later commands have just been let go on.
func (s *Set) EndWait() bool {
	if s.closing != nil {
		return s.endClosing(s.closing)
	}
	return s.endOpening()
}

// Bytes returns about how much memory the subscriptions take.
func (s *Set) Bytes() int { return s.bytes }

func (s *Set) count() int {
	return len(s.topics[Global]) + len(s.topics[Sharded]) + len(s.topics[Pattern])
}

// Unsubscribe ends those keys of a family, or all if none is given, and replies.
func (s *Set) Unsubscribe(f Family, keys []string) {
	s.assert(!s.Waits(), "one command waits at a time")
	if len(keys) == 0 {
		keys = slices.Sorted(maps.Keys(s.topics[f]))
	}
	out := s.conn.Scratch()
	for _, key := range keys {
		s.remove(f, key)
		out = s.appendConfirmation(out, f, "unsubscribe", &key)
	}
	if len(keys) == 0 {
		out = s.appendConfirmation(out, f, "unsubscribe", nil)
	}
	s.conn.Reply(out)
}

func (s *Set) remove(f Family, key string) {
	if c := s.topics[f][key]; c != nil {
		s.end(c)
		delete(s.topics[f], key)
		s.bytes -= BytesEach + len(key)
	}
}

// Close ends every subscription without a word, and is the set's last call. It does not use the Conn.
func (s *Set) Close() {
	var all []*topic
	if s.opening != nil && !s.opening.confirmed {
		all = s.opening.joined
	}
	if s.closing != nil {
		all = s.closing.probes
	}
	for _, topics := range s.topics {
		all = slices.AppendSeq(all, maps.Values(topics))
	}
	s.end(all...)
}

// end leaves the work to the hub if it is more than a visit may do.
func (s *Set) end(topics ...*topic) {
	var later []*feed.Watcher
	for i, c := range topics {
		s.assert(!c.ended, "a subscription ends once")
		if c.ended = true; i < JoinsInTurn {
			s.config.Feeds.Leave(&c.watcher)
		} else {
			later = append(later, &c.watcher)
		}
	}
	s.config.Feeds.LeaveSoon(later)
}

// appendConfirmation ends with the number of channels that are left. A nil key stands for none.
func (s *Set) appendConfirmation(b []byte, f Family, verb string, key *string) []byte {
	resp3 := s.conn.RESP3()
	b = resp.AppendBulk(resp.AppendPush(b, 3, resp3), string(f)+verb)
	if key == nil {
		b = resp.AppendNull(b, resp3)
	} else {
		b = resp.AppendBulk(b, *key)
	}
	left := len(s.topics[Sharded])
	if f != Sharded {
		left = s.count() - left
	}
	return resp.AppendInt(b, int64(left))
}

// visitAgain has the connection served once others have had their turn.
func (s *Set) visitAgain() { s.config.Poller.Nudge(s.inbox.Socket) }

// assert stops the process if an invariant is broken. To go on could leave a client stale in silence.
func (s *Set) assert(holds bool, invariant string) {
	if !holds {
		panic(fmt.Sprintf("subscription: a set breaks the invariant that %s: %d channels, %d bytes, opening %t",
			invariant, s.count(), s.bytes, s.opening != nil))
	}
}
