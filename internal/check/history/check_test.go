package history

import (
	"errors"
	"slices"
	"testing"
	"time"
)

// at is an operation from call to end, in milliseconds, on a connection of its own.
func at(call, end int, c Command, a Answer) Op {
	return Op{Command: c, Answer: a, Call: time.Duration(call) * time.Millisecond, Return: time.Duration(end) * time.Millisecond}
}

func (o Op) id(id uint64) Op  { o.ID = id; return o }
func (o Op) on(seq uint32) Op { o.Conn, o.Seq = 1, seq; return o }
func (o Op) resolving() Op    { o.Resolve = true; return o }
func (o Op) earlier() Op      { o.Earlier = true; return o }

var (
	read = Command{Kind: Get}
	del  = Command{Kind: Del}
	incr = Command{Kind: Add, Value: 1}

	refused    = Answer{Outcome: Refused}
	unknown    = Answer{Outcome: Unknown}
	notApplied = Answer{Outcome: NotApplied}
	absent     = Answer{}
)

func set(value int64) Command { return Command{Kind: Set, Value: value} }
func cas(version uint64, value int64) Command {
	return Command{Kind: Set, Value: value, If: version, HasIf: true}
}
func acquire(holder int64) Command {
	return Command{Kind: Acquire, Value: holder, TTL: 100 * time.Millisecond}
}
func saw(version uint64, value int64) Answer { return Answer{Version: version, Seen: value} }
func made(version uint64, value int64) Answer {
	return Answer{Version: version, Seen: value, Applied: true}
}

const lawful Promise = ""

type story struct {
	name string
	want Promise
	ops  []Op
}

// Both checkers must agree on these.
var anyRegister = []story{
	{"overlapping read sees either", lawful, []Op{at(0, 9, set(7), made(1, 0)), at(1, 2, read, absent), at(3, 4, read, saw(1, 7)), at(10, 11, read, saw(1, 7))}},
	{"stale read", Linearizable, []Op{at(0, 1, set(7), made(1, 0)), at(2, 3, set(8), made(2, 0)), at(4, 5, read, saw(1, 7))}},
	{"read goes back to absent", Linearizable, []Op{at(0, 9, set(7), made(1, 0)), at(1, 2, read, saw(1, 7)), at(3, 4, read, absent), at(10, 11, read, saw(1, 7))}},
	{"lost write", Linearizable, []Op{at(0, 1, set(7), made(1, 0)), at(2, 3, read, absent)}},
	{"value from nowhere", Linearizable, []Op{at(0, 1, set(7), made(1, 0)), at(2, 3, read, saw(1, 8))}},
	{"read from the future", Linearizable, []Op{at(0, 1, read, saw(1, 7)), at(2, 3, set(7), made(1, 0)), at(4, 5, read, saw(1, 7))}},
	{"both swaps win", Linearizable, []Op{at(0, 5, cas(0, 7), made(1, 0)), at(0, 5, cas(0, 8), made(2, 0)), at(6, 7, read, saw(2, 8))}},
	{"swap fails for no reason", Linearizable, []Op{at(0, 1, set(7), made(1, 0)), at(2, 3, cas(1, 8), saw(1, 0)), at(6, 7, read, saw(1, 7))}},
	{"repeated version", UniqueVersions, []Op{at(0, 5, set(7), made(1, 0)), at(0, 5, set(8), made(1, 0)), at(6, 7, read, saw(1, 8))}},
	{"doubled add", Linearizable, []Op{at(0, 1, incr, unknown).id(1), at(2, 3, incr, made(2, 2)).id(1), at(4, 5, read, saw(2, 2))}},
	{"retried add", lawful, []Op{at(0, 1, incr, unknown).id(1), at(2, 3, read, saw(1, 1)), at(4, 5, incr, made(1, 1)).id(1), at(6, 7, read, saw(1, 1))}},
	{"answers differ", AtMostOnce, []Op{at(0, 1, incr, made(1, 1)).id(1), at(0, 3, incr, made(2, 2)).id(1), at(4, 5, read, saw(2, 2))}},
	{"ran after NOTAPPLIED", AtMostOnce, []Op{at(0, 1, incr, notApplied).id(1).resolving(), at(0, 3, incr, made(1, 1)).id(1), at(4, 5, read, saw(1, 1))}},
	{"false NOTAPPLIED", TrueRefusal, []Op{at(0, 1, incr, unknown).id(1), at(2, 3, incr, notApplied).id(1).resolving(), at(4, 5, read, saw(1, 1))}},
	{"late repeat runs again", AtMostOnce, []Op{at(0, 0, incr, notApplied).id(1).earlier(), at(2, 3, incr, made(1, 1)).id(1), at(4, 5, read, saw(1, 1))}},
	{"receipt dropped early", KeptReceipt, []Op{at(0, 1, incr, Answer{Outcome: Expired}).id(1), at(4, 5, read, absent)}},
	{"false refusal", TrueRefusal, []Op{at(0, 1, set(7), refused), at(2, 3, read, saw(1, 7))}},
	{"false refusal before a retry", TrueRefusal, []Op{at(0, 1, set(7), refused).id(1), at(2, 3, read, saw(1, 7)), at(4, 5, set(7), made(1, 0)).id(1), at(6, 7, read, saw(1, 7))}},
	{"false refusal, resolved", TrueRefusal, []Op{at(0, 1, set(7), refused).id(1), at(2, 3, set(7), made(1, 0)).id(1).resolving(), at(6, 7, read, saw(1, 7))}},
	{"unknown write lands late", lawful, []Op{at(0, 1, set(7), unknown), at(2, 3, set(8), made(1, 0)), at(4, 5, read, saw(2, 7))}},
	{"unknown write never lands", lawful, []Op{at(0, 1, incr, unknown), at(4, 5, read, absent)}},
	{"unknown write lands twice", Linearizable, []Op{at(0, 1, incr, unknown), at(2, 3, read, saw(1, 1)), at(4, 5, read, saw(2, 2))}},
	{"unknown write lands behind its connection", Linearizable, []Op{at(0, 1, set(7), unknown).on(1), at(0, 3, set(8), made(1, 0)).on(2), at(4, 5, read, saw(1, 8)), at(6, 7, read, saw(2, 7))}},
	{"read sees its later write", ConnectionOrder, []Op{at(0, 5, read, saw(1, 7)).on(1), at(1, 6, set(7), made(1, 0)).on(2), at(7, 8, read, saw(1, 7))}},
	{"writes swap places", ConnectionOrder, []Op{at(0, 5, set(7), made(2, 0)).on(1), at(1, 6, set(8), made(1, 0)).on(2), at(7, 8, read, saw(2, 7))}},
	{"read misses its earlier write", ConnectionOrder, []Op{at(0, 5, set(7), made(1, 0)).on(1), at(1, 6, read, absent).on(2), at(7, 8, read, saw(1, 7))}},
	{"oversold", QuotaHolds, []Op{at(0, 1, Command{Kind: Add, Value: -1, Limit: 5}, made(1, -1)), at(2, 3, read, saw(1, -1))}},
}

