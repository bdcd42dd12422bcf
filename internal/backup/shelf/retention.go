package shelf

import (
	"errors"
	"os"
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
func (r Retention) surplus(backups []Backup, cluster string) (surplus []Backup) {
	seen, days := 0, map[string]bool{}
	for _, b := range backups {
		if b.Cluster != cluster {
			continue
		}
		day := b.Began.Format(time.DateOnly)
		if seen >= r.Last && (days[day] || len(days) >= r.Days) {
			surplus = append(surplus, b)
		}
		seen++
		days[day] = true
	}
	return surplus
}

func (s Shelf) prune(keep Retention, cluster string) error {
	backups, err := s.past()
	if err != nil {
		return err
	}
	for _, b := range keep.surplus(backups, cluster) {
		err = errors.Join(err, os.Remove(s.join(b.Name())))
	}
	return err
}
