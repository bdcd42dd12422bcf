package forward

import "slices"

// This file keeps the first rule of a connection's order: once a request has ended and may have taken
// effect, no earlier one of its stream is sent again. The rule trusts no owner and no link. An owner can
// turn a try away and run the next, if it comes to serve that epoch in between, and a frame can be lost.
// The second rule, for later requests that have not ended, is in resend.go.
//
// Most requests end at the head of their queue, which costs nothing here. One that ends further back
// passes those ahead of it. They are then listed by stream, once each, so that no queue is searched.

// keepOrder is for a request that is about to leave its queue, and has passed others or been passed.
func (rt *route) keepOrder(req *Request, status Status) {
	mayHaveRun := status == OK || status == Unknown
	if mayHaveRun {
		rt.listAhead(req)
	}
	if rt.passed == nil {
		return
	}
	for id := range req.streams {
		rt.leave(id, req, mayHaveRun)
	}
}

// leave takes a request out of one of its streams.
func (rt *route) leave(id stream, req *Request, mayHaveRun bool) {
	ahead, behind := rt.listedAround(id, req)
	if mayHaveRun {
		for _, earlier := range ahead {
			earlier.transit.overtaken = true
		}
	} else if len(ahead) > 0 {
		behind = append(ahead, behind...)
	}
	if len(behind) > 0 {
		rt.passed[id] = behind
		return
	}
	delete(rt.passed, id)
	if len(rt.passed) == 0 {
		rt.passed = nil // A map never shrinks.
	}
}

// listAhead lists the requests that this one is the first to pass.
func (rt *route) listAhead(req *Request) {
	first := req
	for first.transit.previous != nil && !first.transit.previous.transit.passed {
		first = first.transit.previous
	}
	for earlier := first; earlier != req; earlier = earlier.transit.next {
		earlier.transit.passed = true
		if earlier.Session == 0 || earlier.transit.overtaken {
			continue
		}
		if rt.passed == nil {
			rt.passed = map[stream][]*Request{}
		}
		for id := range earlier.streams {
			rt.passed[id] = append(rt.passed[id], earlier)
		}
	}
}

// listedAround returns the other listed requests of one of a request's streams.
func (rt *route) listedAround(id stream, req *Request) (ahead, behind []*Request) {
	listed := rt.passed[id]
	if !req.transit.passed {
		return listed, nil
	}
	i := slices.Index(listed, req)
	if i < 0 { // It was overtaken, and has left the list with all ahead of it.
		return nil, listed
	}
	return listed[:i], listed[i+1:]
}
