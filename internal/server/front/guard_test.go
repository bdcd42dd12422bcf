package front

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

// startGuardRig gives every key the stamp 7, and has transactions describe themselves.
func startGuardRig(t *testing.T, config Config) *rig {
	r := startRig(t, config)
	r.answerWith(func(req *engine.Request) {
		var o op.Op
		o.Decode(req.Op)
		switch {
		case string(req.Key) == "udown":
			req.Status = engine.Unavailable
		case string(req.Key) == "ubusy":
			req.Status = engine.Overloaded
		case string(req.Key) == "ufar":
			req.Status, req.RefusedElsewhere = engine.Overloaded, true
		case string(req.Key) == "ufull":
			req.Reply = op.AppendFault(req.Reply, op.DiskFull)
		case o.Shape == op.Stamp:
			req.Reply = op.AppendInt(req.Reply, 7)
		case string(req.Key) == "uchanged":
			req.Reply = op.AppendNilArray(req.Reply)
		case o.If == op.IfUnchanged:
			req.Reply = op.AppendText(req.Reply, op.Status, fmt.Sprintf("since %d at %d", o.Version, o.ID.Time))
		default:
			req.Reply = op.AppendText(req.Reply, op.Status, fmt.Sprintf("unguarded at %d", o.ID.Time))
		}
	})
	return r
}

const transactionOnK = "\nMULTI -> OK\nINCR k -> QUEUED\nEXEC -> "

func TestWatchGuardsOneTransaction(t *testing.T) {
	c := startGuardRig(t, Config{}).dial()
	c.converse("WATCH k k -> OK\nWATCH k -> OK" + transactionOnK + "since 7 at 0" + transactionOnK + "unguarded at 0")
	c.converse("WATCH k -> OK\nMULTI -> OK\nEXEC -> since 7 at 0")
	c.converse("WATCH other -> OK" + transactionOnK + "-CROSSSLOT ...")
	for _, end := range []string{"UNWATCH -> OK", "RESET -> RESET", "MULTI -> OK\nDISCARD -> OK"} {
		c.converse("WATCH k -> OK\n" + end + transactionOnK + "unguarded at 0")
	}
	c.sendRaw("WATCH k\r\nMULTI\r\nINCR k\r\nEXEC\r\n")
	c.expect("OK", "OK", "QUEUED", "since 7 at 0")
}

func TestAnyRefusedWatchFailsTheExec(t *testing.T) {
	c := startGuardRig(t, Config{}).dial()
	for watch, exec := range map[string]string{
		"WATCH -> -ERR wrong number...":                                  "-EXECABORT ...",
		"WATCH k other -> -CROSSSLOT ...":                                "-EXECABORT ...",
		"WATCH k -> OK\nWATCH other -> -CROSSSLOT ...":                   "-EXECABORT ...",
		"WATCH " + strings.Repeat("k", 2000) + " -> -ERR key is long...": "-EXECABORT ...",
		"WATCH down -> OK":                                               "-EXECABORT ...",
		"WATCH busy -> OK\nWATCH k -> OK":                                "-EXECABORT ...",
	} {
		c.converse(watch + transactionOnK + exec + transactionOnK + "unguarded at 0")
	}
	c.converse("WATCH down -> OK\nMULTI -> OK\nINCR k -> QUEUED\nONCE a:5 EXEC -> -EXECABORT ...")
	c.converse("MULTI -> OK\nWATCH k -> -ERR 'watch' cannot...\nEXEC -> -EXECABORT ...")

	guest := startGuardRig(t, withUsers(t)).dial()
	guest.converse("WATCH k -> -NOAUTH ...\nAUTH w -> OK" + transactionOnK + "-EXECABORT ...")
}

func TestAFailedGuardGivesANullArray(t *testing.T) {
	c := startGuardRig(t, Config{}).dial()
	c.sendRaw("WATCH changed\r\nMULTI\r\nEXEC\r\nQUIT\r\n")
	all, err := io.ReadAll(c)
	must(t, err)
	if !strings.HasSuffix(string(all), "+OK\r\n*-1\r\n+OK\r\n") {
		t.Errorf("got %q", all)
	}
}

