package register

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/ceiling"
)

func TestRepeatGetsTheFirstReply(t *testing.T) {
	for _, id := range []string{"pay:1799152840000000", "01a2e5a1-8d40-7000-8000-000000000001", "01MBJT33A00000000000000001"} {
		o := newOwner(t)
		o.env.Wall += time.Hour.Microseconds() * 24 * 365
		write := o.encode("ONCE", id, "INCRBY", "k", "5")
		o.open()
		if !o.register.Fresh(write) {
			t.Fatalf("%s has not run", id)
		}
		o.expect(`ONCE `+id+` INCRBY k 5 -> 5`, `INCR k -> 6`)
		o.failOver()
		o.expect(
			`once `+id+` incrby k 5 -> 5`,
			`ONCE `+id+` INCRBY k 6 -> -IDREUSED`,
			`REG.RESOLVE k `+id+` -> 5`,
			`GET k -> "6"`,
		)
		if o.register.Fresh(write) {
			t.Fatalf("%s has run", id)
		}
	}
}

func TestRefusalsHaveReceipts(t *testing.T) {
	o := newOwner(t)
	o.expect(`SET k x -> OK`, `ONCE a:1 INCR k -> -ERR value is not`, `ONCE b:1 REG.SET k 5 IFVER 2 -> [0 1]`)
	o.expect(`SET k 1 -> OK`, `ONCE a:1 INCR k -> -ERR value is not`, `ONCE b:1 REG.SET k 5 IFVER 2 -> [0 1]`)
}

func TestResolveClosesAnID(t *testing.T) {
	newOwner(t).expect(
		`REG.RESOLVE k a:5 -> -NOTAPPLIED`,
		`ONCE a:5 INCR k -> -NOTAPPLIED`,
		`ONCE a:4 INCR k -> -IDEXPIRED`,
		`ONCE a:6 INCR k -> 1`,
		`ONCE a:5 INCR k -> -IDEXPIRED`,
		`REG.RESOLVE k a:5 -> -IDEXPIRED`,
	)
}

func TestIDsAhead(t *testing.T) {
	o := newOwner(t)
	limit := startWall + window.Microseconds()/4
	// Released clients compare the whole text.
	const ahead = "-ERR the operation id is dated more than a quarter of the retry window ahead; check the clocks (IDAHEAD)"
	o.expect(fmt.Sprintf(`ONCE a:%d INCR k -> %s`, limit+1, ahead), fmt.Sprintf(`ONCE a:%d INCR k -> 1`, limit))
	o.env.Wall -= time.Hour.Microseconds()
	o.expect(fmt.Sprintf(`ONCE a:%d INCR k -> 1`, limit))
}

func TestWindowCountsServedTime(t *testing.T) {
	o := newOwner(t)
	repeat := `ONCE ` + o.id("a") + ` GETDEL k -> `
	o.expect(`SET k x -> OK`, repeat+`"x"`)
	o.passUnserved(time.Hour)
	o.pass(window)
	o.tidy()
	o.expect(`SET k y -> OK`, `DEL k -> 1`, repeat+`"x"`)
	o.pass(window / 8)
	if Due(o.stored(), o.env) <= 0 {
		t.Fatal("tidying should wait for a write to drop the receipt")
	}
	o.pass(window / 4)
	o.tidy()
	if o.stored().Head != nil {
		t.Fatal("the record should be gone")
	}
	o.expect(repeat+`-IDEXPIRED`, `SET k z -> OK`, repeat+`-IDEXPIRED`)
}

func TestAnIDFromAFastClockShortensNoOtherWindow(t *testing.T) {
	for name, others := range map[string]int{"in the tail": 0, "in a pack": 10} {
		for _, tidied := range []bool{false, true} {
			o, ahead := newOwner(t), window/4
			fast := fmt.Sprintf("ONCE fast:%d SET k 1 -> ", o.env.Wall+ahead.Microseconds())
			o.expect(fast + "OK")
			o.hammer(others, 1, counting(others))
			o.pass(ahead - time.Second)
			lost := o.id("lost")
			o.pass(window - time.Second)
			if tidied {
				o.fill(ceiling.Full) // which does not wait for a write
				o.tidy()
				o.fill(ceiling.Roomy)
			}
			o.expect(`SET k y -> OK`)
			o.check(name, o.do("REG.RESOLVE", "k", lost), "-NOTAPPLIED")
			o.pass(2 * window)
			o.tidy()
			o.expect(fast + "-IDEXPIRED")
		}
	}
}

func TestAnOutageBesideAFastClockShortensNoOtherWindow(t *testing.T) {
	for _, others := range []int{0, 10} {
		o, ahead := newOwner(t), window/4
		fast := fmt.Sprintf("ONCE fast:%d SET k 1 -> ", o.env.Wall+ahead.Microseconds())
		o.expect(fast + "OK")
		o.hammer(others, 1, counting(others))
		o.pass(ahead - time.Second)
		lost := o.id("lost")
		o.passUnserved(window)
		o.pass(window - time.Second)
		o.expect(`SET k y -> OK`, fast+"OK", `REG.RESOLVE k `+lost+` -> -NOTAPPLIED`)
		o.pass(3 * time.Second)
		o.expect(`SET k z -> OK`, fast+"-IDEXPIRED")
	}
}