var coolRegister = []story{
	{"deleted and made again", lawful, []Op{at(0, 1, set(7), made(1, 0)), at(2, 3, del, made(2, 0)), at(4, 5, del, absent), at(6, 7, cas(0, 8), made(9, 0)), at(8, 9, read, saw(9, 8))}},
	{"resurrected", StaysDeleted, []Op{at(0, 1, set(7), made(1, 0)), at(2, 3, del, made(2, 0)), at(4, 5, read, saw(1, 7))}},
	{"resurrected under a new version", Linearizable, []Op{at(0, 1, set(7), made(1, 0)), at(2, 3, del, made(2, 0)), at(4, 5, read, saw(3, 7))}},
	{"versions start again", UniqueVersions, []Op{at(0, 1, set(7), made(1, 0)), at(2, 3, del, made(2, 0)), at(4, 5, set(8), made(1, 0)), at(6, 7, read, saw(1, 8))}},
	{"lease runs out", lawful, []Op{at(0, 1, acquire(7), made(1, 7)), at(50, 51, acquire(8), saw(1, 7)), at(99, 101, acquire(8), made(3, 8)), at(102, 103, read, saw(3, 8))}},
	{"release without a reply", lawful, []Op{at(0, 1, acquire(7), made(1, 7)), at(2, 3, Command{Kind: Release, If: 1}, unknown), at(4, 5, acquire(8), made(3, 8)), at(6, 7, read, saw(3, 8))}},
	{"leases overlap", LeasesExclude, []Op{at(0, 1, acquire(7), made(1, 7)), at(98, 99, acquire(8), made(3, 8)), at(102, 103, read, saw(3, 8))}},
	{"renewal is forgotten", LeasesExclude, []Op{at(0, 1, acquire(7), made(1, 7)), at(50, 51, Command{Kind: Renew, If: 1, TTL: time.Second}, made(2, 0)), at(200, 201, acquire(8), made(4, 8)), at(202, 203, read, saw(4, 8))}},
	{"token falls", LeasesExclude, []Op{at(0, 1, acquire(7), made(5, 7)), at(200, 201, acquire(8), made(3, 8)), at(202, 203, read, saw(3, 8))}},
	{"stale token renews", Linearizable, []Op{at(0, 1, acquire(7), made(1, 7)), at(200, 201, acquire(8), made(3, 8)), at(202, 203, Command{Kind: Renew, If: 1}, made(4, 0)), at(204, 205, read, saw(4, 8))}},
	{"lease ends early", Linearizable, []Op{at(0, 1, acquire(7), made(1, 7)), at(50, 51, read, absent)}},
	{"expired lease comes back", Linearizable, []Op{at(0, 1, acquire(7), made(1, 7)), at(150, 151, read, absent), at(152, 153, read, saw(1, 7))}},
	{"read sees its later unknown write", Linearizable, []Op{at(0, 5, read, saw(1, 7)).on(1), at(1, 6, set(7), unknown).on(2), at(7, 8, read, saw(1, 7))}},
	{"read after its connection's delete", Linearizable, []Op{at(0, 1, set(7), made(1, 0)), at(2, 6, read, absent).on(1), at(3, 7, del, made(2, 0)).on(2), at(8, 9, read, absent)}},
}

