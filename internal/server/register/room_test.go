package register

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/ceiling"
)

// A node's registers take receipts with large replies until they are refused.
func TestLargeRepliesLeaveRoomForOthers(t *testing.T) {
	const limit = 4 << 20
	for _, keys := range []int{1, 10, 200} {
		o, refused := newOwner(t), 0
		o.alone = true
		once := func(key string, words ...string) string {
			o.key, o.env.ReceiptShare = []byte("u"+key), Share(limit, o.table.ReceiptBytes)
			o.pass(time.Microsecond)
			return o.do(append([]string{"ONCE", o.id(o.env.Wall)}, words...)...)
		}
		for i := range 400 {
			key := fmt.Sprint(i % keys)
			once(key, "SETRANGE", "k", "65535", "x")
			before := o.do("REG.GET", "k")
			if strings.HasPrefix(once(key, "GETSET", "k", "y"), "-TRYAGAIN") {
				o.check("a refused write", o.do("REG.GET", "k"), before)
				refused++
			}
		}
		if used := o.table.ReceiptBytes; refused == 0 || used < limit/4 || used > limit*4/5 {
			t.Errorf("%d keys hold %d bytes of receipts, after %d refusals", keys, used, refused)
		}
		o.check("another key", once("other", "INCR", "k"), "1")
	}
}

func TestWhatGoesOnWhenMemoryIsFull(t *testing.T) {
	o := newOwner(t)
	o.expect(`ONCE ack~a@1 LEASE.ACQUIRE k me 5000 -> [1 1 "me"]`)
	o.fill(ceiling.Full)
	o.expect(
		`ONCE ack~a@1 LEASE.ACQUIRE k me 5000 -> [1 1 "me"]`,
		`ONCE b:1 LEASE.RENEW k 7 5000 -> -OOM`,
		`ONCE b:1 LEASE.RENEW k 1 5000 -> [1 2]`,
		`ONCE c:1 LEASE.RELEASE k 1 -> [1 3]`,
	)
	o.fill(ceiling.Roomy)
	o.expect(`SET k 0 -> OK`)
	o.fill(ceiling.Full)
	o.expect(
		`ONCE ack~new@1 INCR k -> -OOM`,
		`ONCE ack~new@2 INCR k -> 1`, // It lets a receipt go, wherever that is.
	)
	o.fill(ceiling.Roomy)
	o.do("SET", "k", strings.Repeat("x", 200))
	o.fill(ceiling.Full)
	o.expect(`ONCE ack~new@3 GETSET k y -> -OOM`, `STRLEN k -> 200`)
}

// fill sets how full the memory is.
func (o *owner) fill(level ceiling.Level) {
	o.env.Fullness, o.env.NoRoom = level, op.MemoryFull
	if level == ceiling.Roomy {
		o.env.NoRoom = 0
	}
}

func TestEachLevelAllowsLess(t *testing.T) {
	large := strings.Repeat("x", 400)
	// Each command runs on a key that holds the value, and last works at the level.
	for _, c := range []struct {
		value, command string
		last           ceiling.Level
	}{
		{"", "ONCE ack~a@1 DEL k", ceiling.Full},
		{"", "SET k 1 PXAT 1", ceiling.Roomy},
		{"", "REG.RAISEFLOOR k 9", ceiling.Roomy},
		{"1", "ONCE a:1 INCR k", ceiling.Roomy},
		{"1", "EXPIRE k 9", ceiling.Full},
		{"1", "REG.RESOLVE k a:1", ceiling.Full},
		{"", "REG.RESOLVE k a:1", ceiling.Full},
		{"1", "INCR k", ceiling.Scarce},
		{"1", "ONCE a:1 DEL k", ceiling.DeletesOnly},
		{large, "ONCE a:1 GETDEL k", ceiling.DeletesOnly},
		{large, "ONCE a:1 DEL k", ceiling.Reached},
		{"1", "DEL k", ceiling.Reached},
		{"1", "SETNX k 2", ceiling.Reached},
	} {
		for level := ceiling.Roomy; level <= ceiling.Reached; level++ {
			o := newOwner(t)
			if c.value != "" {
				o.do("SET", "k", c.value)
			}
			o.fill(level)
			before, reply := string(o.stored().Head), o.do(strings.Fields(c.command)...)
			refused := strings.HasPrefix(reply, "-OOM")
			if refused != (level > c.last) || refused && string(o.stored().Head) != before {
				t.Errorf("at level %d, %s gives %.40s", level, c.command, reply)
			}
		}
	}
}

// The head alone says how much a register holds, so this needs no gigabytes.
func TestReceiptsStayCountableHoweverMuchMemoryThereIs(t *testing.T) {
	for _, c := range []struct {
		held          int
		write, delete string
	}{
		{largestShare - 100, "2", "1"},
		{largestShare, "-TRYAGAIN", "1"},
		{maxReceiptBytes, "-TRYAGAIN", "-TRYAGAIN"},
		{5 << 30, "-TRYAGAIN", "-TRYAGAIN"}, // as an earlier release could store
	} {
		o := newOwner(t)
		state := facts{version: 1, present: true}
		stored := Stored{Head: state.appendHead(nil, &body{inline: []byte("1")}, &ledger{packs: packSummary{count: 1, receipts: 1, bytes: c.held}})}
		o.env.ReceiptShare = 1 << 40
		o.register.Open(stored, o.env)
		o.check("a read", o.apply("STRLEN", "k"), "1")
		o.check("a write", o.apply("ONCE", o.id("a"), "INCR", "k"), c.write)
		o.check("a delete", o.apply("ONCE", o.id("b"), "DEL", "k"), c.delete)
		o.check("a write without an id", o.apply("SET", "k", "1"), "OK")
	}
}

func TestTheIndexOfReceiptsCountsTowardTheMemory(t *testing.T) {
	l := newLoad(t, traffic{perSecond: 20_000})
	for l.served < 2*time.Second {
		l.round()
	}
	indexed := l.table.Memory().Used
	l.stored().Parts.SetCache(nil)
	if index := indexed - l.table.Memory().Used; index < 12*int64(l.receipts()) || index > 60*int64(l.receipts()) {
		t.Errorf("the index of %d receipts counts as %d bytes", l.receipts(), index)
	}
}

// A consumer with ids leaves a receipt each time that it finds its queue empty.
func TestPopsOfNothingAreAnsweredLikeDeletesAtEveryLimit(t *testing.T) {
	for _, limit := range []op.Fault{op.MemoryFull, op.DiskFull, op.PrefixFull} {
		for level := ceiling.Full; level <= ceiling.Reached; level++ {
			for _, command := range []string{
				"DEL #q", "LPOP #q", "ZPOPMIN #q", "HDEL #q f", "BLPOP #q 0.001", "BRPOP #q #r 0.001", "BZPOPMIN #q 0.001", "BZPOPMAX #q 0.001",
				"BLMOVE #q #r left right 0.001", "BRPOPLPUSH #q #r 0.001",
			} {
				g := newTagged(t)
				g.prepare = func(o *owner) { o.env.Fullness, o.env.NoRoom = level, limit }
				if reply := g.reply(false, strings.Fields("ONCE a:1 "+command)...).String(); strings.HasPrefix(reply, "-") != (level > ceiling.Full) {
					t.Errorf("at level %d of %q, %s gives %.40s", level, limit, command, reply)
				}
			}
		}
	}
}
