package regridredis

import (
	"context"
	"time"
)

// A scout is a link that tries a doubtful node in no caller's time.

// doubt has one set out as soon as any of the client's connections is used.
func (l *link) doubt(addr string) {
	scout := l.newSpare()
	scout.life, scout.greeting, scout.key = context.WithoutCancel(l.life), new(*l.greeting), l.key
	l.nodes.doubt(addr, scout)
}

// visit also tries home if the node is out of this client's reach, since that may be the only way.
func (l *link) visit(addr string) {
	if !l.serves(addr) && !l.nodes.isReachable(addr) {
		l.serves(l.home)
	}
}

func (l *link) serves(addr string) bool {
	defer l.drop()
	p := patienceFor(0, time.Time{})
	ok := l.open(addr, true, p) == nil
	if ok && l.key != "" && l.checked { // A node that is cut off answers all else.
		replies, err := l.ask([]command{{"EXISTS", l.key}}, p)
		ok = err == nil && !hasCode(errorOf(replies[0]), refused...)
	}
	if ok {
		l.worked()
	} else {
		l.leave()
	}
	return ok
}
