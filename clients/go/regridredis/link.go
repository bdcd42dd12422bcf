package regridredis

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

// link is a real connection that moves from node to node.
type link struct {
	life     context.Context // ends when the client closes its connection
	home     string
	nodes    *nodes
	greeting *greeting
	dial     dialer

	addr         string // where the wire leads, if anywhere
	wire         *wire
	openings     int
	loginRefused bool
	checked      bool // whether the node is known to be of the right cluster
	proven       bool // whether this socket has done its work before
	astray       bool // whether the last address may be out of this client's reach
}

func pauseAfter(attempt int) time.Duration {
	pause := min(5*time.Millisecond<<min(attempt, 7), 500*time.Millisecond)
	return pause/2 + rand.N(pause)
}

// connect leads the wire to the best node, and sets that up as the client set up its connection.
func (l *link) connect(p patience) error {
	if err := l.life.Err(); err != nil {
		return err
	}
	addr := l.home
	if !l.astray {
		addr = l.nodes.choose(l.home, l.addr)
	}
	if addr == l.addr {
		return nil
	}
	l.drop()
	l.addr, l.astray = addr, !l.nodes.isReachable(addr)
	l.openings++
	commands, err := l.greeting.commands(l.life)
	if err != nil {
		return err
	}
	if l.wire, err = openWire(l.life, l.dial, addr, p); err != nil {
		return err
	}
	replies, err := l.ask(commands, p)
	for _, reply := range replies {
		if text := errorOf(reply); text != "" {
			l.loginRefused = l.loginRefused || hasCode(text, "WRONGPASS")
			return errors.New("the login was refused: " + text)
		}
	}
	return err
}

// ready is connect, and makes sure of the node's cluster.
func (l *link) ready(p patience) error {
	if err := l.connect(p); err != nil {
		return err
	}
	questions := []command{{"CLUSTER", "ID"}}
	if l.nodes.stale() {
		questions = append(questions, command{"CLUSTER", "NODES"})
	} else if l.checked {
		return nil
	}
	switch replies, err := l.ask(questions, p); {
	case err != nil:
		return err
	case hasCode(errorOf(replies[0]), "NOAUTH"):
		return nil // the node will tell the client so
	case errorOf(replies[0]) != "":
		return errors.New(errorOf(replies[0]))
	case !l.nodes.isOurs(replies[0]):
		return errors.New("the node is of another cluster")
	case len(replies) > 1:
		l.nodes.learn(replies[1])
	}
	l.checked = true
	return nil
}

func (l *link) receive(count int, hold time.Duration, p patience) (replies []string, err error) {
	for range count {
		reply, err := l.wire.receive(hold, p)
		if err != nil {
			return nil, err
		}
		l.astray = false
		if len(l.greeting.login) > 0 && strings.HasPrefix(reply, "-NOAUTH ") {
			return nil, errors.New("the node has withdrawn the login")
		}
		replies = append(replies, reply)
	}
	return replies, nil
}

func (l *link) ask(commands []command, p patience) ([]string, error) {
	if err := l.wire.send(commands, p); err != nil {
		return nil, err
	}
	return l.receive(len(commands), 0, p)
}

func (l *link) worked() {
	l.nodes.answered(l.addr)
	l.proven = true
}

// broke returns the trouble. A socket that merely closes after good work is no sign of
// a bad address: balancers do that.
func (l *link) broke(err error) (trouble string) {
	trouble = fmt.Sprintf("CLUSTERDOWN no node answered: %v, at %s", err, l.addr)
	if l.proven && !isSilence(err) {
		l.drop()
	} else {
		l.leave()
	}
	return trouble
}

func (l *link) leave() {
	if l.addr != "" && l.life.Err() == nil {
		l.nodes.failed(l.addr)
	}
	l.drop()
}

func (l *link) drop() {
	if l.wire != nil {
		l.wire.close()
	}
	l.addr, l.wire, l.checked, l.proven = "", nil, false, false
}