func TestTransactionWithAnID(t *testing.T) {
	const open = "MULTI -> OK\nINCR k -> QUEUED\n"
	startGuardRig(t, Config{RequireIDs: true}).dial().converse(`ONCE a:5 EXEC -> -ERR EXEC without MULTI
		` + open + `ONCE a:5 EXEC -> unguarded at 5
		` + open + `ONCE a:5 EXEC k 9 k 3 -> since 3 at 5
		` + open + `ONCE a:5 EXEC k -> -ERR syntax error
		` + open + `ONCE a:5 EXEC other 1 -> -CROSSSLOT ...
		` + open + `ONCE a EXEC -> -ERR invalid operation id...`)
	startGuardRig(t, withUsers(t)).dial().converse("AUTH r -> OK\nMULTI -> OK\nGET k -> QUEUED\nONCE a:5 EXEC -> -NOPERM ...")
}

// A node that refuses for load may give its slots up.
func TestOnlyRefusalsForLoadCountAsOverload(t *testing.T) {
	for key, want := range map[string]uint64{"busy": 1, "full": 0} {
		r := startGuardRig(t, Config{})
		r.dial().converse("INCR " + key + " -> -ERR TRYAGAIN ...")
		if got := r.server.Stats().Overloaded; got != want {
			t.Errorf("%s counts %d times", key, got)
		}
	}
}

func TestAnotherNodesRefusalsDoNotCountAsOverload(t *testing.T) {
	r := startGuardRig(t, Config{})
	r.dial().converse(`
		INCR far       -> -ERR TRYAGAIN ...
		MGET far down  -> -ERR TRYAGAIN ...
		INCR busy      -> -ERR TRYAGAIN ...
		MGET busy down -> -ERR TRYAGAIN ...`)
	if got := r.server.Stats().Overloaded; got != 2 {
		t.Errorf("%d refusals count as this node's", got)
	}
}

// At a bare CLUSTERDOWN or TRYAGAIN, stock clients send a whole pipeline again.
func TestNoCommandGetsAnErrorThatClientsRetry(t *testing.T) {
	r := startGuardRig(t, Config{})
	c := r.dial()
	for key, prefix := range map[string]string{"down": "CLUSTERDOWN", "busy": "TRYAGAIN", "full": "TRYAGAIN"} {
		c.takeTurns(fmt.Sprintf(`
			INCR %[1]s                 -> -ERR %[2]s ...
			GET %[1]s                  -> -ERR %[2]s ...
			EVAL return 1 %[1]s        -> -ERR %[2]s ...
			MULTI                      -> OK
			REG.ADD %[1]s 1            -> QUEUED
			EXEC                       -> -ERR %[2]s ...
			REG.GET %[1]s              -> -ERR %[2]s ...
			LEASE.RELEASE %[1]s 1      -> -ERR %[2]s ...
			ONCE a:5 INCR %[1]s        -> -ERR %[2]s ...`, key, prefix))
	}
	c.converse("ONCE a:5 INCR down -> -ERR CLUSTERDOWN ...\nONCE b:5 INCR down -> -ERR CLUSTERDOWN ...") // a run
	if counts := r.server.Stats().Errors; counts["CLUSTERDOWN"] != 9 || counts["TRYAGAIN"] != 14 {
		t.Errorf("errors are not counted by their cause: %v", counts)
	}
}

func TestTheStepsOfARefusedMultiDoNotRun(t *testing.T) {
	r := startGuardRig(t, withUsers(t, "user app on >p ~* +@read +@write +@connection", "user half on >h ~* +multi +incr"))
	r.dial().converse(`
		AUTH app p    -> OK
		MULTI         -> -NOPERM ...
		INCR k        -> -ERR MULTI was refused...
		EXEC          -> -NOPERM ...
		INCR k        -> unguarded at 0
		MULTI         -> -NOPERM ...
		INCR k        -> -ERR MULTI was refused...
		ONCE a:5 EXEC -> -NOPERM ...
		MULTI         -> -NOPERM ...
		DISCARD       -> -NOPERM ...
		AUTH half h   -> OK
		MULTI         -> OK
		INCR k        -> QUEUED
		EXEC          -> -NOPERM ...
		INCR k        -> unguarded at 0
		AUTH w        -> OK
		MULTI now     -> -ERR wrong number...
		INCR k        -> -ERR MULTI was refused...
		NONSENSE      -> -ERR unknown command...
		MULTI         -> -ERR MULTI calls can not be nested
		INCR k        -> -ERR MULTI was refused...
		EXEC          -> -EXECABORT ...
		INCR k        -> unguarded at 0`)
	r.dial().converse("MULTI -> -NOAUTH ...\nAUTH w -> OK\nINCR k -> unguarded at 0")
}

