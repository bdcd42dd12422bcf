package register

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
	"github.com/regrid/regrid/internal/wire"
)

// page returns the command that restores some elements of the list k.
func page(series, before int, end string, elements ...string) []string {
	var dump []byte
	for _, e := range elements {
		dump = wire.AppendBytes(dump, []byte(e))
	}
	return []string{"REG.RESTORE", "k", "1", string(dump), "TYPE", "list", "SERIES", strconv.Itoa(series), "PAGE", strconv.Itoa(before), end}
}

func (o *owner) expectPage(want string, series, before int, end string, elements ...string) {
	o.tb.Helper()
	reply := o.do(page(series, before, end, elements...)...)
	o.check("a page", reply[:min(len(reply), len(want))], want)
}

func (o *owner) list() (elements []string) {
	for _, e := range o.ask("LRANGE", "k", "0", "-1").Elems {
		elements = append(elements, string(e.Bytes))
	}
	return elements
}

const outOfTurn = "-ERR the page is out of turn"

// Two senders' pages are mixed with writes, undone scripts and failovers.
func TestARestoreInPagesReplacesAllOrNothing(t *testing.T) {
	for seed := range uint64(20) {
		o, random := newOwner(t), rand.New(rand.NewPCG(seed, 0))
		o.register.leafBytes = 32
		var value, pages []string
		sender := 0
		for step := range 150 {
			elements := make([]string, 1+random.IntN([]int{2, 200}[random.IntN(2)]))
			for i := range elements {
				elements[i] = fmt.Sprintf("%04d-%04d", step, i)
			}
			series, end, before := 1+random.IntN(5)/4, []string{"MORE", "MORE", "LAST"}[random.IntN(3)], len(pages)*min(random.IntN(5), 1)
			stamp, was := o.do("REG.STAMP", "k"), value
			switch random.IntN(12) {
			case 0:
				o.do("DEL", "k")
				value = nil
			case 1:
				o.do(append([]string{"RPUSH", "k"}, elements...)...)
				value = slices.Concat(value, elements)
			case 2:
				o.failOver()
			case 3:
				o.do(append([]string{"EVAL", "redis.call(unpack(ARGV)) redis.call('RPUSH', KEYS[1], 1) error('no')", "1", "k"}, page(series, before, end, elements...)...)...)
			case 4:
				if o.do("REG.RESTORE", "k", "1", "", "TYPE", "list", "SERIES", strconv.Itoa(series), "CANCEL"); series == sender {
					pages = nil
				}
			case 5:
				o.multi(page(3, 0, "MORE", "a"), page(3, 1, "LAST", elements...), page(series, 0, "MORE", elements...))
				value, pages, sender = append([]string{"a"}, elements...), elements, series
			default:
				if before > 0 && series != sender {
					o.expectPage(outOfTurn, series, before, end, elements...)
					break
				}
				o.expectPage("[1", series, before, end, elements...)
				if pages, sender = slices.Concat(pages[:before], elements), series; end == "LAST" {
					value, pages = pages, nil
				}
			}
			if o.tidy(); !slices.Equal(o.list(), value) || slices.Equal(was, value) != (stamp == o.do("REG.STAMP", "k")) {
				t.Fatalf("seed %d, step %d: %s elements of %d, and the stamp %s after %s", seed, step, o.do("LLEN", "k"), len(value), o.do("REG.STAMP", "k"), stamp)
			}
		}
		o.do("SET", "k", "small")
		o.pass(pagesLast)
		if o.tidy(); o.stored().Parts.Len() > 0 {
			t.Fatalf("seed %d: %d parts are left", seed, o.stored().Parts.Len())
		}
	}
}

func TestPagesStandBesideAnyValue(t *testing.T) {
	for _, size := range []int{1, maxRewritten, 5000} {
		o, text := newOwner(t), strings.Repeat("v", size)
		o.expectPage("[1", 1, 0, "MORE", "a")
		o.expect("EXISTS k -> 0", "SET k "+text+" EX 100 -> OK")
		o.expectPage("[1", 1, 1, "MORE", "b")
		o.failOver()
		o.expect(`GET k -> "`+text+`"`, fmt.Sprint("STRLEN k -> ", size), "TTL k -> 100")
		o.expectPage("[1", 1, 2, "LAST", "c")
		o.expect(`LRANGE k 0 -1 -> ["a" "b" "c"]`, "TTL k -> -1")
	}
}

func TestAbandonedPagesAreDropped(t *testing.T) {
	o := newOwner(t)
	for before := range 2 {
		o.expectPage("[1", 1, before, "MORE", "a")
		o.pass(pagesLast - tick)
		o.tidy()
	}
	o.pass(tick)
	if o.tidy(); o.stored().Head != nil {
		t.Error("the key still has a record")
	}
	o.expectPage(outOfTurn, 1, 2, "LAST", "a")
}

func TestADeleteDropsPagesThatHaveStoppedComing(t *testing.T) {
	o := newOwner(t)
	o.expectPage("[1", 1, 0, "MORE", "a")
	o.pass(pagesStalled - tick)
	o.expect("DEL k -> 0")
	o.expectPage("[1", 1, 1, "MORE", "a")
	o.pass(pagesStalled)
	o.env.Fullness, o.env.NoRoom = ceiling.Reached, op.PrefixFull
	o.expect("DEL k -> 0")
	if o.tidy(); o.stored().Head != nil {
		t.Error("the key still has a record")
	}
}

func TestAPageThatFindsNoRoomChangesNothing(t *testing.T) {
	for _, level := range []ceiling.Level{ceiling.Full, ceiling.Reached} {
		o := newOwner(t)
		o.expect("RPUSH k old and long -> 3")
		o.expectPage("[1", 1, 0, "MORE", "a")
		o.env.Fullness, o.env.NoRoom = level, op.PrefixFull
		o.expectPage("-OOM", 1, 1, "MORE", "b")
		o.expect("REG.RESTORE k 1 x TYPE list SERIES 1 CANCEL -> [1 1]", `LRANGE k 0 -1 -> ["old" "and" "long"]`)
	}
}

func TestAStubOfRelease6IsNotCopiedAndIsMended(t *testing.T) {
	g := newTagged(t)
	g.expect("RPUSH #stub a -> 1", "RPUSH #sound a b -> 2")
	if fault := g.owner([]byte("{t}stub")).register.members.RestorePage(op.List, []byte("\x01a"), true, false); fault != 0 {
		t.Fatal(fault)
	}
	g.endRound((*owner).failOver)
	const refused = " -> -ERR the collection is being imported"
	g.expect("LLEN #stub"+refused, "RENAME #stub #sound"+refused, "COPY #stub #sound REPLACE"+refused, "LLEN #sound -> 2",
		"REG.RESTORE #stub 1 \x01x TYPE list SERIES 1 PAGE 0 MORE NX -> [1 1]", "LLEN #stub"+refused,
		"REG.RESTORE #stub 1 \x01y TYPE list SERIES 1 PAGE 1 LAST NX -> [1 2]", `LRANGE #stub 0 -1 -> ["x" "y"]`)
}
