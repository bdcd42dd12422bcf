package register

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/collection"
)

// growBy adds so many members with names of a width, a hundred to a command.
func (o *owner) growBy(kind string, members, width int) {
	adder := strings.Fields(adders[kind])
	for first := 0; first < members; first += 100 {
		words := slices.Clone(adder[:2])
		for i := first; i < min(first+100, members); i++ {
			for _, word := range adder[2:] {
				words = append(words, strings.Replace(word, "%s", fmt.Sprintf("%0*d", width, i), 1))
			}
		}
		if reply := o.do(words...); reply[0] == '-' {
			o.tb.Fatal(reply)
		}
	}
}

func (o *owner) dumpInPages(between func()) (dump []byte) {
	for cursor := "0"; dump == nil || cursor != "0"; between() {
		page := o.ask("REG.DUMP", "k", "FROM", cursor).Elems
		cursor, dump = string(page[0].Bytes), append(dump, page[1].Elems[1].Bytes...)
	}
	return dump
}

func TestAFullCollectionRefusesGrowth(t *testing.T) {
	const width = 4000
	forEachType(t, func(t *testing.T, o *owner, kind string, add func(int) []string) {
		beside := map[string]int{"hash": 9, "set": 8, "zset": 16, "list": 8}[kind]
		o.growBy(kind, collection.MaxSize/(width+beside), width)
		fitted := o.grow(999, add)
		if fitted != collection.MaxSize%(width+beside)/(12+beside) {
			t.Fatalf("%d small members fit", fitted)
		}
		before := o.do("REG.STAMP", "k")
		o.failOver()
		o.check("one more", o.do(add(fitted)...), "-ERR collection exceeds")
		o.check("in a script", o.do(append([]string{"EVAL", "redis.pcall(unpack(ARGV))", "1", "k"}, add(fitted)...)...), "-ERR collection exceeds")
		o.expect("REG.STAMP k -> "+before, "REG.DUMP k -> -ERR a collection of over 1 MiB", "DEL k -> 1")
	})
}

func TestALargeCollectionIsDumpedAndRestoredInPages(t *testing.T) {
	forEachType(t, func(t *testing.T, o *owner, kind string, _ func(int) []string) {
		o.growBy(kind, 20_000, 60)
		dump, other := o.dumpInPages(o.failOver), newOwner(t)
		if items, _ := collection.Items(op.TypeNamed([]byte(kind)), dump); len(items)%20_000 != 0 {
			t.Fatalf("the pages have %d items", len(items))
		}
		restore := func(before int, page []byte, end string) string {
			return other.do("REG.RESTORE", "k", "1", string(page), "TYPE", kind, "SERIES", "1", "PAGE", strconv.Itoa(before), end, "NX")[:2]
		}
		for _, stopAt := range []int{len(dump) / 2, 0} {
			left := len(dump)
			for before, page := range collection.Pages(op.TypeNamed([]byte(kind)), dump) {
				if left -= len(page); left < stopAt {
					break
				}
				other.check("a page out of turn", restore(before+1, page, "MORE"), "-E")
				if other.check("a page", restore(before, page, map[bool]string{true: "MORE", false: "LAST"}[left > 0]), "[1"); left > 0 {
					other.failOver()
					other.expect("EXISTS k -> 0", "REG.DUMP k FROM 0 -> nil")
				}
			}
		}
		other.check("a whole collection", restore(0, dump[:1], "LAST"), "[0")
		if !slices.Equal(other.dumpInPages(func() {}), dump) {
			t.Error("the restored collection differs")
		}
	})
}

func TestPagesOfAQueueListLastingElementsOnce(t *testing.T) {
	o := newOwner(t)
	o.growBy("list", 20_000, 60)
	items, _ := collection.Items(op.List, o.dumpInPages(func() { o.do("LPOP", "k", "3") }))
	for i, item := range items {
		if n, _ := strconv.Atoi(string(item)); n != i || len(items) != 20_000 {
			t.Fatalf("element %d of %d is %s", i, len(items), item)
		}
	}
}

func TestACommandThatTouchesTooMuchChangesNothing(t *testing.T) {
	o := newOwner(t)
	o.growBy("zset", 240_000, 90)
	before := o.do("REG.STAMP", "k")
	o.expect("ZREMRANGEBYRANK k 0 100000 -> -ERR the command would rewrite", "ZRANGE k 0 -1 -> -ERR the reply would be too long",
		"ZPOPMIN k 19999 -> -ERR the reply would be too long", "ZRANDMEMBER k 10001 -> -ERR at most 10000 members",
		"REG.STAMP k -> "+before, "ZREMRANGEBYRANK k 0 9999 -> 10000", fmt.Sprintf("ZRANK k %090d -> 90000", 100_000))
	o.failOver()
	o.expect(fmt.Sprintf("ZRANK k %090d -> 90000", 100_000), "ZREMRANGEBYRANK k 0 -1 -> 230000")
}

func TestAChangeToALargeCollectionCostsWhatItTouches(t *testing.T) {
	forEachType(t, func(t *testing.T, o *owner, kind string, add func(int) []string) {
		o.growBy(kind, 100_000, 36)
		for i := range 200 {
			o.open()
			o.register.TakeWork(0)
			o.apply(append([]string{"ONCE", o.id(i)}, add(i)...)...)
			work := o.register.TakeWork(0)
			if o.seal(); o.sent > 1600 || work > 20*time.Microsecond {
				t.Fatalf("one member takes %d bytes to send, and %v", o.sent, work)
			}
		}
	})
}

// BenchmarkLargeCollections times the longest steps that a million members cause.
func BenchmarkLargeCollections(b *testing.B) {
	for kind := range adders {
		b.Run(kind, func(b *testing.B) {
			for b.Loop() {
				o := newOwner(b)
				o.growBy(kind, 1_000_000, 36)
				o.failOver()
				o.alone = true
				for i, words := range [][]string{{"TYPE", "k"}, strings.Fields(fmt.Sprintf(adders[kind], "new")), {"DEL", "k"}} {
					began := time.Now()
					o.do(words...)
					b.ReportMetric(time.Since(began).Seconds()*1000, []string{"first-ms", "add-ms", "delete-ms"}[i])
				}
			}
		})
	}
}

// BenchmarkPromo times an owner's work for one rider, in rounds of a hundred.
func BenchmarkPromo(b *testing.B) {
	const admit = `local n = redis.call('SCARD', KEYS[1]) if n >= tonumber(ARGV[1]) then return -n end return redis.call('SADD', KEYS[1], ARGV[2]) * (n + 1)`
	o := newOwner(b)
	o.alone = true
	o.timeRounds(b, 100, func(i int) []string { return []string{"EVAL", admit, "1", "k", "1000000", fmt.Sprintf("%036d", i)} })
}
