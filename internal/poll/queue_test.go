package poll

import (
	"slices"
	"testing"
	"time"
)

func TestAWorkerTakesSeveralSocketsOnlyIfQuickOnesWait(t *testing.T) {
	for _, test := range []struct {
		waiting, want int
		// each is the time that the turn's sockets have taken so far.
		each, left time.Duration
		urgent     bool
	}{
		{waiting: 100, each: 10, left: 400, want: handful},
		{waiting: 3, each: 10, left: 400, want: 3},
		{waiting: 100, each: 300, left: 400, want: 1},
		{waiting: 100, each: 10, left: 40, want: 2},
		{waiting: 100, each: 10, left: 400, urgent: true, want: 1},
	} {
		w, sockets := &Worker{poller: new(Poller)}, make([]*Socket, test.waiting)
		for i := range sockets {
			sockets[i] = &Socket{urgent: test.urgent}
		}
		w.poller.Schedule(sockets...)
		order := w.poller.queues.deal(make([]*Socket, fitting(1, test.each, test.left)), foreground)
		if taken := test.waiting - int(w.poller.queues.length.Load()); taken != test.want {
			t.Errorf("%+v: it took %d", test, taken)
		}
		for w.Behind() {
			order = append(order, w.poller.queues.deal(make([]*Socket, handful), foreground)...)
		}
		if !slices.Equal(order, sockets) {
			t.Errorf("%+v: it did not get each socket once, in order", test)
		}
	}
}

func (w *Worker) next(from prioritySet) *Socket {
	return w.poller.queues.deal(make([]*Socket, 1), from)[0]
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
		served[kinds[w.next(foreground)]]++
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
	for served := 0; w.next(inputs) != fresh; served++ {
		if served > 2*mostAhead {
			t.Fatal("it waits behind them")
		}
	}
}

func TestAGroupDoesNotWaitBehindAnothersQueue(t *testing.T) {
	for _, news := range []events{readable, asked} {
		w, few := &Worker{poller: new(Poller)}, new(Socket)
		few.Join(groups - 2)
		for i := range 10 * mostAhead {
			s := new(Socket)
			s.Join(0)
			s.Yield(i == 0)
			if w.poller.report(s, news); i == mostAhead {
				w.poller.report(few, news)
			}
		}
		if first, second := w.next(foreground), w.next(foreground); first != few && second != few {
			t.Errorf("with the news %b, it is neither first nor second", news)
		}
	}
}
