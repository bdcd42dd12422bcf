package front

import (
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
)

func TestSlowLogHasSlowCommandsWithoutTheirValues(t *testing.T) {
	r := startNamesRig(t, Config{})
	c := r.dial()
	c.converse("CLIENT SETNAME me -> OK\nSLOWLOG GET -> []\nSLOWLOG GET x -> -ERR ...")
	for _, command := range []string{"ONCE a:1 SET k secret", "EXISTS a b"} {
		r.hold()
		c.sendRaw(encode(command))
		r.await("the command", func(s stats.Stats) bool { return s.InFlight > 0 })
		time.Sleep(stats.SlowAfter)
		r.release()
		c.read()
	}
	entries := c.do("SLOWLOG GET -1").Elems
	if len(entries) != 2 || entries[0].Elems[3].String() != `["exists" "a"]` || entries[1].Elems[3].String() != `["set" "k"]` ||
		entries[0].Elems[0].Int != 1 || entries[0].Elems[2].Int < stats.SlowAfter.Microseconds() || entries[0].Elems[5].String() != `"me"` {
		t.Errorf("the log has %v", entries)
	}
	c.converse("SLOWLOG GET 1 -> [[1 ...\nSLOWLOG LEN -> 2\nSLOWLOG RESET -> OK\nSLOWLOG LEN -> 0")
}

// Some clients send INFO on every connection, also in the midst of a failover.
func TestInfoVisitsTheSlotsOnlyIfAskedTo(t *testing.T) {
	r := startRig(t, withUsers(t, "user monitor on >mon +info", "user all on >all ~* +@all"))
	r.answerWith(func(*engine.Request) { t.Error("a slot was asked") })
	r.dial().converse("AUTH all all -> OK\nINFO -> \"# Server...\nINFO default -> \"# Server...")
	r.dial().converse("AUTH monitor mon -> OK\nINFO keyspace -> \"# Keyspace\\r\\n\"")
	r.clusterPort().dial().converse("AUTH all all -> OK\nINFO keyspace -> \"# Keyspace\\r\\n\"")
}

func TestOOMIsCountedByItsOwnName(t *testing.T) {
	r := startRig(t, Config{})
	r.answerWith(func(req *engine.Request) { req.Reply = op.AppendFault(req.Reply, op.MemoryFull) })
	c := r.dial()
	c.converse("SET k v -> -OOM ...\nROLE -> [\"master\" 0 []]")
	if info := c.do("INFO errorstats").String(); !strings.Contains(info, "errorstat_OOM:count=1") {
		t.Errorf("INFO gives %s", info)
	}
}
