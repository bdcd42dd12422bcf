package client

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/wait"
)

// channels is the keys that a client watches, and what its connection knows of them.
// It does no I/O.
type channels struct {
	started sync.Once
	// wake says that there may be something to send.
	wake chan struct{}

	mu    sync.Mutex
	byKey map[string]*channel
	// changed are those that may need a command.
	changed     map[*channel]struct{}
	unconfirmed fifo.Queue[question]
	owed        debts
	// trouble is why the last connection failed. alarm rings when a key may have been unseen for too long.
	trouble error
	alarm   *time.Timer
}

// question is a command that awaits its reply.
type question struct {
	command string
	channel *channel
}

// channel is one key. A new watcher must not get a state from before it began, so it gets
// only those that follow the confirmation of a later SUBSCRIBE. Watchers that begin while
// one is under way share the next.
type channel struct {
	key       string
	interests map[*interest]struct{}
	// These count its SUBSCRIBE commands.
	needed, sent, confirmed int
	// asking is set from a SUBSCRIBE until the state that follows it.
	asking bool
	// refused is set if the node had no room for it.
	refused bool
	// blindSince is zero while the key's states are arriving, and otherwise when they last were.
	blindSince time.Time
}

// interest is what one watcher has seen of one key.
type interest struct {
	watcher *watcher
	key     string
	channel *channel
	// needs is the number of the channel's first SUBSCRIBE that counts.
	needs int
	// next is the least stamp that is news.
	next uint64
	// If fresh is set, the watcher has yet to take newest. queued is set while it is among the watcher's news.
	newest        Value
	fresh, queued bool
	// For a Feed, confirmed is set once a node has taken the subscription, and failure until the Feed has seen it.
	confirmed bool
	failure   error
	// absent is set if the last state that it took was an absence.
	absent bool
}

func (cs *channels) init() {
	cs.wake, cs.byKey, cs.changed = make(chan struct{}, 1), map[string]*channel{}, map[*channel]struct{}{}
}

func (cs *channels) add(interests []*interest) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, in := range interests {
		ch := cs.byKey[in.key]
		if ch == nil {
			ch = &channel{key: in.key, interests: map[*interest]struct{}{}, blindSince: time.Now()}
			cs.byKey[in.key] = ch
		}
		ch.needed = ch.sent + 1
		in.channel, in.needs, ch.interests[in] = ch, ch.needed, struct{}{}
		cs.note(ch)
	}
}

func (cs *channels) remove(interests []*interest) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, in := range interests {
		if ch := in.channel; ch != nil {
			delete(ch.interests, in)
			cs.note(ch)
		}
	}
}

func (cs *channels) note(ch *channel) {
	cs.changed[ch] = struct{}{}
	wait.Signal(cs.wake)
}

func (cs *channels) empty() bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return len(cs.byKey) == 0
}

// appendCommands appends those that are due, which count as sent.
func (cs *channels) appendCommands(b []byte) []byte {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for ch := range cs.changed {
		switch {
		case ch.asking && (!ch.refused || len(ch.interests) > 0):
			// It stays even if nobody watches it any more, or short watches would never find a node out.
		case len(ch.interests) == 0:
			b = cs.ask(b, "UNSUBSCRIBE", ch)
			delete(cs.byKey, ch.key)
			cs.owed.forgive(ch)
		case ch.sent < ch.needed:
			b = cs.ask(b, "SUBSCRIBE", ch)
			ch.sent, ch.asking = ch.sent+1, true
		}
	}
	clear(cs.changed)
	return b
}

func (cs *channels) ask(b []byte, command string, ch *channel) []byte {
	cs.unconfirmed.Push(question{command, ch})
	return resp.AppendCommand(b, command, ch.key)
}

// appendProbe appends a read of any watched key.
func (cs *channels) appendProbe(b []byte) []byte {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, ch := range cs.byKey {
		return cs.ask(b, "EXISTS", ch)
	}
	return b
}

// confirm takes the reply to the oldest command: its error, or nil. It fails if the node is of no more use.
func (cs *channels) confirm(refusal error, patience time.Duration) error {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.unconfirmed.Len() == 0 {
		return errors.Join(errors.New("a reply to no command"), refusal)
	}
	switch q := cs.unconfirmed.Pop(); {
	case q.command == "SUBSCRIBE":
		cs.confirmSubscription(q.channel, refusal, patience)
	case !errors.Is(refusal, ErrOverloaded) && !errors.Is(refusal, ErrDenied):
		return refusal
	case q.command == "EXISTS" && cs.byKey[q.channel.key] == q.channel:
		// That proves nothing. Subscribing again does, and needs no other right, but has the value sent.
		q.channel.needed = q.channel.sent + 1
		cs.note(q.channel)
	}
	return nil
}

