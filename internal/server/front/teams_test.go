package front

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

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

func TestAScanWithAllIsRefusedIfRightsCouldHideAKey(t *testing.T) {
	for rights, whole := range map[string]bool{
		"~*": true, "%R~*": true, "%R~p*": true, "~q* %R~p:*": true,
		"%W~p:*": false, "~p:a*": false, "~p:": false, "~p:[^_]*": false, "~*[^x]": false, "~p:?*": false,
	} {
		r := startRig(t, withUsers(t, "user promo on >p "+rights+" +@all"))
		newKeyspace(r)
		c := r.dialAsPromo()
		c.converse(`SCAN 0 ENDSLOT 1 PREFIX p: -> ["0" []]`)
		if whole {
			c.converse(`SCAN 0 ENDSLOT 1 PREFIX p: WITH ALL -> ["0" []]`)
		} else {
			c.converse(`SCAN 0 ENDSLOT 1 PREFIX p: WITH ALL -> -NOPERM ...`)
		}
	}
}

func TestOneUserCannotTakeAllConnections(t *testing.T) {
	config := withUsers(t, promo)
	config.MaxClients = 16
	r := startRig(t, config)
	first := r.dialAsPromo()
	for range 13 {
		r.dialAsPromo()
	}
	r.dial().converse("AUTH promo p -> -ERR max number of clients...")
	r.dial().converse("AUTH a -> OK")
	first.converse("AUTH promo p -> OK")
}

func TestAStrangerGivesWayAtAFullNode(t *testing.T) {
	config := withUsers(t, promo)
	config.MaxClients = 2
	eachVariant(t, config, func(t *testing.T, r *rig) {
		user := r.dialAsPromo()
		r.dial()
		r.await("the stranger to have had its time", func(stats.Stats) bool {
			all := &r.server.places
			all.mu.Lock()
			defer all.mu.Unlock()
			return all.strangers.Len() == 1 && time.Since(all.strangers.Front().Value.(stranger).since) > strangersTime
		})
		r.dial().converse("AUTH a -> OK")
		user.converse("PING -> PONG")
		r.await("the stranger to go", func(s stats.Stats) bool { return s.Clients == 2 })
	})
}

func TestOneUserCannotTakeAllWatches(t *testing.T) {
	r := startRig(t, withUsers(t, promo))
	r.server.feeds.SetLimit(64 << 10)
	r.hold()
	c := r.dialAsPromo()
	c.do("CLUSTER ID") // A stock client would be closed at the limit.
	for i := 0; strings.Contains(c.do(fmt.Sprint("SUBSCRIBE promo:", i)).String(), `"subscribe"`); {
		i++
	}
	c.converse("SUBSCRIBE promo:more -> -ERR " + errTooManyWatched)
	r.dial().converse("AUTH a -> OK\n" + `SUBSCRIBE a-longer-name -> ["subscribe"...`)
}

func TestOneUserCannotPushOutAnothersScripts(t *testing.T) {
	r := startRig(t, withUsers(t, promo+" +@all"))
	other, c := r.dial(), r.dialAsPromo()
	other.converse("AUTH a -> OK")
	c.do("SCRIPT LOAD return")
	exists := "SCRIPT EXISTS " + string(other.do("SCRIPT LOAD return").Bytes)
	for i := range 5000 {
		c.do(fmt.Sprintf("EVAL return(%d) 1 promo:k", i))
	}
	other.converse(exists + " -> [1]")
	c.converse("SCRIPT FLUSH -> OK")
	other.converse(exists + " -> [1]\nSCRIPT FLUSH -> OK\n" + exists + " -> [0]")
}

func TestOneUsersTLSBuffersLeaveRoomForOthers(t *testing.T) {
	r := variants[1].start(t, withUsers(t, promo+" +echo"))
	r.clientTLS.DynamicRecordSizingDisabled = true
	r.server.SetConnectionLimit(2 << 20)
	long := "ECHO " + strings.Repeat("x", 16_000)
	served := func(c *testClient, line string) bool {
		_, _ = c.Write([]byte(encode(line))) // The read fails too.
		reply, err := c.reader.Read()
		return err == nil && reply.Err() == nil
	}
	for _, line := range []string{long, "ECHO short"} {
		c := r.dial()
		for served(c, "AUTH promo p") && served(c, line) {
			c = r.dial()
		}
	}
	r.dial().converse("AUTH a -> OK")
	other := r.dial()
	other.converse("AUTH w -> OK")
	other.converse(long + ` -> "xxx...`)
}
