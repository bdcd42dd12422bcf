package register

import (
	"fmt"
	"testing"
	"time"
)

// onOneClock gives the keys #a and #b, whose owners then share all that passes.
func onOneClock(t *testing.T) *tagged {
	g := newTagged(t)
	g.expect("EXISTS #a #b -> 0")
	return g
}

func (g *tagged) pass(d time.Duration) { g.endRound(func(o *owner) { o.pass(d) }) }

// cutPower has 40 s pass with all members down, of which one stays away. The keys then share the book of #a, as in one slot.
func (g *tagged) cutPower() {
	g.endRound(func(o *owner) {
		o.restart()
		o.env.Wall, o.memberAway, o.sealsOld = o.env.Wall+40e6, true, false
	})
	g.owners["{t}b"].dates = g.owners["{t}a"].dates
}

func TestACopyEndsAtTheSameMomentAsItsSource(t *testing.T) {
	g := onOneClock(t)
	g.expect("SET #a 1 EX 30 -> OK")
	g.pass(29 * time.Second)
	g.expect("COPY #a #b -> 1")
	g.pass(1249 * time.Millisecond)
	g.expect("EXISTS #a #b -> 2")
	g.pass(time.Millisecond)
	g.expect("EXISTS #a #b -> 0")
}

func TestRenamesDoNotKeepAKeyAlive(t *testing.T) {
	g := onOneClock(t)
	g.expect("SET #a 1 PX 100 -> OK")
	for range 102 { // with its margin
		g.expect("RENAME #a #b -> OK")
		g.pass(time.Millisecond / 2)
		g.expect("RENAME #b #a -> OK")
		g.pass(time.Millisecond / 2)
	}
	g.expect("EXISTS #a #b -> 0")
}

func TestAKeyThatIsRenamedUnderSteppedClocksKeepsItsEnd(t *testing.T) {
	for _, step := range []int64{3000e6, -3000e6} {
		g := onOneClock(t)
		g.expect(fmt.Sprint("SET #a 1 EXAT ", startWall/1_000_000+3600, " -> OK"))
		g.endRound(func(o *owner) { o.env.Wall += step })
		g.expect("RENAME #a #b -> OK")
		g.endRound(func(o *owner) { o.env.Wall -= step })
		g.pass(time.Hour - time.Second)
		g.expect("EXISTS #b -> 1")
		g.pass(time.Second)
		g.expect("EXISTS #b -> 0")
	}
}

func TestARenamedKeyKeepsBothEndsOfADisputedExpiry(t *testing.T) {
	for _, old := range []bool{false, true} {
		g := onOneClock(t)
		g.endRound(func(o *owner) { o.sealsOld = old })
		g.expect("SET #a 1 EX 60 -> OK")
		g.cutPower()
		g.expect("RENAME #a #b -> OK")
		g.pass(time.Second)
		g.expect("PTTL #b -> 19000")
		g.pass(20 * time.Second)
		g.expect("GET #b -> -TRYAGAIN")
		g.pass(40 * time.Second)
		g.expect("GET #b -> nil")
	}
}
