package register

import (
	"fmt"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/lines"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/channel"
)

// afterOutage returns an owner whose key had a minute left, before an outage of 40 s from which a member has not returned.
func afterOutage(o *owner) (_ *owner, earlier string) {
	earlier = `ONCE ` + o.id("a") + ` SET k 1 EX 60 -> OK`
	o.expect(earlier)
	o.restart()
	o.env.Wall, o.memberAway = o.env.Wall+40e6, true
	return o, earlier
}

func TestAnOverdueKeyIsNeitherServedNorEnded(t *testing.T) {
	inBothFormats(t, func(t *testing.T, newOwner func(testing.TB) *owner) {
		for _, first := range []string{`GET k -> "1"`, `APPEND k 0 -> 2`} {
			o, earlier := afterOutage(newOwner(t))
			o.expect(first, `PTTL k -> 20000`)
			o.failOver()
			if first[0] == 'G' { // The harness dates the follower's copy exactly.
				o.restart()
			}
			if wait := Expires(o.stored(), o.env); wait != 20500*time.Millisecond {
				t.Errorf("a watch is held for %v", wait)
			}
			o.pass(21 * time.Second)
			add := `ONCE ` + o.id("b") + ` INCR k`
			for _, command := range []string{add, `GET k`, `EXISTS k`, `TTL k`, `REG.STAMP k`, `DEL k`, `PERSIST k`, `EXPIRE k 5`, `GETSET k 2`,
				`SET k 2 NX`, `SET k 2 XX`, `SET k 2 KEEPTTL`, `LEASE.ACQUIRE k me 5`, `EVAL return(1) 1 k`} {
				o.expect(command + ` -> -TRYAGAIN`)
			}
			o.check("a transaction", o.multi([]string{"GET", "k"}), "-TRYAGAIN")
			o.expect(earlier, `REG.FLOOR k -> 0`, `REG.RESOLVE k `+o.id("c")+` -> -NOTAPPLIED`)
			o.open()
			if wait := (op.Op{Code: op.Wait, Version: o.register.version}); o.register.Unchanged(wait.Append(nil)) || !Present(o.stored(), o.env) {
				t.Error("a watch is held, or a scan leaves the key out")
			}
			o.env.Wall -= 40e6 // There was no outage: the clocks were fast.
			o.expect(`EXISTS k -> 1`)
			o.env.Wall += 40e6
			o.pass(40 * time.Second)
			o.expect(`GET k -> nil`, add+` -> 1`)
		}
	})
}

func TestAnOverdueKeyCanBeOverwrittenAndBackedUp(t *testing.T) {
	o, _ := afterOutage(newOwner(t))
	o.pass(21 * time.Second)
	o.expect(fmt.Sprint(`REG.DUMP k -> [1 "1" 1 `, startWall/1000+60_000, ` 0]`), `SET k 2 EX 5 -> OK`, `GET k -> "2"`)
}

// The key has a minute left by its countdown. The clocks tell of an outage of 10 s, and then of one of 40 s, or the other way round.
func TestAKeyIsOverdueBetweenTheEndsThatTwoTimesOfDayGive(t *testing.T) {
	for first, step := range map[int64]int64{10e6: 30e6, 40e6: -30e6} {
		o := newOwner(t)
		o.expect(`SET k 1 EX 60 -> OK`)
		o.restart()
		o.env.Wall += first
		o.expect(`INCR k -> 2`)
		o.env.Wall += step
		o.expect(`PTTL k -> 20000`)
		o.pass(21 * time.Second)
		o.expect(`GET k -> -TRYAGAIN`, fmt.Sprint(`REG.DUMP k -> [2 "2" 1 `, startWall/1000+60_000+max(step, 0)/1000, ` 0]`))
		o.pass(29 * time.Second)
		o.expect(`GET k -> -TRYAGAIN`)
		o.pass(time.Second)
		o.expect(`GET k -> nil`)
	}
}

