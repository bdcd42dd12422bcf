package poll

import (
	"slices"
	"testing"
	"time"
)

func TestTheHelperReadsOnlyIfTheDriverNeedsIt(t *testing.T) {
	var driver, other Worker
	const began, quick = time.Second, timeSlice - 1
	for name, c := range map[string]struct {
		turn, since       time.Duration
		more, repliesWait bool
		reads             bool
	}{
		"the driver keeps up":                 {turn: quick, since: absentAfter - 1},
		"its turn was long":                   {turn: timeSlice, reads: true},
		"its step left input":                 {turn: quick, more: true, reads: true},
		"it is behind, but replies wait":      {turn: timeSlice, repliesWait: true},
		"it is absent, although replies wait": {turn: quick, since: absentAfter, repliesWait: true, reads: true},
	} {
		var p pair
		p.noteStep(&driver, began, began+c.turn, c.more)
		now := began + c.turn + c.since
		if reads := p.helpsFor(&other, now, c.repliesWait) == 0; reads != c.reads {
			t.Errorf("%s: the helper reads: %v", name, reads)
		}
		if p.helpsFor(&driver, now, c.repliesWait) != 0 {
			t.Errorf("%s: the driver helps itself", name)
		}
	}
}

func TestAHelperWritesRepliesAndReadsNothing(t *testing.T) {
	eachPoller(t, func(t *testing.T, p *Poller) {
		var order []string
		add := func(name string) *Socket {
			socket, _ := connect(t, nil, nil)
			must(t, p.Add(socket, &recorder{echo{socket: socket}, name, &order}))
			return socket
		}
		w, reply := p.NewWorker(1), add("reply")
		w.Turn()
		order = nil
		add("input")
		pool := &pool{Poller: p, size: 2, pair: pair{driver: new(Worker), steppedAt: time.Hour}}
		p.Schedule(reply)
		helped := make(chan bool)
		go func() { helped <- pool.help(w) }()
		for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
			select {
			case helps := <-helped:
				if !helps || !slices.Equal(order, []string{"reply"}) {
					t.Errorf("helped: %v, and served %v", helps, order)
				}
				return
			case <-time.After(time.Millisecond):
				p.bell.ring()
			}
		}
		t.Fatal("the bell did not end the helper's rest")
	})
}
