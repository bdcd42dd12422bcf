package status

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/engine"
)

func TestAPeakIsKeptForAnHour(t *testing.T) {
	var peaks Peaks
	start := time.Unix(1_800_000_000, 0)
	for second := range 3 * 3600 {
		now, hot := start.Add(time.Duration(second)*time.Second), []engine.HotKey{{Key: "steady", PerSecond: 500}, {Key: fmt.Sprint(second), PerSecond: 200}}
		if second == 119 {
			hot = append(hot, engine.HotKey{Key: "surge", PerSecond: 9000})
		}
		peaks.Note(now, "n1", hot)
		switch got := peaks.LastHour(now); {
		case second < 119:
		case len(got) != maxHotKeys || len(peaks.minutes) > 62 || got[2].Key == "steady":
			t.Fatalf("after %d s there are %d minutes, and the peaks %v", second, len(peaks.minutes), got)
		case second <= 119+3600 && (got[0].Key != "surge" || got[0].At.Sub(start) != 119*time.Second), second > 119+3660 && got[0].Key != "steady":
			t.Fatalf("after %d s the highest is %v", second, got[0])
		}
	}
	if left := peaks.LastHour(start.Add(5 * time.Hour)); len(left) > 0 {
		t.Errorf("an idle node keeps %v", left)
	}
}
