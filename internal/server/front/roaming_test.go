package front

import (
	"testing"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/release"
)

const roamingScript, settledScript = "EVAL redis.call('GET',ARGV[1]) ", "EVAL redis.call('GET',KEYS[1]) "

func TestAScriptThatRoamsIsInFlightOnlyBesideCommandsThatKeepTheirOrderWithIt(t *testing.T) {
	for _, test := range []struct {
		lines    []string
		together int
	}{
		{[]string{roamingScript + "1 {t}a", "GET {t}b"}, 1},
		{[]string{"GET {t}b", roamingScript + "1 {t}a"}, 1},
		{[]string{roamingScript + "1 {t}a", "WATCH {t}b"}, 1},
		{[]string{roamingScript + "1 {t}a", "MGET {t}b {u}b"}, 1},
		{[]string{"MULTI", roamingScript + "1 {t}a", "EXEC", "GET {t}b"}, 1},
		{[]string{roamingScript + "2 {t}a {t}b", "GET {t}b", "GET {u}b", roamingScript + "2 {t}c {t}b", "GET {t}d"}, 3},
		{[]string{roamingScript + "1 {t}a", roamingScript + "1 {t}a", "MGET {t}b {t}a", "GET {t}b"}, 3},
		{[]string{settledScript + "1 {t}a", settledScript + "1 {t}b", "GET {t}c"}, 3},
	} {
		r := startRig(t, Config{})
		c := r.dialWarm()
		r.answerWith(func(req *engine.Request) { req.Reply = op.AppendText(req.Reply, op.Error, "ERR answered") })
		r.hold()
		pipeline := ""
		for _, line := range test.lines {
			pipeline += encode(line)
		}
		c.sendRaw(pipeline) // One read takes all of it, so one call of Submit has all that may go.
		if r.awaitHeld(test.together); r.heldCount() != test.together {
			t.Errorf("%d of %q are in flight", r.heldCount(), test.lines)
		}
		r.release()
		for range test.lines {
			c.read()
		}
	}
}

func TestOnlyAScriptThatRoamsTakesItsUsersRightsAlongAndOnlyToOwnersThatKnowThem(t *testing.T) {
	for version, want := range map[release.Version]string{release.V7: "0", release.V8: "1"} {
		r := startRig(t, Config{OldestPeer: func() release.Version { return version }})
		r.answerWith(func(req *engine.Request) {
			var o op.Op
			req.Reply = op.AppendBool(req.Reply, o.Decode(req.Op) && o.Reach() != nil)
		})
		r.dial().converse(roamingScript + "1 k -> " + want + "\nONCE a:1 " + roamingScript + "2 {t}a {t}b -> " + want + "\n" + settledScript + "1 k -> 0")
	}
}

func TestAClientCanAskWhetherAScriptRoams(t *testing.T) {
	startRig(t, Config{}).dial().converse("COMMAND ROAMS " + roamingScript + "-> 1\nCOMMAND ROAMS " + settledScript + `-> 0
		COMMAND ROAMS EVALSHA 63143b6f8007b98c53ca2149822777b3566f9241 -> nil
		SCRIPT LOAD return                                             -> "63143b6f...
		COMMAND ROAMS EVALSHA 63143b6f8007b98c53ca2149822777b3566f9241 -> 0
		COMMAND ROAMS GET k                                            -> -ERR syntax error`)
}
