package client

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/wait"
)

// feed implements relay.Feed.
type feed struct {
	client   *Client
	watcher  *watcher
	keys     map[relay.Topic]*interest
	topics   map[*interest]*subscription
	patterns map[string]*following
	// events have been taken from those, and are not yet given out.
	events fifo.Queue[relay.Event]
}

// subscription is one to a key or a channel.
type subscription struct {
	relay.Topic
	confirmed bool
	// probe is set during a Flush.
	probe *interest
}

// following is one to a pattern.
type following struct {
	mirror    *mirror
	stop      context.CancelFunc
	confirmed bool
	refusal   atomic.Pointer[error]
}

func (r *relayClient) NewFeed(wake chan struct{}) relay.Feed {
	return &feed{
		client: r.client, watcher: &watcher{client: r.client, wake: wake, isFeed: true},
		keys: map[relay.Topic]*interest{}, topics: map[*interest]*subscription{}, patterns: map[string]*following{},
	}
}

func (f *feed) Add(topic relay.Topic, has map[string]uint64) {
	if topic.Family == "p" && f.patterns[topic.Name] != nil {
		has = f.Versions(topic.Name)
	}
	if f.IsChannel(topic) { // A new start would leave a gap.
		f.events.Push(relay.Event{Kind: relay.Confirmed, Topic: topic})
		return
	}
	f.Remove(topic)
	c := f.client
	err := c.waits.enter(1)
	if err == nil && topic.Family == "p" && len(f.patterns) >= relay.MaxPatterns {
		c.waits.leave(1)
		err = fmt.Errorf("%w: a connection follows at most %d patterns", ErrOverloaded, relay.MaxPatterns)
	}
	switch {
	case err != nil:
		f.fail(relay.Refused, topic, err)
	case topic.Family == "p":
		f.patterns[topic.Name] = f.follow(topic.Name, has)
	default:
		in := &interest{watcher: f.watcher, key: topic.Name}
		f.keys[topic], f.topics[in] = in, &subscription{Topic: topic}
		c.subscribe(in)
	}
}

func (f *feed) IsChannel(topic relay.Topic) bool {
	f.client.subscriptions.mu.Lock()
	defer f.client.subscriptions.mu.Unlock()
	return f.keys[topic] != nil && f.keys[topic].listens()
}

func (f *feed) Flush(topic relay.Topic) {
	in := f.keys[topic]
	f.topics[in].probe = &interest{watcher: f.watcher, key: topic.Name, mailbox: mailbox{probed: in}}
	f.client.subscribe(f.topics[in].probe)
}

func (f *feed) endProbe(s *subscription) {
	if s.probe != nil {
		f.client.subscriptions.remove([]*interest{s.probe})
		s.probe = nil
	}
}

func (f *feed) follow(pattern string, has map[string]uint64) *following {
	ctx, stop := context.WithCancel(f.client.life)
	p := &following{mirror: newMirror(f.watcher.wake, has), stop: stop}
	go func() {
		defer stop()
		p.refusal.Store(new(f.client.follow(ctx, pattern, p.mirror)))
		wait.Signal(f.watcher.wake)
	}()
	return p
}

func (f *feed) Remove(topic relay.Topic) {
	if in := f.keys[topic]; in != nil {
		f.endProbe(f.topics[in])
		f.client.subscriptions.remove([]*interest{in})
		delete(f.keys, topic)
		delete(f.topics, in)
		f.client.waits.leave(1)
	} else if p := f.patterns[topic.Name]; p != nil && topic.Family == "p" {
		p.stop()
		delete(f.patterns, topic.Name)
		f.client.waits.leave(1)
	}
}

func (f *feed) Close() {
	for topic := range f.keys {
		f.Remove(topic)
	}
	for pattern := range f.patterns {
		f.Remove(relay.Topic{Family: "p", Name: pattern})
	}
}

func (f *feed) Versions(pattern string) map[string]uint64 {
	if p := f.patterns[pattern]; p != nil {
		return p.mirror.versions()
	}
	return nil
}

