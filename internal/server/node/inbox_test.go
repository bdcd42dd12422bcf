package node

import (
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
)

func requests(count int, op []byte) []*engine.Request {
	all := make([]*engine.Request, count)
	for i := range all {
		all[i] = &engine.Request{Op: op}
	}
	return all
}

func TestInboxRefusesOnlyWhatDoesNotFit(t *testing.T) {
	for _, c := range []struct{ size, fit, batch int }{
		{1, maxInboxRequests, maxBatchRequests},
		{1 << 20, maxInboxBytes >> 20, maxBatchBytes >> 20},
	} {
		var in inbox
		offered := requests(c.fit+3, make([]byte, c.size))
		refused := in.put(offered, 0)
		if !slices.Equal(refused, offered[c.fit:]) || refused[0].Status != engine.Overloaded {
			t.Fatalf("size %d: %d were refused", c.size, len(refused))
		}
		if batch, more := in.take(nil); len(batch) != c.batch || !more {
			t.Fatalf("size %d: a batch of %d, more: %v", c.size, len(batch), more)
		}
		if len(in.put(refused, 0)) > 0 {
			t.Fatalf("size %d: a batch made no room", c.size)
		}
		var rest []arrival
		for more := true; more; {
			rest, more = in.take(rest)
		}
		if !slices.EqualFunc(rest, offered[c.batch:], func(a arrival, r *engine.Request) bool { return a.request == r }) {
			t.Errorf("size %d: the order changed", c.size)
		}
	}
}

func TestInboxCountsAnEarlierWait(t *testing.T) {
	var in inbox
	in.put([]*engine.Request{{Queued: 3}}, 10)
	if batch, _ := in.take(nil); batch[0].at != 7 {
		t.Errorf("it arrived at %d", batch[0].at)
	}
}

func TestClosedInboxHandsEverythingBack(t *testing.T) {
	var in inbox
	in.put(requests(2, nil), 0)
	back := append(in.close(), in.put(requests(1, nil), 0)...)
	if len(back) != 3 || slices.ContainsFunc(back, func(r *engine.Request) bool { return r.Status != engine.Unavailable }) {
		t.Errorf("got %v", back)
	}
}
