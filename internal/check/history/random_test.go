package history

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// counterHistory runs adds and reads on a plain counter, one each microsecond,
// and then stretches each call and return so that about overlap of them are in
// flight together. Up to open adds lose their replies.
func counterHistory(rng *rand.Rand, length, overlap, open int) []Op {
	var ops []Op
	var count int64
	stretch := func() time.Duration { return time.Duration(rng.IntN(overlap*1000) + 1) }
	for i := range length {
		now := time.Second + time.Duration(i)*time.Microsecond
		op := Op{Command: read, Call: now - stretch(), Return: now + stretch()}
		lost := open > 0 && rng.IntN(10) == 0
		op.Applied = rng.IntN(2) == 0
		if op.Applied {
			count++
		}
		op.Version, op.Seen = uint64(count), count
		if op.Applied || lost {
			op.Command = incr
		}
		if lost {
			op.Answer, open = unknown, open-1
		}
		ops = append(ops, op)
	}
	return append(ops, Op{Command: read, Answer: saw(uint64(count), count), Call: time.Hour, Return: time.Hour})
}

// The replay stands in for Porcupine on hot registers, so it must reach
// Porcupine's verdict, on sound histories and on damaged ones.
func TestReplayAgreesWithTheSearch(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	caught := 0
	for round := range 20_000 {
		ops := counterHistory(rng, 20, 3, 2)
		if _, got := verdict(t, &Segment{Hot: true, Ops: ops}); got != lawful {
			t.Fatalf("round %d: a sound history broke %q: %v", round, got, ops)
		}
		switch i, j := rng.IntN(len(ops)-1), rng.IntN(len(ops)-1); rng.IntN(4) {
		case 0:
			ops = slices.Delete(ops, i, i+1)
		case 1:
			ops[i].Call, ops[i].Return = ops[j].Call, ops[j].Return
		case 2:
			ops[i].Seen++
		case 3:
			ops[i].Outcome = Refused
		}
		_, replayed := verdict(t, &Segment{Hot: true, Ops: ops})
		_, searched := verdict(t, &Segment{Ops: ops})
		if (replayed == lawful) != (searched == lawful) {
			t.Fatalf("round %d: the replay says %q and the search %q: %v", round, replayed, searched, ops)
		}
		if replayed != lawful {
			caught++
		}
	}
	if caught < 5000 {
		t.Fatalf("only %d damaged histories were caught", caught)
	}
}

func BenchmarkCheck(b *testing.B) {
	for _, test := range []struct {
		name            string
		hot             bool
		length, overlap int
	}{
		{"replay/overlap=500", true, 10_000, 500},
		{"replay/overlap=8", true, 150, 8},
		{"search/overlap=8", false, 150, 8},
		{"search/overlap=16", false, 150, 16},
		{"search/overlap=32", false, 150, 32},
		{"search/overlap=48", false, 150, 48},
	} {
		b.Run(test.name, func(b *testing.B) {
			segment := &Segment{Hot: test.hot, Ops: counterHistory(rand.New(rand.NewPCG(1, 2)), test.length, test.overlap, 2)}
			for b.Loop() {
				if _, err := Check(segment); err != nil {
					b.Skip(err)
				}
			}
			b.ReportMetric(float64(b.N*test.length)/b.Elapsed().Seconds(), "ops/s")
		})
	}
}
