package front

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

const barred = "-ERR TRYAGAIN an earlier command..."

// startUnreadRig refuses each read of a key whose name has "big", and each script that reads one that has "slow".
func startUnreadRig(t *testing.T, config Config) *rig {
	r := startRig(t, config)
	r.answerWith(func(req *engine.Request) {
		switch key := string(req.Key); {
		case op.ShapeOf(req.Op) == op.Stamp:
			req.Reply = op.AppendInt(req.Reply, 7)
		case req.Kind == engine.Read && strings.Contains(key, "big") || op.CodeOf(req.Op) == op.Eval && strings.Contains(key, "slow") && strings.Contains(string(req.Op), "GET"):
			req.Reply = op.AppendFault(req.Reply, op.ReplyTooLong)
		case key == "usoldout":
			req.Reply = op.MarkFailure(op.AppendText(req.Reply, op.Error, "ERR SOLDOUT"), 0)
		case op.CodeOf(req.Op) == op.Recall:
			req.Reply = op.AppendText(req.Reply, op.Error, command.ErrNoScript.Error())
		case req.Kind == engine.Read && key == "uset":
			req.Reply = op.AppendFault(req.Reply, op.WrongType)
		case op.ShapeOf(req.Op) == op.OldValueList:
			req.Reply = op.AppendInt(op.AppendArray(req.Reply, 1), 1)
		default:
			req.Reply = op.AppendInt(req.Reply, 1)
		}
	})
	return r
}

func TestNoWriteDestroysWhatARefusedCommandWasToShow(t *testing.T) {
	const tooLong = " -> -ERR the reply would be too long...\n"
	r := startUnreadRig(t, withUsers(t, "user app on >p ~* +@all -hgetall"))
	c := r.dial()
	c.converse("AUTH app p -> OK")
	for refused, key := range map[string]string{
		"LRANGE big 0 -1" + tooLong:                                          "big",
		"MGET {big}a {big}b" + tooLong:                                       "{big}b",
		"MGET a big" + tooLong:                                               "a",
		settledScript + "1 slow" + tooLong:                                   "slow",
		roamingScript + "1 {slow}a" + tooLong:                                "{slow}b",
		"MULTI -> OK\nGET big -> QUEUED\nEXEC" + tooLong:                     "big",
		"HGETALL k -> -NOPERM ...\n":                                         "k",
		"SUNION a k -> -CROSSSLOT ...\n":                                     "k",
		"XRANGE k - + -> -ERR unknown command...\n":                          "k",
		"MULTI -> OK\nGET k -> QUEUED\nNO -> -ERR ...\nEXEC -> -EXEC...\n":   "k",
		"MULTI -> OK\nHGETALL k -> -NOPERM ...\nEXEC -> -EXECABORT ...\n":    "k",
		"MULTI -> OK\nGET a -> QUEUED\nGET k -> QUEUED\nEXEC -> -CROSS...\n": "k",
	} {
		for _, write := range []string{"DEL %s", "SET %s v", "LTRIM %s 5 -1", "PEXPIRE %s 0", "BLPOP %s 1", "EVAL redis.call('DEL',KEYS[1]) 1 %s"} {
			write = fmt.Sprintf(write, key)
			c.converse(refused + write + " -> " + barred + "\nRPUSH " + key + " v -> 1\nDEL other -> 1")
			c.converse(write + " -> 1") // Its caller has seen the error.
		}
		c.converse(refused + "MULTI -> OK\nDEL " + key + " -> QUEUED\nEXEC -> " + barred)
	}
	c.converse("GET big" + tooLong + "RENAME big {big}2 -> " + barred + "\nDEL {big}2 -> " + barred)
	c.converse("RENAME {k}1 archive -> -CROSSSLOT ...\nRENAME {k}0 {k}1 -> " + barred)
	c.converse("COPY {k}1 archive -> -CROSSSLOT ...\nCOPY {k}0 {k}1 REPLACE -> " + barred)
	c.converse("GET big" + tooLong + "DEL other big -> -UNKNOWN 1 of the 2 keys failed (tryagain)...")
	c.converse("HGETALL k -> -NOPERM ...\nDEL other k -> " + barred)
	c.sendRaw(encode("MGET "+strings.Join(numberedKeys(17000), " ")) + "DEL k5\r\n")
	c.expect("-ERR ...", barred)
}

func TestOtherWritesRunBehindARefusal(t *testing.T) {
	const tooLong = " -> -ERR the reply would be too long...\n"
	r := startUnreadRig(t, Config{})
	r.dial().converse("GET set -> -WRONGTYPE ...\nDEL set -> 1")
	r.dial().converse("GET k -> 1\nDEL k -> 1\nXRANGE k - + -> -ERR unknown...") // The delete waits, and the refusal comes later.
	r.dial().converse("GET big" + tooLong + "INCR big -> 1\nEXPIRE big 60 -> 1\nDEL {big}other -> 1")
	r.dial().converse(settledScript + "1 slow" + tooLong + settledScript + "1 slow" + tooLong)
	own := r.dial()
	own.do("CLUSTER ID")
	own.converse("GET big" + tooLong + "DEL big -> 1")
}

