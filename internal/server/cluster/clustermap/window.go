package clustermap

import (
	"fmt"
	"time"

	"github.com/regrid/regrid/internal/server/release"
)

// ValidateWindow refuses a retry window that is out of bounds.
func ValidateWindow(window time.Duration) error {
	if window < MinRetryWindow || window > MaxRetryWindow {
		return fmt.Errorf("the retry window must be from %v to %v, not %v", MinRetryWindow, MaxRetryWindow, window)
	}
	return nil
}

// SetRetryWindow changes the window. Nodes may use the present one until the given time of day.
func (d *Editor) SetRetryWindow(window time.Duration, until time.Time) error {
	if err := ValidateWindow(window); err != nil || window == d.RetryWindow {
		return err
	}
	if d.Version() < release.V6 {
		return ErrUpgrading
	}
	if window < d.RetryWindow {
		d.CoverIDs(LatestID(d.RetryWindow, until))
	}
	d.RetryWindow = window
	return nil
}

// CoverIDs notes that ids may have run which are dated up to a time, in Unix microseconds.
func (d *Editor) CoverIDs(latest int64) { d.IDsUpTo = max(d.IDsUpTo, latest) }

// LatestID returns the latest date of an id that a window lets run at some time, in Unix microseconds.
func LatestID(window time.Duration, at time.Time) int64 { return at.Add(window / 4).UnixMicro() }
