package shelf

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/regrid/regrid/internal/wait"
)

// After a failure the pause doubles from firstRetry up to lastRetry, since each attempt may read the whole cluster.
const firstRetry, lastRetry = 5 * time.Second, 10 * time.Minute

// Schedule takes a backup whenever its cluster's newest on the shelf is Every old. So a restart neither skips one nor adds one.
type Schedule struct {
	Shelf Shelf
	Every time.Duration
	Keep  Retention
	// Cluster returns the id of the one that is backed up. Others may share the shelf.
	Cluster func(context.Context) (string, error)
	// Take adds a backup to the shelf.
	Take func(context.Context) (Backup, error)
	Log  *slog.Logger

	// cluster is the latest id that Cluster or Take has given.
	cluster  atomic.Value
	failures atomic.Int64
}

// Run returns when ctx ends.
func (s *Schedule) Run(ctx context.Context) {
	for retry := firstRetry; ctx.Err() == nil; {
		if early := time.Until(s.newest().Began.Add(s.Every)); early > 0 {
			wait.For(ctx, min(early, time.Minute)) // Files may be deleted meanwhile, or the clock set.
		} else if err := s.renew(ctx); err == nil {
			retry = firstRetry
		} else if ctx.Err() == nil {
			s.failures.Add(1)
			s.Log.Error("a backup failed", "error", err)
			wait.For(ctx, min(retry, s.Every))
			retry = min(2*retry, lastRetry)
		}
	}
}

// renew only asks for the cluster's id at first, since that may show that no backup is due.
func (s *Schedule) renew(ctx context.Context) error {
	if s.cluster.Load() == nil {
		id, err := s.Cluster(ctx)
		if err == nil {
			s.cluster.Store(id)
		}
		return err
	}
	b, err := s.Take(ctx)
	if err != nil {
		return err
	}
	s.cluster.Store(b.Cluster)
	s.Log.Info("took a backup", "name", b.Name(), "bytes", b.Bytes, "took", time.Since(b.Began).Round(time.Millisecond))
	if err := s.Shelf.prune(s.Keep, b.Cluster, s.Every); err != nil {
		s.Log.Warn("could not delete old backups", "error", err)
	}
	return nil
}

// newest dates from 1970 if there is none, the shelf cannot be read, or the cluster has yet to answer.
func (s *Schedule) newest() Backup {
	backups, _ := s.Shelf.past()
	for _, b := range backups {
		if b.Cluster == s.cluster.Load() {
			return b
		}
	}
	return Backup{Began: time.Unix(0, 0)}
}

// Describe makes a Schedule an unchecked prometheus.Collector.
func (s *Schedule) Describe(chan<- *prometheus.Desc) {}

// Collect reads the shelf, so that a backup that has vanished stops counting.
func (s *Schedule) Collect(out chan<- prometheus.Metric) {
	report := func(name string, kind prometheus.ValueType, value float64, help string) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("regrid_backup_"+name, help, nil, nil), kind, value)
	}
	newest := s.newest()
	report("timestamp_seconds", prometheus.GaugeValue, float64(newest.Began.Unix()), "Unix time at which the cluster's newest backup began, or 0 if there is none.")
	report("bytes", prometheus.GaugeValue, float64(newest.Bytes), "Size of the newest backup.")
	report("interval_seconds", prometheus.GaugeValue, s.Every.Seconds(), "Planned time between backups.")
	report("failures_total", prometheus.CounterValue, float64(s.failures.Load()), "Attempts that failed.")
}
