package regridredis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// defaultTimeout is for a client that has no timeout of its own.
const defaultTimeout = 5 * time.Second

// courier gets one connection's calls answered, by whichever node can.
type courier struct {
	life    context.Context // ends when the client closes the connection
	home    string
	nodes   *nodes
	session *session
	dial    dialer
	clock   clock

	addr string // the node in use, if any
	link *link
}

// connect gives each known node a try, and fails as the last one did.
func (c *courier) connect() (err error) {
	deadline := time.Now().Add(defaultTimeout)
	for attempt := range c.nodes.addSeed(c.home) + 1 {
		if err = c.ready(patienceFor(attempt, deadline)); err == nil {
			return nil
		}
		c.leave()
		if c.expired(deadline) {
			break
		}
	}
	return err
}

func (c *courier) expired(deadline time.Time) bool {
	return c.life.Err() != nil || !time.Now().Before(deadline)
}

// deliver settles every call by the deadline, which may be zero.
func (c *courier) deliver(batch []*call, deadline time.Time) {
	if deadline.IsZero() {
		longest := slices.MaxFunc(batch, func(a, b *call) int { return cmp.Compare(a.hold, b.hold) })
		deadline = time.Now().Add(defaultTimeout + longest.hold)
	}
	calls := stillOpen(batch)
	for attempt, passes := 0, 0; len(calls) > 0 && !c.expired(deadline); attempt++ {
		c.attempt(calls, patienceFor(attempt, deadline), passes)
		var fence int64
		for _, call := range calls {
			fence = max(fence, call.fence)
		}
		if fence > 0 {
			c.clock.pass(fence)
			passes++
		}
		keepOrder(batch)
		calls = stillOpen(batch)
		if len(calls) > 0 {
			pause := min(5*time.Millisecond<<min(attempt, 7), 500*time.Millisecond)
			time.Sleep(min(pause/2+rand.N(pause), time.Until(deadline)))
		}
	}
	for _, call := range calls {
		call.giveUp()
	}
}

func stillOpen(batch []*call) []*call {
	return slices.DeleteFunc(slices.Clone(batch), func(c *call) bool { return !c.open() })
}

func (c *courier) attempt(calls []*call, p patience, passes int) {
	if err := c.exchange(calls, p, passes); err != nil {
		for _, call := range calls {
			call.trouble = fmt.Sprintf("CLUSTERDOWN no node answered: %v, at %s", err, c.addr)
		}
	}
	if slices.ContainsFunc(calls, func(c *call) bool { return c.open() && startsWith(c.trouble, "CLUSTERDOWN", "UNKNOWN") }) {
		c.leave()
	} else {
		c.nodes.answered(c.addr)
	}
}

func (c *courier) exchange(calls []*call, p patience, passes int) error {
	err := c.ready(p)
	// A client that has sent only its first command may not have logged in yet.
	if err == nil && (len(c.session.greeting) > 0 || !calls[0].endsBatch) {
		err = c.check(p)
	}
	if err != nil {
		return err
	}
	micros, attempts := c.clock.next(passes), make([][]command, len(calls))
	for i, call := range calls {
		attempts[i] = call.attempt(micros)
	}
	if err := c.link.send(slices.Concat(attempts...), p); err != nil {
		return err
	}
	for i, call := range calls {
		replies, err := c.link.receive(len(attempts[i]), call.hold, p)
		if err != nil {
			return err
		}
		call.judge(replies)
	}
	return nil
}

// ready links to the best node, and sets that up as the client set up its connection.
func (c *courier) ready(p patience) (err error) {
	addr := c.nodes.choose(c.home, c.addr)
	if addr == c.addr {
		return nil
	}
	c.unlink()
	c.addr = addr
	if c.link, err = openLink(c.life, c.dial, addr, p); err != nil {
		return err
	}
	replies, err := c.link.ask(c.session.greeting, p)
	for _, reply := range replies {
		if errorOf(reply) != "" {
			c.session.over = true // on a new connection the client may have a newer password
			return errors.New("the login was refused: " + errorOf(reply))
		}
	}
	return err
}

func (c *courier) check(p patience) error {
	questions := []command{{"CLUSTER", "ID"}}
	if c.nodes.stale() {
		questions = append(questions, command{"CLUSTER", "NODES"})
	} else if c.link.checked {
		return nil
	}
	switch replies, err := c.link.ask(questions, p); {
	case err != nil:
		return err
	case startsWith(errorOf(replies[0]), "NOAUTH"):
		return nil // the node will tell the client so
	case errorOf(replies[0]) != "":
		return errors.New(errorOf(replies[0]))
	case !c.nodes.isOurs(replies[0]):
		return errors.New("the node is of another cluster")
	case len(replies) > 1:
		c.nodes.learn(replies[1])
	}
	c.link.checked = true
	return nil
}

func (c *courier) leave() {
	if c.life.Err() == nil {
		c.nodes.failed(c.addr)
	}
	c.unlink()
}

func (c *courier) unlink() {
	if c.link != nil {
		c.link.close()
	}
	c.addr, c.link = "", nil
}
