package register

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
)

func TestVersionsAndConditions(t *testing.T) {
	newOwner(t).expect(
		`REG.GET k -> [0 nil]`,
		`REG.DEL k -> [0 0]`,
		`REG.SET k a IFVER 3 -> [0 0]`,
		`REG.SET k a IFVER 0 -> [1 1]`,
		`REG.SET k b IFVER 0 -> [0 1]`,
		`reg.set k b ifver 1 -> [1 2]`,
		`REG.PATCH k 2 xy IFVER 1 -> [0 2]`,
		`REG.PATCH k 2 xy IFVER 2 -> [1 3]`,
		`REG.GET k -> [3 "b\x00xy"]`,
		`REG.PATCH k 1048576 z -> -ERR string exceeds`,
		`REG.DEL k IFVER 2 -> [0 3]`,
		`REG.DEL k -> [1 4]`,
		`REG.WAIT k 0 10 -> [0 nil]`,
		`REG.SET k c IFVER 4 -> [0 0]`,
		`REG.SET k c -> [1 5]`,
	)
}

func TestBoundedAdd(t *testing.T) {
	newOwner(t).expect(
		`REG.ADD k -1 MIN 0 -> [0 0 0]`,
		`REG.ADD k 2 MAX 2 -> [1 1 2]`,
		`REG.ADD k 1 MIN 0 MAX 2 -> [0 1 2]`,
		`REG.ADD k 9223372036854775807 -> -ERR increment or decrement would overflow`,
		`REG.ADD k 9223372036854775807 MAX 5 -> [0 1 2]`,
		`REG.ADD k -9223372036854775808 -> [1 2 -9223372036854775806]`,
		`SET k x -> OK`,
		`REG.ADD k 1 -> -ERR value is not an integer`,
		`REG.GET k -> [3 "x"]`,
	)
}

// Valkey lacks these commands, so the differential test cannot cover them.
func TestRedis8Commands(t *testing.T) {
	o := newOwner(t)
	o.expect(
		`INCREX k -> [1 1]`,
		`INCREX k BYINT 5 UBOUND 5 PX 100 -> [1 0]`,
		`PTTL k -> -1`,
		`INCREX k BYINT 5 UBOUND 5 SATURATE PX 100 ENX -> [5 4]`,
		`INCREX k BYINT -1 LBOUND 0 PX 900 ENX -> [4 -1]`,
		`PTTL k -> 100`,
		`INCREX k BYINT 9223372036854775807 -> [4 0]`,
		`INCREX k UBOUND 4.25 BYFLOAT 0.5 -> ["4" "0"]`,
		`INCREX k UBOUND 4.25 BYFLOAT 0.5 SATURATE PERSIST -> ["4.25" "0.25"]`,
		`PTTL k -> -1`,
		`SET k a IFNE 4.25 -> nil`,
		`SET k a IFNE b GET -> "4.25"`,
		`DELEX k IFNE a -> 0`,
		`DELEX k IFEQ a -> 1`,
		`DELEX k IFNE a -> 0`,
		`SET k 9223372036854775807 -> OK`,
		`INCREX k BYFLOAT 0.1 -> ["9223372036854775807" "0"]`,
		`DEL k -> 1`,
		`SET k a IFNE b -> OK`,
		`DELEX k -> 1`,
	)
}

func TestVersionOutlivesTheRecord(t *testing.T) {
	o := newOwner(t)
	o.expect(`REG.SET k a -> [1 1]`, `REG.SET k b PX 50 -> [1 2]`)
	o.pass(52 * time.Millisecond)
	o.tidy()
	if o.stored().Head != nil {
		t.Fatal("the expired register still has a record")
	}
	o.expect(`REG.SET k c -> [1 4]`)
}

func TestReadsChangeNothingUntilExpiry(t *testing.T) {
	o := newOwner(t)
	o.expect(`SET k a PX 1000 -> OK`)
	o.pass(1010 * time.Millisecond) // The margin is 11 ms.
	wait := o.encode("REG.WAIT", "k", "1", "10")
	o.expect(`GET k -> "a"`, `SET k b NX -> nil`, `PTTL k -> 1`)
	if o.register.Changed() || !o.register.Unchanged(wait) || !Present(o.stored(), o.env) || Expires(o.stored(), o.env) != time.Millisecond {
		t.Fatal("the register should be as it was, with 1 ms to live")
	}
	o.pass(time.Millisecond)
	o.open()
	if !o.register.Changed() || o.register.Unchanged(wait) || Present(o.stored(), o.env) {
		t.Fatal("the expiry should be a change")
	}
}

