package work

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/resp"
)

func newSource(t *testing.T, workload string, registers int) *Source {
	t.Helper()
	plan, err := NewPlan(Options{Name: workload, Registers: registers, HotShare: 2.0 / 3, Writes: 1, ValueSize: stampSize, MoveEvery: time.Second, Absent: true})
	if err != nil {
		t.Fatal(err)
	}
	return NewSource(plan, plan.NewLedger(make([]byte, plan.LedgerSize())), 0)
}

func added(version, number int64) resp.Value {
	return resp.Value{Kind: resp.Array, Elems: []resp.Value{integer[int64](1), integer(version), integer(number)}}
}

func TestZipfMatchesItsDefinition(t *testing.T) {
	const registers, draws = 100_000, 1_000_000
	stream, rng := &newSource(t, "counters", registers).plan.streams[1], rand.New(rand.NewPCG(1, 2))
	counts, weights := make([]float64, registers), 0.0
	for range draws {
		counts[stream.pick(rng, 0)]++
	}
	weight := func(i int) float64 { return math.Pow(float64(i+1), -zipfExponent) }
	for i := range registers {
		weights += weight(i)
	}
	got, want := 0.0, 0.0
	for i := range registers {
		got, want = got+counts[i]/draws, want+weight(i)/weights
		if math.Abs(got-want) > 0.02*want {
			t.Fatalf("the top %d registers got %.4f of the traffic, want %.4f", i+1, got, want)
		}
	}
}

func TestSmallerPeakHasFewerHotRegistersAtFullHeat(t *testing.T) {
	const draws = 300_000
	s := newSource(t, Peak, 100_000)
	s.plan.HotShare = 0.3333
	for rate, want := range map[float64]struct{ top, hot int }{3e6: {1, 20}, 1.5e6: {1, 20}, 450e3: {1, 2}, 200e3: {0, 3}, 50e3: {0, 0}} {
		s.SetRate(rate)
		var op Op
		rates := map[int]float64{}
		for range draws {
			s.Next(&op, 0)
			rates[op.register] += rate / draws
		}
		top, hot := 0, 0
		for register, got := range rates {
			switch {
			case math.Abs(got/peakTopRate-1) < 0.1:
				top++
			case math.Abs(got/peakHotRate-1) < 0.1:
				hot++
			case got > 1000:
				t.Errorf("at %.0f, register %d takes %.0f a second", rate, register, got)
			}
		}
		if top != want.top || hot != want.hot {
			t.Errorf("at %.0f there are %d top and %d hot registers, want %+v", rate, top, hot, want)
		}
	}
}

// These adds overlap, so that no order in real time can give the fault away.
func TestConcurrentAdds(t *testing.T) {
	cases := map[string]struct {
		replies []resp.Value
		want    error
	}{
		"in any order":       {[]resp.Value{added(30, 3), added(10, 1), added(20, 2)}, nil},
		"one version twice":  {[]resp.Value{added(30, 3), added(10, 1), added(10, 1)}, errTwoWrites},
		"number falls":       {[]resp.Value{added(10, 2), added(20, 1)}, errOutOfStep},
		"number given twice": {[]resp.Value{added(30, 3), added(10, 1), added(20, 1)}, errRepeated},
	}
	for name, c := range cases {
		s, ops := newSource(t, "hot", 1), make([]Op, len(c.replies))
		for i := range ops {
			s.Next(&ops[i], 0)
			s.Begin(&ops[i], 0)
		}
		var got error
		for i := range ops {
			_, err := s.Check(&ops[i], c.replies[i], time.Second)
			got = errors.Join(got, err)
		}
		if got == nil && s.Audit(&ops[0], 0) {
			s.Begin(&ops[0], time.Second)
			final := []resp.Value{{Kind: resp.Integer, Int: 30}, {Kind: resp.Bulk, Bytes: []byte("3")}}
			_, got = s.Check(&ops[0], resp.Value{Kind: resp.Array, Elems: final}, time.Second)
		}
		if !errors.Is(got, c.want) {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}

func TestAnOperationAllocatesNothing(t *testing.T) {
	s, op, reply, id := newSource(t, "hot", 1), new(Op), added(0, 0), []byte("lane:1")
	buffer := make([]byte, 0, 1024)
	allocations := testing.AllocsPerRun(1000, func() {
		s.Next(op, 0)
		s.Begin(op, 0)
		s.Append(buffer, op, id)
		reply.Elems[1].Int++
		reply.Elems[2].Int++
		if _, err := s.Check(op, reply, 0); err != nil {
			t.Fatal(err)
		}
	})
	if allocations > 0 {
		t.Errorf("%v allocations", allocations)
	}
}

func TestKeysCoverTheirSizesAndStayDistinct(t *testing.T) {
	plan, err := NewPlan(Options{Name: "rush", Registers: 50_000, ValueSize: stampSize, MoveEvery: time.Second, Prefix: "b", KeySize: Sizes{8, 200}})
	if err != nil {
		t.Fatal(err)
	}
	s, op := NewSource(plan, plan.NewLedger(make([]byte, plan.LedgerSize())), 0), new(Op)
	keys, got := map[string]bool{}, Sizes{Least: maxKey}
	for n := range plan.Total {
		s.Preload(op, n)
		keys[string(op.key)], got = true, Sizes{min(got.Least, len(op.key)), max(got.Most, len(op.key))}
	}
	if len(keys) != plan.Total || got != plan.KeySize {
		t.Errorf("%d registers have %d keys of %v bytes", plan.Total, len(keys), got)
	}
}
