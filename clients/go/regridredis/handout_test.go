package regridredis

import (
	"slices"
	"testing"
)

func TestARepeatSaysNothingThatNewerMessagesHaveOutdated(t *testing.T) {
	a, b := patternPush("p*", "pa", "1 x"), patternPush("p*", "pb", "2 y")
	warning, other := unreadable(channel{"p", "p*"}).push, patternPush("q*", "qa", "3 z")
	for name, c := range map[string]struct {
		dropped     string
		newer, want []string
	}{
		"no news passes a warning":            {warning, []string{a}, []string{warning, a}},
		"a state waits while it is not known": {a, []string{warning, other}, []string{warning, other}},
		"and comes once the prefix is served": {a, []string{warning, b}, []string{warning, b, a}},
	} {
		var h handout
		var given []string
		if h.doubt(c.dropped); h.remains() {
			given = append(given, h.reply)
		}
		for _, reply := range c.newer {
			h.start(reply)
			given = append(given, reply)
		}
		if h.startRepeat(map[string]map[string]bool{"p": {"p*": true, "q*": true}}) {
			given = append(given, h.reply)
		}
		if !slices.Equal(given, c.want) {
			t.Errorf("%s: gave %q, want %q", name, given, c.want)
		}
	}
}