func TestNewsLeavesOutAKnownValueAndOrdersAbsences(t *testing.T) {
	o := newOwner(t)
	expectNews := func(known uint64, want string) {
		t.Helper()
		o.open()
		defer o.seal()
		o.check("news", o.render(o.register.Apply((&op.Op{Code: op.Wait, Shape: op.News, Version: known}).Append(nil), nil)), want)
	}
	expectNews(0, `[0 nil]`)
	o.expect(`SET k a PX 10 -> OK`)
	expectNews(0, `[1 "a"]`)
	expectNews(1, `nil`)
	o.pass(time.Second)
	expectNews(1, `[2 nil]`)
	o.tidy()
	expectNews(0, `[2 nil]`)
	o.expect(`REG.SET k b -> [1 3]`)
}

func TestExpiryClocks(t *testing.T) {
	inBothFormats(t, func(t *testing.T, newOwner func(testing.TB) *owner) {
		o := newOwner(t)
		o.expect(`SET k 1 EX 100 -> OK`)
		o.pass(10 * time.Second)
		o.env.Wall += time.Hour.Microseconds()
		o.expect(`INCR k -> 2`, `TTL k -> 90`)
		o.env.Wall -= time.Hour.Microseconds()
		o.passUnserved(30 * time.Second)
		o.restart()
		o.expect(`PTTL k -> 60000`, `REG.SET k 3 KEEPTTL -> [1 3]`, `PTTL k -> 60000`, `REG.SET k 3 -> [1 4]`, `TTL k -> -1`)
	})
}

func TestAnExpiryOutlastsARebootOntoAClockThatIsALittleAhead(t *testing.T) {
	o := newOwner(t)
	o.expect(`SET k 1 PX 1000 -> OK`)
	o.passUnserved(999 * time.Millisecond)
	o.restart()
	o.env.Wall += (400 * time.Millisecond).Microseconds()
	o.expect(`GET k -> "1"`)
	o.pass(200 * time.Millisecond)
	o.expect(`GET k -> nil`)
}

func TestLease(t *testing.T) {
	o := newOwner(t)
	o.expect(
		`LEASE.RENEW k 0 10 -> [0 0]`,
		`LEASE.ACQUIRE k ann 1000 -> [1 1 "ann"]`,
		`LEASE.ACQUIRE k ann 1000 -> [0 1 "ann"]`,
		`LEASE.RENEW k 1 10 -> [1 2]`,
		`LEASE.RENEW k 2 10 -> [0 2]`,
		`REG.GET k -> [2 "ann"]`,
		`SET k x -> -WRONGTYPE`, `INCR k -> -WRONGTYPE`, `APPEND k x -> -WRONGTYPE`, `PERSIST k -> -WRONGTYPE`, `PEXPIRE k 1 -> -WRONGTYPE`,
	)
	o.pass(time.Second)
	o.expect(`LEASE.ACQUIRE k bob 1000 -> [0 2 "ann"]`)
	o.pass(11 * time.Millisecond)
	o.expect(
		`LEASE.RENEW k 1 10 -> [0 0]`,
		`LEASE.ACQUIRE k bob 1000 -> [1 4 "bob"]`,
		`LEASE.RELEASE k 1 -> [0 4]`,
		`LEASE.RELEASE k 4 -> [1 5]`,
		`LEASE.ACQUIRE k cat 1000 -> [1 6 "cat"]`,
		`DEL k -> 1`,
		`SET k x -> OK`,
		`LEASE.ACQUIRE k dan 1000 -> -WRONGTYPE`,
		`LEASE.RELEASE k 0 -> [0 8]`,
	)
}

func TestLeaseIgnoresTheWallClock(t *testing.T) {
	inBothFormats(t, func(t *testing.T, newOwner func(testing.TB) *owner) {
		o := newOwner(t)
		o.expect(`LEASE.ACQUIRE k ann 1000 -> [1 1 "ann"]`)
		o.passUnserved(time.Hour)
		o.restart()
		o.pass(time.Second)
		o.expect(`GET k -> "ann"`)
	})
}

