package node

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/regrid/regrid/internal/server/memory"
)

func TestADiskThatHangsOutsideACommitIsReported(t *testing.T) {
	data, err := Load(t.TempDir(), t.TempDir(), nil, 2, memory.Budget{Size: 256 << 20}, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = data.Close() }()
	const hang = 20 * time.Millisecond
	_ = data.disk.change(func() error {
		time.Sleep(hang)
		if took := data.disk.report().CommitSeconds; took < hang.Seconds() {
			t.Errorf("a commit is said to take %v s", took)
		}
		return nil
	})
}

func TestADiskThatHangsShowsInTheMetrics(t *testing.T) {
	n, registry := runNode(t, 256<<20, func(*Config) {}), prometheus.NewRegistry()
	registry.MustRegister(prometheus.CollectorFunc(func(out chan<- prometheus.Metric) { n.collectDisk(out) }))
	const hang = 20 * time.Millisecond
	_ = n.data.disk.change(func() error {
		time.Sleep(hang)
		families, err := registry.Gather()
		for _, f := range families {
			if f.GetName() == "regrid_disk_wait_seconds" && f.GetMetric()[0].GetGauge().GetValue() >= hang.Seconds() {
				return nil
			}
		}
		t.Errorf("the metrics are %v (%v)", families, err)
		return nil
	})
}
