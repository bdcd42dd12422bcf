package front

import (
	"fmt"
	"testing"

	"github.com/regrid/regrid/internal/keyslot"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
	"github.com/regrid/regrid/internal/server/front/topology"
)

// twoNodes is the view of node 1, which owns only the key "here".
func twoNodes(eldest engine.NodeID) *topology.Topology {
	t := &topology.Topology{
		Self: 1, Elders: []engine.NodeID{eldest},
		Nodes: []topology.Node{{ID: 1, Addr: "h:1", ClusterAddr: "h:11"}, {ID: 2, Addr: "h:2", ClusterAddr: "h:12"}},
	}
	for slot := range t.Owners {
		t.Owners[slot] = 2
	}
	t.Owners[keyslot.Of([]byte("here"))] = 1
	t.Members = func(slot uint16) []engine.NodeID { return t.Owners[slot : slot+1] }
	return t
}

func (r *rig) dialAs(library string) *testClient {
	c := r.dial()
	if library != "" {
		c.converse("CLIENT SETINFO LIB-NAME " + library + " -> OK")
	}
	return c
}

func TestWhatFollowsAMovedCommandIsMovedToo(t *testing.T) {
	eachVariant(t, Config{}, func(t *testing.T, r *rig) {
		r.topology.Store(twoNodes(2))
		r.answerWith(func(req *engine.Request) {
			if req.Slot == 7629 {
				t.Errorf("%s ran", req.Key)
			}
			answerWithKey(req)
		})
		c := r.clusterPort().dialAs("node-redis")
		c.converse(`INCR here -> "here"`)
		c.converse("INCR k -> -MOVED 7629 h:2")
		c.sendRaw(encode("INCR other") + encode("INCR k") + encode("DEL {k}a {k}b") + encode("MULTI") + encode("INCR k") + encode("EXEC"))
		c.expect(`"other"`, "-MOVED 7629 h:2", "-MOVED 7629 h:2", "OK", "-MOVED 7629 h:2", "-EXECABORT Transaction discarded because of previous errors.")
		c.converse("WATCH k {k}a -> -MOVED 7629 h:2") // Its transaction will go there, and would run with no guard.

		r.answerWith(answerWithKey)
		back := twoNodes(2)
		back.Owners[7629] = 1
		r.topology.Store(back)
		c.converse(`INCR k -> "k"` + transactionOnK + "-EXECABORT ...")
	})
}

func TestWhatIsNeverMoved(t *testing.T) {
	r := startRig(t, Config{})
	r.topology.Store(twoNodes(2))
	r.dialAs("node-redis").converse(`INCR k -> "k"`)
	port := r.clusterPort()
	port.dial().converse(`INCR k -> "k"`)
	port.dialAs("redis-py").converse(`INCR k -> "k"`)
	port.dialAs("go-redis(,go1.26)").converse(`INCR k -> "k"`)
	for first, want := range map[string]string{"CLUSTER ID": `"k"`, "MULTI": "QUEUED"} {
		c := port.dialAs("node-redis")
		c.do(first)
		c.converse("INCR k -> " + want)
	}
	c := port.dialAs("node-redis")
	c.sendRaw(encode("INCR a") + encode("INCR b"))
	c.expect(`"a"`, `"b"`)
	for _, unsettle := range []func(*topology.Topology){
		func(t *topology.Topology) { t.Nodes[1].Down = true },
		func(t *topology.Topology) { t.Nodes[1].ClusterAddr = "" },
		func(t *topology.Topology) { t.Members = func(uint16) []engine.NodeID { return []engine.NodeID{1} } },
	} {
		view := twoNodes(2)
		unsettle(view)
		r.topology.Store(view)
		port.dialAs("node-redis").converse(`INCR k -> "k"`)
	}
}

func TestANodeNoticesByItselfThatASlotHasLeft(t *testing.T) {
	r := startRig(t, Config{})
	before := twoNodes(2)
	before.Owners[7629] = 1
	r.topology.Store(before)
	c := r.clusterPort().dialAs("node-redis")
	c.converse(`GET k -> "k"`)
	r.topology.Store(twoNodes(2))
	r.await("MOVED", func(stats.Stats) bool { return c.do("GET k").Kind == resp.Error })
}

func TestAConnectionIsMovedOnlyAFewTimes(t *testing.T) {
	r := startRig(t, Config{})
	r.topology.Store(twoNodes(2))
	c := r.clusterPort().dialAs("node-redis")
	for i := range 2 * maxDetours {
		if got := c.do(fmt.Sprint("GET key", i)); (got.Kind == resp.Error) != (i < maxDetours) {
			t.Errorf("command %d gave %s", i, got)
		}
	}
}

// An ioredis that has dropped a key's owner sends each of these to a node of its own choice.
func TestAWatchAndItsTransactionMeetAtTheOwner(t *testing.T) {
	const moved = "-MOVED 7629 h:12"
	r := startRig(t, Config{})
	r.topology.Store(twoNodes(2))
	port := r.clusterPort()
	port.dialAs("ioredis").converse("WATCH k -> " + moved)
	port.dialAs("ioredis").converse("MULTI -> OK\nINCR k -> " + moved + "\nINCR k -> " + moved + "\nEXEC -> -EXECABORT ...")
	for _, run := range r.dialAs("ioredis").do("CLUSTER SLOTS").Elems {
		if named := run.Elems[2].Elems[1].Int; named < 10 {
			t.Errorf("it is sent to the client port %d, which cannot say MOVED", named)
		}
	}
}

func TestNothingIsMovedAwayFromItsWatch(t *testing.T) {
	r := startRig(t, Config{})
	r.topology.Store(twoNodes(2))
	r.answerWith(func(req *engine.Request) { req.Reply = op.AppendInt(req.Reply, 7) })
	c := r.clusterPort().dialAs("ioredis")
	c.converse("WATCH k -> -MOVED ...")
	c.converse("MULTI -> OK\nINCR here -> QUEUED\nEXEC -> 7")
	back := twoNodes(2)
	back.Owners[7629] = 1
	r.topology.Store(back)
	c.converse("WATCH k -> OK")
	r.topology.Store(twoNodes(2))
	c.converse("GET k -> 7\nMULTI -> OK\nINCR k -> QUEUED\nEXEC -> 7")
}
