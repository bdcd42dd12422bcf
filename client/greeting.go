package client

import (
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/regrid/regrid/internal/resp"
)

// greet logs in and checks the node's cluster, in one round trip. No call is sent
// before the answer, so calls that were queued for a node that is frozen, refuses
// us or belongs to another cluster are known not to have run.
func (n *node) greet(ctx context.Context, socket io.Writer, replies *resp.Reader) error {
	c := n.client
	c.ids.rename()
	login, err := c.config.login(ctx)
	if err != nil {
		return err
	}
	if _, err := socket.Write(resp.AppendCommand(resp.AppendCommand(login, "CLUSTER", "ID"), "CLIENT", "CAPA", "keywise", "listing")); err != nil {
		return err
	}
	if login != nil {
		if _, err := readText(replies); err != nil {
			return err
		}
	}
	id, err := readText(replies)
	if err != nil {
		return err
	}
	if _, err := replies.Read(); err != nil {
		return err
	}
	err = c.cluster.check(id)
	n.reached.Store(err == nil)
	return err
}

func readText(replies *resp.Reader) (string, error) {
	reply, err := replies.Read()
	if reply.Kind == resp.Error {
		return "", ServerError(resp.Unmask(reply.Bytes))
	}
	return string(reply.Bytes), err
}

// login returns the command that logs in, or nil if none is needed.
func (c *Config) login(ctx context.Context) ([]byte, error) {
	password := c.Password
	if c.PasswordFunc != nil {
		var err error
		if password, err = c.PasswordFunc(ctx); err != nil {
			return nil, fmt.Errorf("%w: PasswordFunc: %w", ErrDenied, err)
		}
	}
	switch {
	case c.Username != "":
		return resp.AppendCommand(nil, "AUTH", c.Username, password), nil
	case password != "":
		return resp.AppendCommand(nil, "AUTH", password), nil
	default:
		return nil, nil
	}
}

// clusterPin holds the id of the cluster that the client first reached. An address
// says nothing: another cluster's node may take it over at any time.
type clusterPin struct {
	first sync.Once
	id    string
}

func (p *clusterPin) check(id string) error {
	p.first.Do(func() { p.id = id })
	if id != p.id {
		return fmt.Errorf("%w: it is in %.40q, and this client uses %.40q", ErrOtherCluster, id, p.id)
	}
	return nil
}
