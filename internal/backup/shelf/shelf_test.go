package shelf

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const (
	first, second = "00000000000000a1", "00000000000000b2"
	cutShort      = `{"format":"regrid-export","format_version":4}` + "\n" + `{"key":"k","version":1,"value":"v"}` + "\n"
	whole         = cutShort + `{"registers":1,"highest_version":1}` + "\n"
)

func writing(text string, result error) func(io.Writer) error {
	return func(w io.Writer) error {
		_, err := io.WriteString(w, text)
		return errors.Join(err, result)
	}
}

// runFor runs an hourly schedule on the fake clock, which starts at midnight on 1 January.
func runFor(t *testing.T, s Shelf, d time.Duration, cluster string, export func(io.Writer) error) *Schedule {
	schedule := &Schedule{
		Shelf: s, Every: time.Hour, Keep: Retention{Last: 2, Days: 3}, Log: slog.New(slog.DiscardHandler),
		Cluster: func(context.Context) (string, error) { return cluster, nil },
		Take:    func(ctx context.Context) (Backup, error) { return s.Add(ctx, cluster, export) },
	}
	ctx, cancel := context.WithTimeout(t.Context(), d)
	defer cancel()
	schedule.Run(ctx)
	return schedule
}

// expect takes each backup as its day of the month, its time, and its cluster's last digit.
func expect(t *testing.T, s Shelf, want ...string) {
	t.Helper()
	backups, err := s.List()
	var got []string
	for _, b := range backups {
		got = append(got, b.Began.Format("2 15:04 ")+b.Cluster[15:])
		if text, _ := os.ReadFile(s.join(b.Name())); string(text) != whole {
			t.Errorf("%s holds %q", b.Name(), text)
		}
	}
	if err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q and %v, want %q", got, err, want)
	}
}

func onShelf(t *testing.T, test func(*testing.T, Shelf)) {
	synctest.Test(t, func(t *testing.T) { test(t, Shelf(t.TempDir())) })
}

func plant(t *testing.T, s Shelf, name, text string) {
	if err := os.WriteFile(s.join(name), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestTheNewestStayAndTheLastOfEachDay(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		plant(t, s, "regrid-mine.jsonl", "")
		runFor(t, s, 77*time.Hour+time.Minute, first, writing(whole, nil))
		expect(t, s, "4 05:00 1", "4 04:00 1", "3 23:00 1", "2 23:00 1")
		if _, err := os.Stat(s.join("regrid-mine.jsonl")); err != nil {
			t.Error(err)
		}
	})
}

func TestRestartsNeitherAddNorSkipABackup(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		for range 10 {
			plant(t, s, partialFile, strings.Repeat("left by a crash", 100))
			runFor(t, s, 7*time.Minute, first, writing(whole, nil))
		}
		expect(t, s, "1 01:00 1", "1 00:00 1")
	})
}

func TestFailuresDisplaceNothing(t *testing.T) {
	for _, export := range []func(io.Writer) error{writing(whole, io.ErrClosedPipe), writing(cutShort, nil), writing("", nil)} {
		onShelf(t, func(t *testing.T, s Shelf) {
			runFor(t, s, 90*time.Minute, first, writing(whole, nil))
			schedule := runFor(t, s, 4*24*time.Hour, first, export)
			expect(t, s, "1 01:00 1", "1 00:00 1")
			if _, err := os.Stat(s.join(partialFile)); err == nil || schedule.failures.Load() == 0 {
				t.Errorf("after %d failures, the partial file: %v", schedule.failures.Load(), err)
			}
		})
	}
}

func TestAFailureIsSoonMadeUpFor(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		attempts := 0
		runFor(t, s, time.Minute, first, func(w io.Writer) error {
			if attempts++; attempts < 3 {
				return io.ErrClosedPipe
			}
			return writing(whole, nil)(w)
		})
		expect(t, s, "1 00:00 1")
	})
}

func TestANewClusterLeavesTheBackupsOfTheOld(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		runFor(t, s, 90*time.Minute, first, writing(whole, nil))
		runFor(t, s, 5*time.Hour+time.Minute, second, writing(whole, nil))
		expect(t, s, "1 06:30 2", "1 05:30 2", "1 01:00 1", "1 00:00 1")
	})
}

