package execute

import (
	"math"
	"slices"
	"sort"
	"time"

	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine/forward"
	"github.com/regrid/regrid/internal/server/register"
)

// This file says in which order the operations that have been put off may run. Each waits for the earlier ones on the
// keys that it names. Those on a bound key also keep their order with the end of its lease, but with nothing else
// that names the lease, or the key's readers could hold its renewals up. Only running a script shows whether it
// ends a lease, so an end that comes too soon is undone, and waits.

// deferral is an operation that has been put off.
type deferral struct {
	forward.Operation
	// tenure is nil once it has been sent back.
	tenure *tenure
	// arrival numbers them. Each waits only for lower numbers, so they cannot wait in a circle.
	arrival   uint64
	arrivedAt time.Duration
	queues    []*queue
	// waits counts the queues in which it is not first, and the operations that it follows.
	waits     int
	followers []*deferral
	// outgrown says that it has a long script, and long is set while that has the node's turn.
	outgrown bool
	long     *register.Long
}

// deferrals are in order of arrival.
type deferrals struct{ fifo.Queue[*deferral] }

// lastBefore returns nil if none arrived earlier.
func (q *deferrals) lastBefore(arrival uint64) *deferral {
	if i := sort.Search(q.Len(), func(i int) bool { return (*q.Nth(i)).arrival >= arrival }); i > 0 {
		return *q.Nth(i - 1)
	}
	return nil
}

// queue is the operations that have been put off for one key.
type queue struct {
	deferrals
	// enders are those of them that could end a lease.
	enders deferrals
	// lease is the key to which this one is bound, if any.
	key, lease string
	links      []forward.Origin // without tickets
}

// boundQueues has the queues of each lease's bound keys.
type boundQueues map[string]map[*queue]bool

// justArrived stands for the arrival of an operation that has not been put off.
const justArrived = math.MaxUint64

// fedBy reports whether the queue, if there is one, has had anything from a link.
func (q *queue) fedBy(link forward.Origin) bool { return q != nil && slices.Contains(q.links, link) }

func mayEndLease(o *forward.Operation) bool {
	return o.Kind.Writes() && !o.IsRun && op.CodeOf(o.Op).MayEndLease()
}

// hasEarlier reports whether an operation that has just arrived must wait for one that has been put off.
func (x *Executor) hasEarlier(t *tenure, o *forward.Operation) bool {
	for key := range o.Keys {
		if t.deferred[string(key)] != nil {
			return true
		} else if lease := x.leaseOf(t, o, key); lease != "" && t.deferred[lease] != nil && t.deferred[lease].enders.Len() > 0 {
			return true
		}
	}
	return false
}

func (x *Executor) enqueue(d *deferral) {
	if d.tenure.deferred == nil {
		d.tenure.deferred = map[string]*queue{}
	}
	for key := range d.Keys {
		x.enter(d, key)
	}
}

// enter puts an operation last in a key's queue.
func (x *Executor) enter(d *deferral, key []byte) {
	t, link := d.tenure, forward.Origin{Peer: d.From.Peer, Generation: d.From.Generation}
	q := t.deferred[string(key)]
	switch {
	case q == nil:
		q = &queue{key: string(key)}
		t.deferred[q.key] = q
		t.bind(q, x.leaseOf(t, &d.Operation, key))
	case *q.Nth(q.Len() - 1) == d: // It is malformed, and will be told so.
		return
	default:
		d.waits++
	}
	if !q.fedBy(link) {
		q.links = append(slices.DeleteFunc(q.links, func(old forward.Origin) bool { return old.Peer == link.Peer }), link)
	}
	if q.Push(d); mayEndLease(&d.Operation) {
		q.enders.Push(d)
	}
	d.queues = append(d.queues, q)
}

func (t *tenure) bind(q *queue, lease string) {
	if q.lease == lease {
		return
	}
	if delete(t.boundQueues[q.lease], q); len(t.boundQueues[q.lease]) == 0 {
		delete(t.boundQueues, q.lease)
	}
	if q.lease = lease; lease == "" {
		return
	}
	if t.boundQueues == nil {
		t.boundQueues = boundQueues{}
	}
	if t.boundQueues[lease] == nil {
		t.boundQueues[lease] = map[*queue]bool{}
	}
	t.boundQueues[lease][q] = true
}

// rebind follows the run of an operation, which may have bound keys for which others wait.
func (x *Executor) rebind(d *deferral) {
	for _, q := range d.queues {
		if q.Len() > 1 && d.Kind.Writes() {
			d.tenure.bind(q, x.leaseOf(d.tenure, &d.Operation, []byte(q.key)))
		}
	}
}

// dequeue is for an operation that waits for none. It appends those that now wait for none either.
func (d *deferral) dequeue(freed []*deferral) []*deferral {
	free := func(next *deferral) {
		if next.waits--; next.waits == 0 {
			freed = append(freed, next)
		}
	}
	for _, q := range d.queues {
		if q.Pop(); q.enders.Len() > 0 && *q.enders.Nth(0) == d {
			q.enders.Pop()
		}
		if q.Len() > 0 {
			free(*q.Nth(0))
		} else {
			d.tenure.bind(q, "")
			delete(d.tenure.deferred, q.key)
		}
	}
	for _, follower := range d.followers {
		free(follower)
	}
	return freed
}

func (d *deferral) follow(earlier *deferral) {
	if earlier != nil {
		earlier.followers, d.waits = append(earlier.followers, d), d.waits+1
	}
}

// followEnders is for an operation whose turn has come, so that its keys' leases are known. It reports whether that must wait again.
func (d *deferral) followEnders() bool {
	for _, q := range d.queues {
		if q.lease != "" && d.tenure.deferred[q.lease] != nil {
			d.follow(d.tenure.deferred[q.lease].enders.lastBefore(d.arrival))
		}
	}
	return d.waits > 0
}

// endGuard is the register.EndGuard of the operation that is running.
type endGuard struct {
	tenure  *tenure
	arrival uint64
	// passed are the operations that it would have passed. If there are any, it has been undone.
	passed []*deferral
	work   time.Duration
	// long is the operation, if it is running a long script.
	long *deferral
}

func (g *endGuard) watch(reg *register.Register) {
	if reg.GuardEnds(g); g.long != nil {
		reg.Resume(g.long.long)
	}
}

func (g *endGuard) leave(reg *register.Register) {
	reg.GuardEnds(nil)
	reg.Resume(nil)
}

// MayEnd goes through a map, but the order of passed has no effect.
func (g *endGuard) MayEnd(lease []byte) bool {
	for q := range g.tenure.boundQueues[string(append([]byte{forward.UserSpace}, lease...))] {
		if earlier := q.lastBefore(g.arrival); earlier != nil {
			g.passed = append(g.passed, earlier)
		}
		g.work += lookWork
	}
	return len(g.passed) == 0
}

// runGuarded runs an operation, or else returns those that it must follow.
func (x *Executor) runGuarded(t *tenure, o *forward.Operation, arrival uint64) (passed []*deferral) {
	if len(t.boundQueues) == 0 || !mayEndLease(o) {
		x.run(t, o)
		return nil
	}
	return x.runUnder(&endGuard{tenure: t, arrival: arrival}, o)
}

func (x *Executor) runUnder(g *endGuard, o *forward.Operation) (passed []*deferral) {
	x.backlog.guard = g
	x.run(g.tenure, o)
	x.backlog.guard, x.backlog.worked = nil, x.backlog.worked+g.work
	return g.passed
}
