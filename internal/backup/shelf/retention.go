package shelf

import (
	"errors"
	"os"
	"slices"
	"time"
)

// Retention says which of a cluster's backups stay. It counts backups and not time, so none is lost by growing old while new ones fail.
type Retention struct {
	// Last is how many of the newest stay.
	Last int
	// Days is for how many of the latest days with a backup, in UTC, that day's last stays too.
	Days int
}

// surplus takes backups newest first. It spares those of other clusters,
// so that one that was founded anew, and is empty, cannot push out what would restore it.
func (r Retention) surplus(backups []Backup, cluster string, every time.Duration) (surplus []Backup) {
	own := slices.DeleteFunc(slices.Clone(backups), func(b Backup) bool { return b.Cluster != cluster })
	days, full := map[string]bool{}, lastFull(own)
	for seen, b := range own {
		day := b.Began.Format(time.DateOnly)
		lastOfDay := !days[day]
		days[day] = true
		if daily := (lastOfDay || isGap(b, own[seen-1], every)) && len(days) <= r.Days; seen >= r.Last && !daily && b != full {
			surplus = append(surplus, b)
		}
	}
	return surplus
}

// lastFull returns the newest backup that has at least half the size of the largest. It always stays,
// so that those of a cluster that has lost its data, as by a FLUSHALL, cannot push it out.
func lastFull(backups []Backup) (full Backup) {
	var largest int64
	for _, b := range slices.Backward(backups) {
		if largest = max(largest, b.Bytes); 2*b.Bytes >= largest {
			full = b
		}
	}
	return full
}

// isGap reports whether the next backup came late. If an outage has ended with a recovery, the later ones lack the slots that it emptied.
// Pruning makes such gaps too, but only after a backup that stays anyway.
func isGap(b, next Backup, every time.Duration) bool {
	due := b.Began.Add(every)
	if b.ended.After(due) && !b.ended.After(next.Began) { // A later time is that of a copy.
		due = b.ended
	}
	return next.Began.Sub(due) >= firstRetry
}

func (s Shelf) prune(keep Retention, cluster string, every time.Duration) error {
	backups, err := s.past()
	if err != nil {
		return err
	}
	for _, b := range keep.surplus(backups, cluster, every) {
		err = errors.Join(err, os.Remove(s.join(b.Name())))
	}
	return err
}
