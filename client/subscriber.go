package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/wait"
)

// A connection that has been quiet for probeAfter must read a watched key, which a node that is cut off
// cannot, though it answers PING. A working node does so within probePatience, besides the trip.
const (
	probeAfter    = 750 * time.Millisecond
	probePatience = time.Second
	// leastPatience is what another node is left to serve in, however long it took to leave the last.
	leastPatience = 500 * time.Millisecond
)

// keepSubscribed keeps one connection for all watches, to any node, for as long as there are some.
func (c *Client) keepSubscribed() {
	var failed *node
	var slow bool
	for failures := 0; ; failures++ {
		for c.channels.empty() {
			select {
			case <-c.channels.wake:
			case <-c.life.Done():
				return
			}
		}
		n, began := c.pick(rand.N[uint16](keyslot.Count), failed), time.Now()
		s := &subscriber{channels: &c.channels, probe: make(chan struct{}, 1), patience: probePatience + c.config.Silence, heardAt: began}
		opening := probeAfter + s.patience
		if slow { // It may be the network, or a queue of handshakes.
			opening = connectTimeout
		}
		err := n.unavailable(n.subscribe(s, opening))
		slow = !s.opened && time.Since(began) >= opening
		patience := c.config.RetryFor
		if errors.Is(err, ErrDenied) {
			patience = 0
		}
		lost := min(time.Since(s.heardAt), probeAfter+s.patience) // Any more is a pause of this process.
		c.channels.reset(err, lost, patience)
		c.used.Store(true)
		wait.Signal(c.stale)
		failed = n
		if time.Since(began) > lastRedial {
			failures = 0
		}
		if c.pause(c.life, routing.Jitter(routing.Doubled(firstRedial, failures, lastRedial))) != nil {
			return
		}
	}
}

// subscriber is the connection that carries a client's watches.
type subscriber struct {
	channels *channels
	socket   net.Conn
	probe    chan struct{}
	patience time.Duration
	opened   bool
	// heardAt is when the node last sent anything but a refusal.
	heardAt time.Time
}

// subscribe serves the watches until the connection fails, or takes too long to open.
func (n *node) subscribe(s *subscriber, opening time.Duration) error {
	life, end := context.WithCancel(n.life)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer end()
	giveUp, reader := time.AfterFunc(opening, end), resp.NewReader(s)
	var err error
	if s.socket, err = n.open(life); err == nil {
		err = n.client.greet(life, s.socket, reader)
	}
	if !giveUp.Stop() {
		return errSilent
	} else if err != nil {
		return err
	}
	s.opened = true
	writer.Go(func() { s.write(life) })
	for err == nil {
		var reply resp.Value
		if reply, err = reader.Read(); err == nil {
			err = s.receive(reply)
		}
		if err == nil {
			s.heardAt = time.Now()
		}
	}
	return err
}

// write leaves a failure for the reader to find.
func (s *subscriber) write(life context.Context) {
	_, _ = s.socket.Write(resp.AppendCommand(nil, "HELLO", "3")) // RESP2 lets a subscriber read no key
	for {
		if batch := s.channels.appendCommands(nil); len(batch) > 0 {
			_, _ = s.socket.Write(batch)
		}
		select {
		case <-s.channels.wake:
		case <-s.probe:
			_, _ = s.socket.Write(s.channels.appendProbe(nil))
		case <-life.Done():
			return
		}
	}
}

// Read fails if the node has gone silent while a key is watched.
func (s *subscriber) Read(p []byte) (int, error) {
	for {
		n, err := s.readWithin(p, probeAfter)
		if !errors.Is(err, errSilent) {
			return n, err
		}
		if !s.channels.empty() {
			wait.Signal(s.probe)
			return s.readWithin(p, s.patience)
		}
	}
}

func (s *subscriber) readWithin(p []byte, limit time.Duration) (int, error) {
	_ = s.socket.SetReadDeadline(time.Now().Add(limit)) // the read fails too
	n, err := s.socket.Read(p)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		return n, errSilent
	}
	return n, err
}

func (s *subscriber) receive(reply resp.Value) error {
	switch {
	case reply.Kind == resp.Error:
		return s.channels.confirm(ServerError(resp.Unmask(reply.Bytes)))
	case reply.Kind == resp.Integer: // a probe's
		return s.channels.confirm(nil)
	case len(reply.Elems) != 3: // HELLO's
		return nil
	}
	switch string(reply.Elems[0].Bytes) {
	case "subscribe", "unsubscribe":
		return s.channels.confirm(nil)
	case "message":
		number, data, present := bytes.Cut(reply.Elems[2].Bytes, []byte(" "))
		stamp, err := strconv.ParseUint(string(number), 10, 64)
		if err != nil {
			return fmt.Errorf("unexpected message %.100s", reply)
		}
		var value Value
		if present {
			value = Value{Version: stamp, Data: bytes.Clone(data)}
		}
		s.channels.deliver(reply.Elems[1].Bytes, stamp, value)
	}
	return nil
}
