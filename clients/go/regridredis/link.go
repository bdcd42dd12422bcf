package regridredis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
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
	key          string // the last that it has carried, which a scout reads
	wire         *wire
	openings     int
	release      int64 // that of the node which was checked last
	loginRefused bool
	checked      bool      // whether the node is known to be of the right cluster
	proven       bool      // whether this socket has done its work before
	astray       bool      // whether the last address may be out of this client's reach
	hedges       bool      // whether it leaves a silent node only for one that answers
	hearUntil    time.Time // if set, it does so until then, with a patience that has no deadline
	relief       *link     // a spare link that has answered, and takes over once this has broken
}

// refusedGreeting is a node's error to a command that sets a connection up.
type refusedGreeting string

func (r refusedGreeting) Error() string { return "the login was refused: " + string(r) }

var errWithdrawn = errors.New("the node has withdrawn the login")

func pauseAfter(attempt int) time.Duration {
	pause := min(5*time.Millisecond<<min(attempt, 7), 500*time.Millisecond)
	return pause/2 + rand.N(pause)
}

// connect leads the wire to the best node, and sets that up as the client set up its connection.
func (l *link) connect(p patience) error { return l.reach(false, p) }

// ready is connect, and makes sure of the node's cluster.
func (l *link) ready(p patience) error { return l.reach(true, p) }

func (l *link) reach(check bool, p patience) error {
	if err := cmp.Or(l.life.Err(), l.greeting.vet(l.life)); err != nil {
		return err
	}
	if l.nodes.isDue(l.home) {
		l.doubt(l.home)
	}
	l.nodes.startVisits()
	addr := l.home
	if !l.astray || l.addr != "" {
		addr = l.nodes.choose(l.home, l.addr)
	}
	if addr == l.addr {
		return l.greet(nil, check, p)
	}
	// A node that refuses, hangs up or fails the check takes no time, so the next gets the same turn.
	for until := p.until(0); ; {
		err := l.open(addr, check, p)
		_, refused := errors.AsType[refusedGreeting](err)
		if err == nil || refused || isSilence(err) || errors.Is(err, errNoCredentials) || l.life.Err() != nil || !time.Now().Before(until) {
			return err
		}
		if addr = l.nodes.insteadOf(addr, l.home); addr == "" {
			return err
		}
	}
}

func (l *link) open(addr string, check bool, p patience) error {
	l.drop()
	l.addr, l.astray = addr, !l.nodes.isReachable(addr)
	l.openings++
	commands, err := l.greeting.commands(l.life)
	if err != nil {
		return err
	}
	began, dialling := time.Now(), p
	if l.hedges || !l.hearUntil.IsZero() {
		dialling.silence = max(p.silence, time.Duration(l.nodes.dialTime.Load())*3/2)
	}
	if l.wire, err = openWire(l.life, l.dial, addr, dialling); err != nil {
		return err
	}
	l.nodes.dialTime.Store(int64(time.Since(began)))
	return l.greet(commands, check, p)
}

// The second of checkQuestions is needed by release 7 for commands of several keys, and gives the node's release.
var checkQuestions = []command{{"CLUSTER", "ID"}, {"CLIENT", "CAPA", "keywise", "release", "listing"}}

// releaseOf takes that reply.
func releaseOf(reply string) int64 {
	number, _ := decode(reply)
	return int64(number.number())
}

// updateCatalog learns the commands again from a node of a newer release.
func (l *link) updateCatalog(p patience) error {
	if l.release <= l.nodes.catalog.release.Load() {
		return nil
	}
	replies, err := l.ask([]command{{"COMMAND"}}, p)
	if err != nil {
		return err
	}
	if text := errorOf(replies[0]); text != "" {
		return errors.New(text)
	}
	l.nodes.catalog.learn(replies[0], l.release)
	return nil
}

// greet takes one round trip at most.
func (l *link) greet(greeting []command, check bool, p patience) error {
	var questions []command
	if check && l.nodes.stale() {
		questions = slices.Concat(checkQuestions, []command{{"CLUSTER", "NODES"}})
	} else if check && !l.checked {
		questions = checkQuestions
	}
	if err := l.wire.send(slices.Concat(greeting, questions), p); err != nil {
		return err
	}
	for range greeting {
		replies, err := l.receive(1, 0, p)
		if err != nil {
			return err
		}
		text := errorOf(replies[0])
		if l.loginRefused = hasCode(text, "WRONGPASS"); text != "" {
			return refusedGreeting(text)
		}
	}
	replies, err := l.receive(len(questions), 0, p)
	switch {
	case err != nil || len(replies) == 0:
		return err
	case hasCode(errorOf(replies[0]), "NOAUTH") && !l.nodes.needsNoLogin.Load():
		return nil // the node will tell the client so
	case errorOf(replies[0]) != "":
		return errors.New(errorOf(replies[0]))
	case !l.nodes.isOurs(replies[0]):
		return errors.New("the node is of another cluster")
	case len(replies) > len(checkQuestions):
		l.nodes.learn(replies[len(checkQuestions)], l.addr)
	}
	l.checked, l.release = true, releaseOf(replies[1])
	l.nodes.needsNoLogin.CompareAndSwap(false, len(l.greeting.login) == 0)
	return nil
}

func (l *link) receive(count int, hold time.Duration, p patience) (replies []string, err error) {
	for range count {
		reply, err := l.await(hold, p)
		if err != nil {
			return nil, err
		}
		l.astray = false
		if strings.HasPrefix(reply, "-NOAUTH ") {
			if len(l.greeting.login) > 0 {
				return nil, errWithdrawn
			}
			if l.nodes.needsNoLogin.Load() {
				l.greeting.wantLogin()
			}
		}
		if strings.HasPrefix(reply, "-ERR max number of clients") {
			return nil, errors.New(errorOf(reply))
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
	if next := l.relief; next != nil {
		l.addr, l.wire, l.checked, l.astray, l.loginRefused, l.relief = next.addr, next.wire, next.checked, false, false, nil
		l.release = next.release
		l.openings++
		l.nodes.answered(l.addr)
	}
	return trouble
}

// leave allows for go-redis having given up too soon for silence to show.
func (l *link) leave() {
	if l.addr != "" && l.life.Err() != nil {
		l.doubt(l.addr)
	} else if l.addr != "" {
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
