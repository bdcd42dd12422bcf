package register

import (
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
)

func TestAWriteKeepsTheOutageOpenWhileTheClocksDenyIt(t *testing.T) {
	o, hour := newOldOwner(t), time.Hour.Microseconds()
	o.expect(`SET k a EX 25 -> OK`)
	o.restart()
	o.env.Wall += 12e6 - hour
	o.expect(`APPEND k b -> 2`)
	o.env.Wall += hour
	o.pass(13 * time.Second)
	o.expect(`GET k -> "ab"`)
	o.pass(time.Second)
	o.expect(`GET k -> -TRYAGAIN`)
	o.pass(12 * time.Second)
	o.expect(`GET k -> nil`)
}

func TestAnOldExpiryGetsATermOnceItsAgeIsKnownAndThereIsRoom(t *testing.T) {
	for _, set := range []string{`SET k ann PX 9841 -> OK`, `LEASE.ACQUIRE k ann 9841 -> [1 1 "ann"]`} {
		o := newOldOwner(t)
		expectTerm := func(want bool) {
			t.Helper()
			if o.tidy(); termOf(t, o.stored().Head).isSet() != want {
				t.Fatalf("%s: the head is %x under %+v", set, o.stored().Head, o.env)
			}
		}
		o.expect(set)
		expectTerm(false)
		o.restart()
		o.sealsOld, o.memberAway = false, true
		expectTerm(false)
		o.memberAway = false
		if strings.HasPrefix(set, "SET") { // A lease has only its countdown, but an expiry whose age is lost has two ends.
			expectTerm(false)
			o.slot.Get(o.key).Backdate(table.When{Stored: o.mono, Exact: true})
		}
		o.env.NoRoom = op.MemoryFull
		expectTerm(false)
		o.pass(5 * time.Second)
		o.env.NoRoom = 0
		expectTerm(true)
		o.pass(4900 * time.Millisecond)
		o.expect(`REG.GET k -> [1 "ann"]`)
		o.pass(50 * time.Millisecond)
		o.expect(`GET k -> nil`)
	}
}
