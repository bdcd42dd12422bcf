package memory

import (
	"math"
	"testing"

	"github.com/regrid/regrid/internal/server/table"
)

func TestSizesAreReadOrRefused(t *testing.T) {
	for text, want := range map[string]Size{
		"512MiB": 512 << 20, "8GB": 8e9, "1.5 gib": 3 << 29, "2Gi": 2 << 30, "200000000": 2e8,
		"": 0, "0": 0, "512": 0, "127MiB": 0, "-1GiB": 0, "50%": 0, "lots": 0, "15EiB": 0, "1,5GiB": 0, "1,500GB": 0,
	} {
		var got Size
		if err := got.UnmarshalText([]byte(text)); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q gives %d and %v, want %d", text, got, err, want)
		}
	}
}

func TestTheTightestLimitCounts(t *testing.T) {
	const unset = math.MaxInt64
	for want, limits := range map[Budget]Limits{
		{Size: 12e9, Source: "the machine"}: {0, 16e9, 64e9, unset, 0},
		{Size: 9e8, Source: "the cgroup"}:   {0, 16e9, 1e9, 2e9, 0},
		{Size: 5e8, Source: "GOMEMLIMIT"}:   {0, 16e9, 1e9, 5e8, 0},
		{Size: 6e8, Source: "ulimit -v"}:    {0, 16e9, 0, unset, 12e8},
		{Size: Least, Source: "the cgroup"}: {0, 16e9, 5e7, unset, 0},
		{Size: 2e9, Source: "--max-memory"}: {2e9, 1e9, 2e9, 5e8, 0},
		{Size: 3e9, Source: "--max-memory"}: {3e9, 16e9, 0, unset, 0},
		{Size: 18e8, Source: "the cgroup"}:  {3e9, 16e9, 2e9, unset, 0},
	} {
		if got := limits.tightest(); got != want {
			t.Errorf("%v gives %v, want %v", limits, got, want)
		}
	}
}

func TestSharesFitTheBudget(t *testing.T) {
	var last Shares
	for size := Least; size < 1<<50; size += size / 10 {
		b := Budget{Size: size}
		s := b.Shares()
		held := s.Brim + s.Brim/4
		if s.Full < 12<<20 || s.Full < last.Full || s.Full >= s.Brim || held > table.Capacity {
			t.Fatalf("%v is shared out as %+v", size, s)
		}
		if heap := b.Heap(Use{Mapped: held, Live: base, Lasting: base}).Limit; held+heap > int64(size) {
			t.Fatalf("of %v, the table may take %d and the heap %d", size, held, heap)
		}
		if heap := b.Heap(Use{Mapped: 2 * int64(size), Live: int64(size), Lasting: int64(size)}).Limit; heap <= int64(size) {
			t.Fatalf("with twice the budget of %v loaded, the heap gets %d", size, heap)
		}
		last = s
	}
}

func TestConnectionsAndDataFitTheBudgetTogether(t *testing.T) {
	for size := Least; size < 1<<40; size += size / 10 {
		b := Budget{Size: size}
		full := b.Shares().Full
		for _, used := range []int64{0, full / 2, full} {
			b.Connections = b.ConnectionLimit(used)
			s := b.Shares()
			if taken := program + s.besideTable() - baseConnections + b.Connections + s.Brim + s.Brim/4; taken > int64(size) {
				t.Fatalf("of %v, %d may be taken beside %d of data", size, taken, used)
			}
			if used >= s.Brim || s.Full < full/5 {
				t.Fatalf("of %v, connections leave %d for %d of data", size, s.Full, used)
			}
		}
		b.Connections = b.ConnectionLimit(0) / 2
		if b.ConnectionLimit(b.Shares().Full/10*11) <= b.Connections {
			t.Fatalf("a node of %v at its ceiling lets nobody in", size)
		}
	}
}

func TestAGrowingHeapSlowsClientsAndThenTakesTheRoomOfData(t *testing.T) {
	for size := Least; size < 1<<36; size += size / 3 {
		b := Budget{Size: size}
		planned := b.Shares()
		if h := b.Heap(Use{Mapped: 2 * int64(size), Live: base, Lasting: base}); h.Excess > 0 {
			t.Fatalf("a node of %v that has loaded too much has an excess of %d at rest", size, h.Excess)
		}
		for live := int64(base); live < 2*int64(size); live += live / 8 {
			h := b.Heap(Use{Mapped: planned.Full, Live: live, Lasting: live})
			b.Excess = h.Excess
			s, taken := b.Shares(), program+planned.Full+live
			if taken >= int64(size) && (h.Spare > LeastSpare || s.Full >= planned.Full || b.ConnectionLimit(planned.Full) >= (Budget{Size: size}).ConnectionLimit(planned.Full)) {
				t.Fatalf("with %d of %v taken, the heap is %+v and data may take %d", taken, size, h, s.Full)
			}
			if s.Full <= 0 || h.Excess > 0 && h.Spare > LeastSpare {
				t.Fatalf("of %v, the heap is %+v and data may take %d", size, h, s.Full)
			}
		}
	}
}

func TestWorkersStopWhileTheBudgetStillHasRoomForTheirLastTurns(t *testing.T) {
	for size := Least; size < 1<<36; size += size / 3 {
		b := Budget{Size: size}
		for mapped, brim := int64(0), b.Shares().Brim; mapped <= brim+brim/4; mapped += brim / 16 {
			if most := b.Heap(Use{Mapped: mapped}).Most; resident+mapped+most+overshoot > int64(size) {
				t.Fatalf("of %v, the runtime may hold %d beside a table of %d", size, most, mapped)
			}
		}
	}
}

func TestRequestsMayUseTheRoomThatDataHasNotTaken(t *testing.T) {
	b := Budget{Size: 256 << 20}
	spare := func(data int64) int64 { return b.Heap(Use{Mapped: data, Live: 70 << 20}).Spare }
	if roomy, full := spare(b.Shares().Full/3), spare(b.Shares().Full); roomy < 2*b.Shares().Clients || full >= roomy {
		t.Errorf("requests have %d beside a third of the data, and %d beside all", roomy, full)
	}
}
