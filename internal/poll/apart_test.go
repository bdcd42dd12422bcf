package poll

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyTheDriverOfALargeAndBusyPoolStandsApart(t *testing.T) {
	driver := new(Worker)
	for _, c := range []struct {
		size   int
		load   float64
		worker *Worker
		apart  bool
	}{{4, 3, driver, true}, {4, 3, new(Worker), false}, {4, 0.5, driver, false}, {2, 2, driver, false}} {
		p := pool{size: c.size, load: c.load, driver: driver}
		if _, _, apart := p.standsApart(c.worker, 0); apart != c.apart {
			t.Errorf("%d workers, a load of %v, the driver %t: apart is %t", c.size, c.load, c.worker == driver, apart)
		}
	}
}

func TestADriverApartServesClientsOnlyIfTheOthersDoNot(t *testing.T) {
	eachPoller(t, func(t *testing.T, p *Poller) {
		var order []string
		link, _ := connect(t, nil, nil)
		client, _ := connect(t, nil, nil)
		must(t, p.AddUrgent(link, &recorder{echo{socket: link}, "link", &order}))
		must(t, p.Add(client, &recorder{echo{socket: client}, "client", &order}))
		w := p.NewWorker(1)
		for _, c := range []struct {
			spareAt time.Duration
			served  bool
		}{{time.Hour, false}, {-time.Hour, true}} {
			for range 3 { // A worker that loses its CPU may serve nothing in one turn.
				pool := &pool{Poller: p, size: 4, load: 3, driver: w, due: time.Hour, spareAt: c.spareAt}
				pool.driveApart(w)
			}
			if !slices.Contains(order, "link") || slices.Contains(order, "client") != c.served {
				t.Errorf("with no socket waiting at %v, the driver served %v", c.spareAt, order)
			}
		}
	})
}

// mailer is a machine whose step leaves work for a link.
type mailer struct {
	poller *Poller
	link   *Socket
	apart  bool
}

func (m *mailer) Step(w *Worker) time.Time {
	m.apart = w.Apart()
	m.poller.Schedule(m.link)
	return time.Now().Add(time.Hour)
}

func (m *mailer) Finish(w *Worker) { w.Dispatch() }

func TestOnlyADriverApartLeavesItsLinksToTheOthers(t *testing.T) {
	eachPoller(t, func(t *testing.T, p *Poller) {
		for _, apart := range []bool{false, true} {
			written := false
			m := &mailer{poller: p, link: p.NewUrgentTask(func(*Worker) { written = true })}
			w := p.NewWorker(1)
			w.now, w.apart = time.Now(), apart
			(&pool{Poller: p, machine: m, size: 4, driver: w}).step(w, 0)
			if m.apart != apart || written == apart {
				t.Errorf("apart is %v, the machine saw %v, and written is %v", apart, m.apart, written)
			}
			if p.NewWorker(1).serveLinks(); !written {
				t.Error("another worker has not written")
			}
		}
	})
}

func TestAHandIsShortWhateverItsSocketsCost(t *testing.T) {
	for each, want := range map[time.Duration]int{10 * time.Microsecond: handful, 60 * time.Microsecond: 1} {
		if got := fitting(2, 2*each, timeSlice-2*each); got != want {
			t.Errorf("at %v each, a hand has %d", each, got)
		}
	}
}
