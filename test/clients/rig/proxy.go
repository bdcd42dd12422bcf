package main

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"

	"github.com/regrid/regrid/internal/resp"
)

// proxy relays commands to one node, one at a time. It answers SUBSCRIBE itself.
type proxy struct {
	listener net.Listener
	deaf     atomic.Bool
	refusal  atomic.Pointer[string]
}

func startProxy(node string) (*proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	p := &proxy{listener: listener}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go p.relay(client, node)
		}
	}()
	return p, nil
}

// relay ends, and closes the client's connection, at the first error on either side.
func (p *proxy) relay(client net.Conn, addr string) {
	defer client.Close()
	node, err := net.Dial("tcp", addr)
	if err != nil {
		return
	}
	defer node.Close()
	var reply bytes.Buffer
	commands, replies := resp.NewReader(client), resp.NewReader(io.TeeReader(node, &reply))
	for losing, resp3 := false, false; err == nil; {
		var command resp.Value
		if command, err = commands.Read(); err != nil {
			return
		}
		reply.Reset()
		resp3 = resp3 || is(command, "HELLO") && len(command.Elems) > 1 && string(command.Elems[1].Bytes) == "3"
		losing = losing || is(command, "ONCE") && p.deaf.Load()
		if refusal := p.takeRefusal(command); refusal != nil {
			reply.Write(resp.AppendError(nil, *refusal))
		} else if is(command, "SUBSCRIBE") {
			reply.Write(subscription(command, resp3))
		} else if _, err = node.Write(encode(command)); err == nil {
			_, err = replies.Read()
		}
		if err == nil && !losing {
			_, err = client.Write(reply.Bytes())
		}
	}
}

func is(command resp.Value, name string) bool {
	return len(command.Elems) > 0 && bytes.EqualFold(command.Elems[0].Bytes, []byte(name))
}

// subscription is a confirmation, and then a message that nothing asked for.
func subscription(command resp.Value, resp3 bool) []byte {
	channel := command.Elems[len(command.Elems)-1].Bytes
	confirmation := resp.AppendInt(resp.AppendBulk(resp.AppendBulk(resp.AppendArray(nil, 3), "subscribe"), channel), 1)
	message := resp.AppendCommand(nil, "message", string(channel), "news")
	if resp3 {
		confirmation[0], message[0] = '>', '>'
	}
	return append(confirmation, message...)
}

func (p *proxy) takeRefusal(command resp.Value) *string {
	if !is(command, "ONCE") {
		return nil
	}
	return p.refusal.Swap(nil)
}

func encode(command resp.Value) []byte {
	b := resp.AppendArray(nil, len(command.Elems))
	for _, word := range command.Elems {
		b = resp.AppendBulk(b, word.Bytes)
	}
	return b
}
