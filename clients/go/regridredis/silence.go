package regridredis

import "time"

// This file tells a node that is frozen from a network that is slow. The silent node is heard out until another has answered.

// await returns the next reply.
func (l *link) await(hold time.Duration, p patience) (string, error) {
	if !l.hedges {
		return l.wire.receive(hold, p)
	}
	began, other, witness := time.Now(), l.newSpare(), l.newSpare()
	defer witness.drop()
	for silences, wait := 0, min(hold, waitStep); ; wait = 0 {
		reply, err := l.wire.receive(wait, p)
		if !isSilence(err) || !time.Now().Before(p.deadline) {
			return reply, err
		}
		if time.Since(began) < hold && witness.vouches(l.addr, p) {
			continue
		}
		l.nodes.failed(l.addr)
		if other.ready(p) == nil {
			l.relief = other
			return "", err
		}
		other.leave()
		if silences++; silences%2 == 0 {
			p.silence *= 2
		}
	}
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
