package regridredis

import (
	"cmp"
	"os"
	"time"
)

// This file tells a node that is frozen from a network that is slow. The silent node is heard out until another has answered.

// lastLook is the time for taking a reply that has come already. A read past its deadline would not even look.
const lastLook = 10 * time.Millisecond

// await returns the next reply.
func (l *link) await(hold time.Duration, p patience) (string, error) {
	if !l.hedges && l.hearUntil.IsZero() {
		return l.wire.receive(hold, p)
	}
	held := time.Now().Add(hold)
	if reply, err := l.wire.receive(min(hold, waitStep), p); !isSilence(err) {
		return reply, err
	}
	p.deadline = cmp.Or(p.deadline, l.hearUntil)
	other, witness := l.newSpare(), l.newSpare()
	defer witness.drop()
	atHome, over := make(chan *link), make(chan struct{})
	defer close(over)
	for silences := 0; time.Now().Before(p.deadline); {
		turnEnds := time.Now().Add(p.silence)
		if time.Now().After(held) || !witness.vouches(l.addr, p) {
			if silences == 0 { // It gets its turn again, since only this socket may be dead.
				l.nodes.failed(l.addr)
			}
			atBalancer := l.addr == l.home && l.nodes.mayBeBalancer(l.home)
			if (silences > 0 || atBalancer) && l.nodes.hasAnother(l.home) {
				other.astray = false
				l.tryHomeBeside(p, atHome, over)
			}
			if other.ready(p) == nil {
				l.relief = other
				break
			}
			other.leave()
			if silences++; silences%2 == 0 {
				p.silence *= 2
			}
		}
		rest := patience{max(time.Until(turnEnds), lastLook), p.deadline.Add(lastLook)}
		if reply, err := l.wire.receive(0, rest); !isSilence(err) {
			return reply, err
		}
		select {
		case l.relief = <-atHome:
			return "", os.ErrDeadlineExceeded
		default:
		}
	}
	return "", os.ErrDeadlineExceeded
}

// tryHomeBeside takes no other node's turn, since home may be frozen, or a balancer and the only way.
// If it answers, the link is on offer until the search is over.
func (l *link) tryHomeBeside(p patience, answered chan<- *link, over <-chan struct{}) {
	spare := l.newSpare()
	spare.greeting = new(*l.greeting)
	go func() {
		if spare.open(spare.home, true, p) == nil {
			select {
			case answered <- spare:
				return
			case <-over:
			}
		}
		spare.drop()
	}()
}

func (l *link) newSpare() *link {
	return &link{life: l.life, home: l.home, nodes: l.nodes, greeting: l.greeting, dial: l.dial, astray: l.astray}
}

// vouches reports whether a node that may hold a reply back for long still speaks on another connection.
func (l *link) vouches(addr string, p patience) bool {
	var err error
	if l.wire == nil {
		err = l.open(addr, true, p)
	} else {
		_, err = l.ask([]command{{"PING"}}, p)
	}
	if err != nil {
		l.drop()
	}
	return !isSilence(err)
}
