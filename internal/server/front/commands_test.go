package front

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/topology"
)

func TestBuiltins(t *testing.T) {
	startRig(t, Config{}).dial().converse(`
		ping hi                      -> "hi"
		PING a b                     -> -ERR wrong number of arguments for 'ping' command
		ECHO hi                      -> "hi"
		SELECT 0                     -> OK
		SELECT 1                     -> -ERR DB index is out of range...
		HELLO 4                      -> -NOPROTO...
		HELLO 3 SETNAME              -> -ERR Syntax error in HELLO option: it takes AUTH user password, and SETNAME name
		HELLO 3 SETNAME me           -> ["server" "regrid" "version" "7.2.0" "proto" 3 "id" 1...
		CLIENT GETNAME               -> "me"
		CLIENT SETNAME é             -> -ERR Client names cannot...
		CLIENT SETINFO LIB-NAME lib  -> OK
		CLIENT LIST                  -> "id=1 addr=127.0.0.1:...
		CLIENT TRACKING ON OPTIN     -> -ERR client-side caching is not supported...
		CLIENT MAINT_NOTIFICATIONS   -> -ERR unknown subcommand...
		CLIENT KILL ID 99            -> 0
		RESET                        -> RESET
		CLIENT GETNAME               -> nil
		AUTH secret                  -> -ERR AUTH <password> called without...
		CONFIG GET save DATAB*       -> ["databases" "1" "save" ""]
		CONFIG GET notify-*          -> ["notify-keyspace-events" ""]
		CONFIG SET notify-keyspace-events Ex -> -ERR keyspace notifications are not supported: SUBSCRIBE to a key by its own name...
		SUBSCRIBE k __keyevent@0__:expired   -> -ERR keyspace notifications are not supported...
		SSUBSCRIBE __keyspace@0__:k          -> -ERR keyspace notifications are not supported...
		PSUBSCRIBE __key*__:*                -> -ERR keyspace notifications are not supported...
		INFO persistence             -> "# Persistence\r\nloading:0\r\n"
		COMMAND INFO nope client|id  -> [nil ["client|id" 2 [noscript] 0 0 0 [@connection @slow] [] [] []]]
		COMMAND INFO once            -> [["once" -4 [write denyoom noscript] 3 3 1 [@write] [] [["flags" [RW access update incomplete ...
		COMMAND GETKEYS SET k v      -> ["k"]
		COMMAND GETKEYS WATCH k      -> ["k"]
		CLUSTER KEYSLOT foo          -> 12182
		CLUSTER SLOTS                -> -ERR CLUSTERDOWN this node is not part of a cluster yet...
		CLUSTER INFO                 -> "cluster_state:fail...
		SCRIPT LOAD return           -> "63143b6f8007b98c53ca2149822777b3566f9241"
		SCRIPT EXISTS 63143b6f8007b98c53ca2149822777b3566f9241 0 -> [1 0]
		SCRIPT LOAD (                -> -ERR Error compiling script...
		SCRIPT FLUSH                 -> OK
		EVALSHA 63143b6f8007b98c53ca2149822777b3566f9241 1 k -> -NOSCRIPT...
		REGRID status {}             -> "status {}"
		REGRID fail                  -> -ERR two  lines
		XADD stream 1                -> -ERR unknown command 'XADD': there are no streams...
		ONCE a:1 XADD stream 1       -> -ERR unknown command 'XADD': there are no streams...
		FLUSHALL                     -> -ERR FLUSHALL and FLUSHDB delete every register...
		QUIT                         -> OK`)
}

func TestRequestsDescribeTheirCommands(t *testing.T) {
	r := startRig(t, Config{})
	r.answerWith(func(req *engine.Request) {
		req.Reply = op.AppendText(req.Reply, op.Status, fmt.Sprintf("%s %d %d %d", req.Key, req.Slot, req.Kind, req.Session))
	})
	r.dial().converse(fmt.Sprintf(`
		GET foo                          -> ufoo 12182 %d 1
		INCR {foo}x                      -> u{foo}x 12182 %d 1
		ONCE a:1799152840123456 INCR foo -> ufoo 12182 %d 1`, engine.Read, engine.Write, engine.WriteOnce))
}

