package arena

import (
	"testing"
	"time"
)

func TestLongTouchesAreOnlyForFastGrowth(t *testing.T) {
	var g growth
	now := time.Second
	grow := func(pages int, each time.Duration) {
		for range pages {
			now += each
			g.grow(now)
		}
	}
	expect := func(want bool, when string) {
		t.Helper()
		if g.wantsHugePages(now) != want {
			t.Errorf("%s, huge pages are wanted: %v", when, !want)
		}
	}
	expect(true, "before any touch")
	g.touched(10 * time.Millisecond)
	for range 10 {
		now += time.Second
		grow(8, time.Millisecond)
		expect(false, "when eight shards need a page at once")
	}
	grow(1000, 10*time.Millisecond)
	expect(true, "at 200 MB a second")
	grow(1, time.Second)
	expect(false, "a second later")
	g.touched(250 * time.Microsecond)
	expect(true, "after a quick touch")
}
