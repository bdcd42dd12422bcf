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
		2385982269: "ZADD z NX CH 1 a | zadd z nx cH 1 a",
		893896662:  "ZADD z NX CH 1 A",
		1452754907: "SADD z NX",
		611097904:  "SADD z nx",
		829639775:  "LMOVE {k}a {k}b LEFT RIGHT | lmove {k}a {k}b left right",
		2954306576: "LMOVE {k}a {k}B LEFT RIGHT",
		567651396:  "LMOVE {k}a {k}b RIGHT LEFT",
		2643758386: "COPY {k}a {k}b DB 0 REPLACE | copy {k}a {k}b db 0 replace",
		3195992896: "ZUNIONSTORE {k}a 1 {k}b WEIGHTS 2 AGGREGATE MAX | zunionstore {k}a 1 {k}b weights 2 aggregate max",
		497573481:  "MSET {k}a x {k}b y",
		764002180:  "MSET {k}a X {k}b y",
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