// confirmSubscription counts a refusal that another node might not give as a state that never
// comes. So the node serves the other keys before it is left.
func (cs *channels) confirmSubscription(ch *channel, refusal error, patience time.Duration) {
	switch {
	case refusal == nil:
		ch.confirmed++
		cs.owed.add(ch)
		ch.tellFeeds()
	case errors.Is(refusal, ErrOverloaded) || errors.Is(refusal, ErrUnavailable):
		ch.refused, cs.trouble = true, refusal
		cs.owed.add(ch)
		cs.note(ch)
		if cs.owed.refusal == nil {
			cs.owed.refusal = refusal
			cs.failBlind(patience)
		}
	default:
		ch.confirmed, ch.asking = ch.confirmed+1, false
		ch.fail(refusal)
		cs.note(ch)
	}
}

// owedSince returns since when the node has given none of the states that it has owed longest,
// or zero if it owes none. The error is the cause for leaving it.
func (cs *channels) owedSince() (time.Time, error) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.owed.since, cmp.Or(cs.owed.refusal, errSilent)
}

func (ch *channel) fail(cause error) {
	for in := range ch.interests {
		if in.watcher.isFeed { // which goes on, and then gets the state anew
			in.failure, in.fresh, in.absent, in.next = cause, false, false, 0
			in.announce()
			continue
		}
		in.watcher.failure = notApplied(ch.key, cause)
		wait.Signal(in.watcher.wake)
	}
}

func (ch *channel) tellFeeds() {
	for in := range ch.interests {
		if in.watcher.isFeed && !in.confirmed && in.needs <= ch.confirmed {
			in.confirmed = true
			in.announce()
		}
	}
}

func (in *interest) announce() {
	if !in.queued {
		in.queued = true
		in.watcher.news.Push(in)
		wait.Signal(in.watcher.wake)
	}
}

// takeState reports false if there is none, or for an absence after an absence. The data is shared.
func (in *interest) takeState() (value Value, isNews bool) {
	value, isNews = in.newest, in.fresh && (in.newest.Exists() || !in.absent)
	if in.newest, in.fresh = (Value{}), false; isNews {
		in.absent = !value.Exists()
	}
	return value, isNews
}

// deliver passes on a message, and keeps its value.
func (cs *channels) deliver(key []byte, stamp uint64, value Value) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	ch := cs.byKey[string(key)]
	if ch == nil {
		return
	}
	if ch.asking && ch.confirmed == ch.sent {
		ch.asking, ch.blindSince = false, time.Time{}
		cs.owed.pay(ch)
		cs.note(ch)
	}
	for in := range ch.interests {
		if in.needs > ch.confirmed || stamp < in.next {
			continue
		}
		in.newest, in.next, in.fresh = value, stamp+1, true
		in.announce()
	}
}

// reset makes ready for a new connection, after the last has failed. That one had been of no use
// for the time lost. The watchers of a key fail once it has gone unseen for patience, whatever is being tried then.
func (cs *channels) reset(cause error, lost, patience time.Duration) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	since := time.Now().Add(-min(lost, max(patience-leastPatience, 0)))
	cs.unconfirmed, cs.owed, cs.trouble = fifo.Queue[question]{}, debts{}, cause
	clear(cs.changed)
	for key, ch := range cs.byKey {
		if len(ch.interests) == 0 {
			delete(cs.byKey, key)
			continue
		}
		if ch.blindSince.IsZero() {
			ch.blindSince = since
		}
		ch.needed, ch.confirmed, ch.asking, ch.refused = ch.sent+1, ch.sent, false, false
		cs.note(ch)
	}
	cs.failBlind(patience)
}

// failBlind sets the alarm for the keys that still have time.
func (cs *channels) failBlind(patience time.Duration) {
	if cs.alarm != nil {
		cs.alarm.Stop()
	}
	now, next := time.Now(), time.Duration(math.MaxInt64)
	for _, ch := range cs.byKey {
		switch left := patience - now.Sub(ch.blindSince); {
		case ch.blindSince.IsZero():
		case left > 0:
			next = min(next, left)
		default:
			ch.fail(fmt.Errorf("cannot watch: %w", cs.trouble))
			ch.blindSince = now // for a watcher that begins before these have ended
		}
	}
	if next <= patience {
		cs.alarm = time.AfterFunc(next, func() {
			cs.mu.Lock()
			defer cs.mu.Unlock()
			cs.failBlind(patience)
		})
	}
}
