package front

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/poll"
)

func TestEveryFinishedCallIsTakenOnceAndInOrderByShortTasks(t *testing.T) {
	var o outbox
	for range outboxTasks {
		o.idle = append(o.idle, new(poll.Socket))
	}
	var put, taken []*datagramCall
	var scheduled []*poll.Socket
	run := func() {
		task := scheduled[0]
		calls, more := o.take(nil, task)
		if scheduled, taken = scheduled[1:], append(taken, calls...); more {
			scheduled = append(scheduled, task)
		}
		if len(calls) > mostReplies {
			t.Fatalf("a task has taken %d", len(calls))
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		before := len(put)
		for range random.IntN(1 << random.IntN(11)) {
			put = append(put, new(datagramCall))
		}
		scheduled = o.put(put[before:], scheduled)
		for left := random.IntN(40); left > 0 && len(scheduled) > 0; left-- {
			run()
		}
		if len(scheduled) == 0 && len(taken) < len(put) {
			t.Fatalf("%d calls have no task", len(put)-len(taken))
		}
	}
	for len(scheduled) > 0 {
		run()
	}
	if !slices.Equal(put, taken) || len(o.idle) != outboxTasks {
		t.Errorf("%d calls of %d are taken, and %d tasks are idle", len(taken), len(put), len(o.idle))
	}
}
