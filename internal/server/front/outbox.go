package front

import (
	"github.com/regrid/regrid/internal/fifo"
	"github.com/regrid/regrid/internal/poll"
	"github.com/regrid/regrid/internal/spin"
)

const (
	// Sending is most of a datagram's cost, so a step's replies are dealt out among the workers: one of outboxTasks is scheduled for each repliesEach.
	outboxTasks, repliesEach = 64, 8
	// Behind a backlog a task takes up to mostReplies. More would keep its worker from the links and from its shard, for which other nodes wait.
	mostReplies = 3 * repliesEach
)

// outbox has the finished calls of datagrams, oldest first. Admission bounds them. It is safe for concurrent use.
type outbox struct {
	mu    spin.Mutex
	calls fifo.Queue[*datagramCall]
	// idle has the tasks that are not scheduled.
	idle []*poll.Socket
}

// put appends to tasks those that are now to be scheduled.
func (o *outbox) put(calls []*datagramCall, tasks []*poll.Socket) []*poll.Socket {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, c := range calls {
		o.calls.Push(c)
	}
	for last := len(o.idle) - 1; last >= 0 && o.unclaimed() > 0; last-- {
		tasks, o.idle = append(tasks, o.idle[last]), o.idle[:last]
	}
	return tasks
}

// unclaimed is how many calls are beyond what the scheduled tasks are for.
func (o *outbox) unclaimed() int { return o.calls.Len() - (outboxTasks-len(o.idle))*repliesEach }

// take appends a task's calls to dst, and reports whether the task must be scheduled again.
func (o *outbox) take(dst []*datagramCall, task *poll.Socket) (calls []*datagramCall, more bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for range min(repliesEach+max(o.unclaimed(), 0), mostReplies, o.calls.Len()) {
		dst = append(dst, o.calls.Pop())
	}
	if more = o.unclaimed() > -repliesEach; !more {
		o.idle = append(o.idle, task)
	}
	return dst, more
}
