package command

import (
	"bytes"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/op"
)

// The numbers are in stored receipts.
func TestSpellingsHaveOneMeaningForGood(t *testing.T) {
	for want, spellings := range map[uint32]string{
		1685766495: "ZADD z NX CH 1 a | zadd z nx cH 1 a | ZADD z CH NX 1 a | ZADD z NX CH NX 10e-1 a",
		3907693604: "ZADD z NX CH 1 A",
		3085504773: "SADD z NX",
		575067601:  "SADD z nx",
		1504639242: "LMOVE {k}a {k}b LEFT RIGHT | lmove {k}a {k}b left right",
		4273018921: "LMOVE {k}a {k}B LEFT RIGHT",
		3085295314: "LMOVE {k}a {k}b RIGHT LEFT",
		1061917053: "COPY {k}a {k}b DB 0 REPLACE | copy {k}a {k}b db 0 replace | COPY {k}a {k}b REPLACE DB 0 | COPY {k}a {k}b REPLACE",
		1694872386: "ZUNIONSTORE {k}a 1 {k}b WEIGHTS 2 AGGREGATE MAX | zunionstore {k}a 1 {k}b weights 2 aggregate max | ZUNIONSTORE {k}a 1 {k}b AGGREGATE MAX WEIGHTS 2.0",
		2853167769: "ZADD z NX 1 a",
		3041361458: "ZADD z 1 1 | ZADD z 1.0 1",
		3510007345: "ZADD z 1 1.0",
		1932149505: "ZINCRBY z 0.5 a | ZINCRBY z .50 a",
		1108177363: "ZREMRANGEBYSCORE z (1 inf | ZREMRANGEBYSCORE z (1.0 +Inf",
		3386664220: "ZREMRANGEBYSCORE z 1 inf",
		4162589744: "HINCRBYFLOAT h f 0.1 | HINCRBYFLOAT h f 1e-1",
		4173968477: "INCRBYFLOAT k 5 | INCRBYFLOAT k 5.0",
		1237996206: "INCREX k BYFLOAT 1 UBOUND 20 | INCREX k UBOUND 2e1 BYFLOAT 1.0",
		676597384:  "INCREX k BYFLOAT 1 UBOUND 21",
		644177699:  "COPY {k}a {k}b",
		868329051:  "ZUNIONSTORE {k}a 1 {k}b | ZUNIONSTORE {k}a 1 {k}b WEIGHTS 1 AGGREGATE SUM",
		3630219533: "MSET {k}a x {k}b y",
		3205812356: "MSET {k}a X {k}b y",
		2458799483: "EVAL return 1 k a | EVALSHA 63143B6F8007B98C53CA2149822777B3566F9241 1 k a",
		30137433:   "EVAL return 1 k A",
	} {
		for text := range strings.SplitSeq(spellings, " | ") {
			args := bytes.Fields([]byte("ONCE a@1 " + text))
			p, err := Lookup(args[0]).Parse(args, nil, new(Scripts))
			var o op.Op
			if err != nil || !o.Decode(p.Op) {
				t.Fatalf("%s: %v", text, err)
			}
			if got := uint32(Meaning(&o, op.Command(p.Op))); got != want {
				t.Errorf("%s: got %d, want %d", text, got, want)
			}
		}
	}
}

// A repeat of WATCH reads the stamps that the transaction itself has changed.
func TestAGuardsStampIsNoPartOfTheMeaning(t *testing.T) {
	meaning := func(stamp uint64, watched ...string) uint64 {
		args := bytes.Fields([]byte("INCR {k}a"))
		step, err := Lookup(args[0]).Parse(args, nil, new(Scripts))
		whole := Transaction{Steps: []Parsed{step}}
		for _, key := range watched {
			whole.Guards = append(whole.Guards, Guard{Key: []byte(key), Stamp: stamp})
		}
		p, joinErr := whole.Join()
		var o op.Op
		if err != nil || joinErr != nil || !o.Decode(p.Op) {
			t.Fatal(err, joinErr)
		}
		return Meaning(&o, op.Command(p.Op))
	}
	seen := map[uint64]bool{}
	for _, watched := range [][]string{nil, {"{k}a"}, {"{k}b"}, {"{k}a", "{k}b"}} {
		first := meaning(1, watched...)
		if seen[first] || first != meaning(1<<40, watched...) {
			t.Errorf("watching %q means the same as another, or depends on the stamps", watched)
		}
		seen[first] = true
	}
}
