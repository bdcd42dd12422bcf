package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"

	"github.com/redis/go-redis/v9"

	"github.com/regrid/regrid/clients/go/regridredis"
)

// errUnreadable stands for the message with which the agent tells a subscriber of an outage. It sends no error unasked.
var errUnreadable = errors.New("the agent cannot read the key")

// agent is a process of the regrid binary, which is the driver's argument.
type agent struct {
	process *exec.Cmd
	dir     string
	// stock is the options of its client, and socket the last connection that this has made.
	stock  *redis.Options
	socket atomic.Pointer[net.UnixConn]
}

// throughAgent makes a stock client whose own resends are off, behind an agent of its own.
func (d *driven) throughAgent(r request, options *redis.UniversalOptions) {
	dir, err := os.MkdirTemp("", "agent")
	must(err)
	socket := filepath.Join(dir, "socket")
	process := exec.Command(os.Args[1], "agent", "--addr", r.Addr, "--listen", "unix:"+socket,
		fmt.Sprintf("--timeout=%dms", cmp.Or(r.Timeout, 5000)), fmt.Sprint("--no-discovery=", r.NoDiscovery), fmt.Sprint("--no-datagrams=", !r.Datagrams))
	for from, to := range r.Map {
		process.Args = append(process.Args, "--address-map", from+"="+to)
	}
	process.Stderr = os.Stderr
	out, err := process.StdoutPipe()
	must(err)
	must(process.Start())
	_, err = bufio.NewReader(out).ReadString('\n')
	must(err)
	stock := options.Simple()
	stock.Network, stock.Addr, stock.MaxRetries, stock.ReadTimeout, stock.WriteTimeout = "unix", socket, -1, -1, -1
	d.agent = &agent{process: process, dir: dir, stock: stock}
	stock.Dialer = d.agent.dial
	if strings.HasSuffix(r.Kind, "resp2") {
		stock.Protocol = 2
	}
	d.Client, d.options = redis.NewClient(stock), options
}

func (a *agent) dial(_ context.Context, network, path string) (net.Conn, error) {
	socket, err := net.DialUnix(network, nil, &net.UnixAddr{Name: path})
	if err != nil {
		return nil, err
	}
	a.socket.Store(socket)
	return socket, nil
}

// hangUp closes the sending side of a connection to the agent, as ioredis's disconnect does. Later calls have a new client.
func (d *driven) hangUp() {
	must(d.agent.socket.Load().CloseWrite())
	d.Client = redis.NewClient(d.agent.stock)
}

// withOwnID, watch and follower do what the manual asks of a caller that has no package.

// withOwnID takes an error of connecting for an unknown outcome of the command that names that id.
func (d *driven) withOwnID(got result, id any) result {
	if d.agent != nil && got.ID == "" && errorOfConnecting.MatchString(got.Error) {
		got.ID = fmt.Sprint(id)
	}
	return got
}

// errorOfConnecting matches those of a greeting that only a node can answer.
var errorOfConnecting = regexp.MustCompile(`^(WRONGPASS|ERR CLUSTERDOWN) `)

// watch sends UNWATCH after a WATCH that was refused.
func (d *driven) watch(ctx context.Context, key string, work func(*redis.Tx) error) error {
	if d.agent == nil {
		return d.Client.Watch(ctx, work, key)
	}
	return d.Client.Watch(ctx, func(tx *redis.Tx) error {
		if err := tx.Watch(ctx, key).Err(); err != nil {
			return cmp.Or(tx.Unwatch(ctx).Err(), err)
		}
		return work(tx)
	})
}

// follower drops the keys that a new connection has not listed by the time of its pong.
type follower struct {
	// listed has the keys that exist, and whether the present connection has told of them.
	listed map[string]bool
}

// take returns the keys that turn out to be deleted.
func (f *follower) take(ctx context.Context, subscription *redis.PubSub, received any) (deleted []string, err error) {
	switch m := received.(type) {
	case *redis.Subscription:
		for key := range f.listed {
			f.listed[key] = false
		}
		err = subscription.Ping(ctx)
	case *redis.Message:
		if f.listed[m.Channel] = true; !strings.Contains(m.Payload, " ") {
			delete(f.listed, m.Channel)
		}
	case *redis.Pong:
		for key, listed := range f.listed {
			if !listed {
				delete(f.listed, key)
				deleted = append(deleted, key)
			}
		}
	}
	return deleted, err
}

// stop takes nil.
func (a *agent) stop() {
	if a != nil {
		_ = a.process.Process.Kill() // it may have been stopped before
		_ = a.process.Wait()
		must(os.RemoveAll(a.dir))
	}
}

func (d *driven) isWarning(m *redis.Message) bool {
	return d.agent != nil && m.Payload == regridredis.Unreadable
}

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