// The key has 20 s left if there was an outage, and 60 s if the clocks are fast.
func TestAnExpiryIsComparedWithADisputedOneOnlyIfBothEndsAgree(t *testing.T) {
	inBothFormats(t, func(t *testing.T, newOwner func(testing.TB) *owner) {
		o, _ := afterOutage(newOwner(t))
		o.expect(`EXPIRE k 40 GT -> -TRYAGAIN`, `EXPIRE k 40 LT -> -TRYAGAIN`, `EVAL return(redis.call('EXPIRE',KEYS[1],40,'GT')) 1 k -> -TRYAGAIN`,
			`EXPIRE k 10 GT -> 0`, `EXPIRE k 70 LT -> 0`, `PTTL k -> 20000`, `EXPIRE k 70 GT -> 1`)
	})
}

func TestAnOverdueKeyCanBeReplacedAmongOthers(t *testing.T) {
	for _, line := range []string{"MSET #a 2 #b 2 -> OK", "MSET #b 2 #a 2 -> OK", "SET #a 1; INCR #a; SET #b 2 -> [OK 2 OK]", "SET #a 1; INCR #a -> [OK 2]"} {
		g := onOneClock(t)
		g.expect("SET #a 1 EX 60 -> OK")
		g.cutPower()
		g.pass(21 * time.Second)
		for _, needsToKnow := range []string{"MGET #a #b", "MGET #b #a", "MSETNX #a 1 #b 1", "DEL #a #b", "RENAME #a #b", "SUNION #a #b", "SUNION #a",
			"GET #a; SET #a 1", "SET #b 1; GET #a; SET #a 1", "REG.SET #a 1 IFLEASE #b 1"} {
			g.expect(needsToKnow+" -> -TRYAGAIN", "GET #b -> nil")
		}
		g.expect(line, `GET #a -> "2"`)
	}
}

func TestAFlushDeletesAnOverdueKey(t *testing.T) {
	o, _ := afterOutage(newOwner(t))
	o.pass(21 * time.Second)
	o.open()
	o.check("the delete", o.render(o.register.Apply((&op.Op{Code: op.Delete, Shape: op.TypeName}).Append(nil), nil)), "none")
	o.seal()
	o.expect("GET k -> nil")
}

func TestAnOverdueLineKeepsNobodyFromAFreeLease(t *testing.T) {
	g, line := newTagged(t), lines.Of("{t}lease")
	g.expect(`LEASE.ACQUIRE #lease north 2000 -> [1 1 "north"]`)
	g.reply(false, "LEASE.ACQUIRE", "#lease", "south", "2000", "TICKET", "")
	g.endRound(func(o *owner) {
		o.restart()
		o.env.Wall, o.memberAway = o.env.Wall+(lines.Lifetime+time.Hour).Microseconds(), true
	})
	g.expect("EXISTS " + line + " -> -TRYAGAIN")
	if reply := g.reply(false, "LEASE.ACQUIRE", "#lease", "east", "2000", "TICKET", "").String(); reply[0] != '[' {
		t.Errorf("a waiter gets %s", reply)
	}
}

func TestARestoreKeepsOrReplacesAnOverdueKey(t *testing.T) {
	o, _ := afterOutage(newOwner(t))
	o.pass(21 * time.Second)
	o.expect(`REG.RESTORE k 7 new NX -> [0 1]`, `REG.RESTORE k 7 new -> [1 7]`, `GET k -> "new"`, `PTTL k -> -1`)
}

func TestAChannelIsNeverOverdue(t *testing.T) {
	o := newOwner(t)
	o.env.Channels = &channel.Prefixes{"k"}
	listen := func() string {
		o.open()
		defer o.seal()
		return o.render(o.finish((&op.Op{Code: op.Listen}).Append(nil)))
	}
	first := listen()
	o.restart()
	o.env.Wall, o.memberAway = o.env.Wall+70e6, true
	o.check("a subscription", listen(), first)
	o.pass(channel.Life - time.Second)
	o.expect("PUBLISH k m -> 1")
	o.pass(2 * time.Second)
	o.expect("PUBLISH k m -> 0")
}
