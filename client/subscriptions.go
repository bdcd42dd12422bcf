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

// subscriptions is the keys and channels that a client watches, and what its connection knows of them.
// It does no I/O.
type subscriptions struct {
	started sync.Once
	// wake says that there may be something to send.
	wake chan struct{}

	mu    sync.Mutex
	byKey map[string]*subject
	// changed are those that may need a command.
	changed     map[*subject]struct{}
	unconfirmed fifo.Queue[question]
	owed        debts
	// trouble is why the last connection failed. alarm rings when a key may have been unseen for too long.
	trouble error
	alarm   *time.Timer
}

// question is a command that awaits its reply.
type question struct {
	command string
	subject *subject
}

// subject is one key or channel. A new watcher must not get a state from before it began, so it gets
// only those that follow the confirmation of a later SUBSCRIBE. Watchers that begin while
// one is under way share the next.
type subject struct {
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
	// stream is for a channel.
	stream
}

// interest is what one watcher has seen of one key.
type interest struct {
	watcher *watcher
	key     string
	subject *subject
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
	mailbox
}

func (cs *subscriptions) init() {
	cs.wake, cs.byKey, cs.changed = make(chan struct{}, 1), map[string]*subject{}, map[*subject]struct{}{}
}

func (cs *subscriptions) add(interests []*interest) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, in := range interests {
		ch := cs.byKey[in.key]
		if ch == nil {
			ch = &subject{key: in.key, interests: map[*interest]struct{}{}, blindSince: time.Now()}
			cs.byKey[in.key] = ch
		}
		ch.needed = ch.sent + 1
		in.subject, in.needs, ch.interests[in] = ch, ch.needed, struct{}{}
		cs.note(ch)
	}
}

func (cs *subscriptions) remove(interests []*interest) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, in := range interests {
		if ch := in.subject; ch != nil {
			delete(ch.interests, in)
			cs.note(ch)
		}
	}
}

func (cs *subscriptions) note(ch *subject) {
	cs.changed[ch] = struct{}{}
	wait.Signal(cs.wake)
}

func (cs *subscriptions) empty() bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return len(cs.byKey) == 0
}

// appendCommands appends those that are due, which count as sent.
func (cs *subscriptions) appendCommands(b []byte) []byte {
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
			b = cs.ask(cs.appendResumption(b, ch), "SUBSCRIBE", ch)
			ch.sent, ch.asking = ch.sent+1, true
		}
	}
	clear(cs.changed)
	return b
}

func (cs *subscriptions) ask(b []byte, command string, ch *subject) []byte {
	cs.unconfirmed.Push(question{command, ch})
	return resp.AppendCommand(b, command, ch.key)
}

// appendProbe appends a read of any watched key.
func (cs *subscriptions) appendProbe(b []byte) []byte {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, ch := range cs.byKey {
		return cs.ask(b, "EXISTS", ch)
	}
	return b
}

// confirm takes the reply to the oldest command: its error, or nil. It fails if the node is of no more use.
func (cs *subscriptions) confirm(refusal error, patience time.Duration) error {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.unconfirmed.Len() == 0 {
		return errors.Join(errors.New("a reply to no command"), refusal)
	}
	switch q := cs.unconfirmed.Pop(); {
	case q.command == "SUBSCRIBE":
		cs.confirmSubscription(q.subject, refusal, patience)
	case !errors.Is(refusal, ErrOverloaded) && !errors.Is(refusal, ErrDenied):
		return refusal
	case q.command == "EXISTS" && cs.byKey[q.subject.key] == q.subject:
		// That proves nothing. Subscribing again does, and needs no other right, but has the value sent.
		q.subject.needed = q.subject.sent + 1
		cs.note(q.subject)
	}
	return nil
}

// confirmSubscription counts a refusal that another node might not give as a state that never
// comes. So the node serves the other keys before it is left.
func (cs *subscriptions) confirmSubscription(ch *subject, refusal error, patience time.Duration) {
	switch {
	case refusal == nil:
		ch.confirmed++
		cs.owed.add(ch)
		cs.place(ch)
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
func (cs *subscriptions) owedSince() (time.Time, error) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.owed.since, cmp.Or(cs.owed.refusal, errSilent)
}

func (ch *subject) fail(cause error) {
	for in := range ch.interests {
		in.fail(cause)
	}
}

func (in *interest) fail(cause error) {
	if in.watcher.isFeed { // which goes on, and then gets the state anew
		in.failure, in.fresh, in.absent, in.next, in.unplaced = cause, false, false, 0, true
		in.lost = in.lost || in.listens()
		in.announce()
		return
	}
	in.watcher.failure = notApplied(in.key, cause)
	wait.Signal(in.watcher.wake)
}

var errWentBack = fmt.Errorf("%w: cannot watch: the key has gone back to an earlier version, as after a recovery that lost writes", ErrUnavailable)

// goesBack reports whether a state is older than the last. Owners may give one absence different stamps.
func (in *interest) goesBack(stamp uint64, value Value) bool {
	wasAbsent := in.fresh && !in.newest.Exists() || !in.fresh && in.absent
	return stamp+1 < in.next && (value.Exists() || !wasAbsent)
}

func (ch *subject) tellFeeds() {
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
	}
	wait.Signal(in.watcher.wake)
}

// takeState reports false if there is none, or for an absence after an absence. The data is shared.
func (in *interest) takeState() (value Value, isNews bool) {
	value, isNews = in.newest, in.fresh && (in.newest.Exists() || !in.absent)
	if in.newest, in.fresh = (Value{}), false; isNews {
		in.absent = !value.Exists()
	}
	return value, isNews
}

// see notes that the node has read a subject.
func (cs *subscriptions) see(ch *subject) {
	if ch.asking && ch.confirmed == ch.sent {
		ch.asking, ch.blindSince = false, time.Time{}
		cs.owed.pay(ch)
		cs.note(ch)
	}
}

// deliver passes on a state, and keeps its value.
func (cs *subscriptions) deliver(key []byte, stamp uint64, value Value) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	ch := cs.byKey[string(key)]
	if ch == nil {
		return
	}
	cs.see(ch)
	ch.stream = stream{}
	for in := range ch.interests {
		if in.listens() { // The name is no longer that of a channel.
			in.lose()
		}
		if in.needs <= ch.confirmed && in.goesBack(stamp, value) { // Each state is read after those before it.
			in.fail(errWentBack)
		}
		if in.needs > ch.confirmed || stamp < in.next {
			continue
		}
		in.newest, in.next, in.fresh = value, stamp+1, true
		in.announce()
	}
}

// reset makes ready for a new connection, after the last has failed. That one had been of no use
// for the time lost. The watchers of a key fail once it has gone unseen for patience, whatever is being tried then.
func (cs *subscriptions) reset(cause error, lost, patience time.Duration) {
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
		ch.interrupt()
		cs.note(ch)
	}
	cs.failBlind(patience)
}

// failBlind sets the alarm for the keys that still have time.
func (cs *subscriptions) failBlind(patience time.Duration) {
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
