package front

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/datagram"
	"github.com/regrid/regrid/internal/server/engine"
	"github.com/regrid/regrid/internal/server/front/stats"
	"github.com/regrid/regrid/internal/server/front/topology"
)

// Whatever a user seals, it gets one reply that is no longer, and reaches at most once a key that it may use.
func FuzzDatagram(f *testing.F) {
	for _, seed := range []string{
		"GET promo:1", "GET a", "MGET promo:{1}a {1}b", "INCR promo:1", "ONCE " + someID + " REG.ADD promo:1 1 MAX 5", "ONCE " + someID + " EXEC",
		"REG.RESOLVE promo:1 " + someID, "ONCE " + someID + " EVAL return 1 promo:1", "EVALSHA_RO a 1 promo:1", "REG.WAIT promo:1 0 1",
		"ONCE " + someID + " REG.SET promo:{1} v IFLEASE promo:{1}l 1", "REG.RESTORE promo:1 5 v", "HGETALL promo:1", "AUTH a", "ONCE",
	} {
		f.Add([]byte(encode(seed)), uint16(datagram.UsualSize))
	}
	f.Add([]byte("GET promo:1\r\nGET promo:2\r\n"), uint16(0))
	f.Add([]byte("*2\r\n$3\r\nGET\r\n$999999\r\n"), uint16(0))
	r := startDatagramRig(f, withUsers(f, promo))
	r.topology.Store(&topology.Topology{Self: 1, Nodes: scattered().Nodes, Members: scattered().Members})
	var keys []string
	r.answerWith(func(req *engine.Request) {
		keys = append(keys, string(req.Key))
		answerWithKey(req)
	})
	c := r.sender("AUTH promo p")
	var now atomic.Int64 // It moves with each input, or the filter would fill.
	now.Store(int64(time.Minute))
	r.paused(func() { r.server.clock = func(time.Time) time.Duration { return time.Duration(now.Load()) } })

	defer func() { r.t = f }()
	f.Fuzz(func(t *testing.T, command []byte, size uint16) {
		r.t = t
		now.Add(int64(time.Millisecond))
		must(t, c.SetDeadline(time.Now().Add(patience)))
		packet, _ := c.ticket.AppendRequest(nil, r.stamp(), datagram.Note{}, command[:min(len(command), datagram.MaxCommand)], min(int(size), datagram.MaxSize))
		reply := c.replyTo(c.send(packet))
		if reply.Status == datagram.Answered && len(splitReplies(t, reply.Body)) != 1 {
			t.Fatalf("the body is %q", reply.Body)
		}
		r.await("the request to end", func(s stats.Stats) bool { return s.InFlight == 0 })
		r.locked(func() {
			ran := keys
			keys = nil
			mayHaveRun := reply.Status == datagram.Answered || reply.Status == datagram.TooLong
			if len(ran) > 1 || len(ran) == 1 && (!mayHaveRun || !strings.HasPrefix(ran[0], string(engine.UserSpace)+"promo:")) {
				t.Errorf("the status is %d, and the owner got the keys %q", reply.Status, ran)
			}
		})
	})
}
