package register

import (
	"encoding/hex"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/table"
)

// A state as format 2 stored it. The lane "gone" added one at startWall and has been
// dropped. From 121 s later the lanes 0 to 9 added one each, a second apart.
const (
	oldHead = "630b00c2ece9516406000231310107ef01f609c09f7ef151640600940a" +
		"fa8522b805d1ee0600e28df151640600da5225920005000004000013818989" +
		"ea4b2c6b7c424f6640249df151640600da5225920a05000004000013818a8a" +
		"68b21268063a35288066acf151640600da5225921405000004000013818b8b"
	oldPack = "0107f6040000c09f7ef1516406000000000000000000" +
		"551024bba7e38219401223f151640600da522592ba04000004000013818282" +
		"58f1988f0225cd65805432f151640600da522592c404000004000013818383" +
		"14a35d2f32a795fbc09641f151640600da522592ce04000004000013818484" +
		"f074947e1edc247300d950f151640600da522592d804000004000013818585" +
		"3f80cf7f021189e2401b60f151640600da522592e204000004000013818686" +
		"727ec8000198dbde805d6ff151640600da522592ec04000004000013818787" +
		"0d4abc6288a464b5c09f7ef151640600da522592f604000004000013818888"
)

func TestReceiptsOfOlderFormats(t *testing.T) {
	o := newOwner(t)
	o.pass(130 * time.Second)
	head, _ := hex.DecodeString(oldHead)
	data, _ := hex.DecodeString(oldPack)
	o.open()
	o.change = table.Change{Head: head, Add: []table.Part{{ID: o.nextID(), Data: data}}}
	o.propose()
	repeat := func(lane int) string {
		return fmt.Sprintf(`ONCE %d:%d REG.ADD k 1 -> `, lane, startWall+(121+lane)*1e6)
	}
	for _, wait := range []time.Duration{0, 0, window - 5*time.Second} {
		o.pass(wait)
		for lane := range 10 {
			o.expect(repeat(lane) + fmt.Sprintf(`[1 %d %[1]d]`, lane+2))
		}
		o.expect(fmt.Sprintf(`ONCE gone:%d REG.ADD k 1 -> -IDEXPIRED`, startWall))
		o.do("INCR", "k")
	}
	o.expectReceipts(10)
	o.pass(4 * time.Second)
	o.expect(`INCR k -> 15`, repeat(0)+`-IDEXPIRED`, repeat(7)+`-IDEXPIRED`, repeat(9)+`[1 11 11]`)
	o.expectReceipts(2)
}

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
		o.sealsOld = false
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
