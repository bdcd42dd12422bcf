package subscription

import (
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/glob"
	"github.com/regrid/regrid/internal/server/feed"
)

// This file takes a command that subscribes from its start to its confirmation. Later commands wait meanwhile.
//
// A PSUBSCRIBE is confirmed only when its prefixes have been read, so that a limit is its reply.
// Later commands then wait until the keys have been sent, so that a PING marks their end.
//
// A stock library does not ask again for a subscription that it restores and the node refuses. So where that may be so,
// a limit ends the command as an outage does: with a wait, the confirmation, the error and a close.

// These are replies to such a command.
const (
	ErrHungUp         = "ERR the client hung up before its subscription began"
	ErrTooManyWatched = "TRYAGAIN this node watches as many keys as it can"
)

var (
	errTooMany         = fmt.Sprintf("ERR a connection can subscribe to at most %d keys", maxCount)
	errTooManyPrefixes = fmt.Sprintf("TRYAGAIN this node follows as many prefixes as it can: "+
		"%d without a hash tag and %d in all, if its memory for watches allows", feed.MaxWide, feed.MaxPrefixes)
)

// A client that has asked for it gets listingSign after each second in which its prefixes are read, up to mostSigns times.
const listingSign, mostSigns = ">1\r\n$7\r\nlisting\r\n", 60

// opening is such a command.
type opening struct {
	family Family
	keys   []string
	user   string
	// joined has a channel for each of the first keys. So many of those are new to the connection, and so many ready.
	joined       []*channel
	added, ready int
	confirmed    bool
	// signs counts the timers of signalListing, and signDue says that the last has ended.
	signs   int
	signDue bool
	// limit is the one that a restored subscription has met, and closeDue says that its wait is over.
	limit    string
	closeDue bool
}

func (o *opening) bytes() (sum int) {
	for _, key := range o.keys {
		sum += BytesEach + len(key)
	}
	return sum
}

func (o *opening) failure() *feed.Failure {
	for _, c := range o.joined {
		if failure := c.watcher.Failure(); failure != nil {
			return failure
		}
	}
	return nil
}

// Open begins a command that takes all of the keys or none, for a user as package share names them. A key that
// is already subscribed is subscribed anew, so that every confirmation is followed by the present state.
func (s *Set) Open(f Family, keys []string, user string) {
	s.assert(s.opening == nil, "later commands wait for an opening")
	s.assert(len(keys) > 0, "a command subscribes to something")
	if s.Empty() {
		s.inbox.Socket.FillEarly() // A state that the kernel has taken can no longer be skipped.
	}
	s.established = s.established || !s.Empty() && time.Since(s.openedAt) >= s.config.Patience
	s.opening = &opening{family: f, keys: keys, user: user}
	s.bytes += s.opening.bytes()
}

// Opens reports whether later commands must wait. ContinueOpening is then due at each visit.
func (s *Set) Opens() bool { return s.opening != nil }

// ContinueOpening confirms the command once it can. A verdict that does not close the connection is its refusal.
func (s *Set) ContinueOpening() Verdict {
	o := s.opening
	if o.confirmed {
		return Verdict{}
	}
	if o.limit != "" {
		return s.awaitClose(o)
	}
	switch limit := s.joinSome(o); {
	case limit != "":
		return s.meetLimit(o, limit)
	case len(o.joined) < len(o.keys):
		s.visitAgain()
	case s.wouldHearNothing(o): // An ioredis Cluster would credit a late confirmation to its next connection, and forget its subscriptions.
		return s.refuse(o, ErrHungUp)
	case o.family == Pattern:
		return s.awaitPrefixes(o)
	default:
		s.confirm(o)
		s.finishOpening()
	}
	return Verdict{}
}

// EndOpening reports whether the commands behind a PSUBSCRIBE have just been let go on.
func (s *Set) EndOpening() bool {
	unlisted := func(c *channel) bool { return !c.ended && !c.watcher.Listed() }
	if s.opening == nil || !s.opening.confirmed || slices.ContainsFunc(s.opening.joined, unlisted) {
		return false
	}
	s.finishOpening()
	return true
}

func (s *Set) finishOpening() { s.opening, s.openedAt = nil, time.Now() }

