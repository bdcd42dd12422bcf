package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// Only a state that was read through a majority proves a node: one that is cut off still answers PING, confirms
// and refuses. After probeAfter without one it must read a watched key. A working node does so within
// probePatience, besides the trip, and as soon gives the state of a new subscription.
const (
	probeAfter    = 750 * time.Millisecond
	probePatience = time.Second
	// leastPatience is what another node is left to serve in, however long it took to leave the last.
	leastPatience = 500 * time.Millisecond
)

// keepSubscribed keeps one connection for all watches, to any node, for as long as there are some.
func (c *Client) keepSubscribed() {
	var tried tour
	var slow bool
	for failures := 0; ; failures++ {
		for c.subscriptions.empty() {
			select {
			case <-c.subscriptions.wake:
			case <-c.life.Done():
				return
			}
		}
		n, began := tried.next(c), time.Now()
		s := &subscriber{subscriptions: &c.subscriptions, probe: make(chan struct{}, 1), retryFor: c.config.RetryFor}
		s.patience, s.provedAt = probePatience+c.config.Silence, began
		opening := probeAfter + s.patience
		if slow { // It may be the network, or a queue of handshakes.
			opening = routing.ConnectTimeout
		}
		err := n.unavailable(n.subscribe(s, opening))
		slow = s.openedAt.IsZero() && time.Since(began) >= opening
		patience := c.config.RetryFor
		if errors.Is(err, ErrDenied) && !c.outwaits(err) {
			patience = 0
		}
		lost := min(time.Since(s.provedAt), probeAfter+s.patience) // Any more is a pause of this process.
		c.subscriptions.reset(err, lost, patience)
		tried.leave(c, n)
		if time.Since(began) > routing.LastRedial {
			failures = 0
		}
		if c.pause(c.life, routing.Jitter(routing.Doubled(routing.FirstRedial, failures, routing.LastRedial))) != nil {
			return
		}
	}
}

// tour is the nodes that have failed a connection for watches, and when.
type tour struct {
	last   *node
	leftAt map[*node]time.Time
}

func (t *tour) leave(c *Client, n *node) {
	if t.leftAt == nil {
		t.leftAt = map[*node]time.Time{}
	}
	maps.DeleteFunc(t.leftAt, func(n *node, _ time.Time) bool { return n.life.Err() != nil })
	t.last, t.leftAt[n] = n, time.Now()
	c.used.Store(true)
	wait.Signal(c.stale)
}

// next goes back to a node that has failed only once each other that is up has done so since. But after
// an address that has never answered comes one that has, since that may be a balancer and the only way.
func (t *tour) next(c *Client) *node {
	best, r := c.pick(rand.N[uint16](keyslot.Count), t.last), c.routes.Load()
	choice := r.nodes[:r.regular]
	if t.last != nil && !t.last.reached.Load() {
		if known := slices.DeleteFunc(r.known(), func(n *node) bool { return !n.usable() }); len(known) > 0 {
			best, choice = known[rand.N(len(known))], known
		}
	}
	for _, i := range rand.Perm(len(choice)) {
		if n := choice[i]; t.leftAt[n].Before(t.leftAt[best]) && n.usable() {
			best = n
		}
	}
	return best
}

// probeDownNodes has the watches know where they could go. Otherwise only calls find out that a node is back.
func (c *Client) probeDownNodes(ctx context.Context) {
	for wait.For(ctx, routing.LastRedial) {
		for _, n := range c.routes.Load().nodes {
			n.usable()
		}
	}
}

// subscriber is the connection that carries a client's watches.
type subscriber struct {
	subscriptions *subscriptions
	socket        net.Conn
	probe         chan struct{}
	patience      time.Duration
	retryFor      time.Duration
	// trip is how long the node took to answer HELLO, and until then to open.
	openedAt time.Time
	trip     time.Duration
	// provedAt is when the node last gave a state. probedAt is zero unless it has been asked for one since.
	provedAt, probedAt time.Time
	// partial is set if bytes have come since the last whole reply. busyAt is when more came after that.
	partial bool
	busyAt  time.Time
}

