// Command driver makes go-redis's calls for ../../suite, whose driver_test.go describes the lines that it reads and writes.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log"
	"net"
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
	Timeout, TTL, Version, Wait, Hold                   int64
	Pool                                                int
	Map                                                 map[string]string
	NoDiscovery, Stream, Unguarded, Hasty               bool
	Provider, OwnLogin, Unwrapped, Datagrams            bool
	Commands                                            [][]any
}

type result struct {
	Value     any
	Error, ID string
}

func resultOf(value any, err error) result {
	if err == nil || errors.Is(err, redis.Nil) {
		return result{Value: value}
	}
	id, _ := regridredis.UnknownID(err)
	return result{Error: err.Error(), ID: id}
}

type driven struct {
	regridredis.Registers
	password  atomic.Value
	options   *redis.UniversalOptions
	commit    chan struct{}
	leave     chan struct{}
	listening atomic.Pointer[redis.PubSub]
	reconnect atomic.Bool
	// agent is set if the client is a stock one behind that.
	agent *agent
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
	d := &driven{commit: make(chan struct{}), leave: make(chan struct{})}
	d.password.Store(r.Password)
	options := &redis.UniversalOptions{
		Addrs: []string{r.Addr}, IsClusterMode: strings.HasSuffix(r.Kind, "cluster"), ReadTimeout: max(time.Duration(r.Timeout)*time.Millisecond, -1),
		PoolSize: r.Pool,
	}
	if r.Hasty {
		options.ConnMaxLifetime = time.Nanosecond
	}
	if r.OwnLogin {
		options.OnConnect = func(ctx context.Context, conn *redis.Conn) error {
			return cmp.Or(conn.Auth(ctx, d.password.Load().(string)).Err(), conn.ClientSetName(ctx, "driven").Err())
		}
	} else if r.Password != "" || r.Provider {
		options.CredentialsProvider = func() (string, string) { return "", d.password.Load().(string) }
	}
	if r.Map != nil {
		options.Dialer = func(ctx context.Context, network, addr string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, cmp.Or(r.Map[addr], addr))
		}
	}
	if r.Unwrapped {
		d.Client = redis.NewUniversalClient(options)
		return d
	}
	if strings.HasPrefix(r.Kind, "agent") {
		d.throughAgent(r, options)
		return d
	}
	d.Client = regridredis.NewWith(func(wrapped *redis.UniversalOptions) redis.UniversalClient {
		d.options = wrapped
		return redis.NewUniversalClient(wrapped)
	}, options, regridredis.Settings{NoDiscovery: r.NoDiscovery, NoDatagrams: !r.Datagrams})
	return d
}

func (d *driven) serve(ctx context.Context, r request, tell func(...result)) {
	switch r.Op {
	case "duplicate":
		d.Client.Close()
		options := *d.options
		options.Addrs, options.Password, options.CredentialsProvider = []string{r.Addr}, r.Password, nil
		if d.agent.stop(); d.agent != nil {
			d.throughAgent(r, &options)
			break
		}
		d.Client = regridredis.New(redis.NewUniversalClient, &options)
	case "hang-up":
		d.hangUp()
	case "transact":
		tell(resultOf(d.transact(ctx, r, tell)))
	case "commit":
		d.commit <- struct{}{}
	case "password":
		d.password.Store(r.Password)
	case "send":
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(time.Duration(r.Wait)*time.Millisecond, time.Hour))
		defer cancel()
		tell(d.send(ctx, r.Commands)...)
	case "resolve":
		reply, ran, err := d.Resolve(ctx, r.Key, r.ID)
		if !ran {
			reply = false
		}
		tell(d.withOwnID(resultOf(reply, err), r.ID))
	case "wait":
		state, err := d.Wait(ctx, r.Key, r.Version)
		tell(resultOf(state.Value, err))
	case "subscribe":
		tell(resultOf(nil, d.subscribe(ctx, r, tell)))
	case "follow":
		tell(resultOf(nil, d.follow(ctx, r, tell)))
	case "reconnect":
		d.reconnect.Store(true)
	case "listen":
		d.listen(ctx, r, tell)
	case "widen":
		subscription := d.listening.Load()
		tell(resultOf(nil, cmp.Or(subscription.PSubscribe(ctx, r.Key+":*"), subscription.Ping(ctx))))
	case "lease":
		tell(resultOf(nil, d.hold(ctx, r, tell)))
	case "leave":
		close(d.leave)
	case "close":
		d.Client.Close()
		d.agent.stop()
	}
	tell(result{})
}

