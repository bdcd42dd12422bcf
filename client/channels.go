package client

import (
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
	// changed are those that may need a command, and unconfirmed those that await its reply.
	// Among those, nil stands for a probe or an UNSUBSCRIBE.
	changed     map[*channel]struct{}
	unconfirmed fifo.Queue[*channel]
	// trouble is why the last connection failed. alarm rings when a key may have been unseen for too long.
	trouble error
	alarm   *time.Timer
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
	// If queued is set, the watcher has yet to take newest.
	newest Value
	queued bool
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
		case len(ch.interests) == 0:
			b = resp.AppendCommand(b, "UNSUBSCRIBE", ch.key)
			delete(cs.byKey, ch.key)
			cs.unconfirmed.Push(nil)
		case ch.sent < ch.needed && !ch.asking:
			b = resp.AppendCommand(b, "SUBSCRIBE", ch.key)
			ch.sent, ch.asking = ch.sent+1, true
			cs.unconfirmed.Push(ch)
		}
	}
	clear(cs.changed)
	return b
}

// appendProbe appends a read of any watched key.
func (cs *channels) appendProbe(b []byte) []byte {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	var key string
	for key = range cs.byKey {
		break
	}
	cs.unconfirmed.Push(nil)
	return resp.AppendCommand(b, "EXISTS", key)
}

// confirm takes the reply to the oldest command: its error, or nil. It fails if the node is of no more use.
func (cs *channels) confirm(refusal error) error {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.unconfirmed.Len() == 0 {
		return errors.Join(errors.New("a reply to no command"), refusal)
	}
	ch := cs.unconfirmed.Pop()
	switch {
	case ch == nil && (errors.Is(refusal, ErrOverloaded) || errors.Is(refusal, ErrDenied)):
		return nil // the node is not frozen, and one that is cut off closes the connection later
	case ch == nil:
		return refusal
	}
	ch.confirmed++
	if refusal != nil {
		ch.asking = false
		ch.fail(refusal)
	}
	return nil
}

func (ch *channel) fail(cause error) {
	for in := range ch.interests {
		in.watcher.failure = notApplied(ch.key, cause)
		wait.Signal(in.watcher.wake)
	}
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
		cs.note(ch)
	}
	for in := range ch.interests {
		if in.needs > ch.confirmed || stamp < in.next {
			continue
		}
		in.newest, in.next = value, stamp+1
		if !in.queued {
			in.queued = true
			in.watcher.news.Push(in)
			wait.Signal(in.watcher.wake)
		}
	}
}

// reset makes ready for a new connection, after the last has failed. That one had been of no use
// for the time lost. The watchers of a key fail once it has gone unseen for patience, whatever is being tried then.
func (cs *channels) reset(cause error, lost, patience time.Duration) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	since := time.Now().Add(-min(lost, max(patience-leastPatience, 0)))
	cs.unconfirmed, cs.trouble = fifo.Queue[*channel]{}, cause
	clear(cs.changed)
	for key, ch := range cs.byKey {
		if len(ch.interests) == 0 {
			delete(cs.byKey, key)
			continue
		}
		if ch.blindSince.IsZero() {
			ch.blindSince = since
		}
		ch.needed, ch.confirmed, ch.asking = ch.sent+1, ch.sent, false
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
