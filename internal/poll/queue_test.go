package poll

import (
	"slices"
	"testing"
	"time"
)

// shelved returns a worker whose home is the first of three. Socket i of the others has its home at i modulo three.
func shelved(count int) (*Worker, []*Socket) {
	p, sockets := new(Poller), make([]*Socket, count)
	p.queues.started = time.Now()
	p.queues.lastHome.Store(2)
	for i := range sockets {
		sockets[i] = &Socket{number: uint32(i)}
	}
	return &Worker{poller: p, now: p.queues.started}, sockets
}

func takeAll(w *Worker, from prioritySet) (numbers []uint32) {
	for s := w.next(from); s != nil; s = w.next(from) {
		numbers = append(numbers, s.number)
	}
	return numbers
}

func TestAWorkerTakesLinksThenItsOwnSocketsThenAllOthers(t *testing.T) {
	w, sockets := shelved(7)
	sockets[6].urgent = true
	w.poller.Schedule(sockets...)
	if got := takeAll(w, links); !slices.Equal(got, []uint32{6}) {
		t.Errorf("the links were %v", got)
	}
	w.poller.Schedule(sockets...)
	if got, left := takeAll(w, foreground), w.poller.queues.count(anything); !slices.Equal(got, []uint32{6, 0, 3, 1, 4, 2, 5}) || left != 0 {
		t.Errorf("it took %v, and left %d", got, left)
	}
}

func TestSocketsOfAStalledWorkerGoAheadOfABusyOnesOwn(t *testing.T) {
	w, sockets := shelved(7)
	w.poller.Schedule(sockets[0], sockets[3], sockets[6])
	w.next(foreground)
	w.poller.Schedule(sockets[1])
	q := &w.poller.queues
	q.shelves[1].oldest[scheduled].Store(q.shelves[0].oldest[scheduled].Load() - int64(headStart) - 1)
	w.now = w.now.Add(chooseEvery)
	if got := takeAll(w, foreground); !slices.Equal(got, []uint32{1, 3, 6}) {
		t.Errorf("it took %v", got)
	}
}