// wouldHearNothing reports whether the client has hung up. It can still get a prefix's listing, if a later command waits for that.
func (s *Set) wouldHearNothing(o *opening) bool {
	return s.conn.HungUp() && (o.family != Pattern || !s.conn.HasCommand())
}

func (s *Set) joinSome(o *opening) (limit string) {
	for len(o.joined) < len(o.keys) && s.conn.MayJoin() {
		key := o.keys[len(o.joined)]
		if s.channels[o.family][key] == nil {
			o.added++
		}
		if s.count()+o.added > maxCount {
			return errTooMany
		}
		c := &channel{family: o.family, key: key}
		c.watcher = feed.Watcher{Inbox: &s.inbox, User: o.user, Patience: s.config.Patience, Context: c}
		if o.family == Pattern {
			if start, _ := glob.CutLiteral([]byte(key)); !s.config.Feeds.JoinPrefix(start, &c.watcher) {
				return errTooManyPrefixes
			}
		} else if !s.config.Feeds.Join([]byte(key), &c.watcher) {
			return ErrTooManyWatched
		}
		o.joined = append(o.joined, c)
	}
	return ""
}

// awaitPrefixes looks only at the first that is not ready, since each will be, or will fail.
func (s *Set) awaitPrefixes(o *opening) Verdict {
	for ; o.ready < len(o.joined); o.ready++ {
		if w := &o.joined[o.ready].watcher; w.Failure() != nil {
			break
		} else if !w.Ready() {
			s.signalListing(o)
			return Verdict{}
		}
	}
	switch failure := o.failure(); {
	case failure == nil:
		s.confirm(o)
		return Verdict{}
	case failure.Limit:
		return s.meetLimit(o, failureText(failure))
	default: // Libraries subscribe again only after a close, and some only to what was confirmed.
		s.confirm(o)
		return Verdict{Error: failureText(failure), Close: true}
	}
}

// signalListing keeps a client from taking the node for frozen.
func (s *Set) signalListing(o *opening) {
	if !s.conn.RESP3() || !s.conn.HearsOfListings() || o.signs > 0 && !o.signDue {
		return
	}
	if o.signDue {
		s.conn.Reply([]byte(listingSign))
	}
	o.signDue = false
	if o.signs++; o.signs <= mostSigns {
		time.AfterFunc(time.Second, func() { s.inbox.Socket.Do(func() { o.signDue = true }) })
	}
}

// meetLimit refuses the command, unless a library may be restoring it. No connection has had too many for a connection.
func (s *Set) meetLimit(o *opening, limit string) Verdict {
	if limit == errTooMany || s.established || !s.conn.MayBeRestoring() {
		return s.refuse(o, limit)
	}
	s.end(o.joined...)
	o.joined, o.limit = nil, limit
	// Libraries connect again at once, so this paces them.
	time.AfterFunc(s.config.Patience, func() { s.inbox.Socket.Do(func() { o.closeDue = true }) })
	return Verdict{}
}

func (s *Set) awaitClose(o *opening) Verdict {
	switch {
	case s.conn.HungUp():
		return s.refuse(o, o.limit)
	case !o.closeDue:
		return Verdict{}
	}
	for _, key := range o.keys {
		o.joined = append(o.joined, &channel{family: o.family, key: key})
	}
	s.confirm(o)
	return Verdict{Error: o.limit, Close: true}
}

func (s *Set) refuse(o *opening, refusal string) Verdict {
	s.end(o.joined...)
	s.opening = nil
	s.bytes -= o.bytes()
	return Verdict{Error: refusal}
}

func (s *Set) confirm(o *opening) {
	s.assert(len(o.joined) == len(o.keys), "a command is confirmed whole")
	out := s.conn.Scratch()
	for _, c := range o.joined {
		w := &c.watcher
		if earlier := s.channels[o.family][c.key]; earlier != nil && w.Ready() {
			w.Inherit(&earlier.watcher)
		}
		s.remove(o.family, c.key)
		s.channels[o.family][c.key], c.confirmed = c, true
		out = s.appendConfirmation(out, o.family, "subscribe", &c.key)
		if w.Ready() || w.State() != nil || w.Failure() != nil { // News has been passed over until now.
			s.inbox.PutBack(w)
		}
	}
	s.assert(s.count() <= maxCount || o.closeDue, "a connection's channels are bounded")
	o.confirmed = true
	s.conn.Reply(out)
}