func TestDumpAndRestore(t *testing.T) {
	deadline := startWall/1000 + 5000
	o := newOwner(t)
	o.expect(
		`REG.DUMP k -> nil`,
		fmt.Sprintf(`REG.RESTORE k 40 a PXAT %d -> [1 40]`, deadline),
		fmt.Sprintf(`REG.DUMP k -> [40 "a" 5000 %d 0]`, deadline),
		`REG.RESTORE k 40 b NX -> [0 40]`,
		`REG.RESTORE k 40 b -> [1 41]`,
		`REG.DUMP k -> [41 "b" -1 -1 0]`,
		`REG.DEL k -> [1 42]`,
	)
	o.tidy()
	o.expect(
		`REG.FLOOR k -> 42`,
		`REG.RESTORE k 40 ann LEASE 39 1000 -> [1 43]`,
		`REG.RESTORE k 99 b -> [0 43]`,
		`REG.RAISEFLOOR k 1000 -> [0 43]`,
		`LEASE.RELEASE k 39 -> [0 43]`,
		`LEASE.RELEASE k 43 -> [1 44]`,
		`REG.RAISEFLOOR k 1000 IDS 1799152850000 -> [0 0]`,
		`REG.RAISEFLOOR k 1000 -> [1 1000]`,
	)
	o.tidy()
	o.expect(`REG.FLOOR k -> 1000`, `REG.SET k a -> [1 1001]`)
	o.expect(`REG.FLOOR k -> 1000`) // It tells nothing of the key, to which its caller needs no right.
	o.env.BaseVersion = 5000        // another key was deleted
	o.expect(`REG.SET k a -> [1 1002]`)
	o.env.BaseVersion = 1 << 32 // an import raised the floor
	o.expect(`REG.GET k -> [1002 "a"]`, `REG.SET k a -> [1 4294967297]`)
	o.expect(`REG.RESTORE k 4294967298 a ELSE 5000000000 -> [1 4294967298]`, `REG.RESTORE k 4294967298 a ELSE 5000000000 -> [1 5000000000]`,
		`REG.RESTORE k 1 a ELSE 5000000000 -> [1 5000000001]`)
}

func TestFullDiskRefusesOnlyGrowth(t *testing.T) {
	o := newOwner(t)
	o.expect(`SET k abc -> OK`)
	o.env.Fullness, o.env.NoRoom = ceiling.Full, op.DiskFull
	o.expect(
		`APPEND k d -> -TRYAGAIN`,
		`REG.GET k -> [1 "abc"]`,
		`SET k xy -> OK`,
		`ONCE `+o.id("a")+` SET k z -> -TRYAGAIN`,
		`ONCE `+o.id("a")+` DEL k -> 1`,
		`INCR k -> -TRYAGAIN`,
	)
}

func TestTransaction(t *testing.T) {
	o, f := newOwner(t), strings.Fields
	o.check("a failed step", o.multi(f("SET k a"), f("INCR k"), f("APPEND k b"), f("GET k")),
		`[OK -ERR value is not an integer or out of range 2 "ab"]`)
	o.check("two keys", o.multi(f("GET k"), f("GET j")), "-CROSSSLOT")
	o.check("a long reply", o.multi(f("SETRANGE k 1000000 x"), f("GET k"), f("GET k")), "-ERR the reply would be too long")
	o.expect(`REG.GET k -> [2 "ab"]`)
}

func TestIdleHeadIsSmall(t *testing.T) {
	o := newOwner(t)
	o.expect(`ONCE ` + o.id("a") + ` INCRBY k 12345 -> 12345`)
	o.pass(2 * window)
	o.tidy()
	if len(o.stored().Head) != 16 {
		t.Fatalf("the head has %d bytes", len(o.stored().Head))
	}
}

func FuzzApply(f *testing.F) {
	seeds := newOwner(f)
	for _, line := range []string{
		"SETRANGE k 300 x", "ONCE a:1 REG.ADD k 1 MAX 5", "REG.RESOLVE k b:2", "INCREX k BYFLOAT 1.5 UBOUND 9 EX 3",
		"LEASE.ACQUIRE k a 5", "REG.RESTORE k 7 v LEASE 3 10", "GETRANGE k -3 7", "EVAL return(redis.call('incr',KEYS[1])) 1 k",
	} {
		f.Add(seeds.encode(strings.Fields(line)...), seeds.encode("APPEND", "k", "1"))
	}
	f.Fuzz(func(t *testing.T, first, second []byte) {
		o := newOwner(t)
		for _, encoded := range [][]byte{first, second, first} {
			o.open()
			if _, err := op.ParseReply(o.register.Apply(encoded, nil)); err != nil {
				t.Fatal(err)
			}
			before := o.apply("REG.DUMP", "k")
			o.seal()
			o.failOver()
			o.check("after a failover", o.do("REG.DUMP", "k"), before)
		}
	})
}

func FuzzOpen(f *testing.F) {
	o := newOwner(f)
	for i := range 20 {
		o.do("ONCE", o.id(i), "SETRANGE", "k", fmt.Sprint(i*30), "x")
		f.Add([]byte(string(o.stored().Head)))
	}
	write := o.encode("ONCE", o.id(3), "APPEND", "k", "y")
	f.Fuzz(func(t *testing.T, head []byte) {
		var r Register
		s := o.stored()
		s.Head = head
		s.Parts.SetCache(nil)
		s.Parts.SetAssembled(nil)
		Due(s, o.env)
		r.Open(s, o.env)
		if _, err := op.ParseReply(r.Apply(write, nil)); err != nil {
			t.Fatal(err)
		}
	})
}
