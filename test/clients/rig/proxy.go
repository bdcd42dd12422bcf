package main

import (
	"bytes"
	"io"
	"net"
	"sync/atomic"

	"github.com/regrid/regrid/internal/resp"
)

// proxy relays commands to one node, one at a time.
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
	for losing := false; err == nil; {
		var command resp.Value
		if command, err = commands.Read(); err != nil {
			return
		}
		reply.Reset()
		losing = losing || isWrite(command) && p.deaf.Load()
		if refusal := p.takeRefusal(command); refusal != nil {
			reply.Write(resp.AppendError(nil, *refusal))
		} else if _, err = node.Write(encode(command)); err == nil {
			_, err = replies.Read()
		}
		if err == nil && !losing {
			_, err = client.Write(reply.Bytes())
		}
	}
}

func isWrite(command resp.Value) bool {
	return len(command.Elems) > 0 && string(command.Elems[0].Bytes) == "ONCE"
}

func (p *proxy) takeRefusal(command resp.Value) *string {
	if !isWrite(command) {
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