func (d *driven) send(ctx context.Context, commands [][]any) (results []result) {
	if len(commands) == 1 {
		return []result{d.resultOfCommand(d.Client.Do(ctx, commands[0]...))}
	}
	pipeline := d.Client.Pipeline()
	for _, command := range commands {
		pipeline.Do(ctx, command...)
	}
	done, _ := pipeline.Exec(ctx) // each command has its own error
	for _, command := range done {
		results = append(results, d.resultOfCommand(command.(*redis.Cmd)))
	}
	return results
}

func (d *driven) resultOfCommand(command *redis.Cmd) result {
	if command.Name() == "once" {
		return d.withOwnID(resultOf(command.Result()), command.Args()[1])
	}
	return resultOf(command.Result())
}

func (d *driven) transact(ctx context.Context, r request, tell func(...result)) (ran bool, err error) {
	set := func(p redis.Pipeliner) error { return p.Set(ctx, r.Key, 1000, 0).Err() }
	if r.Unguarded {
		_, err = d.Client.TxPipelined(ctx, set)
		return true, err
	}
	err = d.watch(ctx, r.Key, func(tx *redis.Tx) error {
		tell(result{})
		<-d.commit
		_, err := tx.TxPipelined(ctx, set)
		return err
	})
	if errors.Is(err, redis.TxFailedErr) {
		return false, nil
	}
	return true, err
}

func (d *driven) hold(ctx context.Context, r request, tell func(...result)) error {
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(time.Duration(r.Wait)*time.Millisecond, time.Hour))
	defer cancel()
	return d.WithLease(ctx, r.Key, r.Client, time.Duration(r.TTL)*time.Millisecond, func(_ context.Context, l *regridredis.Lease) error {
		tell(result{Value: l.Token})
		select {
		case <-d.leave:
		case <-time.After(cmp.Or(time.Duration(r.Hold)*time.Millisecond, time.Hour)):
		}
		return nil
	})
}

func (d *driven) subscribe(ctx context.Context, r request, tell func(...result)) error {
	subscription := d.Client.Subscribe(ctx, strings.Fields(r.OtherKey+" "+r.Key)...)
	defer subscription.Close()
	for {
		message, err := receive(ctx, subscription, r.Stream)
		if err != nil {
			return err
		}
		if d.isWarning(message) {
			return errUnreadable
		}
		if _, value, _ := strings.Cut(message.Payload, " "); message.Channel == r.Key {
			tell(result{Value: value})
		}
	}
}

func (d *driven) follow(ctx context.Context, r request, tell func(...result)) error {
	subscription := d.Client.PSubscribe(ctx, r.Key+"*")
	defer subscription.Close()
	for stock := (follower{map[string]bool{}}); ; {
		if d.reconnect.Load() { // go-redis does so when a Receive outlasts its context.
			over, cancel := context.WithTimeout(ctx, 0)
			_, err := subscription.Receive(over)
			cancel()
			d.reconnect.Store(err == nil)
			continue
		}
		received, err := subscription.ReceiveTimeout(ctx, 500*time.Millisecond)
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		if message, ok := received.(*redis.Message); ok && d.isWarning(message) {
			return errUnreadable
		} else if ok {
			_, value, _ := strings.Cut(message.Payload, " ")
			tell(result{Value: message.Channel + "=" + value})
		}
		if d.agent == nil {
			continue
		}
		deleted, err := stock.take(ctx, subscription, received)
		if err != nil {
			return err
		}
		for _, key := range deleted {
			tell(result{Value: key + "="})
		}
	}
}

func (d *driven) listen(ctx context.Context, r request, tell func(...result)) {
	subscription := d.Client.Subscribe(ctx, r.Key)
	defer subscription.Close()
	d.listening.Store(subscription)
	// The agent hangs up once the password is retired. To a channel's subscriber, that says that messages were missed.
	outlivesHangUps := d.agent != nil && !strings.HasPrefix(r.Key, "channel:")
	for {
		received, err := subscription.Receive(ctx)
		if _, isReply := errors.AsType[redis.Error](err); isReply {
			tell(resultOf(nil, err))
		} else if errors.Is(err, redis.ErrClosed) || err != nil && !outlivesHangUps {
			return
		}
		switch m := received.(type) {
		case *redis.Pong:
			tell(result{Value: "pong"})
		case *redis.Message:
			if d.isWarning(m) {
				tell(resultOf(nil, errUnreadable))
				continue
			}
			_, value, _ := strings.Cut(m.Payload, " ")
			tell(result{Value: m.Channel + "=" + value})
		}
	}
}

func receive(ctx context.Context, subscription *redis.PubSub, stream bool) (*redis.Message, error) {
	if !stream {
		return subscription.ReceiveMessage(ctx)
	}
	if message := <-subscription.Channel(); message != nil && message.Payload != regridredis.Unreadable {
		return message, nil
	}
	return nil, errors.New("the channel has no state")
}
