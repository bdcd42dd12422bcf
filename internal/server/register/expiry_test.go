package register

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestAnExpiryHasAMarginThatClientsDoNotSee(t *testing.T) {
	for term, margin := range map[time.Duration]time.Duration{time.Second: 11 * time.Millisecond, time.Hour: 250 * time.Millisecond} {
		o := newOwner(t)
		o.expect(fmt.Sprint(`SET k a PX `, term.Milliseconds(), ` -> OK`), fmt.Sprint(`PTTL k -> `, term.Milliseconds()))
		o.pass(term / 2)
		o.expect(`APPEND k b -> 2`, fmt.Sprint(`PTTL k -> `, term.Milliseconds()/2))
		o.pass(term/2 + margin - time.Microsecond)
		o.expect(`GET k -> "ab"`, `PTTL k -> 1`)
		o.pass(time.Microsecond)
		o.expect(`GET k -> nil`)
	}
}

func TestAnExpiryAtATimeOfDayHasNoMargin(t *testing.T) {
	o := newOwner(t)
	o.expect(fmt.Sprint(`SET k a PXAT `, startWall/1000+60_000, ` -> OK`), `PTTL k -> 60000`)
	o.pass(time.Minute)
	o.expect(`GET k -> nil`)
}

func TestAnExpiryAtATimeOfDayGoesByTheSlowerOfTwoCloseClocks(t *testing.T) {
	o := newOwner(t)
	o.env.MayLead = 400_000
	o.expect(fmt.Sprint(`SET k a PXAT `, startWall/1000+1000, ` -> OK`))
	o.pass(1399 * time.Millisecond)
	o.expect(`GET k -> "a"`)
}

func TestAnExpiryAtATimeOfDayWaitsUntilTheClocksAgree(t *testing.T) {
	o, soon := newOwner(t), fmt.Sprint(startWall/1000+6000)
	o.expect(`SET k a -> OK`)
	o.env.MayLead = time.Hour.Microseconds()
	set := `ONCE ` + o.id("a") + ` SET k b PXAT ` + soon
	o.expect(set+` -> -TRYAGAIN`, `PEXPIREAT k `+soon+` -> -TRYAGAIN`)
	o.check("a transaction", o.multi([]string{"SET", "k", "c"}, []string{"PEXPIREAT", "k", soon}), "-TRYAGAIN")
	o.expect(`GET k -> "a"`, `PTTL k -> -1`, `PEXPIRE k 5000 -> 1`, `PEXPIREAT k 1 -> 1`, `GET k -> nil`)
	o.env.MayLead = 0
	o.expect(set+` -> OK`, `PTTL k -> 6000`)
}

func TestARepeatedDeadlineIsStoredAsGiven(t *testing.T) {
	o, end := newOwner(t), fmt.Sprint(startWall/1000+60_000)
	o.expect(`SET k a PXAT ` + end + ` -> OK`)
	o.env.Wall -= time.Second.Microseconds()
	o.expect(`SET k b PXAT `+end+` -> OK`, `PEXPIRETIME k -> `+end, `PTTL k -> 61000`)
}

func TestOnlyAnExpiryThatWasLeftAloneCountsAsTheSame(t *testing.T) {
	setAt := fmt.Sprint(`SET k 1 PXAT `, startWall/1000+60_000, ` -> OK`)
	for _, c := range []struct {
		first, second string
		stepBack      time.Duration
		same          bool
	}{
		{`SET k 1 EX 10 -> OK`, `INCR k -> 2`, 0, true},
		{`SET k 1 EX 10 -> OK`, `INCR k -> 2`, time.Hour, true},
		{`SET k 1 EX 10 -> OK`, `EXPIRE k 10 -> 1`, 0, false},
		{`SET k 1 EX 10 -> OK`, `SET k 1 EX 10 -> OK`, time.Second, false}, // a leap second
		{setAt, setAt, 0, false},
		{setAt, setAt, time.Second, false},
		{setAt, `PERSIST k -> 1`, 0, false},
		{`LEASE.ACQUIRE k ann 9000 -> [1 1 "ann"]`, `ONCE a:1 LEASE.ACQUIRE k bob 9000 -> [0 1 "ann"]`, 0, true},
		{`LEASE.ACQUIRE k ann 9000 -> [1 1 "ann"]`, `LEASE.RENEW k 1 9000 -> [1 2]`, 0, false},
		// The owner may overestimate what is left, and a member that knows better must still honour the renewal.
		{`LEASE.ACQUIRE k ann 9000 -> [1 1 "ann"]`, `LEASE.RENEW k 1 5000 -> [1 2]`, 0, false},
	} {
		o := newOwner(t)
		o.expect(c.first)
		before := slices.Clone(o.stored().Head)
		o.pass(time.Second)
		o.env.Wall -= c.stepBack.Microseconds()
		o.expect(c.second)
		elapsed, ok := Elapsed(before, o.stored().Head)
		if same := o.change.SameEnd; same != c.same || same && (!ok || elapsed != time.Second) {
			t.Errorf("%+v: %v have elapsed, and it is the same: %t", c, elapsed, same)
		}
	}
}

// The owner's clock and a client's are an hour fast, and the only other node that is heard has the right time.
func TestAFastMachineBesideARightOneShutsOutNoID(t *testing.T) {
	for _, lanes := range []int{1, 50} {
		o, hour := newOwner(t), time.Hour.Microseconds()
		o.env.Wall, o.env.MayLead = o.env.Wall+hour, hour
		for range 3 {
			for lane := range lanes {
				o.do("ONCE", o.acking(lane), "DEL", "k")
			}
			o.pass(time.Second)
			for lane := range lanes {
				o.elsewhere(o.acking(lane))
			}
			o.do("ONCE", o.acking("other"), "DEL", "k")
			o.pass(window)
			o.tidy()
		}
		o.env.Wall, o.env.MayLead = o.env.Wall-hour, 0
		o.expect(`ONCE `+o.acking("right")+` INCR k -> 1`, `ONCE `+o.id("plain")+` INCR k -> 2`)
	}
}

func TestASlowClockKeepsReceiptsOnlyWhileThereIsRoom(t *testing.T) {
	o := newOwner(t)
	o.env.MayLead = time.Hour.Microseconds()
	o.hammer(100, 10, counting(1000))
	o.pass(2 * window)
	o.tidy()
	o.expectReceipts(1000)
	o.env.ReceiptShare = 2 * leastShare
	o.pass(2 * window)
	o.tidy()
	if o.receipts() > 64 {
		t.Fatalf("%d receipts are held", o.receipts())
	}
}
