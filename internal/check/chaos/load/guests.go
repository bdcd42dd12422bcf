package load

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// guests is the number of callers that go through the agent, beyond Callers and Rate.
const guests = 8

// guest is a stock client behind the agent, which never sends a write without an id twice. It leaves the
// ids to the agent wherever the record can do without, so a write that the agent doubles or misreports breaks its register's history.
type guest struct {
	*caller
	socket  net.Conn
	replies *resp.Reader
	// conn and seq place its calls in the record's order.
	conn, seq uint32
}

// useAgent visits registers until stop ends.
func (c *caller) useAgent(stop context.Context) {
	g := &guest{caller: c}
	defer c.own.close()
	defer g.hangUp()
	c.relay = g.carry
	for ; stop.Err() == nil && c.ctx.Err() == nil; c.pace(stop) {
		c.visit()
	}
}

// carry leaves to a node some of the calls under the caller's ids, since the agent never says that such an id is too old.
func (g *guest) carry(calls []*call) bool {
	if first := calls[0]; first.receipted || first.ID != 0 && g.oneIn(4) || !g.connect() {
		return false
	}
	var pipeline []byte
	for _, call := range calls {
		g.seq++
		call.Call, call.Conn, call.Seq, call.Node = g.Now(), g.conn, g.seq, 0
		pipeline = call.appendTo(pipeline)
	}
	_ = g.socket.SetDeadline(time.Now().Add(pick(g.caller, deadlines[2:]))) // the write fails too
	_, err := g.socket.Write(pipeline)
	for i, call := range calls {
		var reply resp.Value
		if call.Answer = (history.Answer{Outcome: history.Lost}); err == nil {
			reply, err = g.result(call)
		}
		if err == nil {
			g.judge(call, reply, calls[i+1:])
		}
		if call.Return = g.Now(); call.Outcome == history.Lost || call.Outcome == history.Unknown {
			call.Conn = 0 // It has no place in the order.
		}
	}
	if g.sent.Add(int64(len(calls))); err != nil {
		g.hangUp()
	}
	return true
}

// result reads a call's replies, of which a transaction has several, and returns the last.
func (g *guest) result(call *call) (resp.Value, error) {
	for range call.preamble() {
		reply, err := g.replies.Read()
		if err != nil {
			return reply, err
		}
		g.judgeQueued("the agent", call, reply)
	}
	return g.replies.Read()
}

func (g *guest) judge(c *call, reply resp.Value, later []*call) {
	var err error
	c.Answer, err = c.parse(reply, g.config.WrongClocks)
	wrongClock := g.config.WrongClocks && routing.RefusalOf(string(reply.Bytes)) == routing.Misdated
	if c.ID == 0 && (wrongClock || codeOf(reply) == "OOM" && g.Full.touches(c.Call)) {
		c.Answer, err = history.Answer{Outcome: history.Refused}, nil
	}
	hasID := codeOf(reply) == "UNKNOWN" && bytes.Contains(reply.Bytes, []byte("resolve id="))
	if c.Kind == history.Get && hasID && writesTo(c.key, later) { // The agent has saved that read's reply.
		c.Answer, err = history.Answer{Outcome: history.Refused}, nil
	}
	if c.garbled = err != nil; c.garbled {
		g.Breach("the agent: " + err.Error())
	}
	if c.ID == 0 && c.Kind != history.Get && c.Outcome == history.OK {
		g.agentWrites.Add(1)
	}
}

func writesTo(key string, calls []*call) bool {
	return slices.ContainsFunc(calls, func(c *call) bool { return c.Kind != history.Get && c.key == key })
}

// connect reports false while the agent is away, or can reach no node to log in at.
func (g *guest) connect() bool {
	if g.socket != nil {
		return true
	}
	if t := g.talkToAgent(2 + g.rng.IntN(2)); t != nil {
		g.socket, g.replies, g.conn, g.seq = t.Conn, t.replies, g.nextConn.Add(1), 0
	}
	return g.socket != nil
}

// talkToAgent returns nil if that fails.
func (l *Load) talkToAgent(protocol int) *talk {
	socket, err := net.Dial("unix", l.agentSocket)
	if err != nil {
		return nil
	}
	t, greeting := &talk{socket, resp.NewReader(socket)}, []string{"HELLO", fmt.Sprint(protocol)}
	if password := l.config.Target.Password; password != "" {
		greeting = append(greeting, "AUTH", "default", password)
	}
	_ = socket.SetDeadline(time.Now().Add(patience)) // the greeting fails too
	if logIn(socket, t.replies, greeting) != nil {
		socket.Close()
		return nil
	}
	return t
}

func (g *guest) hangUp() {
	if g.socket != nil {
		g.socket.Close()
		g.socket = nil
	}
}
