// Crowd has thousands of stock clients connect to one node at once, as after a restart. Each allows a
// fixed time to connect and greet, and otherwise closes its connection and tries again.
//
//	go run ./scripts/crowd --addr 127.0.0.1:7400 --clients 18000
package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/alecthomas/kong"

	"github.com/regrid/regrid/internal/remote"
	"github.com/regrid/regrid/internal/resp"
)

type options struct {
	remote.Flags
	Clients  uint          `default:"18000" help:"How many connect. Each takes a file descriptor."`
	Greeting []string      `default:"HELLO 3,CLIENT SETINFO lib-name crowd,CLIENT SETINFO lib-ver 1,INFO" help:"Commands to send one at a time, after any login."`
	Patience time.Duration `default:"1s" help:"Time for one attempt."`
	Pause    time.Duration `default:"100ms" help:"Longest pause before the next."`
	Within   time.Duration `default:"5s" help:"Fail unless all are in by then."`

	attempts atomic.Int64
}

func main() {
	var o options
	kong.Parse(&o).FatalIfErrorf(o.run())
}

func (o *options) run() error {
	target, err := o.Target()
	if err != nil {
		return err
	}
	began, late, in := time.Now(), time.After(o.Within), make(chan net.Conn, o.Clients)
	due := make(chan struct{}, o.Clients)
	for range o.Clients {
		due <- struct{}{}
	}
	go func() {
		for range due {
			go func() {
				if !o.attempt(target, in) {
					time.AfterFunc(rand.N(max(o.Pause, 1)), func() { due <- struct{}{} })
				}
			}()
			runtime.Gosched() // Or the clients would use up their patience waiting for this machine's CPUs.
		}
	}()
	var conns []net.Conn
	defer func() {
		fmt.Printf(`{"in": %d, "seconds": %.1f, "attempts": %d}`+"\n", len(conns), time.Since(began).Seconds(), o.attempts.Load())
	}()
	for range o.Clients {
		select {
		case conn := <-in:
			conns = append(conns, conn)
		case <-late:
			return fmt.Errorf("not all %d were in after %v", o.Clients, o.Within)
		}
	}
	return nil
}

func (o *options) attempt(target remote.Target, in chan<- net.Conn) bool {
	o.attempts.Add(1)
	deadline := time.Now().Add(o.Patience)
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	conn, err := target.Dial(ctx, target.Addrs[0])
	if err != nil {
		return false
	}
	replies := resp.NewReaderSize(conn, 2<<10)
	ask := func(args []string) bool {
		if _, err := conn.Write(resp.AppendCommand(nil, args...)); err != nil {
			return false
		}
		reply, err := replies.Read()
		return err == nil && reply.Err() == nil
	}
	ok := conn.SetDeadline(deadline) == nil && (target.Password == "" || ask(target.Login()))
	for _, command := range o.Greeting {
		ok = ok && ask(strings.Fields(command))
	}
	if ok {
		in <- conn
	} else {
		conn.Close()
	}
	return ok
}
