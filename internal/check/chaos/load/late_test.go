package load

import (
	"testing"
	"time"
)

func TestOnlyAWaitWithoutStarvationIsHeldAgainstTheServer(t *testing.T) {
	tally := newTally(Config{})
	for _, second := range []time.Duration{0, 1, 2, 4, 5} {
		tally.NoteUnstarved(second*time.Second, (second+1)*time.Second)
	}
	for _, sent := range []time.Duration{500, 510, 2500, 3500, 5500} {
		tally.noteLate(sent*time.Millisecond, (sent+1200)*time.Millisecond)
	}
	if got := tally.LateUnstarved(); got != 2 {
		t.Errorf("%d commands count, and not the first two", got)
	}
}
