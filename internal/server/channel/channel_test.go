package channel

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
)

// A reader at any number gets what followed it, or learns that it cannot. The log keeps what is recent, and no more than its limit.
func TestALogKeepsItsLatestMessages(t *testing.T) {
	const origin = 1000
	random := rand.New(rand.NewPCG(1, 2))
	members, _ := collection.Open(collection.Stored{}, random)
	l, now := Log{members.Queue()}, int64(0)
	l.Begin(origin, now)
	var sent []Message
	var dates []int64
	for i := range 3000 {
		o, large := op.Op{Value: fmt.Append(nil, i), Flags: op.Sharded * op.Flags(i%2)}, i >= 2900
		if large {
			o.Value = bytes.Repeat(o.Value, op.MaxValue/4)
		} else if now += random.Int64N(50); random.IntN(500) == 0 {
			now += 2 * Retention.Milliseconds()
			l.Trim(now)
		}
		l.Append(&o, now)
		sent, dates = append(sent, Message{uint64(origin + 1 + i), i%2 == 1, o.Value}), append(dates, now)
		had := max(i-random.IntN(600), 0)
		page, ok := ParsePage(l.AppendPage(nil, uint64(origin+had)), uint64(origin+had))
		age, same := now-dates[had], func(a, b Message) bool {
			return a.Number == b.Number && a.Sharded == b.Sharded && bytes.Equal(a.Data, b.Data)
		}
		switch reaches := page.Reaches(uint64(origin + had)); {
		case !ok || page.Last != sent[i].Number || l.Size() > MaxBytes:
			t.Fatalf("after message %d: last %d, %d bytes", i, page.Last, l.Size())
		case reaches != (len(page.Messages) > 0) || !slices.EqualFunc(page.Messages, sent[had:][:len(page.Messages)], same):
			t.Fatalf("after message %d, a reader at %d gets %d wrong ones", i, had, len(page.Messages))
		case !reaches && !large && age <= Retention.Milliseconds(), reaches && age > (Retention+trimSlack).Milliseconds():
			t.Fatalf("message %d is %d ms old, and kept: %t", had, age, reaches)
		}
	}
}

func TestPrefixesChange(t *testing.T) {
	got := Prefixes{"b", "c"}.After(Change{Add: Prefixes{"a", "b"}, Remove: Prefixes{"c", "d"}})
	if !slices.Equal(got, Prefixes{"a", "b"}) || !got.Cover([]byte("ax")) || got.Cover([]byte("xa")) || got.Validate() != nil {
		t.Errorf("got %q", got)
	}
	for _, bad := range []Prefixes{{""}, {"\xff"}, {string(make([]byte, MaxPrefixBytes+1))}, slices.Repeat(got, MaxPrefixes)} {
		if bad.Validate() == nil {
			t.Errorf("%.20q is taken", bad)
		}
	}
}

func FuzzParsePage(f *testing.F) {
	f.Add(op.AppendText(op.AppendInt(op.AppendInt(op.AppendArray(nil, 3), 1), 2), op.Bulk, "pm"))
	f.Fuzz(func(t *testing.T, reply []byte) {
		if page, ok := ParsePage(reply, 1); !ok && page.Messages != nil {
			t.Error("a refusal has messages")
		}
	})
}