func TestTheLastFullBackupOutlastsThoseOfAnEmptiedCluster(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		sized := func(bytes int) func(io.Writer) error {
			return writing(strings.Replace(whole, `"v"`, `"`+strings.Repeat("v", bytes)+`"`, 1), nil)
		}
		runFor(t, s, 30*time.Hour-time.Minute, first, sized(1100))
		last := runFor(t, s, 5*time.Hour, first, sized(1000)).newest()
		runFor(t, s, 5*24*time.Hour, first, sized(1))
		if left, _ := s.List(); len(left) != 5 || left[4] != last {
			t.Errorf("%v are left, and not the usual four and %v", left, last)
		}
		runFor(t, s, 3*time.Hour, first, sized(1000))
		if left, _ := s.List(); len(left) != 4 {
			t.Errorf("%v are left, though the data is back", left)
		}
	})
}

func TestTheLastBackupBeforeAnOutageStaysLikeADays(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		runFor(t, s, 90*time.Minute, first, writing(whole, nil))
		runFor(t, s, 40*time.Minute, first, writing("", io.ErrClosedPipe))
		runFor(t, s, 270*time.Minute, first, writing(whole, nil))
		expect(t, s, "1 06:10 1", "1 05:10 1", "1 01:00 1")
		runFor(t, s, 3*24*time.Hour, first, writing(whole, nil))
		expect(t, s, "4 06:10 1", "4 05:10 1", "3 23:10 1", "2 23:10 1")
	})
}

func TestBackupsFromTheFutureHoldUpNothing(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		for day := range 3 {
			plant(t, s, Backup{Began: time.Now().AddDate(0, 0, 20+day), Cluster: first}.Name(), whole)
		}
		runFor(t, s, 150*time.Minute, first, writing(whole, nil))
		expect(t, s, "23 00:00 1", "22 00:00 1", "21 00:00 1", "1 02:00 1", "1 01:00 1")
	})
}

func TestOneBackupIsWrittenAtATime(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		runFor(t, s, time.Minute, first, func(w io.Writer) error {
			if _, err := s.Add(t.Context(), second, writing(whole, nil)); err == nil {
				t.Error("a second one was")
			}
			return writing(whole, nil)(w)
		})
		expect(t, s, "1 00:00 1")
	})
}

func TestClustersThatShareAShelfEachGetTheirBackups(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		var both sync.WaitGroup
		both.Go(func() { runFor(t, s, 90*time.Minute, first, writing(whole, nil)) })
		time.Sleep(10 * time.Minute)
		both.Go(func() { runFor(t, s, 80*time.Minute, second, writing(whole, nil)) })
		both.Wait()
		expect(t, s, "1 01:10 2", "1 01:00 1", "1 00:10 2", "1 00:00 1")
	})
}

func TestAnotherClustersBackupHidesNoFailure(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		runFor(t, s, time.Minute, first, writing(whole, nil))
		if b := runFor(t, s, time.Minute, second, writing("", io.ErrClosedPipe)).newest(); b.Began.Unix() != 0 {
			t.Errorf("the metrics tell of %s", b.Name())
		}
	})
}

func TestTheLastBackupBeforeEachOutageStays(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		for range 3 {
			runFor(t, s, 150*time.Minute, first, writing(whole, nil))
			time.Sleep(90 * time.Minute)
		}
		runFor(t, s, 150*time.Minute, first, writing(whole, nil))
		expect(t, s, "1 14:00 1", "1 13:00 1", "1 10:00 1", "1 06:00 1", "1 02:00 1")
	})
}

func TestBackupsThatOutlastTheirIntervalLeaveNoGaps(t *testing.T) {
	onShelf(t, func(t *testing.T, s Shelf) {
		runFor(t, s, 9*time.Hour+time.Minute, first, func(w io.Writer) error {
			time.Sleep(90 * time.Minute)
			return writing(whole, nil)(w)
		})
		expect(t, s, "1 07:30 1", "1 06:00 1")
	})
}
