package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"net"
	"os"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/glob"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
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
	m := &mirror{wake: make(chan struct{}, 1), told: map[string]uint64{}, trouble: fmt.Errorf("%w: %w", ErrUnavailable, errSilent)}
	f := &follower{client: c, prefix: prefix, mirror: m}
	f.alarm = time.AfterFunc(max(c.config.RetryFor, listingPatience), func() { end(m.blindness()) })
	go func() { end(f.run(ctx)) }()
	for first := true; ; first = false {
		select {
		case <-m.wake:
		case <-ctx.Done():
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if changes := m.take(); (first || len(changes) > 0) && !yield(changes, nil) {
			return nil
		}
	}
}

// mirror is what a loop over WatchPrefix has been told, and has yet to be.
type mirror struct {
	wake chan struct{}

	mu sync.Mutex
	// told has the versions of the keys that the loop takes to exist, and news each key's newest state since.
	told map[string]uint64
	news map[string]Value
	// trouble is why the last connection failed.
	trouble error
}

// replace takes a whole listing, and keeps it.
func (m *mirror) replace(listing map[string]Value) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key := range m.told {
		if _, listed := listing[key]; !listed {
			listing[key] = Value{}
		}
	}
	m.news = listing
	wait.Signal(m.wake)
}

func (m *mirror) add(key string, value Value) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.news[key] = value; value.Version == m.told[key] { // So keys that come and go do not pile up.
		delete(m.news, key)
	}
	wait.Signal(m.wake)
}

func (m *mirror) take() (changes []Change) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for key, value := range m.news {
		if value.Version != m.told[key] {
			changes = append(changes, Change{key, value})
		}
		if m.told[key] = value.Version; !value.Exists() {
			delete(m.told, key)
		}
	}
	m.news = map[string]Value{}
	return changes
}

func (m *mirror) lose(trouble error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.trouble = trouble
}

func (m *mirror) blindness() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return fmt.Errorf("cannot watch: %w", m.trouble)
}

// follower keeps a mirror up to date, through one node after another.
type follower struct {
	client *Client
	prefix string
	mirror *mirror
	// alarm ends the loop. It is stopped while a node serves.
	alarm *time.Timer

	socket net.Conn
	// listing is nil once the present node has sent all the keys.
	listing map[string]Value
	heardAt time.Time
	// trip is how long the last connection took to open, or to fail to.
	trip time.Duration
}

// run returns when ctx ends, or with a refusal that every node would give.
func (f *follower) run(ctx context.Context) error {
	defer f.alarm.Stop()
	c, tried := f.client, new(tour)
	go c.probeDownNodes(ctx)
	for failures := 0; ; failures++ {
		n := tried.next(c)
		refusal, err := f.serve(ctx, n)
		if refusal != nil || errors.Is(err, ErrDenied) || ctx.Err() != nil {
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
	f.listing = map[string]Value{}
	began, giveUp := time.Now(), time.AfterFunc(min(probeAfter+f.patience(), routing.ConnectTimeout), end)
	if f.socket, err = n.open(life); err == nil {
		err = n.greet(life, f.socket, resp.NewReader(f.socket))
	}
	if f.trip = time.Since(began); !giveUp.Stop() {
		return nil, errSilent
	} else if err == nil { // RESP2 lets a subscriber read no key.
		_, err = f.socket.Write(resp.AppendCommand(resp.AppendCommand(resp.AppendCommand(nil, "HELLO", "3"), "PSUBSCRIBE", glob.Escape(f.prefix)+"*"), "PING"))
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
		_, value, err := parseState(reply.Elems[3].Bytes)
		if err != nil {
			return nil, err
		}
		if f.listing != nil {
			f.listing[key] = value
		} else {
			f.mirror.add(key, value)
		}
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
