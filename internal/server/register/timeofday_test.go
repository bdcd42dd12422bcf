package register

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
)

// disagree has the owner hear one other clock, which is right. Its own is an hour fast or slow.
func (o *owner) disagree(skew time.Duration) (mend func()) {
	off := skew.Microseconds()
	o.env.Wall, o.env.MayLead, o.env.MayLag = o.env.Wall+off, max(off, 0), max(-off, 0)
	return func() { o.env.Wall, o.env.MayLead, o.env.MayLag = o.env.Wall-off, 0, 0 }
}

var anHourOff = []time.Duration{time.Hour, -time.Hour}

func TestNoReplyGoesByATimeOfDayOnWhichClocksDisagree(t *testing.T) {
	for _, skew := range anHourOff {
		o := newOwner(t)
		once := `ONCE ` + o.id("a") + ` EVAL return(redis.call('TIME')[1]+0) 1 k`
		fails := `return({err=redis.call('TIME')[1]})`
		mend := o.disagree(skew)
		o.expect(once+` -> -TRYAGAIN`, `EVAL `+fails+` 1 k -> -TRYAGAIN`)
		o.check("a transaction", o.multi([]string{"SET", "k", "a"}, []string{"EVAL", fails, "1", "k"}), "-TRYAGAIN")
		o.expect(`GET k -> nil`, `LEASE.ACQUIRE k me 9000 -> [1 1 "me"]`, `PEXPIRETIME k -> -TRYAGAIN`)
		mend()
		o.expect(fmt.Sprint(once, ` -> `, startWall/1_000_000))
	}
}

func TestADeadlineLosesTheErrorOfAWrongClock(t *testing.T) {
	inBothFormats(t, func(t *testing.T, newOwner func(testing.TB) *owner) {
		for _, skew := range anHourOff {
			o, end := newOwner(t), startWall/1000+10_000
			mend := o.disagree(skew)
			o.expect(`SET k a EX 10 -> OK`, `PTTL k -> 10000`, `EXPIRETIME k -> -TRYAGAIN`, fmt.Sprint(`PEXPIREAT k `, end+5000, ` GT -> -TRYAGAIN`))
			o.pass(time.Second)
			mend()
			o.tidy()
			o.restart()
			o.env.Wall += 8e6 // an outage
			o.expect(`GET k -> "a"`, fmt.Sprint(`EXPIRETIME k -> `, end/1000))
			if o.pass(2 * time.Second); o.sealsOld {
				o.expect(`GET k -> -TRYAGAIN`)
				o.pass(8 * time.Second)
			}
			o.expect(`GET k -> nil`)
		}
	})
}

func TestADeadlineThatAPowerCutLeavesWideNeitherServesNorEndsAKey(t *testing.T) {
	inBothFormats(t, func(t *testing.T, newOwner func(testing.TB) *owner) {
		for _, skew := range anHourOff {
			o := newOwner(t)
			mend := o.disagree(skew)
			o.expect(`SET k a EX 10 -> OK`)
			mend()
			o.restart()
			o.env.Wall += 8e6
			if o.pass(time.Second); o.do("GET", "k") == "nil" || !Present(o.stored(), o.env) {
				t.Error("the key has ended early")
			}
			o.pass(2 * time.Second)
			if got := o.do("GET", "k"); got == `"a"` {
				t.Error("the key has outlasted its deadline")
			}
			o.pass(8 * time.Second)
			o.expect(`GET k -> nil`)
		}
	})
}

func TestABackupHasTheEndThatTheCountdownGives(t *testing.T) {
	o, end := newOwner(t), int64(startWall/1000+60_000)
	o.expect(`SET k a PX 60000 -> OK`)
	for _, step := range []struct{ by, shift int64 }{{3600e3, 3600e3 + 250}, {-3600e3, 250}, {-3600e3, 0}} {
		o.env.Wall += step.by * 1000
		o.tidy()
		o.expect(fmt.Sprint(`PEXPIRETIME k -> `, end))
		if got, want := o.do("REG.DUMP", "k"), fmt.Sprint(" ", end+step.shift, " 0]"); !strings.HasSuffix(got, want) {
			t.Errorf("after a step of %d ms the dump is %s, and should end in%s", step.by, got, want)
		}
	}
}

func TestABackupHasTheDeadlineThatTheClientGave(t *testing.T) {
	o, end := newOwner(t), int64(startWall/1000+60_000)
	o.expect(fmt.Sprint(`SET k 1 PXAT `, end, ` -> OK`))
	o.env.Wall += 2e6
	o.tidy()
	o.expect(`INCR k -> 2`, fmt.Sprint(`REG.DUMP k -> [2 "2" 59750 `, end, ` 0]`))
}

func TestABackupKeepsAKeyWhoseDeadlineCameFromSlowClocks(t *testing.T) {
	o := newOwner(t)
	o.expect(fmt.Sprint(`SET k a PXAT `, startWall/1000+60_000, ` -> OK`))
	o.env.Wall += time.Hour.Microseconds()
	o.expect(`GET k -> "a"`, fmt.Sprint(`REG.DUMP k -> [1 "a" 59750 `, o.env.Wall/1000+60_000, ` 0]`))
}

