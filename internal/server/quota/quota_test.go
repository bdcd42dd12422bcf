package quota

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/server/table/tally"
)

func TestLinesAsPeopleWriteThem(t *testing.T) {
	for line, want := range map[string]Prefix{
		"promo: 512MiB":                {"promo:", 512 << 20},
		"  promo:*\t1.5 gb  # for now": {"promo:", 1_500_000_000},
		"{d17}:\u00a0NONE":             {"{d17}:", 0},
		"a#b 1M":                       {"a#b", 1_000_000},
		`"# a*b\t," 64KiB`:             {"# a*b\t,", 64 << 10},
		"größe: none":                  {"größe:", 0},
	} {
		if got, err := Parse([]string{"# teams", "", line}); err != nil || !slices.Equal(got, []Prefix{want}) {
			t.Errorf("%q gives %v, %v", line, got, err)
		}
	}
	for line, want := range map[string]string{
		"promo:": "its limit", "promo:=1GiB": "its limit", "promo:,1GiB": "its limit", "promo:, 1GiB": "plain text", "~promo:* 1GiB": "plain text",
		"a*b 1GiB": "plain text", "'promo:' 1GiB": "plain text", "“promo:” 1GiB": "plain text", `"promo: 1GiB`: "plain text", `"promo:*" 1GiB`: "star",
		"* 1GiB": "1 to 128 bytes", `"\xff" none`: "UTF-8", strings.Repeat("x", 129) + " none": "1 to 128 bytes", "first: none": "twice",
		"p 1,5GiB": "not a limit", "p 1.000MB": "not a limit", "p 512": "not a limit", "p -1GiB": "not a limit", "p 1 000 MB": "not a limit",
		"prefix limit": "not a limit", "p 1GiB 2GiB": "not a limit", "p 0MB": "from 64KiB", "p 512B": "from 64KiB", "p 9EiB": "from 64KiB",
	} {
		if _, err := Parse([]string{"first:* 1MB", line}); err == nil || !strings.HasPrefix(err.Error(), "line 2: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v, want %q", line, err, want)
		}
	}
	var many []string
	for i := range MaxPrefixes + 1 {
		many = append(many, fmt.Sprint(i, " none"))
	}
	if _, err := Parse(many); err == nil || !strings.HasPrefix(err.Error(), "line 257: ") {
		t.Errorf("too many give %v", err)
	}
}

func ledgerOf(list ...Prefix) *Ledger { return NewLedger((*Accounts)(nil).Next(list, false)) }

func TestAKeyCountsTowardEachOfItsPrefixes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for round := range 1000 {
		word := func(most int) string {
			return strings.Repeat("x", round%10) + strings.ReplaceAll(fmt.Sprintf("%b", 2+random.IntN(1<<most))[1:], "0", "\x00")
		}
		var list []Prefix
		for range 1 + random.IntN(12) {
			if p := (Prefix{Text: word(4)}); p.mayFollow(list) == nil {
				list = append(list, p)
			}
		}
		l, key := ledgerOf(list...), word(6)
		l.Add(l.Find([]byte(key)), tally.Added, tally.Use{Bytes: 1}, 1)
		l.Add(l.Find([]byte(lines.Of(key))), tally.Added, tally.Use{Bytes: 2}, 1)
		l.Publish()
		for p, use := range l.All {
			if has := strings.HasPrefix(key, p.Text); has && use.Bytes != 3 || !has && use.Bytes != 0 {
				t.Fatalf("among %v, %s and its line add %d to %s", list, key, use.Bytes, p.Text)
			}
		}
	}
}

func TestLevels(t *testing.T) {
	for _, c := range []struct {
		use   tally.Use
		level ceiling.Level
		tight bool
	}{
		{tally.Use{Bytes: 99}, ceiling.Roomy, false},
		{tally.Use{Bytes: 60, ReceiptBytes: 40}, ceiling.Roomy, true},
		{tally.Use{Bytes: 100}, ceiling.Full, true},
		{tally.Use{Bytes: 900, ReceiptBytes: 24}, ceiling.Full, true},
		{tally.Use{Bytes: 124, ReceiptBytes: 124}, ceiling.Full, true},
		{tally.Use{Bytes: 125, ReceiptBytes: 25}, ceiling.Scarce, true},
	} {
		l := ledgerOf(Prefix{"a", 100}, Prefix{"ab", 0}, Prefix{"abc", 1000}, Prefix{"b", 100})
		l.Add(l.Find([]byte("ax")), tally.Added, c.use, 1)
		for _, shard := range []*Ledger{l, NewLedger(l.Accounts)} {
			if level, _, tight := shard.Level([]byte("abcd"), nil); level != c.level || tight != c.tight {
				t.Errorf("%+v gives %d, %t", c, level, tight)
			}
			if level, _, tight := shard.Level([]byte("b"), nil); level != ceiling.Roomy || tight {
				t.Errorf("%+v reaches another prefix", c)
			}
			l.Publish()
		}
	}
}

func TestALimitHoldsWhileTheListChanges(t *testing.T) {
	l := ledgerOf(Prefix{"b", 100})
	l.Add(0, tally.Added, tally.Use{Bytes: 100}, 1)
	l.Publish()
	if full := l.Next([]Prefix{{"b", 90}, {"a", 100}}, false).Full(); !slices.Equal(full, []Prefix{{"b", 90}}) {
		t.Errorf("full are %v", full)
	}
}

func TestAFullNodeStopsGrowthOnlyInItsOwnSlots(t *testing.T) {
	l := ledgerOf(Prefix{"a", 100})
	l.SetFullElsewhere(map[uint64][]Prefix{7: {{"a", 100}, {"unknown", 100}}, 8: {{"a", 50}}})
	for member, want := range map[uint64]ceiling.Level{7: ceiling.Full, 8: ceiling.Roomy} {
		if level, _, _ := l.Level([]byte("a"), func(node uint64) bool { return node == member }); level != want {
			t.Errorf("with the member %d the level is %d", member, level)
		}
	}
}

func TestLimitsWithinAnotherPromiseNothingMore(t *testing.T) {
	if sum := Promised([]Prefix{{"a", 100}, {"ab", 50}, {"b", 0}, {"bc", 7}}); sum != 107 {
		t.Errorf("the sum is %d", sum)
	}
}

func BenchmarkFind(b *testing.B) {
	var list []Prefix
	var keys [][]byte
	for i := range 100 {
		list = append(list, Prefix{Text: fmt.Sprintf("team%d:", i)})
	}
	for range 1 << 16 {
		keys = append(keys, fmt.Appendf(nil, "team%d:rider:%d", rand.IntN(100), rand.Int()))
	}
	l := ledgerOf(list...)
	for i := 0; b.Loop(); i++ {
		l.Find(keys[i%len(keys)])
	}
}
