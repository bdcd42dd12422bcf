package client

import (
	"context"
	"errors"
	"iter"
	"net"
	"os"
	"time"

	"github.com/regrid/regrid/internal/glob"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// listingPatience is for how long a node may be silent while it reads a prefix. It gives up on a slot after 3 s.
// From release 7 on, it says each second that it is still listing.
const listingPatience = 4 * time.Second

// WatchPrefix yields all the registers whose keys start with the prefix, even if there are none, and then those that
// have changed, appeared or gone since, until the loop ends or it yields an error. The states of a key are as
// with [Client.Watch]. Keys come in no order, and what is yielded together is no snapshot.
//
// Each loop has a connection of its own. It fails when ctx ends, when the prefix could not be read for
// Config.RetryFor, or when over 65,536 keys have it.
func (c *Client) WatchPrefix(ctx context.Context, prefix string) iter.Seq2[[]Change, error] {
	return func(yield func([]Change, error) bool) {
		if err := c.watchPrefix(ctx, prefix, yield); err != nil {
			yield(nil, notApplied(prefix, err))
		}
	}
}

func (c *Client) watchPrefix(ctx context.Context, prefix string, yield func([]Change, error) bool) error {
	if err := checkKey(prefix); err != nil {
		return err
	}
	if err := c.waits.enter(1); err != nil {
		return err
	}
	defer c.waits.leave(1)
	ctx, end := context.WithCancelCause(ctx)
	defer end(nil)
	defer context.AfterFunc(c.life, func() { end(ErrClosed) })()
	m := newMirror(make(chan struct{}, 1), nil)
	go func() { end(c.follow(ctx, glob.Escape(prefix)+"*", m)) }()
	for first := true; ; first = false {
		select {
		case <-m.wake:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if err := m.takeBlindness(); err != nil {
			return err
		}
		var changes []Change
		for _, s := range m.take() {
			changes = append(changes, s.Change)
		}
		if (first || len(changes) > 0) && !yield(changes, nil) {
			return nil
		}
	}
}

// follower keeps a mirror up to date, through one node after another.
type follower struct {
	client          *Client
	pattern, prefix string
	mirror          *mirror
	// alarm rings when the prefix has gone unseen for RetryFor. It is stopped while a node serves.
	alarm *time.Timer

	socket net.Conn
	// listing is nil once the present node has sent all the keys.
	listing map[string]state
	heardAt time.Time
	// trip is how long the last connection took to open, or to fail to.
	trip time.Duration
}

// follow returns when ctx ends, or with a refusal that every node would give.
func (c *Client) follow(ctx context.Context, pattern string, m *mirror) error {
	prefix, _ := glob.CutLiteral([]byte(pattern))
	f, tried := &follower{client: c, pattern: pattern, prefix: string(prefix), mirror: m}, new(tour)
	f.alarm = time.AfterFunc(max(c.config.RetryFor, listingPatience), m.goBlind)
	defer f.alarm.Stop()
	go c.probeDownNodes(ctx)
	for failures := 0; ; failures++ {
		n := tried.next(c)
		refusal, err := f.serve(ctx, n)
		if refusal != nil || errors.Is(err, ErrDenied) && !c.outwaits(n.unavailable(err)) || ctx.Err() != nil {
			return errors.Join(refusal, err)
		}
		if f.mirror.lose(n.unavailable(err)); f.listing == nil {
			lost := min(time.Since(f.heardAt), probeAfter+probePatience) // Any more is a pause of this process.
			f.alarm.Reset(max(c.config.RetryFor-lost, leastPatience))
			failures = 0
		}
		tried.leave(c, n)
		if err := c.pause(ctx, routing.Jitter(routing.Doubled(routing.FirstRedial, failures, routing.LastRedial))); err != nil {
			return err
		}
	}
}

// serve uses one connection until it fails. The reply to the PING follows the last key of the listing.
func (f *follower) serve(ctx context.Context, n *node) (refusal, err error) {
	life, end := context.WithCancel(n.life)
	defer end()
	defer context.AfterFunc(ctx, end)()
	f.listing = map[string]state{}
	began, giveUp := time.Now(), time.AfterFunc(min(probeAfter+f.patience(), routing.ConnectTimeout), end)
	if f.socket, err = n.open(life); err == nil {
		_, err = n.greet(life, f.socket, resp.NewReader(f.socket))
	}
	if f.trip = time.Since(began); !giveUp.Stop() {
		return nil, errSilent
	} else if err == nil { // RESP2 lets a subscriber read no key.
		_, err = f.socket.Write(resp.AppendCommand(resp.AppendCommand(resp.AppendCommand(nil, "HELLO", "3"), "PSUBSCRIBE", f.pattern), "PING"))
	}
	for reader := resp.NewReader(f); refusal == nil && err == nil; {
		var reply resp.Value
		if reply, err = reader.Read(); err == nil {
			refusal, err = f.receive(reply)
		}
	}
	return refusal, err
}

func (f *follower) receive(reply resp.Value) (refusal, err error) {
	switch {
	case reply.Kind == resp.Error:
		return f.judge(ServerError(resp.Unmask(reply.Bytes)))
	case len(reply.Elems) == 4:
		key := string(reply.Elems[2].Bytes)
		stamp, value, err := parseState(reply.Elems[3].Bytes)
		if err != nil {
			return nil, err
		}
		if s := (state{Change{key, value}, stamp}); f.listing != nil {
			f.listing[key] = s
		} else {
			f.mirror.add(s)
		}
	case len(reply.Elems) == 3:
		f.mirror.confirm()
	case string(reply.Bytes) == "PONG":
		f.alarm.Stop()
		f.mirror.replace(f.listing)
		f.listing = nil
	}
	f.heardAt = time.Now()
	return nil, nil
}

// judge passes over a probe that is merely refused. A node that cannot read the prefix ends the connection by itself.
func (f *follower) judge(reply error) (refusal, err error) {
	switch {
	case errors.Is(reply, ErrUnavailable) || f.listing != nil && errors.Is(reply, ErrOverloaded):
		return nil, reply
	case f.listing != nil:
		return reply, nil
	}
	return nil, nil
}

// Read has a quiet node read a key, and fails if it stays silent.
func (f *follower) Read(p []byte) (int, error) {
	if f.listing != nil {
		return f.readWithin(listingPatience, p)
	}
	n, err := f.readWithin(probeAfter, p)
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return n, err
	}
	if _, err = f.socket.Write(resp.AppendCommand(nil, "EXISTS", f.prefix)); err != nil {
		return 0, err
	}
	return f.readWithin(f.patience(), p)
}

func (f *follower) patience() time.Duration { return probePatience + f.client.config.Silence + f.trip }

func (f *follower) readWithin(patience time.Duration, p []byte) (int, error) {
	_ = f.socket.SetReadDeadline(time.Now().Add(patience)) // the read fails too
	return f.socket.Read(p)
}
