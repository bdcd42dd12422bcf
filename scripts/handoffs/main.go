// Handoffs times an element from its push to a waiting pop, and a message from its publishing to a subscriber.
// It takes turns between the Go client, and a stock client at a node, at an agent and at Valkey.
//
//	regrid configure --channels handoffs:
//	go run ./scripts/handoffs --addr 127.0.0.1:7400 --agent /run/regrid.sock --valkey 127.0.0.1:6379
package main

import (
	"context"
	"fmt"
	"iter"
	"log"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/alecthomas/kong"

	"github.com/regrid/regrid/client"
	"github.com/regrid/regrid/internal/resp"
)

const queue, done, channel = "{handoffs}", "{handoffs}done", "handoffs:channel"

// rest lets a pop begin to wait.
const rest = 5 * time.Millisecond

type options struct {
	Addr   string `required:"" help:"A node, without TLS."`
	Agent  string `required:"" help:"An agent's Unix socket."`
	Valkey string `required:"" help:"A Valkey server."`
	Size   int    `default:"100" help:"Bytes in each element or message, from 20."`
	Rounds int    `default:"100" help:"How many are timed in each of three runs."`
}

// way is one kind of client, for pops or for channels. Its receiver is ended by its stop.
type way struct {
	send    func(payload string)
	receive func() string
	stop    func()
}

func main() {
	var o options
	kong.Parse(&o)
	ctx := context.Background()
	c := got(client.Dial(ctx, client.Config{Addrs: []string{o.Addr}}))
	defer c.Close()
	for range 3 {
		o.time("List.Take", "Go", goPops(ctx, c))
		o.time("Subscribe", "Go", goMessages(ctx, c))
		for _, pair := range pairs {
			name := strings.Fields(pair.receive)[0]
			o.time(name, "node", pair.at("tcp", o.Addr))
			o.time(name, "agent", pair.at("unix", o.Agent))
			o.time(name, "Valkey", pair.at("tcp", o.Valkey))
		}
	}
}

func (o options) time(name, kind string, w way) {
	defer w.stop()
	waits := make([]time.Duration, o.Rounds)
	for i := range waits {
		payload, arrived := fmt.Sprint(i)+strings.Repeat("x", o.Size), make(chan time.Time)
		go func() {
			if received := w.receive(); received != payload {
				log.Fatalf("%s: round %d got %.20q", name, i, received)
			}
			arrived <- time.Now()
		}()
		time.Sleep(rest)
		began := time.Now()
		w.send(payload)
		waits[i] = (<-arrived).Sub(began)
	}
	slices.Sort(waits)
	fmt.Printf("%-10s %-6s median %.2f ms, p99 %.2f\n", name, kind, waits[len(waits)/2].Seconds()*1000, waits[len(waits)*99/100].Seconds()*1000)
}

func goPops(ctx context.Context, c *client.Client) way {
	list := c.List(queue)
	next, stop := iter.Pull2(list.Take(ctx))
	return way{func(payload string) { got(list.PushBack(ctx, payload)) }, func() string {
		element, err, _ := next()
		return got(element, err)
	}, stop}
}

func goMessages(ctx context.Context, c *client.Client) way {
	s := got(c.Subscribe(ctx, channel))
	return way{func(payload string) { got(c.Publish(ctx, channel, []byte(payload))) }, func() string { return string(got(s.Next(ctx))) }, s.Close}
}

// pair is a stock client's two commands. The sender adds the payload to its own.
type pair struct{ send, receive string }

var pairs = []pair{
	{"RPUSH " + queue, "BLPOP " + queue + " 0"},
	{"RPUSH " + queue, "BRPOP " + queue + " 0"},
	{"RPUSH " + queue, "BLMOVE " + queue + " " + done + " LEFT LEFT 0"},
	{"RPUSH " + queue, "BRPOPLPUSH " + queue + " " + done + " 0"},
	{"ZADD " + queue + " 1", "BZPOPMIN " + queue + " 0"},
	{"ZADD " + queue + " 1", "BZPOPMAX " + queue + " 0"},
	{"PUBLISH " + channel, "SUBSCRIBE " + channel},
	{"SPUBLISH " + channel, "SSUBSCRIBE " + channel},
}

func (p pair) at(network, addr string) way {
	sender, receiver := dial(network, addr), dial(network, addr)
	w := way{
		send:    func(payload string) { sender.do(append(strings.Fields(p.send), payload)...) },
		receive: func() string { return receiver.do(strings.Fields(p.receive)...) },
		stop: func() {
			sender.do("DEL", done)
			sender.Close()
			receiver.Close()
		},
	}
	if strings.Contains(p.receive, "SUBSCRIBE") {
		w.receive()
		w.receive = receiver.next
	}
	return w
}

type stock struct {
	net.Conn
	replies *resp.Reader
}

func dial(network, addr string) stock {
	conn := got(net.Dial(network, addr))
	return stock{conn, resp.NewReader(conn)}
}

func (s stock) do(words ...string) string {
	got(s.Write(resp.AppendCommand(nil, words...)))
	return s.next()
}

// next returns the longest part of a reply or a message.
func (s stock) next() string {
	reply := got(s.replies.Read())
	if reply.Kind == resp.Error {
		log.Fatal(reply)
	} else if len(reply.Elems) > 0 {
		reply = slices.MaxFunc(reply.Elems, func(a, b resp.Value) int { return len(a.Bytes) - len(b.Bytes) })
	}
	return string(reply.Bytes)
}

func got[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
