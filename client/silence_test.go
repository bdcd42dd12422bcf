package client

import (
	"testing"
	"time"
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
