package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/routing"
)

// greet logs in and checks the node's cluster, in one round trip. No call is sent
// before the answer, so calls that were queued for a node that is frozen, refuses
// us or belongs to another cluster are known not to have run.
func (n *node) greet(ctx context.Context, socket io.Writer, replies *resp.Reader) (release int64, err error) {
	c := n.client
	c.ids.rename()
	commands, err := c.config.login(ctx)
	if err != nil {
		return 0, err
	}
	if c.config.resp3 {
		commands = append(commands, []string{"HELLO", "3"})
	}
	commands = append(commands, []string{"CLUSTER", "ID"})
	var greeting []byte
	for _, command := range commands {
		greeting = resp.AppendCommand(greeting, command...)
	}
	if _, err := socket.Write(resp.AppendCommand(greeting, "CLIENT", "CAPA", "keywise", "release", "listing", "numbers", "ordinary")); err != nil {
		return 0, err
	}
	var id string
	for range commands {
		if id, err = readText(replies); errors.Is(err, ErrDenied) {
			c.denials.Add(1)
		}
		if err != nil {
			return 0, err
		}
	}
	capabilities, err := replies.Read()
	if err != nil {
		return 0, err
	}
	err = c.cluster.check(id)
	if n.reached.Store(err == nil); err == nil {
		c.noteGreeting(n)
		c.welcomed.Store(true)
		c.denials.Store(0)
	}
	return capabilities.Int, err
}

func readText(replies *resp.Reader) (string, error) {
	reply, err := replies.Read()
	if reply.Kind == resp.Error {
		return "", ServerError(resp.Unmask(reply.Bytes))
	}
	return string(reply.Bytes), err
}

// login returns the command that logs in, if one is needed.
func (c *Config) login(ctx context.Context) (commands [][]string, err error) {
	username, password := c.Username, c.Password
	switch {
	case c.credentials != nil:
		username, password, err = c.credentials(ctx)
	case c.PasswordFunc != nil:
		password, err = c.PasswordFunc(ctx)
	}
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: the password could not be got: %w", ErrDenied, err)
	case username != "":
		return [][]string{{"AUTH", username, password}}, nil
	case password != "":
		return [][]string{{"AUTH", password}}, nil
	default:
		return nil, nil
	}
}

// clusterPin holds the id of the cluster that the client first reached. An address
// says nothing: another cluster's node may take it over at any time.
type clusterPin struct {
	id atomic.Pointer[string]
	// table is the last that a client of it has had.
	table atomic.Pointer[routing.Table]
}

func (p *clusterPin) check(id string) error {
	p.id.CompareAndSwap(nil, &id)
	if first := *p.id.Load(); id != first {
		return fmt.Errorf("%w: it is in %.40q, and this client uses %.40q", ErrOtherCluster, id, first)
	}
	return nil
}
