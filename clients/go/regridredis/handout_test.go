package regridredis

import (
	"slices"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/relay"
	"github.com/regrid/regrid/internal/resp"
)

func TestARepeatSaysNothingThatNewerMessagesHaveOutdated(t *testing.T) {
	push := func(pattern, key, payload string) string {
		return string(resp.AppendCommand(nil, "pmessage", pattern, key, payload))
	}
	a, b, warning, other := push("p*", "pa", "1 x"), push("p*", "pb", "2 y"), push("p*", "p*", Unreadable), push("q*", "qa", "3 z")
	for name, c := range map[string]struct {
		dropped     string
		newer, want []string
	}{
		"no news passes a warning":            {warning, []string{a}, []string{warning, a}},
		"a state waits while it is not known": {a, []string{warning, other}, []string{warning, other}},
		"news goes before a repeat":           {a, []string{b, other}, []string{b, other, a}},
		"and comes once the prefix is served": {a, []string{warning, b}, []string{warning, b, a}},
	} {
		now, newer := time.Now(), c.newer
		h := handout{last: c.dropped, givenAt: now.Add(-channelPatience)}
		var given []string
		for {
			reply := h.next(now, func(relay.Topic) bool { return true }, func() bool { return len(newer) > 0 })
			if reply == "" && len(newer) == 0 {
				break
			} else if reply == "" {
				reply, newer = newer[0], newer[1:]
			}
			h.gave(reply, now)
			given = append(given, reply)
		}
		if !slices.Equal(given, c.want) {
			t.Errorf("%s: gave %q, want %q", name, given, c.want)
		}
	}
}
