// Command driver makes go-redis's calls for ../../suite, whose driver_test.go describes the lines that it reads and writes.
package main

import (
	"context"
	"encoding/json"
	"log"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
)

type request struct {
	N                                                   int
	Client, Op, Kind, Addr, Password, Key, OtherKey, ID string
	Timeout, TTL, Version                               int64
	NoDiscovery                                         bool
	Commands                                            [][]any
}

type result struct {
	Value     any
	Error, ID string
}

func resultOf(value any, err error) result {
	if err == nil {
		return result{Value: value}
	}
	id, _ := regridredis.UnknownID(err)
	return result{Error: err.Error(), ID: id}
}

type driven struct {
	regridredis.Registers
	password atomic.Value
	leave    chan struct{}
}

func main() {
	clients, output := map[string]*driven{}, log.New(os.Stdout, "", 0)
	for input := json.NewDecoder(os.Stdin); ; {
		var r request
		if input.Decode(&r) != nil {
			return
		}
		if r.Op == "open" {
			clients[r.Client] = open(r)
		}
		go clients[r.Client].serve(context.Background(), r, func(results ...result) {
			line, _ := json.Marshal(map[string]any{"n": r.N, "results": results}) // the case then misses its answer
			output.Println(string(line))
		})
	}
}

func open(r request) *driven {
	d := &driven{leave: make(chan struct{})}
	d.password.Store(r.Password)
	d.Client = redis.NewUniversalClient(regridredis.ExactlyOnceWith(&redis.UniversalOptions{
		Addrs: []string{r.Addr}, IsClusterMode: strings.HasSuffix(r.Kind, "cluster"), ReadTimeout: time.Duration(r.Timeout) * time.Millisecond,
		CredentialsProvider: func() (string, string) { return "", d.password.Load().(string) },
	}, regridredis.Settings{NoDiscovery: r.NoDiscovery}))
	return d
}

func (d *driven) serve(ctx context.Context, r request, tell func(...result)) {
	switch r.Op {
	case "password":
		d.password.Store(r.Password)
	case "send":
		tell(d.send(ctx, r.Commands)...)
	case "resolve":
		reply, ran, err := d.Resolve(ctx, r.Key, r.ID)
		if !ran {
			reply = false
		}
		tell(resultOf(reply, err))
	case "wait":
		state, err := d.Wait(ctx, r.Key, r.Version)
		tell(resultOf(state.Value, err))
	case "subscribe":
		tell(resultOf(nil, d.subscribe(ctx, strings.Fields(r.OtherKey+" "+r.Key), tell)))
	case "lease":
		tell(resultOf(nil, d.WithLease(ctx, r.Key, r.Client, time.Duration(r.TTL)*time.Millisecond, func(_ context.Context, l *regridredis.Lease) error {
			tell(result{Value: l.Token})
			<-d.leave
			return nil
		})))
	case "leave":
		close(d.leave)
	case "close":
		d.Client.Close()
	}
	tell(result{})
}

func (d *driven) send(ctx context.Context, commands [][]any) (results []result) {
	if len(commands) == 1 {
		return []result{resultOf(d.Client.Do(ctx, commands[0]...).Result())}
	}
	pipeline := d.Client.Pipeline()
	for _, command := range commands {
		pipeline.Do(ctx, command...)
	}
	done, _ := pipeline.Exec(ctx) // each command has its own error
	for _, command := range done {
		results = append(results, resultOf(command.(*redis.Cmd).Result()))
	}
	return results
}

func (d *driven) subscribe(ctx context.Context, keys []string, tell func(...result)) error {
	subscription := d.Client.Subscribe(ctx, keys...)
	defer subscription.Close()
	for {
		message, err := subscription.ReceiveMessage(ctx)
		if err != nil {
			return err
		}
		_, value, _ := strings.Cut(message.Payload, " ")
		tell(result{Value: value})
	}
}
