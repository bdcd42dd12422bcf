package front

import (
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

func (r *rig) dialAsPromo() *testClient {
	c := r.dial()
	c.converse("AUTH promo p -> OK")
	return c
}

func TestARateCountsStepsAndSurveys(t *testing.T) {
	for name, commands := range map[string][]string{
		"steps":  slices.Concat([]string{"MULTI"}, slices.Repeat([]string{"INCR promo:n"}, 1000), []string{"EXEC", "GET promo:n"}),
		"scans":  slices.Repeat([]string{"SCAN 0 MATCH promo:{t}*"}, 1000),
		"usages": slices.Repeat([]string{"MEMORY USAGE promo:n"}, 1000),
	} {
		c := startRig(t, withUsers(t, promo+" rate=10")).dialAsPromo()
		refused := false
		for _, command := range commands {
			refused = strings.Contains(c.do(command).String(), "over its rate") || refused
		}
		if !refused {
			t.Errorf("%s are not counted", name)
		}
	}
}

func TestOneUserCannotTakeAllTurns(t *testing.T) {
	r := startRig(t, withUsers(t, promo))
	r.hold()
	for range maxJobs + 1 {
		r.dialAsPromo().sendRaw("SCAN 0\r\n")
	}
	r.await("each scan to run or be refused", func(s stats.Stats) bool { return r.heldCount()+int(s.Errors["TRYAGAIN"]) > maxJobs })
	r.dial().converse("AUTH a -> OK\n" + `CLIENT LIST -> "id=...`)
}

// An owner ends a page by the keys that match, and the cursor shows where.
func TestOwnersGetNoPatternThatHiddenKeysCouldMatch(t *testing.T) {
	r := startRig(t, withUsers(t, promo))
	keys, _ := newKeyspace(r)
	c := r.dialAsPromo()
	for pattern, sent := range map[string]bool{"promo:*north*": true, "*north*": false, "lease:north*": false, "promo*": false} {
		r.answerWith(func(req *engine.Request) {
			if keys.answer(req); len(req.Key) > 0 != sent {
				t.Errorf("for %s, the owner got %q", pattern, req.Key)
			}
		})
		c.converse("SCAN 0 ENDSLOT 1 MATCH " + pattern + ` -> ["0" []]`)
	}
}
