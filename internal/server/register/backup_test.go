package register

import "testing"

func TestARestoredLeaseHasANewToken(t *testing.T) {
	g := newTagged(t)
	g.expect(`LEASE.ACQUIRE #lease north 9000 -> [1 1 "north"]`, "REG.SET #gone here BOUND #lease 1 -> [1 1]", "LEASE.RELEASE #lease 1 -> [1 2]",
		"REG.RESTORE #lease 1 north LEASE 1 9000 -> [1 3]", "REG.RESTORE #elsewhere 7 north LEASE 7 9000 -> [1 8]",
		"REG.RESTORE #imported 7 north LEASE 7 9000 ELSE 500 -> [1 500]", "EXISTS #gone #gone #lease -> 1")
	g.endRound((*owner).failOver)
	g.expect("REG.SET #ride late IFLEASE #lease 1 -> [0 0]", "REG.SET #ride late BOUND #elsewhere 7 -> [0 0]",
		"LEASE.RENEW #lease 1 9000 -> [0 3]", "LEASE.RELEASE #lease 1 -> [0 3]", `LEASE.ACQUIRE #lease south 9000 -> [0 3 "north"]`,
		"REG.RESTORE #bound 4 here BOUND #imported 6 -> [0 0]", "REG.RESTORE #bound 4 here BOUND #imported 7 -> [1 4]", "EXISTS #bound #imported -> 2",
		"SET #free here -> OK", "REG.RESTORE #free 1 \x01a TYPE set SERIES 1 PAGE 0 MORE BOUND #imported 7 -> [1 1]",
		"LEASE.RELEASE #imported 500 -> [1 501]", `MGET #bound #free -> [nil "here"]`)
}

func TestAStampFromALostHistoryGuardsNothing(t *testing.T) {
	for _, meanwhile := range []string{"REG.RESTORE k 1 exported -> [1 1]", "REG.RESTORE k 1 expired PXAT 1 -> [1 1]", "EXISTS k -> 0"} {
		o := newOwner(t)
		o.expect("SET k exported -> OK", "SET k later -> OK")
		exec := o.watch()
		o.startOver()
		o.expect(meanwhile)
		o.check("during the import", exec(), "nil")
		o.env.BaseVersion = 1 << 40
		o.check("after the import", exec(), "nil")
	}
}

func TestAResolveThatAnImportLeavesInDoubtStillClosesItsID(t *testing.T) {
	o := newOwner(t)
	earlier, held := o.id("earlier"), o.id("held")
	o.expect("REG.RESOLVE k " + earlier + " -> -NOTAPPLIED")
	o.pass(tick)
	o.env.LatestPrefixHorizon = o.env.Wall
	for range 2 {
		o.expect("REG.RESOLVE k "+held+" -> -IDEXPIRED", "REG.RESOLVE k "+earlier+" -> -NOTAPPLIED")
	}
	o.expect("ONCE "+held+" INCR k -> -NOTAPPLIED", "GET k -> nil")
	o.env.PrefixHorizon = o.env.LatestPrefixHorizon
	o.expect("ONCE " + held + " INCR k -> -IDEXPIRED")
}

func TestVersionsPassTheFloorOfASecondImport(t *testing.T) {
	o := newOwner(t)
	o.env.BaseVersion = 5e12
	o.expect("REG.SET k a -> [1 5000000000001]")
	o.env.BaseVersion += 4096
	o.expect("REG.SET k a -> [1 5000000004097]")
}

func TestAScriptCannotRaiseOtherKeysVersions(t *testing.T) {
	const restore = "EVAL return(redis.call('REG.RESTORE',KEYS[1],unpack(ARGV))) 2 #copy #high "
	newTagged(t).expect(restore+"1000 v -> [1 1000]", restore+"5000000000 v -> -NOPERM", restore+"1 v ELSE 5000000000 -> -NOPERM",
		"REG.RESTORE #high 5000000000 v -> [1 5000000000]", restore+"5000000001 v -> -NOPERM", restore+"5000000000 v -> [1 5000000000]")
}

func TestARestoreNeedsASeriesForPagesAndHeedsTheFloor(t *testing.T) {
	o := newOwner(t)
	o.env.BaseVersion = 5
	o.expect("REG.RESTORE k 1 \x01a TYPE set PAGE 0 MORE -> -ERR PAGE must follow SERIES",
		"REG.RESTORE k 1 a NX BELOW 5 -> nil", "REG.RESTORE k 1 a NX BELOW 6 -> [1 6]", "REG.RESTORE k 1 b NX BELOW 6 -> [0 6]")
}
