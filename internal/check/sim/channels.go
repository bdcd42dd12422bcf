package sim

import (
	"errors"
	"strconv"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/channel"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/wire"
)

const (
	// From firstChannelSeed on, one run in channelEvery has a channel. Earlier seeds play as they were recorded.
	firstChannelSeed, channelEvery = 600_000_000, 3
	channelName, counterName       = "channel", "published"
	publishers, listeners          = 2, 2

	// countAndPublish has each message be one more than the last. If it fails, it has published a number that is to come again.
	countAndPublish = `redis.call('publish', KEYS[2], redis.call('incr', KEYS[1])) if ARGV[1] == 'fail' then return {err = 'ERR failed'} end return 1`
)

// broadcast is a channel with its publishers and listeners. A nil one does nothing.
type broadcast struct {
	*world
	// quiet stops the publishers, and over the listeners too.
	quiet, over bool
	// publishing counts the publishers that are at work.
	publishing int
	listeners  []*listener
}

// listener reads the channel as a node's feed does, and takes its number to another node as regrid's clients do.
type listener struct {
	*broadcast
	// number is that of its last message, or zero while it has to join. count is what that message said.
	number uint64
	count  int64
	// joinedAt is when its last Listen was sent, and heardAt its last read that found no more.
	joinedAt, heardAt time.Duration
}

func (w *world) addChannel() {
	w.makeRoomFor(2 * (publishers + listeners))
	w.broadcast = &broadcast{world: w}
}

func (b *broadcast) start() {
	if b == nil {
		return
	}
	b.after(max(b.upgrade.knownToAll()-b.now, time.Microsecond), func() {
		for range publishers {
			b.publishing++
			b.publish()
		}
		for range listeners {
			l := &listener{broadcast: b}
			b.listeners = append(b.listeners, l)
			l.step()
		}
	})
}

// abandon precedes a loss of data, after which the count may go back.
func (b *broadcast) abandon() {
	if b != nil {
		b.quiet, b.over = true, true
	}
}

// askAnyNode sends an operation through any node, and gives its reply, which is empty if there is none.
func (w *world) askAnyNode(slot uint16, key string, kind engine.Kind, encoded []byte, finish func(reply []byte)) {
	r := &engine.Request{Slot: slot, Kind: kind, Key: append([]byte{engine.UserSpace}, key...), Op: encoded}
	if kind == engine.Watch {
		r.Hold = pick(w.rng, engine.MaxHold, channel.RenewAfter)
	}
	running := w.running()
	if len(running) == 0 {
		w.after(answerTime, func() { finish(nil) })
		return
	}
	w.submitTo(pick(w.rng, running...), r, func() {
		if w.logf("%s hears of %q: status %d, reply %.48q", key, encoded[:min(len(encoded), 24)], r.Status, r.Reply); r.Status != engine.OK {
			r.Reply = nil
		}
		finish(r.Reply)
	})
}

// think calls next after about as long as a client would.
func (w *world) think(next func()) { w.after(w.between(w.profile.think/50, 4*w.profile.think), next) }

func (b *broadcast) publish() {
	if b.quiet {
		b.publishing--
		return
	}
	o := op.Op{
		Code: op.Eval, Value: []byte(countAndPublish), Keys: wire.AppendBytes(nil, []byte(channelName)), Places: op.AppendPlace(op.AppendPlace(nil, 0), 1),
		Items: wire.AppendBytes(nil, []byte(pick(b.rng, "", "", "", "fail"))),
	}
	b.askAnyNode(0, counterName, engine.Write, op.WithReach(o.Append(nil), acl.Anyone.Reach()), func([]byte) { b.think(b.publish) })
}

func (l *listener) step() {
	switch {
	case l.over:
	case l.number == 0 || l.now-l.joinedAt >= channel.RenewAfter:
		l.join()
	default:
		l.read()
	}
}

func (l *listener) retry() { l.after(100*time.Millisecond, l.step) }

// join learns the count in the same transaction, and so knows what the next message must say.
func (l *listener) join() {
	count := op.Op{Code: op.Get, Shape: op.OldValue, At: 1}
	o := op.Op{Code: op.Multi, Keys: wire.AppendBytes(nil, []byte(counterName))}
	o.Items = wire.AppendBytes(wire.AppendBytes(nil, count.Append(nil)), channel.AppendListen(nil))
	sent := l.now
	l.askAnyNode(0, channelName, engine.WriteOnce, o.Append(nil), func(reply []byte) {
		list, rest, _ := op.NextToken(reply)
		counted, rest, _ := op.NextToken(rest)
		page, ok := channel.ParsePage(rest, 0)
		if list.Kind != op.Array || !ok {
			l.retry()
			return
		}
		if l.joinedAt = sent; l.number == 0 {
			l.count, _ = strconv.ParseInt(string(counted.Text), 10, 64) // An absent one is zero.
			l.number, l.heardAt = page.Last, sent
		}
		l.step()
	})
}

func (l *listener) read() {
	sent := l.now
	l.askAnyNode(0, channelName, engine.Watch, channel.AppendRead(nil, l.number), func(reply []byte) {
		switch page, ok := channel.ParsePage(reply, l.number); {
		case l.over:
		case !ok:
			l.retry()
		case !page.Reaches(l.number):
			l.miss()
		default:
			if l.hear(page.Messages); l.number == page.Last {
				l.heardAt = sent
			}
			if l.chance(0.02) {
				l.number = 0
			}
			l.step()
		}
	})
}

func (l *listener) hear(messages []channel.Message) {
	for _, m := range messages {
		if l.number, l.count = m.Number, l.count+1; string(m.Data) != strconv.FormatInt(l.count, 10) {
			l.failf("%w: a listener hears %q, where %d is next", ErrUnsafe, m.Data, l.count)
		}
		l.totals.Heard++
	}
}

// miss is lawful only for a listener that has been away, or under clocks that are wrong.
func (l *listener) miss() {
	if l.now-l.heardAt < channel.Retention/2 && l.profile.timely() && l.wrongOne == nil && !l.profile.outvoted() {
		l.failf("a listener that was up to date %v ago has missed messages", l.now-l.heardAt)
	}
	l.number = 0
	l.step()
}

// end demands that each listener comes by itself to the last message.
func (b *broadcast) end() {
	if b == nil || b.over {
		return
	}
	b.runFor(max(b.upgrade.knownToAll()-b.now, 0) + time.Millisecond)
	b.quiet = true
	b.runUntil(recoveryTime, 10*time.Millisecond, func() bool { return b.publishing == 0 })
	r := &engine.Request{Key: append([]byte{engine.UserSpace}, counterName...), Op: (&op.Op{Code: op.Get, Shape: op.OldValue}).Append(nil)}
	b.runRequest(r)
	counted, _, _ := op.NextToken(r.Reply)
	last, _ := strconv.ParseInt(string(counted.Text), 10, 64)
	for _, l := range b.listeners {
		if !b.runUntil(recoveryTime, 10*time.Millisecond, func() bool { return l.count >= last }) {
			b.stuck(errors.New("a listener never hears the last message"))
		}
	}
	b.over = true
}
