//go:build linux

package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/check/bench/drive"
)

const (
	// An overload starts from calmShare of the peak, and is followed by calmAfter of that.
	calmShare, calmAfter = 0.3, 3 * time.Second
	// A second is normal if its p99 is within normalFactor of that before the overload.
	normalFactor = 2
)

// Overload is how the cluster bore a multiple of its peak.
type Overload struct {
	Factor float64 `json:"factor"`
	Peak   float64 `json:"peak"`
	// Share is the rate of good answers, over the peak.
	Share float64 `json:"share_of_peak"`
	// Recovery is the number of seconds after it that were not yet normal.
	Recovery int `json:"recovery_s"`
}

// overload finds the peak, and then offers each multiple of it between two calm spells.
func (r *runner) overload(ctx context.Context) error {
	peak, err := r.load(ctx, r.phase(0))
	if err != nil || peak.Rate == 0 {
		return err
	}
	for _, factor := range r.Overload {
		length := r.Warmup + r.Duration + calmAfter
		burst := drive.Burst{Factor: factor / calmShare, First: r.Warmup, Length: r.Duration, Period: length}
		step, err := r.load(ctx, drive.Phase{Stage: drive.Load, Length: length, Rate: calmShare * peak.Rate, Burst: burst})
		if err != nil {
			return err
		}
		step.Overload = &Overload{Factor: factor, Peak: peak.Rate, Share: round(step.Rate / peak.Rate), Recovery: step.recovery()}
	}
	return nil
}

// recovery counts the seconds from the end of the measured time to the last that is not normal.
func (s *Step) recovery() int {
	normal := goodP99
	if s.Warmup > 0 {
		normal = max(normal, normalFactor*s.Series[s.Warmup-1].P99)
	}
	for i, second := range slices.Backward(s.Series[s.Warmup+s.Seconds:]) {
		if second.P99 > normal || second.Failed > 0 {
			return i + 1
		}
	}
	return 0
}

func (s *Step) writeOverload(w io.Writer) {
	if r := s.Refusals; r.Ops > 0 {
		fmt.Fprintf(w, "%d refusals came, p50 %v ms and at most %v ms after their commands\n", r.Ops, r.P50, r.Max)
	}
	if u := s.Unwanted; u.Ops > 0 {
		fmt.Fprintf(w, "%d results came after their sender gave up, p50 %v ms and at most %v ms after their commands\n", u.Ops, u.P50, u.Max)
	}
	if o := s.Overload; o != nil {
		fmt.Fprintf(w, "at %g times its peak it answered %.0f%% of that peak, and %d of the next %.0f seconds were not yet normal\n",
			o.Factor, 100*o.Share, o.Recovery, calmAfter.Seconds())
	}
}