func TestAWriteThatWaitsForAReadHoldsUpNoOtherSlotAndNoCounter(t *testing.T) {
	for pipeline, together := range map[string]int{
		"GET a\r\nDEL a\r\nINCR a\r\nGET b\r\nDEL c\r\n":                                   3,
		"GET a\r\nSET a v\r\nGET a\r\nGET {a}b\r\nSET {a}b v\r\nINCR {a}c\r\nGET {a}d\r\n": 3,
		"GET a\r\nDEL a\r\nGET {a}b\r\nGET c\r\n":                                          2,
		strings.Repeat("INCR a\r\nGET a\r\nEXPIRE a 60\r\n", 10):                           30,
		strings.Repeat("SUNIONSTORE {a}x a {a}b\r\nSUNIONSTORE {a}y a {a}b\r\n", 5):        10,
		strings.Repeat("COPY a {a}x\r\nCOPY a {a}y\r\n", 5):                                10,
		strings.Repeat("HINCRBY a n 1\r\nHSET a at 1\r\n", 10):                             20,
		strings.Repeat("MULTI\r\nINCR a\r\nSET {a}at 1\r\nEXEC\r\n", 10):                   10,
		strings.Repeat(encode("EVAL redis.call('INCR',KEYS[1]) 1 a")+"LPOP b\r\n", 5):      10,
	} {
		r := startRig(t, Config{})
		c := r.dialWarm()
		r.hold()
		c.sendRaw(pipeline)
		if r.awaitHeld(together); r.server.Stats().InFlight != together {
			t.Errorf("%d of %q are in flight", r.server.Stats().InFlight, pipeline)
		}
		r.release()
		c.read()
	}
}

func TestAReadThatTheOwnerRefusesAfterAWatchFailsTheExec(t *testing.T) {
	c := startUnreadRig(t, Config{}).dial()
	c.converse("WATCH k -> OK\nGET big -> -ERR the reply..." + transactionOnK + "-EXECABORT ...")
	c.converse("WATCH k -> OK\nGET set -> -WRONGTYPE ..." + transactionOnK + "1")
	c.converse("GET big -> -ERR the reply...\nWATCH k -> OK" + transactionOnK + "1")
}

func TestARefusalFromBeforeAnUnwatchFailsNoLaterExec(t *testing.T) {
	r := startUnreadRig(t, Config{})
	c := r.dial()
	c.converse("WATCH k -> OK")
	r.hold()
	c.sendRaw("GET big\r\nUNWATCH\r\nWATCH k\r\n")
	r.awaitHeld(2)
	r.release()
	c.expect("-ERR the reply...", "OK", "OK")
	c.converse(transactionOnK + "1")
}

func TestErrorsThatValkeyGivesTooBarNothingAndFailNoExec(t *testing.T) {
	missing := "EVALSHA " + strings.Repeat("a", 40) + " 1 k -> -NOSCRIPT ..."
	for failing, key := range map[string]string{settledScript + "1 soldout -> -ERR SOLDOUT": "{soldout}", missing: "k", "ONCE a:5 " + missing: "k"} {
		startUnreadRig(t, Config{}).dial().converse(failing + "\nEVAL redis.call('DEL',KEYS[1]) 1 " + key + " -> 1")
		startUnreadRig(t, Config{}).dial().converse("WATCH k -> OK\n" + failing + transactionOnK + "1")
	}
	startUnreadRig(t, Config{}).dial().converse(settledScript + "1 soldout -> -ERR SOLDOUT\nDEL soldout -> -ERR SOLDOUT") // It has reached the backend.
}

func TestOrdinaryErrorsAreMarkedForAClientThatAsks(t *testing.T) {
	startUnreadRig(t, Config{}).dial().converse(`
		INCRBY k -> -ERR wrong number of arguments for 'incrby' command
		CLIENT CAPA ordinary -> OK
		INCRBY k -> -ERR wrong number of arguments for 'incrby' command (ORDINARY)
		GET big -> -ERR the reply would be too long, so nothing was changed
		` + settledScript + "1 soldout -> -ERR SOLDOUT (ORDINARY)")
}

// A client takes a script's marked error for proof that the owner can tell refusals.
func TestOnlyItsOwnerMakesAScriptsErrorOrdinary(t *testing.T) {
	r := startRig(t, Config{})
	r.answerWith(func(req *engine.Request) { req.Reply = op.AppendText(req.Reply, op.Error, "ERR syntax error") }) // as from release 8
	r.dial().converse(`
		CLIENT CAPA ordinary -> OK
		LPOP k -> -ERR syntax error (ORDINARY)
		ONCE a:5 EVAL return(1) 1 k -> -ERR syntax error
		ONCE b:5 EVAL return(1) 2 k -> -ERR Number of keys can't be greater than number of args`)
}

