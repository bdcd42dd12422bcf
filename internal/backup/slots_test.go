package backup

import "testing"

func TestTheLatestIDIsThatOfAnySlotButOfNoFastClock(t *testing.T) {
	usual, late, fast := floor{now: 100, latestID: 130}, floor{now: 100, latestID: 900}, floor{now: 5000, latestID: 5030}
	if got := latestID([]floor{fast, usual, late, usual, usual}); got != late.latestID {
		t.Errorf("it is %d", got)
	}
}
