package register

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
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
	o.expect(`ONCE a@1 LEASE.ACQUIRE k me 5000 -> [1 1 "me"]`)
	o.env.NoRoom = op.MemoryFull
	o.expect(
		`ONCE a@1 LEASE.ACQUIRE k me 5000 -> [1 1 "me"]`,
		`ONCE b:1 LEASE.RENEW k 7 5000 -> -OOM`,
		`ONCE b:1 LEASE.RENEW k 1 5000 -> [1 2]`,
		`ONCE c:1 LEASE.RELEASE k 1 -> [1 3]`,
	)
	o.env.NoRoom = 0
	o.expect(`SET k 0 -> OK`)
	o.env.NoRoom = op.MemoryFull
	o.expect(
		`ONCE new@1 INCR k -> -OOM`,
		`ONCE new@2 INCR k -> 1`, // It lets a receipt go, wherever that is.
	)
	o.env.NoRoom = 0
	o.do("SET", "k", strings.Repeat("x", 200))
	o.env.NoRoom = op.MemoryFull
	o.expect(`ONCE new@3 GETSET k y -> -OOM`, `STRLEN k -> 200`)
}
