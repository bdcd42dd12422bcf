package subscription

import (
	"fmt"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/glob"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/feed"
	"github.com/regrid/regrid/internal/server/front/builtin"
)

// This file takes a command that subscribes from its start to its confirmation. Later commands wait meanwhile.
//
// A PSUBSCRIBE is confirmed only when its prefixes have been read, so that a limit is its reply.
// Later commands then wait until the keys have been sent, so that a PING marks their end.
// A channel is confirmed only when it has been read too, so that no later message can pass unheard.
//
// A stock library does not ask again for a subscription that it restores and the node refuses. So where that may be so,
// a limit ends the command as an outage does: with a wait, the confirmation and a close.

// These are replies to such a command.
const (
	ErrHungUp         = "ERR the client hung up before its subscription began"
	ErrTooManyWatched = "TRYAGAIN this node watches as many keys as it can"
)

// ratePause is how long a command that waits for its user's rate does so at a time.
const ratePause = 100 * time.Millisecond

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
	// joined has a topic for each of the first keys. So many of those are new to the connection, and so many ready.
	joined       []*topic
	added, ready int
	confirmed    bool
	// paid says that its channels have been counted toward its user's rate, and timed that a visit is to come for that.
	paid, timed bool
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

func (o *opening) failed() *topic {
	for _, c := range o.joined {
		if c.isReadFirst() && c.watcher.Failure() != nil {
			return c
		}
	}
	return nil
}

// Open begins a command that takes all of the keys or none, for a user as package share names them. A key that
// is already subscribed is subscribed anew, so that every confirmation is followed by the present state.
func (s *Set) Open(f Family, keys []string, user string) {
	s.assert(!s.Waits(), "one command waits at a time")
	s.assert(len(keys) > 0, "a command subscribes to something")
	if s.Empty() {
		s.inbox.Socket.FillEarly() // A state that the kernel has taken can no longer be skipped.
	}
	s.established = s.established || !s.Empty() && time.Since(s.openedAt) >= s.config.Patience
	s.opening = &opening{family: f, keys: keys, user: user}
	s.bytes += s.opening.bytes()
}

// continueOpening confirms the command once it can.
func (s *Set) continueOpening(o *opening) Verdict {
	if o.confirmed {
		return Verdict{}
	}
	if o.limit != "" {
		return s.awaitClose(o)
	}
	if o.paid = o.paid || s.pay(o); !o.paid {
		return s.meetRate(o)
	}
	switch limit := s.joinSome(o); {
	case limit != "":
		return s.meetLimit(o, limit)
	case len(o.joined) < len(o.keys):
		s.visitAgain()
	case s.wouldHearNothing(o): // An ioredis Cluster would credit a late confirmation to its next connection, and forget its subscriptions.
		return s.refuse(o, ErrHungUp)
	default:
		return s.awaitReads(o)
	}
	return Verdict{}
}

// pay counts a command's channels toward its user's rate, since each is a write. Keys and prefixes are only watched.
func (s *Set) pay(o *opening) bool {
	channels := 0
	for _, key := range o.keys {
		if o.family != Pattern && s.conn.IsChannel(key) {
			channels++
		}
	}
	return channels == 0 || s.conn.Spend(channels)
}

// endOpening reports whether the commands behind a PSUBSCRIBE have just been let go on.
func (s *Set) endOpening() bool {
	unlisted := func(c *topic) bool { return !c.ended && !c.watcher.Listed() }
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
		if s.topics[o.family][key] == nil {
			o.added++
		}
		if s.count()+o.added > maxCount {
			return errTooMany
		}
		c := &topic{family: o.family, key: key}
		c.watcher = feed.Watcher{Inbox: &s.inbox, User: o.user, Patience: s.config.Patience, Context: c}
		if limit := s.join(c); limit != "" {
			return limit
		}
		o.joined = append(o.joined, c)
	}
	return ""
}

func (s *Set) join(c *topic) (limit string) {
	join, name, limit := s.config.Feeds.Join, []byte(c.key), ErrTooManyWatched
	switch {
	case c.family == Pattern:
		join, limit = s.config.Feeds.JoinPrefix, errTooManyPrefixes
		name, _ = glob.CutLiteral(name)
	case s.conn.IsChannel(c.key):
		join, c.isChannel, c.watcher.Resumes = s.config.Feeds.JoinChannel, true, s.conn.Resumptions().of(c)
	}
	if join(name, &c.watcher) {
		return ""
	}
	return limit
}

// isReadFirst reports whether its confirmation waits for its feed.
func (c *topic) isReadFirst() bool { return c.family == Pattern || c.isChannel }

// awaitReads looks only at the first that is not ready, since each will be, or will fail.
func (s *Set) awaitReads(o *opening) Verdict {
	for ; o.ready < len(o.joined); o.ready++ {
		if c := o.joined[o.ready]; !c.isReadFirst() {
			continue
		} else if c.watcher.Failure() != nil {
			break
		} else if !c.watcher.Ready() {
			s.signalListing(o)
			return Verdict{}
		}
	}
	switch failed := o.failed(); {
	case failed == nil:
		if s.confirm(o); o.family != Pattern {
			s.finishOpening()
		}
		return Verdict{}
	case op.IsFault(failed.watcher.Failure().Reply, op.WrongType):
		return s.refuse(o, failed.failureText())
	case failed.watcher.Failure().Limit:
		return s.meetLimit(o, failed.failureText())
	default: // Libraries subscribe again only after a close, and some only to what was confirmed.
		s.confirm(o)
		return Verdict{Error: failed.failureText(), Close: true}
	}
}

// signalListing keeps a client from taking the node for frozen.
func (s *Set) signalListing(o *opening) {
	if wanted := o.family == Pattern && s.conn.RESP3() && s.conn.HearsOfListings(); !wanted || o.signs > 0 && !o.signDue {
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

func (s *Set) mayBeRestoring() bool { return !s.established && s.conn.MayBeRestoring() }

// meetRate refuses the command, unless a library may be restoring it. That waits, since after a close it would start from its first again.
func (s *Set) meetRate(o *opening) Verdict {
	if !s.mayBeRestoring() || s.conn.HungUp() {
		return s.refuse(o, builtin.ErrOverRate)
	}
	if !o.timed {
		o.timed = true
		time.AfterFunc(ratePause, func() { s.inbox.Socket.Do(func() { o.timed = false }) })
	}
	return Verdict{}
}

// meetLimit refuses the command, unless a library may be restoring it. No connection has had too many for a connection.
func (s *Set) meetLimit(o *opening, limit string) Verdict {
	if limit == errTooMany || !s.mayBeRestoring() {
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
		o.joined = append(o.joined, &topic{family: o.family, key: key})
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
		if earlier := s.topics[o.family][c.key]; earlier != nil && earlier.isChannel == c.isChannel && w.Ready() {
			w.Inherit(&earlier.watcher)
		}
		s.remove(o.family, c.key)
		s.topics[o.family][c.key], c.confirmed = c, true
		out = s.appendConfirmation(s.appendStart(out, c), o.family, "subscribe", &c.key)
		if w.Ready() || w.State() != nil || w.Failure() != nil { // News has been passed over until now.
			s.inbox.PutBack(w)
		}
	}
	s.assert(s.count() <= maxCount || o.closeDue, "a connection's channels are bounded")
	o.confirmed = true
	s.conn.Reply(out)
}
