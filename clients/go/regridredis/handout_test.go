package regridredis

import (
	"slices"
	"testing"
)

func TestARepeatSaysNothingThatNewerMessagesHaveOutdated(t *testing.T) {
	a, b := patternPush("p*", "pa", "1 x"), patternPush("p*", "pb", "2 y")
	warning, other := unreadable(channel{"p", "p*"}).push, patternPush("q*", "qa", "3 z")
	for name, c := range map[string]struct {
		dropped       string
		newer, repeat []string
	}{
		"a state ends the warning":            {warning, []string{a}, nil},
		"another prefix's state does not":     {warning, []string{other}, []string{warning}},
		"a state waits while it is not known": {a, []string{warning, other}, nil},
		"and comes once the prefix is served": {a, []string{warning, b}, []string{a}},
	} {
		var h handout
		h.doubt(c.dropped)
		for _, reply := range c.newer {
			h.start(reply)
		}
		var repeated []string
		if h.startRepeat(map[string]map[string]bool{"p": {"p*": true, "q*": true}}) {
			repeated = append(repeated, h.reply)
		}
		if !slices.Equal(repeated, c.repeat) {
			t.Errorf("%s: repeated %q, want %q", name, repeated, c.repeat)
		}
	}
}