func (f *feed) Current() bool {
	for _, p := range f.patterns {
		if _, current := p.mirror.standing(); !current {
			return false
		}
	}
	f.client.subscriptions.mu.Lock()
	defer f.client.subscriptions.mu.Unlock()
	for _, in := range f.keys {
		if !in.subject.blindSince.IsZero() || in.next == 0 && !in.listens() {
			return false
		}
	}
	return true
}

func (f *feed) Next() (relay.Event, bool) {
	if f.events.Len() == 0 {
		for f.takeKey() && f.events.Len() == 0 { //nolint:revive // until one has news
		}
		for pattern, p := range f.patterns {
			f.takePattern(relay.Topic{Family: "p", Name: pattern}, p)
		}
	}
	if f.events.Len() == 0 {
		return relay.Event{}, false
	}
	return f.events.Pop(), true
}

// takeKey reports false if no key had called for attention.
func (f *feed) takeKey() bool {
	cs := &f.client.subscriptions
	cs.mu.Lock()
	if f.watcher.news.Len() == 0 {
		cs.mu.Unlock()
		return false
	}
	in := f.watcher.news.Pop()
	value, isNews := in.takeState()
	confirmed, failure, stamp := in.confirmed, in.failure, in.next-1
	s, messages, lost, flushed := f.topics[in], in.takeMessages(), in.lost, false
	if in.queued, in.failure = false, nil; in.probed != nil {
		in.probed.announce()
	} else if s != nil && s.probe != nil {
		lost, flushed = lost || s.probe.lost, s.probe.listens() && in.subject.heard >= s.probe.after
	}
	cs.mu.Unlock()
	if s == nil {
		return true
	}
	if failure != nil && !lost && !f.outlasts(s.Topic, failure, confirmed) {
		return true
	}
	if confirmed && !s.confirmed {
		s.confirmed = true
		f.events.Push(relay.Event{Kind: relay.Confirmed, Topic: s.Topic})
	}
	if isNews && !lost {
		f.events.Push(relay.Event{Kind: relay.Changed, Topic: s.Topic, Key: s.Name, Stamp: stamp, Data: value.Data})
	}
	for messages.Len() > 0 {
		if m := messages.Pop(); m.sharded == (s.Family == "s") {
			f.events.Push(relay.Event{Kind: relay.Published, Topic: s.Topic, Key: s.Name, Data: m.data})
		}
	}
	if lost {
		f.events.Push(relay.Event{Kind: relay.Lost, Topic: s.Topic})
	} else if flushed {
		f.endProbe(s)
		f.events.Push(relay.Event{Kind: relay.Flushed, Topic: s.Topic})
	}
	return true
}

func (f *feed) takePattern(topic relay.Topic, p *following) {
	confirmed, current := p.mirror.standing()
	if cause := p.mirror.takeBlindness(); cause != nil && !f.outlasts(topic, cause, confirmed) {
		return
	}
	if cause := p.refusal.Load(); cause != nil {
		f.Remove(topic)
		f.fail(relay.Refused, topic, *cause)
		return
	}
	if current && !p.confirmed {
		p.confirmed = true
		f.events.Push(relay.Event{Kind: relay.Confirmed, Topic: topic})
	}
	if !p.confirmed {
		return
	}
	for _, s := range p.mirror.take() {
		f.events.Push(relay.Event{Kind: relay.Changed, Topic: topic, Key: s.Key, Stamp: s.stamp, Data: s.Data})
	}
}

// outlasts tells of a failure, and reports whether the subscription goes on. An outage ends none.
// But one for which no node has ever had room would crowd the others out of each.
func (f *feed) outlasts(topic relay.Topic, cause error, confirmed bool) bool {
	if errors.Is(cause, ErrOverloaded) && !confirmed || !mayPass(cause) && !f.client.outwaits(cause) {
		f.Remove(topic)
		f.fail(relay.Refused, topic, cause)
		return false
	}
	f.fail(relay.Unreadable, topic, cause)
	return true
}

func (f *feed) fail(kind relay.EventKind, topic relay.Topic, cause error) {
	if refusal, ok := errors.AsType[ServerError](cause); ok && kind == relay.Refused {
		cause = refusal
	}
	f.events.Push(relay.Event{Kind: kind, Topic: topic, Error: masked(textOf(cause))})
}
