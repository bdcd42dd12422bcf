package suite

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/client"
)

// goDriver drives the Go client, in this process.
type goDriver struct {
	answer  func(answer)
	clients sync.Map
}

func newGoDriver() *driver {
	d := new(driver)
	own := &goDriver{answer: d.deliver}
	d.serve = func(r request) { go own.serve(r) }
	return d
}

type driven struct {
	*client.Client
	password atomic.Value
	commit   chan struct{}
	leave    chan struct{}
	listener func(...result)
	// inBatches is never set beside datagrams, which carry no Batch.
	inBatches bool
}

func (d *goDriver) serve(r request) {
	tell := func(results ...result) { d.answer(answer{r.N, results}) }
	stored, _ := d.clients.LoadOrStore(r.Client, &driven{commit: make(chan struct{}), leave: make(chan struct{})})
	c, ctx := stored.(*driven), context.Background()
	switch r.Op {
	case "open":
		tell(resultOf(nil, c.open(ctx, r)))
	case "duplicate":
		c.Close()
		tell(resultOf(nil, c.open(ctx, r)))
	case "transact":
		tell(resultOf(c.transact(ctx, r, tell)))
	case "commit":
		c.commit <- struct{}{}
		tell(result{})
	case "password":
		c.password.Store(r.Password)
		tell(result{})
	case "send":
		ctx, cancel := context.WithTimeout(ctx, cmp.Or(time.Duration(r.Wait)*time.Millisecond, time.Hour))
		defer cancel()
		if c.inBatches {
			tell(c.sendBatch(ctx, r.Commands)...)
			return
		}
		var results []result
		for _, command := range r.Commands {
			results = append(results, resultOf(c.send(ctx, command)))
		}
		tell(results...)
	case "resolve":
		if reply, err := c.Resolve(ctx, r.Key, r.ID); errors.Is(err, client.ErrNotApplied) {
			tell(result{Value: false})
		} else {
			tell(resultOf(reply, err))
		}
	case "wait":
		value, err := c.Wait(ctx, r.Key, r.Version)
		tell(resultOf(string(value.Data), err))
	case "subscribe":
		for change, err := range c.Watch(ctx, strings.Fields(r.OtherKey+" "+r.Key)...) {
			if err != nil || change.Key == r.Key {
				tell(resultOf(string(change.Data), err))
			}
		}
	case "follow":
		tell(resultOf(nil, follow(ctx, c.Client, r.Key, tell)))
	case "listen":
		if strings.HasPrefix(r.Key, channelPrefix) {
			tell(resultOf(nil, hearChannel(ctx, c.Client, r.Key, tell)))
			return
		}
		c.listener = tell
		for change, err := range c.Watch(ctx, r.Key) {
			tell(resultOf(change.Key+"="+string(change.Data), err))
		}
	case "widen":
		c.widen(ctx, r.Key+":")
	case "lease":
		tell(resultOf(nil, c.hold(ctx, r, tell)))
	case "leave":
		close(c.leave)
		tell(result{})
	case "disconnect": // it has no such call
		tell(result{})
	case "close":
		c.Close()
		tell(result{})
	}
}

func resultOf(value any, err error) result {
	if err == nil {
		return result{Value: value}
	}
	failure, _ := errors.AsType[*client.Error](err)
	if errors.Is(err, client.ErrUnknown) {
		return result{Error: "UNKNOWN", ID: failure.ID}
	}
	return result{Error: err.Error()}
}

func (c *driven) open(ctx context.Context, r request) (err error) {
	c.password.Store(r.Password)
	c.inBatches = *inBatches && !r.Datagrams
	c.Client, err = client.Dial(ctx, client.Config{
		Addrs: []string{r.Addr}, NoDiscovery: r.NoDiscovery, RetryFor: time.Duration(r.Timeout) * time.Millisecond,
		PasswordFunc: func(context.Context) (string, error) { return c.password.Load().(string), nil },
	})
	return err
}

