package forward

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/regrid/regrid/internal/wire"
)

// This file holds runs. A run is a connection's consecutive writes to one key, all with ids, in
// one request. Most of the work on a cheap write is to take it through queues and between
// cores, and a run does that once for all of them.
//
// A run is tried once, and only at this node. If it must wait, go to another node or be sent
// again, it is first split into ordinary requests. So no peer ever sees one, and the rules
// for resending need not know of them.

// maxSpareParts bounds the requests that are kept for splitting runs.
const maxSpareParts = 8192

// Join adds a write with an id to a request of the kind WriteOnce, before it is submitted.
func (req *Request) Join(write []byte) {
	if req.Joined == 0 {
		var length [binary.MaxVarintLen64]byte
		req.Op = slices.Insert(req.Op, 0, binary.AppendUvarint(length[:0], uint64(len(req.Op)))...)
	}
	req.Op = wire.AppendBytes(req.Op, write)
	req.Joined++
}

// StatusOf says how the ith write of a run ended. Reply has the replies of those that are OK, end to end.
func (req *Request) StatusOf(i int) Status {
	if req.Status != Mixed {
		return req.Status
	}
	return req.statuses[i]
}

// Writes yields the operations of a run.
func Writes(run []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for r := wire.NewReader(run); r.Len() > 0 && yield(r.Bytes()); {
		}
	}
}

// splitRun is a run that has been split, and whose parts have not all ended.
type splitRun struct {
	whole *Request
	parts []*Request
	// open counts the parts that have not ended.
	open int
}

// runsHere reports whether a request would go straight to this node's executor.
func (r *Router) runsHere(rt *route) bool {
	return rt.unsent == nil && rt.clear() && rt.owner == r.Links.Self()
}

// split returns a request for each write of a run. They inherit its deadline and its doubt.
func (r *Router) split(run *Request) []*Request {
	s := &splitRun{whole: run, parts: make([]*Request, 0, run.Joined+1), open: run.Joined + 1}
	for write := range Writes(run.Op) {
		part := r.newPart()
		part.Slot, part.Kind, part.Key, part.Op, part.Session = run.Slot, WriteOnce, run.Key, write, run.Session
		part.transit, part.partOf = run.transit, s
		part.transit.previous, part.transit.next = nil, nil
		s.parts = append(s.parts, part)
	}
	return s.parts
}

func (r *Router) newPart() *Request {
	last := len(r.spareParts) - 1
	if last < 0 {
		return new(Request)
	}
	part := r.spareParts[last]
	r.spareParts = r.spareParts[:last]
	return part
}

// splitQueued replaces each run in a route's queue by its parts. None may be in flight.
func (r *Router) splitQueued(rt *route) {
	hasRun := false
	for req := rt.first; req != nil && !hasRun; req = req.transit.next {
		hasRun = req.Joined > 0
	}
	if !hasRun {
		return
	}
	next := rt.first
	rt.first, rt.last, rt.passed = nil, nil, nil
	for next != nil {
		req := next
		next, req.transit.next = req.transit.next, nil
		r.pending--
		r.pendingBytes -= len(req.Op)
		if req.Joined == 0 {
			r.enqueue(rt, req)
			continue
		}
		for _, part := range r.split(req) {
			r.enqueue(rt, part)
		}
	}
	rt.unsent = rt.first
}

// endPart completes a run once its last part has ended.
func (r *Router) endPart(s *splitRun) {
	s.open--
	if s.open > 0 {
		return
	}
	run, status := s.whole, s.parts[0].Status
	run.Reply, run.statuses = run.Reply[:0], run.statuses[:0]
	for _, part := range s.parts {
		run.Reply, run.statuses = append(run.Reply, part.Reply...), append(run.statuses, part.Status)
		run.RefusedElsewhere = run.RefusedElsewhere || part.RefusedElsewhere
		run.Forwarded = run.Forwarded || part.Forwarded
		if part.Status != status {
			status = Mixed
		}
		if len(r.spareParts) < maxSpareParts {
			part.Key, part.Op, part.partOf, part.RefusedElsewhere, part.Forwarded = nil, nil, nil, false, false
			r.spareParts = append(r.spareParts, part)
		}
	}
	run.Status, run.transit = status, transit{}
	r.Done = append(r.Done, run)
}
