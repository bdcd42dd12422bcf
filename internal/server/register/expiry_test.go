package register

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/server/table"
)

func TestAnExpiryHasAMarginThatClientsDoNotSee(t *testing.T) {
	inBothFormats(t, func(t *testing.T, newOwner func(testing.TB) *owner) {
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
	})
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
		play := func(o *owner) (before, after []byte, same bool) {
			o.expect(c.first)
			before = slices.Clone(o.stored().Head)
			o.pass(time.Second)
			o.env.Wall -= c.stepBack.Microseconds()
			o.expect(c.second)
			return before, o.stored().Head, o.change.SameEnd
		}
		before, after, same := play(newOwner(t))
		if was, is := termOf(t, before), termOf(t, after); same != c.same || same != (was == is) {
			t.Errorf("%+v: the term %v has become %v, and it is the same: %t", c, was, is, same)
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

func termOf(t *testing.T, encoded []byte) term {
	var h head
	if !h.readStored(&h.body, encoded) {
		t.Fatalf("the head %x is malformed", encoded)
	}
	return h.expiry.term
}

// The lease seems to have 50 s left, but a member that is away knows of an outage.
func TestAShortRenewalKeepsNoTimeThatAnOutageHasUsedUp(t *testing.T) {
	for outage, left := range map[time.Duration]time.Duration{45 * time.Second: 10 * time.Second, 20 * time.Second: 30 * time.Second} {
		o := newOwner(t)
		o.expect(`LEASE.ACQUIRE k ann 50000 -> [1 1 "ann"]`)
		granted := termOf(t, o.stored().Head).from
		o.restart()
		o.memberAway = true
		o.expect(`LEASE.RENEW k 1 10000 -> [1 2]`, `LEASE.RENEW k 1 5000 -> [1 3]`, `PTTL k -> 50501`)
		o.dates.Hold(granted, table.When{Stored: o.mono - outage, Exact: true})
		o.pass(left)
		o.expect(`GET k -> "ann"`)
		o.pass(time.Second)
		o.expect(`GET k -> nil`)
	}
}

func TestAPlainCounterHasTheHeadOfFormat3(t *testing.T) {
	o := newOwner(t)
	o.expect(`INCR k -> 1`)
	if got, want := o.stored().Head, []byte{isFormat3 | hasInline, 1, 1, '1'}; !slices.Equal(got, want) {
		t.Errorf("got %x, want %x", got, want)
	}
}

func TestAHeadWithATypeOrAFlagOfALaterFormatIsRefused(t *testing.T) {
	for more, want := range map[uint64]string{0: `"1"`, 6 << 4: "-DAMAGED", 7 << 4: "-DAMAGED", 1 << 9: "-DAMAGED"} {
		o := newOwner(t)
		o.change.Head = append(binary.AppendUvarint([]byte{isFormat3 | hasMore}, more|hasInline), 1, 1, '1')
		o.propose()
		o.expect(`GET k -> ` + want)
	}
}

func TestAnExpiryBeyondAnyCountdownIsShownWhole(t *testing.T) {
	const far = 9e18
	for _, start := range []string{"SET k v PX %[1]d", "SET k v PXAT %[2]d", "REG.RESTORE k 7 v PXAT %[2]d"} {
		o := newOwner(t)
		o.env.Wall -= o.env.Wall % 1000
		end := o.env.Wall/1000 + far
		o.ask(strings.Fields(fmt.Sprintf(start, int64(far), end))...)
		for _, left := range []int64{far, far - 5000} {
			o.expect(fmt.Sprint("PTTL k -> ", left), fmt.Sprint("PEXPIRETIME k -> ", end), fmt.Sprint("PEXPIRE k ", left-1000, " GT -> 0"))
			o.pass(5 * time.Second)
			o.failOver()
		}
	}
}
