package client

import (
	"crypto/tls"
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/routing"
)

func TestLateChecksCountTowardADeadConnectionAndAPauseDoesNot(t *testing.T) {
	const interval = 4 * time.Millisecond
	var w watchdog
	for check := range time.Duration(101) {
		w.count(interval, time.Second+check*3*interval)
	}
	if w.quiet != 101*interval || w.lag != 200*interval {
		t.Errorf("it counts %v, and a lag of %v", w.quiet, w.lag)
	}
	if w.count(interval, time.Hour); w.lag != 200*interval+mostLag {
		t.Errorf("after a pause the lag is %v", w.lag)
	}
}

func TestSilentConnectionsAreReplacedWithinTheBudget(t *testing.T) {
	for _, greeted := range []bool{false, true} {
		c := newClient(Config{Addrs: []string{"a:1", "b:1", "c:1", "d:1", "e:1"}, TLS: new(tls.Config)}.withDefaults(), new(clusterPin))
		t.Cleanup(c.Close)
		closed := 0
		for _, n := range c.routes.Load().nodes {
			silent := &conn{node: n, watchdog: watchdog{quiet: 2 * routing.DeadAfter}}
			silent.close = func(error) { closed++ }
			silent.heard.Add(1)
			silent.greeted.Store(greeted)
			silent.actOnSilence()
		}
		if closed != 1 {
			t.Errorf("%d of five were closed at once", closed)
		}
	}
}

// The watchdogs' timers never fire here, and no time would pay for a handshake.
func TestTheNextDeadConnectionGoesOnceAReplacementHasAnswered(t *testing.T) {
	f := startFakes(t, 5, func(r request) string {
		if r.args[0] == "GET" {
			return freeze
		}
		return integer(0)
	})
	f.setOwner(func(slot int) int { return slot / 256 % 5 })
	c := f.dial(t, Config{Silence: time.Hour, NoDatagrams: true})
	var dead []*conn
	for _, n := range c.routes.Load().nodes {
		on := n.connect()
		on.exchange(t.Context(), newCall(plain, "").word("PING"))
		on.submit(command(plain, "GET", "k"))
		dead = append(dead, on)
	}
	eventually(t, "all are stuck", func() bool { return f.count("GET") == len(dead) })
	for _, on := range dead {
		on.node.lost()
	}
	c.budget.Recovery.SpendWhole(1<<30, time.Since(c.born))
	dead[0].close(errSilent)
	eventually(t, "another is closed", func() bool {
		dead = slices.DeleteFunc(dead, func(on *conn) bool { return on.life.Err() != nil })
		for _, on := range dead {
			on.mu.Lock()
			on.endSilence()
			on.watchdog.quiet = 2 * time.Hour
			on.actOnSilence()
			on.mu.Unlock()
		}
		return len(dead) <= 3
	})
}
