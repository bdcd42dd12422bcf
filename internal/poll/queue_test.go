package poll

import (
	"slices"
	"testing"
	"time"
)

func TestAWorkerTakesSeveralSocketsOnlyIfManyQuickOnesWait(t *testing.T) {
	for _, test := range []struct {
		waiting, want int
		// each is the time that the turn's sockets have taken so far.
		each, left time.Duration
		urgent     bool
	}{
		{waiting: 100, each: 10, left: 400, want: handful},
		{waiting: 12, each: 10, left: 400, want: 3},
		{waiting: 3, each: 10, left: 400, want: 1},
		{waiting: 100, each: 300, left: 400, want: 1},
		{waiting: 100, each: 10, left: 40, want: 2},
		{waiting: 100, each: 10, left: 400, urgent: true, want: 1},
	} {
		w, sockets := &Worker{poller: new(Poller)}, make([]*Socket, test.waiting)
		for i := range sockets {
			sockets[i] = &Socket{urgent: test.urgent}
		}
		w.poller.Schedule(sockets...)
		order := []*Socket{w.next(foreground, fitting(1, test.each, test.left))}
		if taken := test.waiting - int(w.poller.queues.length.Load()); taken != test.want {
			t.Errorf("%+v: it took %d", test, taken)
		}
		for len(order) <= test.waiting {
			order = append(order, w.next(foreground, fitting(1, test.each, test.left)))
		}
		if !slices.Equal(order, append(sockets, nil)) {
			t.Errorf("%+v: it did not get each socket once, in order", test)
		}
	}
}

func TestYieldingSocketsWaitBehindOthersAndNoneStarve(t *testing.T) {
	const each = 10 * len(passedOver)
	w, kinds, served := &Worker{poller: new(Poller)}, map[*Socket]priority{}, map[priority]int{}
	for range each {
		for kind, news := range map[priority]events{yielding: readable, scheduled: asked, reported: readable} {
			s := new(Socket)
			s.Yield(kind != reported)
			kinds[s] = kind
			w.poller.report(s, news)
		}
	}
	for range each {
		served[kinds[w.next(foreground, 1)]]++
	}
	if served[yielding] == 0 || served[reported] <= served[yielding] || served[scheduled] <= served[reported] {
		t.Errorf("it served %v", served)
	}
}

func TestOnceSocketsYieldNewInputPassesALongQueue(t *testing.T) {
	w, heavy, fresh := &Worker{poller: new(Poller)}, new(Socket), new(Socket)
	for range 10 * mostAhead {
		w.poller.report(new(Socket), readable)
	}
	heavy.Yield(true)
	w.poller.reportAll([]*Socket{heavy, fresh}, readable)
	for served := 0; w.next(inputs, 1) != fresh; served++ {
		if served > 2*mostAhead {
			t.Fatal("it waits behind them")
		}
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
