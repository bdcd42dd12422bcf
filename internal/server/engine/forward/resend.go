package forward

import "github.com/regrid/regrid/internal/server/paxos/msg"

// This file keeps a connection's order when its requests are sent again. Any of
// their first tries may have run, and not only a prefix of them: an owner can
// refuse one and run the next. So a request must not run now if a later write of
// its connection to that key already has. Ahead of the requests, the router
// therefore names each such write, and the owner notes those that have run.

// stream is one connection's requests for one key.
type stream struct {
	session uint64
	key     string
}

// sortOut fails the requests that may have run and cannot be sent again: a write
// with no id, and all that precedes one in its stream.
func (r *Router) sortOut(rt *route) {
	var blocked map[stream]bool
	for next := rt.last; next != nil; {
		req := next
		next = req.transit.previous
		if !req.transit.doubtful {
			continue
		}
		id := stream{req.Session, string(req.Key)}
		if !req.repeatable() && req.Session != 0 {
			if blocked == nil {
				blocked = map[stream]bool{}
			}
			blocked[id] = true
		}
		if !req.repeatable() || blocked[id] {
			r.fail(rt, req, Overloaded)
		}
	}
}

// warn names the writes that are about to be sent again behind an earlier request
// of their stream, each with the number that its try is going to have. It
// reports whether there were any.
func (r *Router) warn(rt *route) (warned bool) {
	var begun map[stream]bool
	try := r.tries
	for req := rt.unsent; req != nil; req = req.transit.next {
		try++
		if !req.transit.doubtful || req.Session == 0 {
			continue
		}
		if begun == nil {
			begun = map[stream]bool{}
		}
		id := stream{req.Session, string(req.Key)}
		if begun[id] && req.Kind.Writes() {
			r.sendWarning(rt, warning{req, try})
			warned = true
		}
		begun[id] = true
	}
	return warned
}

// warning names a write, and the number that its next try is going to have.
type warning struct {
	write *Request
	try   uint64
}

func (r *Router) sendWarning(rt *route, w warning) {
	if rt.owner == r.Links.Self() {
		r.local.warnings = append(r.local.warnings, w)
	} else {
		r.Links.Outbox.Send(rt.owner, rt.slot, rt.epoch, r.encodeWarning(w))
	}
}

// encodeWarning returns a message that lasts until the next call of outgoing.
func (r *Router) encodeWarning(w warning) *msg.Warning {
	_, encoded := r.outgoing(w.write)
	return &msg.Warning{Try: w.try, Session: w.write.Session, Key: w.write.Key, Op: encoded}
}
