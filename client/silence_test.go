package client

import (
	"crypto/tls"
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
	c := newClient(Config{Addrs: []string{"a:1", "b:1", "c:1", "d:1", "e:1"}, TLS: new(tls.Config)}.withDefaults(), new(clusterPin))
	defer c.Close()
	closed := 0
	for _, n := range c.routes.Load().nodes {
		silent := &conn{node: n, watchdog: watchdog{quiet: 2 * routing.DeadAfter}}
		silent.close = func(error) { closed++ }
		silent.heard.Add(1)
		silent.actOnSilence()
	}
	if closed != 1 {
		t.Errorf("%d of five were closed at once", closed)
	}
}
