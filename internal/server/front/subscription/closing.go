package subscription

import (
	"maps"
	"slices"

	"github.com/regrid/regrid/internal/server/feed"
)

// This file makes a command that ends subscriptions wait for the messages that were published before it. A key needs
// no such care, since its states may be skipped.

// closing is such a command.
type closing struct {
	channels []*topic
	// newest has, for each of the first channels, the number of the last message that is owed.
	newest []uint64
	// probes are further watchers of the next ones, which learn that.
	probes []*topic
	then   func()
}

// Channels is some of a set's subscriptions.
type Channels []*topic

// ChannelsAmong returns those keys of a family that are channels, or all channels if none is given.
func (s *Set) ChannelsAmong(f Family, keys []string) (channels Channels) {
	if len(keys) == 0 {
		keys = slices.Collect(maps.Keys(s.topics[f]))
	}
	for _, key := range keys {
		if c := s.topics[f][key]; c != nil && c.isChannel {
			channels = append(channels, c)
		}
	}
	return channels
}

// AfterMessages has EndWait call then, once all that the channels have now has been sent. Later commands wait meanwhile.
func (s *Set) AfterMessages(channels Channels, then func()) {
	s.assert(!s.Waits(), "one command waits at a time")
	s.closing = &closing{channels: channels, then: then}
}

func (s *Set) learnNewest(u *closing) Verdict {
	for ; len(u.probes) > 0; u.probes = u.probes[1:] {
		p := u.probes[0]
		if p.watcher.Failure() != nil {
			return Verdict{Error: p.failureText(), Close: true}
		}
		listener := p.watcher.Listener()
		if listener == nil {
			return Verdict{}
		}
		u.newest = append(u.newest, listener.Newest)
		s.end(p)
	}
	rest := u.channels[len(u.newest):]
	for _, c := range rest[:min(len(rest), JoinsInTurn)] {
		p := &topic{family: c.family, key: c.key, isChannel: true}
		p.watcher = feed.Watcher{Inbox: &s.inbox, User: c.watcher.User, Patience: s.config.Patience, Context: p}
		if !s.config.Feeds.JoinChannel([]byte(c.key), &p.watcher) {
			return Verdict{Error: ErrTooManyWatched, Close: true}
		}
		u.probes = append(u.probes, p)
	}
	return Verdict{}
}

func (s *Set) endClosing(u *closing) bool {
	for len(u.newest) > 0 && u.channels[0].watcher.Listener().Taken() >= u.newest[0] {
		u.channels, u.newest = u.channels[1:], u.newest[1:]
	}
	if len(u.channels) > 0 {
		return false
	}
	s.closing = nil
	u.then()
	return true
}
