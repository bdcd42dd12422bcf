package engine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/regrid/regrid/internal/acl"
	"github.com/regrid/regrid/internal/op"
	"github.com/regrid/regrid/internal/server/command"
	"github.com/regrid/regrid/internal/server/engine/timing"
)

// These tests are about operations that take several of the owner's steps.

// send submits a command as a front would. A slash in it stands for a space.
func (g *slotRig) send(via int, line string) *Request {
	var args [][]byte
	for word := range strings.FieldsSeq(line) {
		args = append(args, []byte(strings.ReplaceAll(word, "/", " ")))
	}
	p, err := command.Lookup(args[0]).Parse(args, nil, new(command.Scripts))
	if err != nil {
		g.Fatal(err)
	}
	r := &Request{Key: append([]byte{UserSpace}, p.Key...), Op: p.Op, Session: 1}
	if p.Write {
		r.Kind = Write
	}
	if p.Roams {
		r.Op = op.WithReach(r.Op, acl.Anyone.Reach())
	}
	g.nodes[via].Submit(r)
	return r
}

// await returns a request's reply in RESP, on one line.
func (g *slotRig) await(r *Request) string {
	if g.until("the request ends", func() bool { return g.ended(r) }); r.Status != OK {
		return fmt.Sprint("status ", r.Status)
	}
	return strings.Join(strings.Fields(string(command.AppendRESP(nil, r.Reply, false))), " ")
}

func (g *slotRig) expectReply(r *Request, want string) {
	g.Helper()
	if got := g.await(r); got != want {
		g.Errorf("the reply is %q, and not %q", got, want)
	}
}

const longIncrement = "EVAL local/n=redis.call('GET',ARGV[1])or/0/for/_=1,2e6/do/end/return/redis.call('INCRBY',ARGV[1],n+1) 1 "

func TestALongScriptHoldsUpOnlyItsOwnKeys(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	via := (g.owner() + 1) % 3
	long, behind := g.send(via, longIncrement+"{t}a {t}found"), g.send(via, "GET {t}a")
	second := g.send(via, longIncrement+"{t}b {t}other")
	g.runFor(3 * time.Millisecond)
	direct, roaming := g.send(via, "INCR {t}found"), g.send(via, "EVAL return/redis.call('INCRBY',ARGV[1],0) 1 {t}c {t}found")
	if g.expectReply(g.send(via, "INCR {t}d"), ":1"); g.ended(long) || g.ended(behind) || g.ended(direct) || g.ended(roaming) {
		t.Error("the script ran in one step, or was passed")
	}
	g.expectReply(long, ":1")
	g.expectReply(direct, ":2")
	g.expectReply(second, ":1")
}

func TestALongScriptFollowsAHandOverAndGivesItsTurnBack(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	owner := g.nodes[g.owner()]
	long := g.send((g.owner()+1)%3, longIncrement+"k k")
	g.runFor(5 * time.Millisecond)
	owner.leader().HandOver(nil)
	owner.dispatch()
	g.expectReply(long, ":1")
	g.until("the first owner serves", func() bool { return owner.leader().Serves() })
	g.expectReply(g.send(0, longIncrement+"k k"), ":3")
}

func TestAKeyIsGoneForWhoeverHasWaitedForItsPTTL(t *testing.T) {
	const term, margin = 5 * time.Second, 51 * time.Millisecond
	for _, failOver := range []bool{false, true} {
		g := newSlotRig(t)
		g.runFor(time.Second)
		set := g.now
		for _, key := range []string{"alone", "{t}inGroup", "untold"} {
			g.send(0, "SET "+key+" 100 PX 5000")
		}
		g.send(0, "PTTL {t}inGroup")
		var left int64
		if _, err := fmt.Sscanf(g.await(g.send(0, "PTTL alone")), ":%d", &left); err != nil || left > term.Milliseconds() {
			t.Fatalf("PTTL gives %d: %v", left, err)
		}
		end := g.now + time.Duration(left)*time.Millisecond
		if owner := g.nodes[g.owner()]; failOver {
			owner.leader().HandOver(nil)
			owner.dispatch()
		}
		g.runFor(end - g.now)
		alone, inGroup := g.send(0, "INCR alone"), g.send(0, "DEL {t}other {t}inGroup")
		if failOver {
			g.expectReply(g.send(0, "EXISTS untold"), ":1")
		} else {
			g.expectReply(g.send(0, "INCR untold"), ":101")
		}
		g.expectReply(alone, ":1")
		if took := g.now - set; took < term+margin || took > term+margin+6*timing.BusyTick {
			t.Errorf("the key ended after %v", took)
		}
		g.expectReply(inGroup, ":0")
	}
}

func TestACommandWaitsOnlyForTheMarginsThatItArrivedIn(t *testing.T) {
	g := newSlotRig(t)
	g.runFor(time.Second)
	read := "EXISTS"
	for i := range 100 { // Each has a margin of over 50 ms, and they end 10 ms apart.
		read += fmt.Sprint(" {t}", i)
		g.send(0, fmt.Sprintf("SET {t}%d v PX %d", i, 5000+10*i))
		g.send(0, fmt.Sprint("PTTL {t}", i))
	}
	g.runFor(5105 * time.Millisecond)
	began := g.now
	if got := g.await(g.send(0, read)); got[0] != ':' || g.now-began > 80*time.Millisecond {
		t.Errorf("after %v it gives %s", g.now-began, got)
	}
}