func TestTheLeadOfAFastIDTakesFourBytes(t *testing.T) {
	size := func(ahead time.Duration) int {
		o := newOwner(t)
		o.expect(fmt.Sprintf("ONCE fast:%d SET k 1 -> OK", o.env.Wall+ahead.Microseconds()))
		return len(o.stored().Head) + o.stored().Parts.Bytes()
	}
	if right, fast := size(0), size(window/4); fast != right+4 {
		t.Errorf("the key takes %d bytes after a right id, and %d after a fast one", right, fast)
	}
}

func TestSlotHorizonRefusesIDsWithNoReceipt(t *testing.T) {
	o := newOwner(t)
	o.expect(`ONCE a:5 INCR k -> 1`)
	o.env.BaseHorizon = 7
	o.expect(`ONCE a:5 INCR k -> 1`, `ONCE b:7 INCR k -> -IDEXPIRED`, `ONCE b@7 INCR k -> -IDEXPIRED`, `ONCE b@8 INCR k -> 2`)
}

func TestFullMemoryTakesNoNewReceipts(t *testing.T) {
	o := newOwner(t)
	o.expect(`ONCE a:1 INCR k -> 1`)
	o.fill(ceiling.Full)
	o.expect(
		`ONCE b:1 INCR k -> -OOM`,
		`ONCE a:1 INCR k -> 1`, `ONCE a:2 INCR k -> 2`, `INCR k -> 3`,
		`ONCE c:1 DEL k -> 1`, `ONCE d:1 DEL k -> 0`,
	)
	o.fill(ceiling.Scarce)
	o.expect(`ONCE e:1 DEL k -> -OOM`)
	o.fill(ceiling.Roomy)
	o.expect(`ONCE b:1 INCR k -> 1`)
}

// hammer runs rounds of increments, 1 ms apart, whose lanes the function names.
func (o *owner) hammer(rounds, perRound int, lane func() int) {
	for range rounds {
		o.pass(time.Millisecond - time.Duration(perRound)*time.Microsecond)
		o.open()
		for range perRound {
			o.pass(time.Microsecond)
			if reply := o.apply("ONCE", o.id(lane()), "INCR", "k"); reply[0] == '-' {
				o.tb.Fatal(reply)
			}
		}
		o.seal()
	}
}

func counting(modulo int) func() int {
	n := -1
	return func() int {
		n++
		return n % modulo
	}
}

func TestHotRegisterHoldsAboutOneReceiptALane(t *testing.T) {
	const lanes = 2000
	o := newOwner(t)
	o.hammer(3000, 20, counting(lanes))
	if held := o.receipts(); held < lanes || held > lanes+100 {
		t.Fatalf("%d receipts are held", held)
	}
	o.pass(2 * window)
	o.tidy()
	if o.receipts() != 0 || o.stored().Parts.Len() != 0 {
		t.Fatalf("%d receipts are left", o.receipts())
	}
}

func TestLargeRepliesOfOneLaneDoNotPileUp(t *testing.T) {
	o, value := newOwner(t), strings.Repeat("x", largeSize)
	for range 20 {
		o.pass(time.Millisecond)
		o.do("ONCE", o.id("a"), "GETSET", "k", value)
	}
	o.check("repeat", o.do("REG.RESOLVE", "k", o.id("a")), `"`+value+`"`)
	if o.receipts() != 1 {
		t.Fatalf("%d receipts are held", o.receipts())
	}
}

func TestNewOwnerIndexesOnlyWhatItNeeds(t *testing.T) {
	o := newOwner(t)
	first := o.id("first")
	o.expect(`ONCE ` + first + ` INCR k -> 1`)
	o.hammer(2000, 10, counting(1<<30))
	o.failOver()
	o.hammer(1, 10, counting(10))
	index := cacheOf(o.stored().Parts).index
	if covered := index.end - index.first; covered > 100 {
		t.Fatalf("fresh ids made it index %d packs", covered)
	}
	o.expect(`ONCE `+first+` INCR k -> 1`, `GET k -> "20011"`)
}

func TestIndexingIsSpreadOverRounds(t *testing.T) {
	o := newOwner(t)
	repeat := `ONCE ` + o.id("first") + ` INCR k -> `
	o.expect(repeat + `1`)
	o.hammer(indexedPerRound*3/2/500, 500, counting(1<<30))
	o.failOver()
	o.expect(repeat+`-TRYAGAIN`, repeat+`1`)
}

func TestWritesDropOldPacks(t *testing.T) {
	o := newOwner(t)
	o.env.Window = time.Second
	o.hammer(3000, 10, counting(1<<30))
	if held := o.receipts(); held < 10_000 || held > 13_000 || Due(o.stored(), o.env) <= 0 {
		t.Fatalf("%d receipts are held, and tidying is due in %v", held, Due(o.stored(), o.env))
	}
}