// So no backup can move the first key's deadline with a step of the clocks, and leave the second's alone.
func TestFormat5StoresALengthAndADeadlineAlike(t *testing.T) {
	length, deadline := newOldOwner(t), newOldOwner(t)
	length.expect(`SET k a PX 60000 -> OK`)
	deadline.env.Wall -= maxMarginMicros
	deadline.expect(fmt.Sprint(`SET k a PXAT `, startWall/1000+60_000, ` -> OK`))
	if a, b := length.stored().Head, deadline.stored().Head; string(a) != string(b) {
		t.Errorf("the heads are %x and %x", a, b)
	}
}

func TestABackupHasNoShiftThatAPowerCutHasUndone(t *testing.T) {
	for _, end := range []int64{startWall/1000 + 60_000, math.MaxInt64} {
		o, hour := newOldOwner(t), time.Hour.Microseconds()
		expectDump := func(least, most int64) {
			fields := strings.Fields(o.do("REG.DUMP", "k"))
			if got, _ := strconv.ParseInt(fields[3], 10, 64); got < least || got > most {
				t.Errorf("a key that ends at %d is dumped as %v", end, fields)
			}
		}
		o.expect(fmt.Sprint(`SET k a PXAT `, end, ` -> OK`))
		o.env.Wall += hour
		o.tidy()
		expectDump(end, math.MaxInt64)
		o.restart()
		o.env.Wall -= hour
		expectDump(end, end)
	}
}

func TestABackupOfATermHasNoShiftThatAPowerCutHasUndone(t *testing.T) {
	o, hour := newOwner(t), time.Hour.Microseconds()
	o.expect(`SET k a EX 60 -> OK`)
	o.env.Wall += hour
	o.tidy()
	o.env.Wall -= hour
	o.restart()
	o.expect(fmt.Sprint(`REG.DUMP k -> [1 "a" 60000 `, startWall/1000+60_000, ` 0]`))
}

// The clocks are an hour slow after an outage of 40 s. Or they are right, and then become an hour fast.
func TestAWriteUnderSlowClocksLetsNoTermBeServedPastItsDeadline(t *testing.T) {
	o, hour := newOwner(t), time.Hour.Microseconds()
	o.expect(`SET k 1 EX 60 -> OK`)
	o.env.Wall += 40e6 - hour
	o.restart()
	o.expect(`INCR k -> 2`)
	o.env.Wall += hour
	o.expect(`PTTL k -> 20000`)
	o.pass(21 * time.Second)
	o.expect(`GET k -> -TRYAGAIN`)
	o.pass(40 * time.Second)
	o.expect(`GET k -> nil`)
}

// The clocks were set two hours ahead where half an hour was right, and that is mended only after a power cut.
func TestAStepThatIsPartlyTakenBackAfterAPowerCutEndsNoKey(t *testing.T) {
	o := newOwner(t)
	o.expect(`SET k a EX 60 -> OK`)
	o.env.Wall += 2 * time.Hour.Microseconds()
	o.tidy()
	o.restart()
	o.expect(`GET k -> "a"`)
	o.env.Wall -= 90 * time.Minute.Microseconds()
	o.expect(`GET k -> -TRYAGAIN`, fmt.Sprint(`REG.DUMP k -> [1 "a" 1 `, o.env.Wall/1000+60_250, ` 0]`))
	o.pass(61 * time.Second)
	o.expect(`GET k -> nil`)
}

func TestAShiftThatCannotBeStoredYetIsLookedAtAgain(t *testing.T) {
	o := newOwner(t)
	o.expect(`SET k a EX 3600 -> OK`)
	o.env.Wall, o.env.NoRoom = o.env.Wall+2*time.Hour.Microseconds(), op.DiskFull
	if wait := Due(o.stored(), o.env); wait <= 0 || wait > time.Second {
		t.Errorf("the key is due in %v", wait)
	}
}

// The clocks were half an hour slow, and the outage was short. Or they were right, and it took half an hour.
func TestAStepThatARebootMostlyUndoesEndsNoKey(t *testing.T) {
	inBothFormats(t, func(t *testing.T, newOwner func(testing.TB) *owner) {
		o := newOwner(t)
		o.expect(`SET k a EX 60 -> OK`)
		o.env.Wall += 2 * time.Hour.Microseconds()
		o.tidy()
		o.env.Wall -= 90 * time.Minute.Microseconds()
		o.restart()
		o.tidy()
		o.expect(`GET k -> -TRYAGAIN`, fmt.Sprint(`REG.DUMP k -> [1 "a" 1 `, o.env.Wall/1000+60_250, ` 0]`))
		o.pass(59 * time.Second)
		o.expect(`GET k -> -TRYAGAIN`)
		o.pass(2 * time.Second)
		o.expect(`GET k -> nil`)
	})
}

func TestAStepAndAPowerCutEndNoKeyOfFormat5(t *testing.T) {
	for _, stepFirst := range []bool{true, false} {
		o := newOldOwner(t)
		if o.expect(`SET k 1 EX 60 -> OK`); stepFirst {
			o.env.Wall += time.Hour.Microseconds()
		}
		if o.restart(); !stepFirst {
			o.expect(`GET k -> "1"`)
			o.env.Wall += time.Hour.Microseconds()
		}
		o.tidy()
		o.pass(59 * time.Second)
		o.expect(`GET k -> -TRYAGAIN`)
		o.pass(2 * time.Second)
		o.expect(`GET k -> nil`)
	}
}