func verdict(t *testing.T, s *Segment) (Carry, Promise) {
	t.Helper()
	carry, err := Check(s)
	var b *Breach
	if errors.As(err, &b) {
		return carry, b.Promise
	}
	if err != nil {
		t.Fatal(err)
	}
	return carry, lawful
}

func TestStories(t *testing.T) {
	for hot, stories := range map[bool][]story{true: anyRegister, false: slices.Concat(anyRegister, coolRegister)} {
		for _, story := range stories {
			// Without versions to go by, the search cannot say which promise broke.
			if story.name == "read misses its earlier write" && !hot {
				story.want = Linearizable
			}
			if _, got := verdict(t, &Segment{Hot: hot, Ops: story.ops}); got != story.want {
				t.Errorf("%s (hot: %t): got %q, want %q", story.name, hot, got, story.want)
			}
		}
	}
}

func TestTheCarryJoinsSegments(t *testing.T) {
	written := []Op{at(0, 1, set(7), made(5, 0)), at(2, 3, set(8), unknown), at(4, 5, read, saw(5, 7))}
	deleted := []Op{at(0, 1, set(7), made(5, 0)), at(2, 3, del, made(6, 0)), at(4, 5, read, absent)}
	leased := []Op{at(0, 1, acquire(7), made(5, 7)), at(4, 5, read, saw(5, 7))}
	for _, test := range []struct {
		first []Op
		story
	}{
		{written, story{"unchanged", lawful, []Op{at(6, 7, read, saw(5, 7))}}},
		{written, story{"open write lands", lawful, []Op{at(6, 7, read, saw(6, 8))}}},
		{written, story{"lost", Linearizable, []Op{at(6, 7, read, absent)}}},
		{written, story{"rolled back", Linearizable, []Op{at(6, 7, read, saw(4, 7))}}},
		{deleted, story{"resurrected", StaysDeleted, []Op{at(6, 7, read, saw(5, 7))}}},
		{deleted, story{"version reused", UniqueVersions, []Op{at(6, 7, set(9), made(6, 0)), at(8, 9, read, saw(6, 9))}}},
		{leased, story{"overlap", LeasesExclude, []Op{at(6, 7, acquire(8), made(7, 8)), at(8, 9, read, saw(7, 8))}}},
	} {
		carry, got := verdict(t, &Segment{Ops: test.first})
		if got == lawful {
			_, got = verdict(t, &Segment{Before: carry, Ops: test.ops})
		}
		if got != test.want {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
}

func TestASegmentNeedsItsClosingRead(t *testing.T) {
	for _, ops := range [][]Op{nil, {at(0, 1, set(7), made(1, 0))}, {at(0, 1, read, refused)}} {
		if _, err := Check(&Segment{Ops: ops}); err == nil {
			t.Errorf("%v passed", ops)
		}
	}
}
