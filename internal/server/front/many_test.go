package front

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// answerByName answers as a key's name says. Any other key is present, with its name for its value.
func answerByName(req *engine.Request) {
	var asked op.Op
	asked.Decode(req.Op)
	key := string(req.Key[1:])
	req.Status = map[string]engine.Status{"down": engine.Unavailable, "busy": engine.Overloaded, "lost": engine.Unknown}[key]
	switch fault := map[string]op.Fault{"closed": op.NotApplied, "closed2": op.NotApplied, "old": op.IDExpired}[key]; {
	case req.Status != engine.OK:
	case fault != 0:
		req.Reply = op.AppendFault(req.Reply, fault)
	case asked.Shape == op.Applied && key == "absent":
		req.Reply = op.AppendInt(req.Reply, 0)
	case asked.Shape == op.Applied:
		req.Reply = op.AppendInt(req.Reply, 1)
	case key == "absent":
		req.Reply = op.AppendNil(op.AppendArray(req.Reply, 1))
	case asked.Shape == op.OldValueList:
		req.Reply = op.AppendArray(req.Reply, 1)
		answerBig(req)
	default:
		answerBig(req)
	}
}

func startNamesRig(t *testing.T, config Config) *rig {
	r := startRig(t, config)
	r.answerWith(answerByName)
	return r
}

func numberedKeys(n int) []string {
	keys := make([]string, n)
	for i := range keys {
		keys[i] = fmt.Sprint("k", i)
	}
	return keys
}

func TestSeveralKeysRunOneByOneOrAreRefused(t *testing.T) {
	startNamesRig(t, Config{}).dial().converse(`
		MGET a absent b a         -> ["a" nil "b" "a"]
		EXISTS a absent a         -> 2
		TOUCH a b absent          -> 2
		DEL a b absent a          -> 2
		ONCE x:1 UNLINK a a b     -> 2
		ONCE x:1 MGET a b         -> -ERR ONCE needs a write command...
		ONCE x DEL a b            -> -ERR invalid operation id...
		MGET a ` + strings.Repeat("k", op.MaxKey+1) + ` -> -ERR key is longer...
		MSET a 1 b 2              -> -CROSSSLOT ...
		RENAME a b                -> -CROSSSLOT ...
		EVAL return 3 {a}1 {a}2 b -> -CROSSSLOT ...
		MULTI                     -> OK
		DEL a b                   -> -CROSSSLOT ...
		MGET {a}1 {a}2            -> QUEUED
		EXEC                      -> -EXECABORT ...`)
}

func TestEachRestoreOfManyHasItsOwnReply(t *testing.T) {
	const rest = " 1 v 0 9 0"
	startNamesRig(t, Config{}).dial().converse(`
		REG.MRESTORE a` + rest + ` absent` + rest + ` closed` + rest + ` -> [1 0 -NOTAPPLIED...
		REG.MRESTORE a` + rest + ` down` + rest + `  -> -UNKNOWN 1 of the 2 keys failed (clusterdown); repeat it
		REG.MRESTORE a` + rest + ` b            -> -ERR wrong number of arguments...
		REG.MRESTORE a` + rest + ` b x v 0 9 0  -> -ERR ...
		REG.MRESTORE a 1 v -1 9 0              -> -ERR invalid expire time...
		REG.MRESTORE a 1 v 0 9 4503599627370497 -> -ERR ...
		ONCE x:1 REG.MRESTORE a` + rest + `     -> -ERR REG.MRESTORE runs key by key...
		MULTI                                  -> OK
		REG.MRESTORE a` + rest + `              -> -ERR REG.MRESTORE runs key by key...`)
	r := startNamesRig(t, withUsers(t, "user team on >t ~a* +@all", "user other on >o ~* +@all -reg.restore -eval -evalsha"))
	r.answerWith(func(req *engine.Request) {
		var asked op.Op
		asked.Decode(req.Op)
		req.Reply = op.AppendBool(req.Reply, asked.Flags&op.Restrained == 0)
	})
	r.dial().converse(`
		AUTH team t -> OK
		REG.MRESTORE a` + rest + ` b` + rest + ` -> -NOPERM ...
		REG.MRESTORE a` + rest + ` ab 4000000000 v 0 9 0 -> [1 0]`)
	r.dial().converse("AUTH other o -> OK\nREG.MRESTORE a" + rest + " -> -NOPERM ...")
}

func TestErrorOfOneKeyNeverClaimsThatNothingRan(t *testing.T) {
	r := startNamesRig(t, Config{})
	r.dial().takeTurns(`
		MGET a down busy            -> -ERR CLUSTERDOWN ...
		EXISTS a lost               -> -ERR CLUSTERDOWN ...
		DEL down busy               -> -ERR CLUSTERDOWN ...
		DEL down a busy             -> -UNKNOWN 2 of the 3 keys failed (clusterdown), and some may have been deleted; read...
		DEL busy lost               -> -UNKNOWN 2 of the 2 keys...
		ONCE x:1 DEL busy absent    -> -UNKNOWN 1 of the 2 keys failed (tryagain), and some may have been deleted; repeat...
		ONCE x:1 DEL a old          -> -UNKNOWN 1 of the 2 keys failed (idexpired)...
		ONCE x:1 DEL a closed       -> -UNKNOWN 1 of the 2 keys failed (notapplied)...
		ONCE x:1 DEL closed closed2 -> -NOTAPPLIED ...
		ONCE x:1 DEL closed busy    -> -ERR TRYAGAIN ...
		ONCE x:1 DEL busy closed    -> -ERR TRYAGAIN ...`)
	if errors := r.server.Stats().Errors; errors["UNKNOWN"] != 5 || errors["CLUSTERDOWN"] != 3 {
		t.Errorf("each command must count once: %v", errors)
	}
	startNamesRig(t, Config{RequireIDs: true}).dial().converse("DEL a b -> -ERR this node requires an id...\nONCE x:1 DEL a b -> 2")
}