func TestStatusesBecomeErrors(t *testing.T) {
	r := startRig(t, Config{})
	r.answerWith(func(req *engine.Request) {
		req.Status = map[string]engine.Status{"udown": engine.Unavailable, "ubusy": engine.Overloaded, "ulost": engine.Unknown}[string(req.Key)]
	})
	r.dial().converse(`
		REG.ADD down 1 -> -ERR CLUSTERDOWN ...
		ONCE a:1799152840123456 INCR busy -> -ERR TRYAGAIN ...
		INCR lost -> -UNKNOWN ...
		REG.GET lost -> -ERR CLUSTERDOWN ...
		ONCE a:1799152840123456 INCR lost -> -` + errUnknownOnce)
	s := r.server.Stats()
	if s.Errors["CLUSTERDOWN"] != 2 || s.Errors["TRYAGAIN"] != 1 || s.Errors["UNKNOWN"] != 2 || s.Reads.Count != 1 || s.Writes.Count != 4 {
		t.Errorf("stats: %+v", s)
	}
}

func TestHelloAffectsOnlyLaterReplies(t *testing.T) {
	r := startRig(t, Config{})
	r.answerWith(func(req *engine.Request) { req.Reply = op.AppendNil(req.Reply) })
	r.hold()
	c := r.dial()
	c.sendRaw("GET a\r\nHELLO 3\r\nGET a\r\nQUIT\r\n")
	r.awaitHeld(2)
	r.release()
	all, err := io.ReadAll(c)
	must(t, err)
	if text := string(all); !strings.HasPrefix(text, "$-1\r\n%7\r\n") || !strings.HasSuffix(text, "_\r\n+OK\r\n") {
		t.Errorf("got %q", text)
	}
}

func TestRequireIDs(t *testing.T) {
	startRig(t, Config{RequireIDs: true}).dial().converse(`
		GET k   -> "k"
		INCR k  -> -ERR this node requires an id...
		ONCE a:1799152840123456 INCR k   -> "k"
		REG.RESOLVE k a:1799152840123456 -> "k"
		MULTI   -> OK
		INCR k  -> QUEUED
		EXEC    -> -ERR this node requires an id...`)
}

func TestTransactions(t *testing.T) {
	r := startRig(t, Config{})
	r.dial().converse(`
		EXEC    -> -ERR EXEC without MULTI
		MULTI   -> OK
		MULTI   -> -ERR MULTI calls can not be nested
		EXEC    -> -EXECABORT ...
		MULTI   -> OK
		INCR k  -> QUEUED
		PTTL k  -> QUEUED
		EXEC    -> "k"
		MULTI   -> OK
		EXEC    -> []
		MULTI   -> OK
		INCR a  -> QUEUED
		INCR b  -> QUEUED
		EXEC    -> -CROSSSLOT ...
		MULTI   -> OK
		INCR a  -> QUEUED
		DISCARD -> OK
		MULTI   -> OK
		REG.WAIT a 0 1 -> -ERR 'reg.wait' cannot be part...
		DBSIZE  -> -ERR 'dbsize' cannot be part...
		INCR a  -> QUEUED
		EXEC    -> -EXECABORT ...`)
	r.dial().converse("MULTI -> OK\n" + strings.Repeat("GET k -> QUEUED\n", op.MaxSteps) + "GET k -> -ERR a transaction holds...\nEXEC -> -EXECABORT...")
	if s := r.server.Stats(); s.Reads.Count != 0 || s.Writes.Count != 1 {
		t.Errorf("%d reads and %d writes reached the backend", s.Reads.Count, s.Writes.Count)
	}
}

// scattered gives slots 0 and 1 to node 1, and deals the rest to nodes 1 and 2 and to no one.
func scattered() *topology.Topology {
	t := &topology.Topology{Self: 1, Nodes: []topology.Node{{ID: 1, Addr: "127.0.0.1:7001"}, {ID: 2, Addr: "[::1]:7002", Down: true}}}
	for slot := range t.Owners {
		t.Owners[slot] = engine.NodeID(slot % 3)
	}
	t.Members = func(uint16) []engine.NodeID { return []engine.NodeID{2, 3} }
	return t
}

