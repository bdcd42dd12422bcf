//go:build linux

package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
)

// sendParts sends a load in two parts. It leaves them more time if they were not ready at its start.
func sendParts(t *testing.T, f *fake, flags string) (records []string, results [2]*Result) {
	t.Helper()
	records = []string{filepath.Join(t.TempDir(), "1"), filepath.Join(t.TempDir(), "2")}
	for ahead := int64(2); ; ahead *= 2 {
		start := time.Now().Unix() + ahead
		var parts errgroup.Group
		for i, record := range records {
			parts.Go(func() (err error) {
				results[i], err = try(t, f, fmt.Sprintf("%s --part %d/2 --start-at %d --record %s", flags, i+1, start, record))
				return err
			})
		}
		if err := parts.Wait(); err == nil {
			return records, results
		} else if !errors.Is(err, errLate) {
			t.Fatal(err)
		}
	}
}

func TestPartsMergeIntoOneLoad(t *testing.T) {
	t.Parallel()
	f := (&fake{behave: honest}).start(t, nil)
	records, parts := sendParts(t, f, "rush --registers 41 --rate 600 --seed 1")
	whole, err := Merge([]string{records[1], records[0]})
	if err != nil || whole.Err() != nil {
		t.Fatal(err, whole)
	}
	a, b, step := parts[0].Steps[0].All, parts[1].Steps[0].All, whole.Steps[0]
	if step.All.Ops != a.Ops+b.Ops || step.Series[0].Ops != step.All.Ops || step.All.Max != max(a.Max, b.Max) {
		t.Errorf("the parts had %+v and %+v, and the whole %+v", a, b, step.All)
	}
	if step.All.Ops < 450 || step.All.Ops > 750 {
		t.Errorf("the parts sent %d operations together, for 600", step.All.Ops)
	}
	if whole.Checked != parts[0].Checked+parts[1].Checked || whole.ReadBack != parts[0].ReadBack+parts[1].ReadBack {
		t.Errorf("the whole checked %d and read %d back", whole.Checked, whole.ReadBack)
	}

	others, _ := sendParts(t, f, "rush --registers 41 --rate 500")
	for want, paths := range map[string][]string{
		"1 of 2: name each part once": records[:1],
		"2 of 2: name each part once": {records[1], records[1]},
		"differ":                      {records[0], others[1]},
		"not the record":              {records[0], os.DevNull},
	} {
		if _, err := Merge(paths); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestWrongAnswersOfEachPartFailTheWhole(t *testing.T) {
	t.Parallel()
	records, parts := sendParts(t, (&fake{behave: replay("REG.ADD")}).start(t, nil), "spread --registers 4 --rate 500")
	whole, err := Merge(records)
	if err != nil || whole.Err() == nil || parts[1].Wrong == 0 || whole.Wrong != parts[0].Wrong+parts[1].Wrong {
		t.Fatal(err, whole)
	}
}

func TestLatePartSendsNothing(t *testing.T) {
	t.Parallel()
	result, err := try(t, (&fake{behave: honest}).start(t, nil), "rush --registers 20 --rate 500 --part 1/2 --start-at 1")
	if !errors.Is(err, errLate) || len(result.Steps) > 0 {
		t.Fatal(err, result)
	}
}