// They settle an id by asking its first key, which cannot speak for the others.
func TestOwnClientsGiveEachKeyALane(t *testing.T) {
	r := startNamesRig(t, Config{})
	r.topology.Store(scattered())
	r.dial().converse(`
		ONCE ack~x@1 DEL a b -> 2
		CLUSTER ID           -> "0000000000000000"
		CLIENT CAPA keywise  -> OK
		ONCE ack~x@1 DEL a b -> -ERR ...
		ONCE x:1 DEL a b     -> 2`)
}

func TestEachKeyKeepsItsPlaceInThePipeline(t *testing.T) {
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		var seen []string
		r.answerWith(func(req *engine.Request) {
			seen = append(seen, string(req.Key[1:]))
			if req.Session != 1 {
				t.Errorf("%s is in session %d", req.Key, req.Session)
			}
			answerByName(req)
		})
		keys := numberedKeys(command.MaxKeys)
		all := strings.Join(keys, " ")
		r.hold()
		c := r.dial()
		c.sendRaw(encode("GET first") + encode("MGET a b"))
		r.awaitHeld(3)
		r.release() // the last one first
		c.expect(`"first"`, `["a" "b"]`)
		r.locked(func() { seen = nil })
		c.converse(fmt.Sprintf("SET k9 1 -> \"k9\"\nONCE x:1 DEL %s -> %d\nGET k0 -> \"k0\"\nDEL %[1]s more -> -ERR a command takes at most 16384 keys", all, len(keys)))
		r.locked(func() {
			if !slices.Equal(seen, slices.Concat([]string{"k9"}, keys, []string{"k0"})) {
				t.Errorf("%d requests came, or out of order", len(seen))
			}
		})
		if got := c.do("MGET " + all).Elems; !slices.EqualFunc(got, keys, func(v resp.Value, key string) bool { return string(v.Bytes) == key }) {
			t.Errorf("MGET gave %d values, or wrong ones", len(got))
		}
	})
}

func TestManyKeysAreBoundedAsAPipelineIs(t *testing.T) {
	r := startNamesRig(t, Config{})
	c := r.dialWarm()
	r.hold()
	c.sendRaw(encode("EXISTS " + strings.Join(numberedKeys(3*maxPipeline), " ")))
	r.awaitHeld(maxPipeline)
	r.dial().converse("PING -> PONG")
	if n := r.heldCount(); n != maxPipeline {
		t.Errorf("%d requests in flight", n)
	}
	r.release()
	c.expect(fmt.Sprint(3 * maxPipeline))
}

func TestACommandWhoseKeysAwaitTheWindowRunsOnce(t *testing.T) {
	r := startNamesRig(t, Config{})
	c, others := r.dialWarm(), []*testClient{r.dialWarm(), r.dialWarm()}
	r.hold()
	for i, other := range others { // They leave room for some of its keys.
		const share = calmWindow/2 - 100
		other.sendRaw(strings.Repeat("GET a\r\n", share))
		r.awaitHeld((i + 1) * share)
	}
	c.sendRaw(encode("DEL "+strings.Join(numberedKeys(maxPipeline), " ")) + "GET b\r\n")
	r.await("a key to wait", func(stats.Stats) (waits bool) {
		r.server.eachSession(func(s *session) { waits = waits || s.awaitsAdmission() && blockedBy[*manyKeys](s) })
		return waits
	})
	r.release()
	c.read() // On a slow machine, some keys have waited too long.
	c.expect(`"b"`)
}

func TestJoinedReplyIsBounded(t *testing.T) {
	r := startNamesRig(t, Config{})
	c := r.dial()
	if got := c.do("MGET a" + strings.Repeat(" big", 15)).Elems; len(got) != 16 || string(got[15].Bytes) != megabyte {
		t.Errorf("got %d values", len(got))
	}
	c.converse("MGET a" + strings.Repeat(" big", 5000) + " -> -ERR the reply would be longer than...\nMGET a b -> [\"a\" \"b\"]")
	r.await("the memory to be returned", func(s stats.Stats) bool { return s.BufferedBytes < 1<<20 })
	if reads := r.server.Stats().Reads.Count; reads > 100 {
		t.Errorf("%d values were fetched", reads)
	}
}

func TestKeysThatHaveWaitedTooLongAreRefused(t *testing.T) {
	r := startNamesRig(t, Config{})
	c := r.dialWarm()
	r.hold()
	c.sendRaw(encode("DEL " + strings.Join(numberedKeys(maxPipeline+7), " ")))
	r.awaitHeld(maxPipeline)
	r.server.eachSession(func(s *session) { s.blocker.(*manyKeys).since -= time.Hour })
	r.release()
	c.expect(fmt.Sprintf("-UNKNOWN 7 of the %d keys failed (tryagain)...", maxPipeline+7))
}

func TestClientThatReadsLateGetsAllItsKeys(t *testing.T) {
	const commands = 8
	r := startNamesRig(t, Config{})
	c := r.dial()
	c.sendRaw(strings.Repeat(encode("MGET a"+strings.Repeat(" big", 15)), commands))
	r.await("a backlog", func(s stats.Stats) bool { return s.BufferedBytes >= maxUnsentBytes && s.InFlight == 0 })
	r.server.eachSession(func(s *session) {
		if m, ok := s.blocker.(*manyKeys); ok {
			m.since -= time.Hour
		}
	})
	for range commands {
		if got := c.read(); len(got.Elems) != 16 {
			t.Fatalf("got %.100s", got)
		}
	}
}
