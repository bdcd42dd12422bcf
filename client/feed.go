package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/wait"
)

// MaxPatterns bounds those of a Feed, each of which takes a connection.
const MaxPatterns = 256

// Topic is what a subscriber names.
type Topic struct {
	// Family is the letter before its SUBSCRIBE: none, "s" or "p". Only with "p" is Name a pattern, and else a key.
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
type Feed struct {
	client   *Client
	watcher  *watcher
	keys     map[Topic]*interest
	topics   map[*interest]*subscription
	patterns map[string]*following
	// events have been taken from those, and are not yet given out.
	events fifo.Queue[Event]
}

// subscription is one to a key.
type subscription struct {
	Topic
	confirmed bool
}

// following is one to a pattern.
type following struct {
	mirror    *mirror
	stop      context.CancelFunc
	confirmed bool
	refusal   atomic.Pointer[error]
}

// NewFeed returns one that needs Close. It signals wake, without waiting, when Next may have more.
func (r *Relay) NewFeed(wake chan struct{}) *Feed {
	return &Feed{
		client: r.client, watcher: &watcher{client: r.client, wake: wake, isFeed: true},
		keys: map[Topic]*interest{}, topics: map[*interest]*subscription{}, patterns: map[string]*following{},
	}
}

// Add subscribes, or does so anew. For a pattern, has may give the versions of keys that the reader has from an earlier subscription.
func (f *Feed) Add(topic Topic, has map[string]uint64) {
	if topic.Family == "p" && f.patterns[topic.Name] != nil {
		has = f.Versions(topic.Name)
	}
	f.Remove(topic)
	c := f.client
	err := c.waits.enter(1)
	if err == nil && topic.Family == "p" && len(f.patterns) >= MaxPatterns {
		c.waits.leave(1)
		err = fmt.Errorf("%w: a connection follows at most %d patterns", ErrOverloaded, MaxPatterns)
	}
	switch {
	case err != nil:
		f.fail(Refused, topic, err)
	case topic.Family == "p":
		f.patterns[topic.Name] = f.follow(topic.Name, has)
	default:
		in := &interest{watcher: f.watcher, key: topic.Name}
		f.keys[topic], f.topics[in] = in, &subscription{Topic: topic}
		c.subscribe(in)
	}
}

func (f *Feed) follow(pattern string, has map[string]uint64) *following {
	ctx, stop := context.WithCancel(f.client.life)
	p := &following{mirror: newMirror(f.watcher.wake, has), stop: stop}
	go func() {
		defer stop()
		p.refusal.Store(new(f.client.follow(ctx, pattern, p.mirror)))
		wait.Signal(f.watcher.wake)
	}()
	return p
}

// Remove ends a subscription, if there is one. Next may still give events of it that were waiting.
func (f *Feed) Remove(topic Topic) {
	if in := f.keys[topic]; in != nil {
		f.client.channels.remove([]*interest{in})
		delete(f.keys, topic)
		delete(f.topics, in)
		f.client.waits.leave(1)
	} else if p := f.patterns[topic.Name]; p != nil && topic.Family == "p" {
		p.stop()
		delete(f.patterns, topic.Name)
		f.client.waits.leave(1)
	}
}

// Close ends all subscriptions.
func (f *Feed) Close() {
	for topic := range f.keys {
		f.Remove(topic)
	}
	for pattern := range f.patterns {
		f.Remove(Topic{"p", pattern})
	}
}

// Versions returns those of the keys of a pattern that its reader takes to exist, or will once Next has no more.
func (f *Feed) Versions(pattern string) map[string]uint64 {
	if p := f.patterns[pattern]; p != nil {
		return p.mirror.versions()
	}
	return nil
}

// Current reports whether every topic has had its states from a node that has not failed since.
func (f *Feed) Current() bool {
	for _, p := range f.patterns {
		if _, current := p.mirror.standing(); !current {
			return false
		}
	}
	f.client.channels.mu.Lock()
	defer f.client.channels.mu.Unlock()
	for _, in := range f.keys {
		if !in.channel.blindSince.IsZero() || in.next == 0 {
			return false
		}
	}
	return true
}

// Next reports false if there is no event now.
func (f *Feed) Next() (Event, bool) {
	if f.events.Len() == 0 {
		for f.takeKey() && f.events.Len() == 0 { //nolint:revive // until one has news
		}
		for pattern, p := range f.patterns {
			f.takePattern(Topic{"p", pattern}, p)
		}
	}
	if f.events.Len() == 0 {
		return Event{}, false
	}
	return f.events.Pop(), true
}

// takeKey reports false if no key had called for attention.
func (f *Feed) takeKey() bool {
	cs := &f.client.channels
	cs.mu.Lock()
	if f.watcher.news.Len() == 0 {
		cs.mu.Unlock()
		return false
	}
	in := f.watcher.news.Pop()
	value, isNews := in.takeState()
	confirmed, failure, stamp := in.confirmed, in.failure, in.next-1
	in.queued, in.failure = false, nil
	cs.mu.Unlock()
	s := f.topics[in]
	if s == nil {
		return true
	}
	if failure != nil && !f.outlasts(s.Topic, failure, confirmed) {
		return true
	}
	if confirmed && !s.confirmed {
		s.confirmed = true
		f.events.Push(Event{Kind: Confirmed, Topic: s.Topic})
	}
	if isNews {
		f.events.Push(Event{Kind: Changed, Topic: s.Topic, Key: s.Name, Stamp: stamp, Data: value.Data})
	}
	return true
}

func (f *Feed) takePattern(topic Topic, p *following) {
	confirmed, current := p.mirror.standing()
	if cause := p.mirror.takeBlindness(); cause != nil && !f.outlasts(topic, cause, confirmed) {
		return
	}
	if cause := p.refusal.Load(); cause != nil {
		f.Remove(topic)
		f.fail(Refused, topic, *cause)
		return
	}
	if current && !p.confirmed {
		p.confirmed = true
		f.events.Push(Event{Kind: Confirmed, Topic: topic})
	}
	if !p.confirmed {
		return
	}
	for _, s := range p.mirror.take() {
		f.events.Push(Event{Kind: Changed, Topic: topic, Key: s.Key, Stamp: s.stamp, Data: s.Data})
	}
}

// outlasts tells of a failure, and reports whether the subscription goes on. An outage ends none.
// But one for which no node has ever had room would crowd the others out of each.
func (f *Feed) outlasts(topic Topic, cause error, confirmed bool) bool {
	if errors.Is(cause, ErrOverloaded) && !confirmed || !mayPass(cause) && !f.client.outwaits(cause) {
		f.Remove(topic)
		f.fail(Refused, topic, cause)
		return false
	}
	f.fail(Unreadable, topic, cause)
	return true
}

func (f *Feed) fail(kind EventKind, topic Topic, cause error) {
	if refusal, ok := errors.AsType[ServerError](cause); ok && kind == Refused {
		cause = refusal
	}
	f.events.Push(Event{Kind: kind, Topic: topic, Error: masked(textOf(cause))})
}
