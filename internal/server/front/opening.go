package front

import (
	"fmt"
	"slices"

	"github.com/regrid/regrid/internal/glob"
	"github.com/regrid/regrid/internal/server/feed"
)

// This file takes a command that subscribes from its start to its confirmation. Later commands wait meanwhile.

// joinsInTurn bounds the subscriptions that one visit begins. The rest wait behind other connections' commands.
const joinsInTurn = 256

const errHungUp = "ERR the client hung up before its subscription began"

// opening is such a command.
type opening struct {
	family family
	keys   []string
	// joined has a subscription for each of the first keys. So many of those are new to the connection, and so many ready.
	joined       []*subscription
	added, ready int
	confirmed    bool
	// signs counts the timers of signalListing, and signDue says that the last has ended.
	signs   int
	signDue bool
}

func (o *opening) bytes() (sum int) {
	for _, key := range o.keys {
		sum += subscriptionBytes + len(key)
	}
	return sum
}

func (s *session) opens() bool { return s.subscriber != nil && s.subscriber.opening != nil }

// subscribe takes all of the keys or none. A key that is already subscribed is
// subscribed anew, so that every confirmation is followed by the present state.
func (s *session) subscribe(f family, keys []string) {
	if s.subscriber == nil {
		s.socket.FillEarly() // A state that the kernel has taken can no longer be skipped.
		s.subscriber = &subscriber{inbox: feed.Inbox{Socket: s.socket}, channels: map[family]map[string]*subscription{global: {}, sharded: {}, pattern: {}}}
	}
	s.subscriber.opening = &opening{family: f, keys: keys}
	s.subscriber.bytes += s.subscriber.opening.bytes()
	s.continueOpening()
}

// continueOpening answers the command once it can.
func (s *session) continueOpening() {
	o := s.subscriber.opening
	if o.confirmed {
		return
	}
	switch refusal := s.joinSome(o); {
	case refusal != "":
		s.refuseOpening(refusal)
	case len(o.joined) < len(o.keys):
		s.server.poller.Nudge(s.socket)
	case s.wouldHearNothing(o):
		s.refuseOpening(errHungUp) // An ioredis Cluster would credit a late confirmation to its next connection, and forget its subscriptions.
	case o.family == pattern:
		s.awaitPrefixes(o)
	default:
		s.confirm(o)
		s.subscriber.opening = nil
	}
}

// wouldHearNothing reports whether the client has hung up. It can still get a prefix's listing, if a later command waits for that.
func (s *session) wouldHearNothing(o *opening) bool {
	return s.inputEnded && (o.family != pattern || !s.hasCommand())
}

func (s *session) joinSome(o *opening) (refusal string) {
	sub, feeds := s.subscriber, s.server.feeds
	for ; len(o.joined) < len(o.keys) && s.worker.joins < joinsInTurn; s.worker.joins++ {
		key := o.keys[len(o.joined)]
		if sub.channels[o.family][key] == nil {
			o.added++
		}
		if sub.count+o.added > maxSubscriptions {
			return fmt.Sprintf("ERR a connection can subscribe to at most %d keys", maxSubscriptions)
		}
		c := &subscription{family: o.family, key: key}
		c.watcher.Inbox, c.watcher.Patience, c.watcher.Context = &sub.inbox, s.server.config.subscriberPatience, c
		if c.watcher.User = s.sharer(); o.family == pattern {
			if start, _ := glob.CutLiteral([]byte(key)); !feeds.JoinPrefix(start, &c.watcher) {
				return errTooManyPrefixes
			}
		} else if !feeds.Join([]byte(key), &c.watcher) {
			return errTooManyWatched
		}
		o.joined = append(o.joined, c)
	}
	return ""
}

// awaitPrefixes looks only at the first that is not ready, since each will be, or will fail.
func (s *session) awaitPrefixes(o *opening) {
	for ; o.ready < len(o.joined); o.ready++ {
		if w := &o.joined[o.ready].watcher; w.Failure() != nil {
			break
		} else if !w.Ready() {
			s.signalListing(o)
			return
		}
	}
	switch failure := o.failure(); {
	case failure == nil:
		s.confirm(o)
	case failure.Limit:
		s.refuseOpening(failureText(failure))
	default: // Libraries subscribe again only after a close, and some only to what was confirmed.
		s.confirm(o)
		if s.server.evicted.Add(1); s.mayHearOfFailure() {
			s.replyError(failureText(failure))
		}
		s.leave()
	}
}

func (o *opening) failure() *feed.Failure {
	for _, c := range o.joined {
		if failure := c.watcher.Failure(); failure != nil {
			return failure
		}
	}
	return nil
}

func (s *session) refuseOpening(refusal string) {
	sub := s.subscriber
	s.end(sub.opening.joined...)
	if sub.opening, sub.bytes = nil, sub.bytes-sub.opening.bytes(); sub.count == 0 {
		s.subscriber = nil
	}
	s.replyError(refusal)
}

func (s *session) confirm(o *opening) {
	sub, out := s.subscriber, s.scratch()
	for _, c := range o.joined {
		if earlier := sub.channels[o.family][c.key]; earlier != nil && c.watcher.Ready() {
			c.watcher.Inherit(&earlier.watcher)
		}
		s.removeSubscription(o.family, c.key)
		sub.channels[o.family][c.key], c.confirmed = c, true
		sub.count++
		out = s.appendConfirmation(out, o.family, "subscribe", &c.key)
		if w := &c.watcher; w.Ready() || w.State() != nil || w.Failure() != nil { // News has been passed over until now.
			sub.inbox.PutBack(w)
		}
	}
	o.confirmed = true
	s.reply(out)
}

// endOpening reports whether the commands behind a PSUBSCRIBE have just been let go on.
func (s *session) endOpening() bool {
	unlisted := func(c *subscription) bool { return !c.ended && !c.watcher.Listed() }
	if !s.opens() || !s.subscriber.opening.confirmed || slices.ContainsFunc(s.subscriber.opening.joined, unlisted) {
		return false
	}
	s.subscriber.opening = nil
	return true
}
