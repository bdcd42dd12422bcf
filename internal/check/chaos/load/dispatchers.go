package load

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/wait"
)

const dispatchers = 3

// dispatcher checks blocking pops. It has some wait at different nodes, and pushes as many elements, so each must get its own.
type dispatcher struct {
	solo
	key string
}

// taker is a pop that has been sent. Its node is nil if it went to the agent, which then gave the id.
type taker struct {
	*talk
	node    *Endpoint
	command []string
}

func (c *caller) dispatch(stop context.Context) {
	d := dispatcher{solo: solo{caller: c}}
	d.repeat(stop, func() { d.key = fmt.Sprintf("{%s-queue-%d}", c.prefix, c.nextKey.Add(1)) }, d.round)
}

func (d *dispatcher) round() error {
	push, pops := []string{"RPUSH", d.key}, [][]string{{"BLPOP", d.key, "0"}, {"BRPOP", d.key + "empty", d.key, "600"}, {"BLMOVE", d.key, d.key + "done", "LEFT", "LEFT", "0"}}
	if d.oneIn(4) {
		push[0], pops = "ZADD", [][]string{{"BZPOPMIN", d.key, "0"}, {"BZPOPMAX", d.key, "0"}}
	}
	var takers []taker
	var owed []string
	for i := range 1 + d.rng.IntN(3) {
		t := d.send(fmt.Sprint("take", i), pops[d.rng.IntN(len(pops))])
		if t.talk != nil {
			defer t.Close()
		}
		if push[0] == "ZADD" {
			push = append(push, "1")
		}
		element := fmt.Sprint(d.nextID.Add(1))
		takers, owed, push = append(takers, t), append(owed, element), append(push, element)
	}
	wait.For(d.ctx, time.Duration(d.rng.IntN(200))*time.Millisecond)
	if _, err := d.insist(d.once("dispatch", push...)); err != nil {
		return err
	}
	for _, t := range takers {
		reply, err := d.outcome(t)
		if err != nil {
			return err
		}
		element := string(reply.Bytes)
		if len(reply.Elems) > 1 {
			element = string(reply.Elems[1].Bytes)
		}
		at := slices.Index(owed, element)
		if at < 0 {
			return fmt.Errorf("%q got %s, where %q were left", t.command, reply, owed)
		}
		owed = slices.Delete(owed, at, at+1)
		d.taken.Add(1)
	}
	_, err := d.insist(d.once("dispatch", "DEL", d.key+"done"))
	return err
}

func (d *dispatcher) send(lane string, pop []string) (t taker) {
	if d.agentSocket != "" && d.oneIn(4) {
		t = taker{talk: d.talkToAgent(2), command: pop}
	} else {
		t = taker{node: d.anyNode(), command: d.once(lane, pop...)}
		t.talk, _ = t.node.talk(d.ctx)
	}
	if t.talk != nil {
		_ = t.send(t.command) // The read fails too.
	}
	return t
}

// outcome sends a pop again elsewhere if its node fails. It also does so at times while that still waits.
func (d *dispatcher) outcome(t taker) (resp.Value, error) {
	if t.talk != nil && (t.node == nil || !d.oneIn(8)) {
		reply, err := t.await()
		if errors.Is(err, os.ErrDeadlineExceeded) && t.node != nil && d.isForgotten(t) {
			return reply, fmt.Errorf("%q is not woken at %s, which can read its element", t.command, t.node.addr)
		} else if err == nil && reply.Kind != resp.Error {
			return reply, nil
		}
	}
	if t.node == nil {
		return resp.Value{}, errGaveUp
	}
	return d.insist(t.command)
}

func (t taker) await() (resp.Value, error) {
	_ = t.SetDeadline(time.Now().Add(patience)) // The read fails too.
	return t.replies.Read()
}

// isForgotten reports whether a pop stays silent while its node, again and again, finds the key present.
func (d *dispatcher) isForgotten(t taker) bool {
	probe, err := t.node.talk(d.ctx)
	if err != nil {
		return false
	}
	defer probe.Close()
	for range 4 {
		if replies, err := probe.exchange([]string{"EXISTS", d.key}); err != nil || replies[0].Int != 1 {
			return false
		} else if _, err := t.await(); !errors.Is(err, os.ErrDeadlineExceeded) {
			return false
		}
	}
	return true
}
