package load

import (
	"testing"
	"time"

	"github.com/regrid/regrid/internal/check/history"
)

func TestADatagramIsExcusedOnlyWhileSuchAreSpoiled(t *testing.T) {
	const sent = time.Hour
	for spoiledUntil, late := range map[time.Duration]int64{0: 1, 2 * sent: 0} {
		l := New(Config{})
		e := l.Add("unused", "unused")
		l.Until(&l.Spoiled, spoiledUntil)
		l.observe(e, &call{request: request{Op: history.Op{Call: sent}}, byDatagram: true}, history.OK, nil, sent+2*answerLimit)
		if got := l.Totals().Phases[0].Late; got != late {
			t.Errorf("spoiled until %v: %d are late", spoiledUntil, got)
		}
	}
}

func TestExcusesLeaveTheTotalsAlone(t *testing.T) {
	const sent = time.Hour
	for name, test := range map[string]struct {
		dated, down time.Duration
		want        PhaseCounts
	}{
		"no excuse":     {sent - time.Second, sent - time.Second, PhaseCounts{}},
		"an old id":     {sent - 2*time.Minute, 0, PhaseCounts{OldIDs: 1}},
		"a new process": {sent, sent - 100*time.Millisecond, PhaseCounts{JustStarted: 1}},
		"a slow start":  {sent, sent - 500*time.Millisecond, PhaseCounts{}},
		"a later crash": {sent, sent + 100*time.Millisecond, PhaseCounts{}},
	} {
		l := New(Config{RetryWindow: time.Minute})
		e := l.Add("unused", "unused")
		l.Until(&e.CutOff, 2*sent)
		e.retryAt.Store(int64(test.down + redialDelay))
		c := &call{request: request{Op: history.Op{ID: 1, Call: sent}, dated: test.dated}, unpipelined: true}
		l.observe(e, c, history.Unknown, nil, sent+2*atOnce)
		test.want.Errors, test.want.Unridden, test.want.SlowRefusals = 1, 1, 1
		if got := l.Totals().Phases[0].PhaseCounts; got != test.want {
			t.Errorf("%s: got %+v, want %+v", name, got, test.want)
		}
	}
}
