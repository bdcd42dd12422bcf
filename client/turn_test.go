package client

import (
	"fmt"
	"testing"
	"time"
)

func tickets(from, to int) (line []byte) {
	for i := from; i < to; i++ {
		line = fmt.Appendf(line, ".%07d", i)
	}
	return line
}

func TestATurnComesAfterThoseBeforeAndThoseWhoArePresent(t *testing.T) {
	for _, test := range []struct {
		before         []byte
		markedAt, want time.Duration
	}{
		{tickets(0, 1), 0, turnTime / 2},
		{tickets(0, 1), turnTime / 2, turnTime},
		{tickets(0, 1000), turnTime / 2, 10 * turnTime},
		{tickets(0, 1), 5 * turnTime, 5*turnTime + turnTime/2},
		{append(tickets(0, 4), "!present"...), turnTime, 4 * turnTime},
		{[]byte("#once---%thrice-"), turnTime, (2 + 8) * turnTime},
	} {
		if got := (&turn{test.before, test.markedAt}).due(); got != test.want {
			t.Errorf("%.40s, marked at %v: due at %v, want %v", test.before, test.markedAt, got, test.want)
		}
	}
}

func TestOnlyAWinnerEndsATurn(t *testing.T) {
	for before, want := range map[string]bool{".0000000.0000002": true, "!0000000.0000001": true, ".0000001.0000002": false, "": false} {
		if got := (&turn{before: tickets(0, 3)}).follow([]byte(before)); got != want {
			t.Errorf("%q: it goes on: %v", before, got)
		}
	}
}

func TestAWaiterThatGivesUpTakesOnlyMissedTurnsAlong(t *testing.T) {
	for waited, want := range map[time.Duration]string{turnTime - 1: "", turnTime: ".0000001", 3 * turnTime: ".0000007", time.Hour: ".0000019"} {
		if got := (&turn{before: tickets(0, 20)}).lastMissed(waited); got != want {
			t.Errorf("after %v: %q", waited, got)
		}
	}
	if got := (&turn{before: append(tickets(0, 20), "!present"...)}).lastMissed(time.Hour); got != "" {
		t.Errorf("behind one that is present: %q", got)
	}
}
