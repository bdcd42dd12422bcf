//go:build linux

package bench

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"

	"github.com/regrid/regrid/internal/check/bench/drive"
	"github.com/regrid/regrid/internal/fifo"
)

// worstSeconds is the span over which a class's p99 is judged.
const worstSeconds = 30

// Worst is each class in the span of the measured time in which its p99 was highest. An operation that
// was refused counts as endless here, even if its retry succeeded.
type Worst struct {
	// Seconds is 30, or all of a shorter step.
	Seconds int `json:"seconds"`
	// P99 is the highest of the classes'.
	P99     Millis `json:"p99_ms"`
	Classes []Span `json:"classes"`
}

// Span is some seconds of a class, of which From is the first.
type Span struct {
	Waits
	From int `json:"from_s"`
}

// worstFinder slides a span over the seconds.
type worstFinder struct {
	length  int
	seconds fifo.Queue[[]drive.Tally]
	// sums are of the seconds in the span, by class.
	sums  []drive.Tally
	worst []Span
}

func newWorstFinder(classes []string, measuredSeconds int) *worstFinder {
	f := &worstFinder{length: min(measuredSeconds, worstSeconds), sums: make([]drive.Tally, len(classes))}
	for _, name := range classes {
		f.worst = append(f.worst, Span{Waits: Waits{Class: name}})
	}
	return f
}

// add takes the measured seconds in order.
func (f *worstFinder) add(s *drive.Second) {
	tallies := make([]drive.Tally, len(f.sums))
	for class := range tallies {
		tallies[class] = s.Strict(class)
		f.sums[class].Merge(&tallies[class])
	}
	if f.seconds.Push(tallies); f.seconds.Len() < f.length {
		return
	}
	for class, oldest := range f.seconds.Pop() {
		worst := &f.worst[class]
		if w := newWaits(worst.Class, &f.sums[class]); w.P99 > worst.P99 || worst.empty() {
			*worst = Span{Waits: w, From: s.Index + 1 - f.length}
		}
		f.sums[class].Remove(&oldest)
	}
}

func (f *worstFinder) result() Worst {
	w := Worst{Seconds: f.length, Classes: slices.DeleteFunc(f.worst, Span.empty)}
	for _, span := range w.Classes {
		w.P99 = max(w.P99, span.P99)
	}
	return w
}

func (w *Worst) writeText(out io.Writer) {
	if len(w.Classes) == 0 {
		return
	}
	fmt.Fprintf(out, "\nthe worst %d s of each class, with a refusal or a timeout counted as endless:\n", w.Seconds)
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "class\tfrom s\tendless\tp99 ms\t")
	for _, c := range w.Classes {
		fmt.Fprintf(table, "%s\t%d\t%d\t%v\t\n", c.Class, c.From, c.Failed, c.P99)
	}
	_ = table.Flush()
	highest := slices.MaxFunc(w.Classes, func(a, b Span) int { return cmp.Compare(a.P99, b.P99) })
	fmt.Fprintf(out, "highest p99: %v ms (%s)\n", w.P99, highest.Class)
}