// They take anything else for the command's own reply, and so for the end of a write's doubt.
func TestRegridsOwnClientsGetTheBareWordsForItsOwnCommands(t *testing.T) {
	startGuardRig(t, Config{}).dial().converse(`
		CLUSTER ID         -> -CLUSTERDOWN ...
		ONCE a:5 INCR down -> -CLUSTERDOWN ...
		ONCE b:5 INCR down -> -CLUSTERDOWN ...
		REG.GET busy       -> -TRYAGAIN ...
		GET down           -> -ERR CLUSTERDOWN ...`)
}

func TestAnyRefusalSinceTheWatchFailsTheExec(t *testing.T) {
	c := startGuardRig(t, Config{}).dial()
	for _, refused := range []string{"NONSENSE -> -ERR unknown...", "SUNION k other -> -CROSSSLOT ..."} {
		c.converse("WATCH k -> OK\n" + refused + transactionOnK + "-EXECABORT ..." + transactionOnK + "unguarded at 0")
	}
	c.converse("WATCH k -> OK\nGET -> -ERR wrong number...\nINCRBY k x -> -ERR value is not..." + transactionOnK + "since 7 at 0") // as in Valkey
	for _, refused := range []string{"DISCARD now -> -ERR wrong number...", "MULTI -> -ERR MULTI calls..."} {
		c.converse("MULTI -> OK\nINCR k -> QUEUED\n" + refused + "\nINCR k -> QUEUED\nEXEC -> -EXECABORT ...")
	}
}

func TestAWatchThatASubscriberSendsFailsTheExec(t *testing.T) {
	r := startRig(t, Config{})
	watch(r, 1, "v")
	c := r.dial()
	c.converse(`SUBSCRIBE k -> ["subscribe" "k" 1]`)
	c.expect(`["message" "k" "1 v"]`)
	c.converse("WATCH k -> -ERR Can't execute...\nUNSUBSCRIBE -> [\"unsubscribe\" \"k\" 0]" + transactionOnK + "-EXECABORT ...")
}

// startLosingRights returns a writer, and a function that takes a right from it that it does not use.
func startLosingRights(t *testing.T) (*rig, *testClient, func()) {
	config := withUsers(t, "user app on >p ~* +@all")
	r := startGuardRig(t, config)
	r.server.quietTime = 2 * patience
	c := r.dial()
	c.converse("AUTH app p -> OK\nINCR k -> unguarded at 0")
	t.Cleanup(r.fallQuiet)
	return r, c, func() {
		config.Users.Replace(usersOf(t, "user app on >p ~* +@all -scan"))
		r.awaitSession("the withdrawal", func(s *session) bool { return s.withdrawn })
	}
}

func (r *rig) awaitSession(what string, ok func(*session) bool) {
	r.t.Helper()
	r.await(what, func(stats.Stats) (found bool) {
		r.server.eachSession(func(s *session) { found = found || ok(s) })
		return found
	})
}

func TestAWatchThatIsRefusedAsRightsChangeFailsTheExec(t *testing.T) {
	r, c, loseRight := startLosingRights(t)
	r.hold()
	c.sendRaw(encode(roamingScript+"1 {t}a") + "WATCH k\r\nMULTI\r\nINCR k\r\nEXEC\r\nQUIT\r\n")
	r.awaitSession("the watch to wait", (*session).holdsCommand)
	loseRight()
	r.release()
	c.expect("unguarded at 0", "-NOAUTH ...", "OK", "QUEUED", "-EXECABORT ...")
}

func TestAScriptThatIsRefusedAsRightsChangeDoesNotRunInAnothersPlace(t *testing.T) {
	r, c, loseRight := startLosingRights(t)
	r.hold()
	c.sendRaw("EVALSHA " + strings.Repeat("a", 40) + " 1 k\r\nEVALSHA " + strings.Repeat("b", 40) + " 1 k\r\nQUIT\r\n")
	r.awaitHeld(1)
	loseRight()
	r.awaitHeld(2)
	c.expect("-NOAUTH ...")
	answer := func() {
		r.locked(func() {
			req := r.held[0]
			r.held, req.Status, req.Reply = r.held[1:], engine.OK, op.AppendNil(op.AppendArray(nil, 1))
			r.server.Complete([]*engine.Request{req})
		})
	}
	answer()
	time.Sleep(50 * time.Millisecond) // The answer must have no effect, so there is nothing to wait for.
	r.awaitSession("the second to wait for its own answer", (*session).holdsCommand)
	if r.heldCount() != 1 {
		t.Fatal("the first script was asked for again")
	}
	answer()
	c.expect("-NOSCRIPT ...")
}
