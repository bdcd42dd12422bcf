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
	for want, limits := range map[Budget][4]uint64{
		{12e9, "the machine"}: {16e9, 64e9, unset, 0},
		{9e8, "the cgroup"}:   {16e9, 1e9, 2e9, 0},
		{5e8, "GOMEMLIMIT"}:   {16e9, 1e9, 5e8, 0},
		{6e8, "ulimit -v"}:    {16e9, 0, unset, 12e8},
		{Least, "the cgroup"}: {16e9, 5e7, unset, 0},
	} {
		if got := tightest(limits[0], limits[1], limits[2], limits[3]); got != want {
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
		if heap := b.Heap(held, base); held+heap > int64(size) {
			t.Fatalf("of %v, the table may take %d and the heap %d", size, held, heap)
		}
		if heap := b.Heap(2*int64(size), int64(size)); heap <= int64(size) {
			t.Fatalf("with twice the budget of %v loaded, the heap gets %d", size, heap)
		}
		last = s
	}
}
