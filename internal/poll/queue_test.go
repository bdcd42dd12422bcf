package poll

import (
	"slices"
	"testing"
	"time"
)

func TestAWorkerTakesSeveralSocketsOnlyIfManyQuickOnesWait(t *testing.T) {
	for _, test := range []struct {
		waiting, want int
		quick, urgent bool
	}{
		{waiting: 100, quick: true, want: handful},
		{waiting: 12, quick: true, want: 3},
		{waiting: 3, quick: true, want: 1},
		{waiting: 100, want: 1},
		{waiting: 100, quick: true, urgent: true, want: 1},
	} {
		w, sockets := &Worker{poller: new(Poller)}, make([]*Socket, test.waiting)
		for i := range sockets {
			sockets[i] = &Socket{urgent: test.urgent}
		}
		w.poller.Schedule(sockets...)
		order := []*Socket{w.next(foreground, test.quick)}
		if taken := test.waiting - int(w.poller.queues.length.Load()); taken != test.want {
			t.Errorf("%+v: it took %d", test, taken)
		}
		for len(order) <= test.waiting {
			order = append(order, w.next(foreground, test.quick))
		}
		if !slices.Equal(order, append(sockets, nil)) {
			t.Errorf("%+v: it did not get each socket once, in order", test)
		}
	}
}

func TestYieldingSocketsWaitBehindOthersButDoNotStarve(t *testing.T) {
	const each = 10 * yieldingTurn
	w := &Worker{poller: new(Poller)}
	for i := range 2 * each {
		s := new(Socket)
		s.Yield(i < each)
		w.poller.report(s, readable)
	}
	yielded := 0
	for range each {
		if w.next(inputs, false).yields.Load() {
			yielded++
		}
	}
	if yielded != each/yieldingTurn {
		t.Errorf("%d of the first %d sockets are yielding ones", yielded, each)
	}
}

// dawdler counts its visits, and uses up a turn if its worker has other sockets in hand.
type dawdler struct {
	Handler
	visits *int
}

func (d dawdler) Begin(w *Worker) {
	if *d.visits++; !w.hand.empty() {
		time.Sleep(timeSlice)
	}
}

func (dawdler) End() {}

func TestATurnDoesNotEndWithSocketsInHand(t *testing.T) {
	const sockets = 100
	w, visits := &Worker{poller: &Poller{bell: newBell()}}, 0
	for range sockets {
		w.poller.Schedule(&Socket{handler: dawdler{visits: &visits}})
	}
	for w.Behind() {
		w.serve(foreground, timeSlice)
		if waiting := int(w.poller.queues.length.Load()); visits+waiting != sockets {
			t.Fatalf("of %d sockets, %d have been served and %d are queued", sockets, visits, waiting)
		}
	}
}
