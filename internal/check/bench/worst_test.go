//go:build linux

package bench

import (
	"math"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/resp"
)

func TestEachClassHasItsOwnWorstSpan(t *testing.T) {
	// A second has 100 operations, so it takes 31 slow ones in a span to reach its p99.
	slow := []map[int]int{{10: 16, 39: 15, 80: 30}, {5: 16, 35: 15, 70: 1, 99: 30}, {0: 30, 30: 30, 60: 30}}
	finder := newWorstFinder([]string{"early", "late", "never", "unused"}, 100)
	for index := range 100 {
		second := drive.NewSecond(index, 4)
		for class := range slow {
			for i := range 100 {
				wait := time.Microsecond
				if i < slow[class][index] {
					wait = time.Duration(100+class) * time.Microsecond
				}
				second.Classes[class].Record(wait)
			}
		}
		finder.add(second)
	}
	got := finder.result()
	if len(got.Classes) != 3 || got.Seconds != 30 || got.P99 != 0.101 {
		t.Fatalf("got %+v", got)
	}
	for i, want := range []Span{{Waits{P99: 0.1}, 10}, {Waits{P99: 0.101}, 70}, {Waits{P99: 0.001}, 0}} {
		if span := got.Classes[i]; span.P99 != want.P99 || span.From != want.From || span.Ops != 3000 {
			t.Errorf("got %+v, want a p99 of %g from second %d", span, want.P99, want.From)
		}
	}
}

func TestRefusalIsEndlessInTheWorstSpanThoughItsRetrySucceeds(t *testing.T) {
	f := &fake{behave: lie("REG.ADD", func(*fake, request) []byte { return resp.AppendError(nil, "TRYAGAIN busy") })}
	step := pass(t, f.start(t, nil), "hot --rate 1000 --writes 0.5 --silence 1m")
	reads, writes := step.Worst.Classes[0], step.Worst.Classes[1]
	if reads.Failed > 0 || !math.IsInf(float64(step.Worst.P99), 1) || writes.Failed > step.Errors["TRYAGAIN"] || writes.Ops+writes.Failed != step.Classes[1].Ops {
		t.Errorf("after %v the worst span is %+v", step.Errors, step.Worst)
	}
	if p99s := step.Series[0].ClassP99; len(p99s) != 2 || p99s[writes.Class] != step.Classes[1].P99 {
		t.Errorf("the only second has %v, and the whole step %+v", p99s, step.Classes)
	}
}