func TestClusterCommands(t *testing.T) {
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		r.topology.Store(scattered())
		c, one, two := r.dial(), topology.RedisID(1), topology.RedisID(2)
		slots := fmt.Sprintf(`CLUSTER SLOTS -> [[0 1 ["127.0.0.1" 7001 %q]] [2 2 ["::1" 7002 %q]] [3 4 ...`, one, two)
		c.converse(strings.Repeat(slots+"\nGET a -> \"a\"\n", 12) + fmt.Sprintf(`CLUSTER MYID -> %q
			CLUSTER NODES  -> "%[1]s 127.0.0.1:7001@0 myself,master - 0 0 0 connected 0-1 3-4 ...
			CLUSTER SHARDS -> [["slots" [0 1 3 4 ...
			CLUSTER INFO   -> "cluster_state:ok\r\ncluster_slots_assigned:16384\r\ncluster_slots_ok:16384\r\ncluster_slots_pfail:0\r\ncluster_slots_fail:0...`, one))
		r.topology.Store(&topology.Topology{Self: 2, Nodes: scattered().Nodes})
		c.converse(fmt.Sprintf(`CLUSTER SLOTS -> [[0 %d ["::1" 7002 %q]]]`, keyslot.Count-1, two))
	})
}

func TestClusterRoutes(t *testing.T) {
	r := startRig(t, Config{})
	aLittleScattered := func() *topology.Topology {
		t := scattered()
		clear(t.Owners[100:])
		return t
	}
	r.topology.Store(aLittleScattered())
	c := r.dial()
	tag := string(c.do("CLUSTER ROUTES").Elems[2].Bytes)
	c.converse(`CLUSTER ROUTES stale -> [[["127.0.0.1:7001" ""] ["[::1]:7002" ""]] [[1 0 1] [2 1] [4 0 1] ...
		CLUSTER ROUTES a b -> -ERR syntax error`)
	r.topology.Store(aLittleScattered())
	if reply := c.do("CLUSTER ROUTES " + tag); reply.Kind != resp.Null {
		t.Errorf("an unchanged table was sent again: %.50s", reply)
	}
}

func TestCommandListsEveryCommand(t *testing.T) {
	c := startRig(t, Config{}).dial()
	count := c.do("COMMAND COUNT").Int
	entries := c.do("COMMAND").Elems
	if int64(len(entries)) != count || !slices.ContainsFunc(entries, func(v resp.Value) bool { return string(v.Elems[0].Bytes) == "reg.add" }) {
		t.Errorf("COMMAND COUNT is %d, and COMMAND gives %v", count, entries)
	}
}

func TestNewsOfRoutesNeverWaits(t *testing.T) {
	r, view := startRig(t, Config{}), scattered()
	measured := make(chan struct{})
	view.Loads = func() routing.Loads {
		<-measured
		return routing.Loads{Capacity: 9, Rest: 8, Hot: []routing.Rate{{Of: 7, PerSecond: 6}}}
	}
	r.topology.Store(view)
	c := r.dial()
	tag := string(c.do("CLUSTER ROUTES").Elems[2].Bytes)
	if reply := c.do("CLUSTER ROUTES stale NEWS"); reply.Kind != resp.Null {
		t.Errorf("before there is any: %v", reply)
	}
	close(measured)
	for quoted, table := range map[string]resp.Kind{"stale": resp.Array, tag: resp.Null} {
		reply := resp.Value{Kind: resp.Null}
		for reply.Kind == resp.Null {
			reply = c.do("CLUSTER ROUTES " + quoted + " news")
		}
		if len(reply.Elems) != 5 || reply.Elems[0].Kind != table || reply.Elems[3].String() != "[7 6]" {
			t.Errorf("for %s: %.200v", quoted, reply)
		}
	}
}

func TestClusterInfoCountsTheSlotsThatCannotBeRead(t *testing.T) {
	for failing, state := range map[int]string{0: "ok", 100: "ok", keyslot.Count: "fail"} {
		r, view := startRig(t, Config{}), scattered()
		view.Members = func(slot uint16) []engine.NodeID { return []engine.NodeID{engine.NodeID(min(slot/100, 1))} }
		r.topology.Store(view)
		r.answerWith(func(req *engine.Request) {
			if int(req.Slot) < failing {
				req.Status = engine.Unavailable
			}
		})
		r.dial().converse(fmt.Sprintf(`CLUSTER INFO -> "cluster_state:%s\r\ncluster_slots_assigned:16384\r\n`+
			`cluster_slots_ok:%d\r\ncluster_slots_pfail:0\r\ncluster_slots_fail:%d\r\n...`, state, keyslot.Count-failing, failing))
	}
}
