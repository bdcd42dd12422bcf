package register

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const shiftEnd = startWall/1000 + 6000

func book(end int64) string { return fmt.Sprint("INCREX k BYINT 600 UBOUND 600 PXAT ", end, " ENX") }

func TestACountDoesNotStartAgainWithinItsPeriod(t *testing.T) {
	for name, expire := range map[string]func(*owner){
		"a step before the end": func(o *owner) {
			o.expect(book(shiftEnd) + ` -> [600 600]`)
			o.env.Wall -= 20e6
			o.pass(8 * time.Second)
		},
		"a step after it": func(o *owner) {
			o.expect(book(shiftEnd) + ` -> [600 600]`)
			o.pass(8 * time.Second)
			o.tidy()
			o.env.Wall -= 20e6
		},
		"an extension": func(o *owner) {
			o.expect(book(shiftEnd-3000)+` -> [600 600]`, fmt.Sprint(`PEXPIREAT k `, shiftEnd, ` -> 1`))
			o.env.Wall -= 20e6
			o.pass(8 * time.Second)
		},
		"a long step with little room": func(o *owner) {
			o.expect(book(shiftEnd) + ` -> [600 600]`)
			o.env.Wall, o.env.Tight = o.env.Wall-3612e6, true
			o.pass(time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t)
			expire(o)
			o.tidy()
			o.failOver()
			script := fmt.Sprint(`EVAL redis.pcall('INCREX',KEYS[1],'PXAT',ARGV[1]) 1 k `, shiftEnd)
			o.expect(`GET k -> nil`, book(shiftEnd)+` -> -TRYAGAIN`, script+` -> -TRYAGAIN`, `GET k -> nil`)
			if !o.env.BaseEnded.Has(shiftEnd) && Due(o.stored(), o.env) <= 0 {
				t.Error("the record is due, though it must stay")
			}
			o.pass(20*time.Second + o.env.Window)
			if o.tidy(); o.stored().Head != nil {
				t.Error("the record has stayed")
			}
		})
	}
}

func TestAnEndedCountHoldsUpNoOtherWrite(t *testing.T) {
	for _, write := range []string{book(shiftEnd+1) + ` -> [600 600]`, `INCR k -> 1`, fmt.Sprint(`SET k 0 PXAT `, shiftEnd, ` -> OK`)} {
		o := newOwner(t)
		o.expect(book(shiftEnd) + ` -> [600 600]`)
		o.env.Wall -= 20e6
		o.pass(8 * time.Second)
		o.expect(write)
	}
}

func TestNoOtherCountStartsAgain(t *testing.T) {
	hours := func(n string) string { return fmt.Sprint("INCREX k BYFLOAT ", n, " PXAT ", shiftEnd, " ENX") }
	extend := func(end int64) string { return fmt.Sprint("PEXPIREAT k ", end) }
	for name, writes := range map[string][]string{
		"a fraction":         {hours("9.5")},
		"a whole float":      {hours("9")},
		"a long float":       {hours("1e4000")},
		"a former end":       {book(shiftEnd - 2000), extend(shiftEnd - 1000), extend(shiftEnd)},
		"an earlier period":  {book(shiftEnd - 5500), book(shiftEnd - 4500), book(shiftEnd)},
		"an end that slides": {book(shiftEnd - 2000), fmt.Sprint("INCREX k PXAT ", shiftEnd)},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOwner(t)
			for _, write := range writes {
				o.do(strings.Fields(write)...)
				o.pass(time.Second)
			}
			o.env.Wall -= 20e6
			o.pass(8 * time.Second)
			o.tidy()
			o.failOver()
			o.expect(writes[0]+` -> -TRYAGAIN`, `GET k -> nil`)
		})
	}
}

func TestAMomentOfFastClocksShutsNoCount(t *testing.T) {
	const year = 365 * 86400e3
	for _, before := range []time.Duration{time.Second, 8 * time.Second} {
		o := newOwner(t)
		o.expect(book(shiftEnd) + ` -> [600 600]`)
		o.pass(before)
		o.env.Wall += year * 1000
		o.do(strings.Fields(fmt.Sprint("INCREX k PXAT ", int64(shiftEnd+year+6000)))...)
		o.env.Wall -= year * 1000
		o.pass(15 * time.Second)
		o.expect(book(shiftEnd+60000) + ` -> [600 600]`)
	}
}

func TestAnEndedCountTakesNoRoomAndYetDoesNotStartAgain(t *testing.T) {
	o := newOwner(t)
	o.expect(book(shiftEnd) + ` -> [600 600]`)
	o.pass(6001 * time.Millisecond)
	if o.tidy(); o.stored().Head != nil {
		t.Error("the record has stayed")
	}
	o.pass(time.Hour)
	o.tidy()
	o.env.Wall -= 7200e6
	o.expect(book(shiftEnd)+` -> -TRYAGAIN`, `GET k -> nil`, book(shiftEnd-1)+` -> [600 600]`)
}

func TestNoOtherWriteMakesAKeyForgetItsEnds(t *testing.T) {
	for _, write := range []string{book(shiftEnd - 3600e3), book(shiftEnd - 17000), `SET k text PX 1`, `EVAL redis.call('INCR',KEYS[1])redis.call('DEL',KEYS[1]) 1 k`} {
		o := newOwner(t)
		o.expect(book(shiftEnd) + ` -> [600 600]`)
		o.env.Wall -= 20e6
		o.pass(8 * time.Second)
		o.do(strings.Fields(write)...)
		o.pass(10 * time.Millisecond)
		o.failOver()
		o.expect(book(shiftEnd) + ` -> -TRYAGAIN`)
		o.pass(3 * time.Second)
		o.tidy()
		o.expect(book(shiftEnd)+` -> -TRYAGAIN`, `GET k -> nil`)
	}
}

func TestTimeThatFastClocksSkippedStaysOpenToAnOldCount(t *testing.T) {
	for _, stayFast := range []time.Duration{0, 7 * time.Second} {
		o := newOwner(t)
		slide := func(seconds int) {
			for range seconds {
				o.do("INCREX", "k", "PXAT", fmt.Sprint(o.env.Wall/1000+2000))
				o.pass(time.Second)
			}
		}
		slide(60)
		o.env.Wall += 30e6
		slide(3)
		o.pass(stayFast)
		o.tidy()
		o.env.Wall -= 30e6
		o.pass(3 * time.Second)
		o.expect(book(o.env.Wall/1000+2000) + ` -> [600 600]`)
		o.pass(3 * time.Second)
		o.env.Wall = startWall
		o.expect(book(shiftEnd) + ` -> -TRYAGAIN`)
	}
}

func TestACountThatIsDeletedPastItsEndDoesNotStartAgain(t *testing.T) {
	for _, end := range []string{`DEL k -> 1`, `GETDEL k -> "600"`, fmt.Sprint(`PEXPIREAT k `, shiftEnd, ` -> 1`)} {
		o := newOwner(t)
		o.expect(book(shiftEnd) + ` -> [600 600]`)
		o.expect(`DEL k -> 1`, book(shiftEnd)+` -> [600 600]`) // Before its end, that resets it.
		o.env.Wall += 3600e6
		o.expect(end)
		o.env.Wall -= 3600e6
		o.failOver()
		o.expect(book(shiftEnd)+` -> -TRYAGAIN`, book(shiftEnd+1)+` -> [600 600]`)
	}
}
