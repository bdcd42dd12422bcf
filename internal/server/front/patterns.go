package front

import (
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/glob"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/feed"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// This file holds what PSUBSCRIBE does differently. It is confirmed only when its prefixes have been read, so that a
// limit is its reply. Later commands then wait until the keys have been sent, so that a PING marks their end.

const errOnlyPrefixes = `ERR a pattern must be a prefix and then one star, as in zone:*; put \ before any *, ? or [ in the prefix`

const errCannotFollow = "ERR this client must be upgraded to follow a prefix"

var errTooManyPrefixes = fmt.Sprintf("TRYAGAIN this node follows as many prefixes as it can: "+
	"%d without a hash tag and %d in all, if its memory for watches allows", feed.MaxWide, feed.MaxPrefixes)

// patternRefusal returns why a pattern cannot be followed, if it cannot.
func (s *session) patternRefusal(text []byte) string {
	switch start, rest := glob.CutLiteral(text); {
	case isNotification(start) || slices.Contains([]string{"__key", "__keyspace", "__keyevent"}, string(start)):
		return builtin.ErrNoNotifications
	case s.origin == builtin.Own && !s.profile.Keywise: // The packages of release 5 would take each message for a reply.
		return errCannotFollow
	case string(rest) != "*":
		return errOnlyPrefixes
	case len(start) > op.MaxKey:
		return errLongChannel
	case !s.user.MayFollow(start):
		return errNoChannelRight
	}
	return ""
}

// A client that has asked for it gets listingSign after each second in which its prefixes are read, up to mostSigns times.
const listingSign, mostSigns = ">1\r\n$7\r\nlisting\r\n", 60

// signalListing keeps such a client from taking the node for frozen.
func (s *session) signalListing(o *opening) {
	if !s.resp3 || !s.profile.HearsOfListings || o.signs > 0 && !o.signDue {
		return
	}
	if o.signDue {
		s.reply([]byte(listingSign))
	}
	if o.signs, o.signDue = o.signs+1, false; o.signs <= mostSigns {
		time.AfterFunc(time.Second, func() { s.socket.Do(func() { o.signDue = true }) })
	}
}

// mayHearOfFailure is false if a stock library would take the error for the reply to its next command, and give that up.
func (s *session) mayHearOfFailure() bool { return s.origin == builtin.Own || !s.hasCommand() }

func failureText(f *feed.Failure) string {
	switch reply, _, _ := op.NextToken(f.Reply); {
	case reply.Kind == op.Error:
		return string(reply.Text)
	case f.Status == engine.Overloaded:
		return "TRYAGAIN an owner of keys with this prefix is overloaded, or tracks as many prefixes as it can"
	}
	return "CLUSTERDOWN some slot that can have keys with this prefix cannot be read; regrid status tells why"
}

// appendPatternMessages stops after a socket's write of them or when that is full, and then gives the connection's other subscriptions a turn.
func (s *session) appendPatternMessages(out []byte, c *subscription) []byte {
	for size := 0; size < writeSize && !s.full; {
		e, ok := c.watcher.Next()
		if !ok {
			if c.watcher.Failure() == nil {
				return out
			}
			break
		}
		out = s.appendMessage(out, c, e.Key, &e.State)
		size += len(c.key) + len(e.Key) + len(e.Value) + messageBytes
	}
	s.subscriber.inbox.PutBack(&c.watcher)
	return out
}
