package command

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestARationRefusesOnlyNewScriptsAndOnlyForAWhile(t *testing.T) {
	var now time.Time
	step, ration := time.Millisecond, NewRation(new(Scripts))
	ration.clock = func() time.Time { now = now.Add(step); return now }
	known, _ := ration.Load([]byte("return"))
	flood := func(format string) (compiled int) {
		for ; compiled < 1000; compiled++ {
			if _, err := parse(fmt.Sprintf(format, now.UnixNano()), ration); errors.Is(err, errCompiling) {
				break
			}
		}
		return compiled
	}
	// The clock makes each compilation take 1 ms, and puts as much between them.
	for _, format := range []string{"EVAL return(%d) 0", "ONCE a:1 EVAL return(%d) 1 k", "EVAL wrong%d 0"} {
		if compiled := flood(format); compiled < 55 || compiled > 65 {
			t.Errorf("%s: %d were compiled", format, compiled)
		}
		step = 0
		for _, line := range []string{"EVAL return 0", "EVALSHA " + known + " 0", "GET k"} {
			if _, err := parse(line, ration); err != nil {
				t.Errorf("%s: %v", line, err)
			}
		}
		if _, err := ration.Load([]byte("return 'new'")); err == nil || !strings.HasPrefix(err.Error(), "TRYAGAIN ") {
			t.Errorf("loading a new script: %v", err)
		}
		now, step = now.Add(compileShare*compileBurst), time.Millisecond
	}

	step = time.Minute
	_, err := ration.Load([]byte("return 'paused'"))
	if step = 0; err != nil || flood("EVAL return(%d) 0") == 0 {
		t.Errorf("one pause used the ration up (%v)", err)
	}
}

func TestARationHoldsWhenEveryCompilationIsSlow(t *testing.T) {
	var now time.Time
	ration, readings := NewRation(new(Scripts)), 0
	ration.clock = func() time.Time {
		if readings++; readings%2 == 0 {
			now = now.Add(time.Second)
		}
		return now
	}
	for i := range 4 {
		if _, err := ration.Load(fmt.Append(nil, "return ", i)); errors.Is(err, errCompiling) != (i == 3) {
			t.Errorf("script %d: %v", i, err)
		}
	}
}
