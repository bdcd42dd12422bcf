package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/check/history"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/wait"
)

// programs is the number of callers that have a Go client each, beyond Callers and Rate.
const programs = 8

// deadlines are those of their calls. Most end a call in the middle of some fault, when "not applied" is hardest to say.
var deadlines = []time.Duration{5 * time.Millisecond, 40 * time.Millisecond, 200 * time.Millisecond, time.Second, patience}

// program is a caller that uses the Go client, with its datagrams. The record has each of its calls as one attempt.
type program struct {
	*caller
	client *client.Client
	// doubted is the id under which the record has the write whose outcome is unknown, and doubtedID the client's for it.
	doubted   uint64
	doubtedID string
}

// useClient visits registers until stop ends.
func (c *caller) useClient(stop context.Context) {
	target := c.config.Target
	for ; stop.Err() == nil; wait.For(stop, ticketRest) {
		config := client.Config{TLS: target.TLS, Username: target.User, Password: target.Password}
		for _, e := range *c.endpoints.Load() {
			config.Addrs = append(config.Addrs, e.advertised)
		}
		if dialled, err := client.Dial(stop, config); err == nil {
			c.visitBy(stop, (&program{caller: c, client: dialled}).carry)
			dialled.Close()
		}
	}
}

// carry leaves to a connection what the client would never send: a write without an id, or a repeat of another's.
func (p *program) carry(call *call) bool {
	if !call.isPlain() || call.receipted || call.Kind != history.Get && call.ID == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(p.ctx, pick(p.caller, deadlines))
	defer cancel()
	call.Call, call.Conn, call.Seq, call.Node, call.byClient = p.Now(), 0, 0, 0, true
	result, err := p.run(ctx, call)
	call.Return = p.Now()
	p.sent.Add(1)
	if err == nil {
		p.clientCalls.Add(1)
		call.Answer, err = call.parse(asReply(result), p.config.WrongClocks)
	} else {
		call.Answer = history.Answer{}
		call.Outcome, err = p.outcomeOf(call, err)
	}
	if call.garbled = err != nil; call.garbled {
		p.Breach("the Go client: " + err.Error())
	}
	return true
}

func (p *program) run(ctx context.Context, call *call) (any, error) {
	switch {
	case call.Kind == history.Get:
		return p.client.Query(ctx, commandNames[history.Get], call.key)
	case call.Resolve:
		return p.client.Resolve(ctx, call.key, p.doubtedID)
	}
	bare := call.request
	bare.ID = 0
	words, err := resp.NewReader(bytes.NewReader(bare.appendTo(nil))).Read()
	if err != nil {
		return nil, err
	}
	var args []string
	for _, word := range words.Elems[2:] {
		args = append(args, string(word.Bytes))
	}
	if call.ID == p.doubted {
		return p.client.ExecWith(ctx, commandNames[call.Kind], call.key, args, client.WithID(p.doubtedID))
	}
	return p.client.Exec(ctx, commandNames[call.Kind], call.key, args...)
}

// outcomeOf takes the client at its word. The error is for a failure that no fault explains.
func (p *program) outcomeOf(call *call, err error) (history.Outcome, error) {
	failure, ok := errors.AsType[*client.Error](err)
	refusal, _ := errors.AsType[client.ServerError](err)
	switch {
	case !ok || errors.Is(err, client.ErrDenied) || errors.Is(err, client.ErrInvalid) || errors.Is(err, client.ErrWrongType):
		return history.Unknown, fmt.Errorf("a %s of %s failed: %w", call.Kind, call.key, err)
	case call.Kind == history.Get:
		return history.Refused, nil
	case errors.Is(err, client.ErrNotApplied):
		p.notApplied.Add(1)
		return history.NotApplied, nil
	case refusal.Prefix() == "IDEXPIRED" && call.ID == p.doubted:
		return history.Expired, nil
	}
	p.doubted, p.doubtedID = call.ID, failure.ID
	return history.Unknown, nil
}

// asReply turns what the client has decoded back into RESP.
func asReply(result any) resp.Value {
	switch result := result.(type) {
	case int64:
		return resp.Value{Kind: resp.Integer, Int: result}
	case string:
		return resp.Value{Kind: resp.Bulk, Bytes: []byte(result)}
	case []any:
		reply := resp.Value{Kind: resp.Array}
		for _, elem := range result {
			reply.Elems = append(reply.Elems, asReply(elem))
		}
		return reply
	}
	return resp.Value{Kind: resp.Null}
}