func TestAScriptThatCouldNotBeLookedUpIsRefused(t *testing.T) {
	r := startUnreadRig(t, Config{})
	r.locked(func() { r.scriptsStatus = engine.Unavailable })
	missing := "EVALSHA " + strings.Repeat("a", 40) + " 1 k -> -NOSCRIPT ...\n"
	r.dial().converse(missing + "DEL k -> " + barred)
	r.dial().converse("MULTI -> OK\n" + missing + "DEL k -> QUEUED\nEXEC -> -EXECABORT ...")
}

func TestARefusedWaitOrCountAfterAWatchFailsTheExec(t *testing.T) {
	for _, read := range []string{"REG.WAIT j 0 100", "DBSIZE"} {
		r := startUnreadRig(t, Config{})
		c := r.dial()
		c.converse("WATCH k -> OK")
		r.answerWith(func(req *engine.Request) { req.Status = engine.Unavailable })
		c.converse(read + " -> -ERR CLUSTERDOWN ...")
		c.converse(transactionOnK + "-EXECABORT ...")
	}
}

func TestWritesThatWaitAreLetGoWithTheirConnection(t *testing.T) {
	r := startRig(t, Config{})
	c := r.dialWarm()
	r.hold()
	c.sendRaw("GET a\r\nLPOP a\r\nLPOP a\r\nMGET a b\r\nDEL b\r\n")
	r.awaitHeld(2)
	r.server.eachSession((*session).close)
	r.release()
	r.await("all to be counted off", func(s stats.Stats) bool {
		return s.InFlight == 0 && s.BufferedBytes == 0 && r.server.reservedBytes.Load() == 0
	})
}

// Each command has a number, which a write has as its value. The backend answers in a random order, and refuses some reads.
func TestRandomPipelinesKeepEachKeysOrderAndDestroyNothingUnread(t *testing.T) {
	for seed := range uint64(20) {
		random, r := rand.New(rand.NewPCG(seed, 1)), startRig(t, Config{})
		c, keys := r.dialWarm(), []string{"{t}a", "{t}b", "{t}c", "u"}
		var commands [][]string
		var pipeline string
		for n := range 60 {
			a, b := keys[random.IntN(4)], keys[random.IntN(3)]
			words := [][]string{
				{"GET", a}, {"MGET", a, b}, {"APPEND", a, fmt.Sprint("#", n, "#")}, {"SET", a, fmt.Sprint("#", n, "#")},
				{"MSET", keys[random.IntN(3)], fmt.Sprint("#", n, "#"), b, "v"},
			}[random.IntN(5)]
			commands, pipeline = append(commands, words), pipeline+encode(strings.Join(words, " "))
		}
		var started []int
		r.answerWith(func(req *engine.Request) {
			if req.Reply = op.AppendInt(op.AppendArray(req.Reply, 1), 1); req.Kind == engine.Read && random.IntN(12) == 0 {
				req.Status = engine.Unavailable
			}
		})
		r.hold()
		c.sendRaw(pipeline)
		r.awaitInput(uint64(100*len(encode("GET a")) + len(pipeline)))
		var pending []*engine.Request
		r.await("all replies", func(stats.Stats) (done bool) {
			r.locked(func() {
				for _, req := range r.held {
					if parts := strings.Split(string(req.Op), "#"); len(parts) >= 3 {
						var n int
						_, _ = fmt.Sscan(parts[len(parts)-2], &n)
						started = append(started, n)
					}
				}
				if pending, r.held = append(pending, r.held...), nil; len(pending) > 0 {
					i := random.IntN(len(pending))
					r.complete(pending[i : i+1])
					pending = slices.Delete(pending, i, i+1)
				}
			})
			r.server.eachSession(func(s *session) { done = s.calls.length == 0 })
			return done
		})
		unread, last := map[string]bool{}, map[string]int{}
		for n, words := range commands {
			failed, own := c.read().Err() != nil, slices.DeleteFunc(slices.Clone(words), func(word string) bool { return !slices.Contains(keys, word) })
			at, isRead := slices.Index(started, n), strings.HasSuffix(words[0], "GET")
			mustFail := strings.HasSuffix(words[0], "SET") && slices.ContainsFunc(own, func(key string) bool { return unread[key] })
			if !isRead && (failed != mustFail || failed != (at < 0)) {
				t.Fatalf("seed %d: %q failed: %v, started: %v, behind unread keys %v", seed, words, failed, at >= 0, unread)
			}
			for _, key := range own {
				if unread[key] = unread[key] || isRead && failed; at >= 0 && at < last[key] {
					t.Fatalf("seed %d: %q passed an earlier write of %s", seed, words, key)
				}
				last[key] = max(last[key], at)
			}
		}
	}
}

func TestNoFlushRunsBehindARefusedRead(t *testing.T) {
	c := startUnreadRig(t, Config{AllowFlush: true}).dial()
	c.converse("GET big -> -ERR the reply...\nFLUSHALL -> " + barred + "\nFLUSHDB -> " + barred + "\nPING -> PONG")
}