// subscribe serves the watches until the connection fails, or takes too long to open.
func (n *node) subscribe(s *subscriber, opening time.Duration) error {
	life, end := context.WithCancel(n.life)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer end()
	giveUp, reader := time.AfterFunc(opening, end), resp.NewReader(s)
	began := time.Now()
	var err error
	if s.socket, err = n.open(life); err == nil {
		_, err = n.greet(life, s.socket, reader)
	}
	if !giveUp.Stop() {
		return errSilent
	} else if err != nil {
		return err
	}
	s.openedAt, s.trip = time.Now(), time.Since(began)
	writer.Go(func() { s.write(life) })
	writer.Go(func() { n.client.probeDownNodes(life) })
	for err == nil {
		var reply resp.Value
		s.partial = false
		if reply, err = reader.Read(); err == nil {
			err = s.receive(reply)
		}
	}
	return err
}

// write leaves a failure for the reader to find.
func (s *subscriber) write(life context.Context) {
	_, _ = s.socket.Write(resp.AppendCommand(nil, "HELLO", "3")) // RESP2 lets a subscriber read no key
	for {
		if batch := s.subscriptions.appendCommands(nil); len(batch) > 0 {
			_, _ = s.socket.Write(batch)
		}
		select {
		case <-s.subscriptions.wake:
		case <-s.probe:
			_, _ = s.socket.Write(s.subscriptions.appendProbe(nil))
		case <-life.Done():
			return
		}
	}
}

// Read fails if the node is overdue with a state.
func (s *subscriber) Read(p []byte) (int, error) {
	for {
		next, err := s.check(time.Now())
		if err != nil {
			return 0, err
		}
		if !s.openedAt.IsZero() { // The greeting has its own limit.
			_ = s.socket.SetReadDeadline(next) // the read fails too
		}
		n, err := s.socket.Read(p)
		if n > 0 && s.partial {
			s.busyAt = time.Now()
		}
		if s.partial = s.partial || n > 0; !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
}

// check sends a probe if that is due, and returns when to check again.
func (s *subscriber) check(now time.Time) (next time.Time, err error) {
	switch {
	case s.openedAt.IsZero():
		return now, nil
	case s.subscriptions.empty():
		s.prove()
	case s.probedAt.IsZero() && now.Sub(s.provedAt) >= probeAfter:
		s.probedAt = now
		wait.Signal(s.probe)
	}
	next = s.provedAt.Add(probeAfter)
	if !s.probedAt.IsZero() {
		next = now.Add(probeAfter)
	}
	owedSince, cause := s.subscriptions.owedSince()
	for _, since := range []time.Time{s.probedAt, owedSince} {
		if since.IsZero() {
			continue
		}
		if since.Before(s.busyAt) { // A long value is on its way.
			since = s.busyAt
		}
		if due := since.Add(s.patience + s.trip); !now.Before(due) {
			return now, cause
		} else if due.Before(next) {
			next = due
		}
	}
	return next, nil
}

func (s *subscriber) prove() { s.provedAt, s.probedAt = time.Now(), time.Time{} }

func (s *subscriber) receive(reply resp.Value) error {
	switch {
	case reply.Kind == resp.Error:
		return s.subscriptions.confirm(ServerError(resp.Unmask(reply.Bytes)), s.retryFor)
	case reply.Kind == resp.Integer: // a probe's
		s.prove()
		return s.subscriptions.confirm(nil, s.retryFor)
	case reply.Kind == resp.Simple: // that of CLIENT RESUME
		return s.subscriptions.confirm(nil, s.retryFor)
	case len(reply.Elems) != 3: // HELLO's
		s.trip = time.Since(s.openedAt)
		return nil
	}
	switch string(reply.Elems[0].Bytes) {
	case "subscribe", "unsubscribe":
		return s.subscriptions.confirm(nil, s.retryFor)
	case "message":
		if isNumbered(reply.Elems[2].Bytes) {
			s.prove()
			return s.subscriptions.hear(reply.Elems[1].Bytes, reply.Elems[2].Bytes)
		}
		stamp, value, err := parseState(reply.Elems[2].Bytes)
		if err != nil {
			return err
		}
		s.prove()
		s.subscriptions.deliver(reply.Elems[1].Bytes, stamp, value)
	}
	return nil
}

// parseState decodes a message's payload, and copies its value.
func parseState(payload []byte) (stamp uint64, value Value, err error) {
	number, data, present := bytes.Cut(payload, []byte(" "))
	if stamp, err = strconv.ParseUint(string(number), 10, 64); err != nil {
		return 0, value, fmt.Errorf("unexpected message %.100q", payload)
	}
	if present {
		value = Value{Version: stamp, Data: bytes.Clone(data)}
	}
	return stamp, value, nil
}