func (c *driven) sendBatch(ctx context.Context, commands [][]string) (results []result) {
	var batch client.Batch
	for _, command := range commands {
		switch name := command[0]; {
		case name == "REG.GET":
			batch.Get(command[1])
		case slices.Contains(reads, name):
			batch.Query(name, command[1:]...)
		case name == "ONCE":
			batch.Exec(command[2], command[3], command[4:], client.WithID(command[1]))
		default:
			batch.Exec(command[0], command[1], command[2:])
		}
	}
	replies, _ := c.Run(ctx, &batch) // each has its own error
	for i, reply := range replies {
		if commands[i][0] == "REG.GET" {
			reply.Other = []any{reply.Version, string(reply.Data)}
		}
		results = append(results, resultOf(reply.Other, reply.Err))
	}
	return results
}

func (c *driven) send(ctx context.Context, command []string) (any, error) {
	if slices.Contains(reads, command[0]) {
		return c.Query(ctx, command[0], command[1:]...)
	}
	if command[0] == "ONCE" && (command[2] == "DEL" || command[2] == "INCR") {
		return c.ExecWith(ctx, command[2], command[3], command[4:], client.WithID(command[1]))
	}
	if command[0] == "ONCE" && command[2] == "REG.SET" {
		return c.Set(ctx, command[3], []byte(command[4]), client.WithID(command[1]))
	}
	if command[0] == "ONCE" {
		return c.Add(ctx, command[3], number(command[4]), client.WithID(command[1]))
	}
	return c.Exec(ctx, command[0], command[1], command[2:]...)
}

func (c *driven) transact(ctx context.Context, r request, tell func(...result)) (any, error) {
	var guards []client.Option
	if !r.Unguarded {
		guard, err := c.Stamp(ctx, r.Key)
		if err != nil {
			return nil, err
		}
		tell(result{})
		<-c.commit
		guards = append(guards, guard)
	}
	var batch client.Batch
	batch.Set(r.Key, []byte("1000"))
	_, err := c.Commit(ctx, &batch, guards...)
	if errors.Is(err, client.ErrChanged) {
		return false, nil
	}
	return true, err
}

func (c *driven) hold(ctx context.Context, r request, tell func(...result)) error {
	waiting, cancel := context.WithTimeout(ctx, cmp.Or(time.Duration(r.Wait)*time.Millisecond, time.Hour))
	defer cancel()
	lease, err := c.Acquire(waiting, r.Key, r.Client, time.Duration(r.TTL)*time.Millisecond)
	if err != nil {
		return err
	}
	tell(result{Value: lease.Token()})
	select {
	case <-c.leave:
	case <-time.After(cmp.Or(time.Duration(r.Hold)*time.Millisecond, time.Hour)):
	}
	return errors.Join(lease.Err(), lease.Release(ctx))
}

// widen takes the end of the first changes for the pong.
func (c *driven) widen(ctx context.Context, prefix string) {
	listed := sync.OnceFunc(func() { c.listener(result{Value: "pong"}) })
	for changes, err := range c.WatchPrefix(ctx, prefix) {
		if err != nil {
			c.listener(resultOf(nil, err))
			return
		}
		for _, change := range changes {
			c.listener(result{Value: change.Key + "=" + string(change.Data)})
		}
		listed()
	}
}

func hearChannel(ctx context.Context, c *client.Client, name string, tell func(...result)) error {
	subscription, err := c.Subscribe(ctx, name)
	for err == nil {
		var message []byte
		if message, err = subscription.Next(ctx); err == nil {
			tell(result{Value: name + "=" + strings.TrimPrefix(string(message), "0 ")})
		}
	}
	return err
}

func follow(ctx context.Context, c *client.Client, prefix string, tell func(...result)) error {
	for changes, err := range c.WatchPrefix(ctx, prefix) {
		if err != nil {
			return err
		}
		for _, change := range changes {
			tell(result{Value: change.Key + "=" + string(change.Data)})
		}
	}
	return nil
}

// reads are the commands of the cases that take no id.
var reads = strings.Fields("REG.GET GET MGET EXISTS TOUCH HGET LLEN LRANGE EVALSHA_RO SCAN MEMORY REG.RESOLVE")
