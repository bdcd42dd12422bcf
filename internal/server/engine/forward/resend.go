package forward

import "github.com/regrid/regrid/internal/server/paxos/msg"

// This file keeps the second rule of a connection's order, for requests that are sent again
// together. Any of their first tries may have run, and not only a prefix of them: an owner can
// refuse one and run the next. So a request must not run now if a later write of
// its connection to that key already has. Ahead of the requests, the router
// therefore names each such write, and the owner notes those that have run.

// sortOut fails the requests that cannot be sent again: those that are overtaken, and writes with
// no id that may have run. It goes backward, since such a write overtakes the rest of its stream.
//
// An owner heeds warnings only for requests in doubt. So all that precedes a write in doubt counts
// as in doubt too, even if its own try was turned away.
func (r *Router) sortOut(rt *route) {
	var writesBehind streamSet
	for next := rt.last; next != nil; {
		req, t := next, &next.transit
		next = t.previous
		t.doubtful = t.doubtful || !t.overtaken && writesBehind.meets(req)
		switch {
		case t.overtaken && req.refusalStands():
			r.finish(rt, req, OK)
		case t.overtaken || t.doubtful && !req.repeatable():
			r.fail(rt, req, Overloaded)
		case t.doubtful && req.Kind.Writes() && req.Session != 0:
			writesBehind.add(req)
		}
	}
}

// warn names the writes that are about to be sent again behind an earlier request
// of their stream, each with the number that its try is going to have. It
// reports whether there were any.
func (r *Router) warn(rt *route) (warned bool) {
	var begun streamSet
	try := r.tries
	for req := rt.unsent; req != nil; req = req.transit.next {
		try += msg.Series
		if !req.transit.doubtful || req.Session == 0 {
			continue
		}
		if begun.meets(req) && req.Kind.Writes() {
			r.sendWarning(rt, warning{req, try})
			warned = true
		}
		begun.add(req)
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
		r.Links.Send(rt.owner, rt.slot, rt.epoch, r.encodeWarning(w))
	}
}

// encodeWarning returns a message that lasts until the next call of outgoing.
func (r *Router) encodeWarning(w warning) *msg.Warning {
	_, encoded := r.outgoing(w.write)
	return &msg.Warning{Try: w.try, Session: w.write.Session, Key: w.write.Key, Op: encoded}
}
