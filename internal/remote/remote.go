// Package remote is how the command line reaches a running node.
package remote

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/regrid/regrid/internal/creds"
	"github.com/regrid/regrid/internal/resp"
	"github.com/regrid/regrid/internal/server/cluster/control"
	"github.com/regrid/regrid/internal/trust"
)

const dialTimeout = 3 * time.Second

// Flags say where a cluster is and how to get in. Embed them in a kong command.
type Flags struct {
	Addr []string `default:"127.0.0.1:7400" help:"Client addresses of nodes." placeholder:"ADDR"`
	Access
}

// Access is the flags that say how to get in, for a command with an --addr of its own.
type Access struct {
	Creds    string `help:"Directory from 'regrid creds'. Stands for --ca and the admin's --password." placeholder:"DIR"`
	CA       string `name:"ca" help:"The cluster's ca.pem. Turns TLS on." placeholder:"FILE"`
	User     string `help:"A name in users.acl. A role's password needs none." placeholder:"NAME"`
	Password string `help:"Password of that user, or of a role. Prefer the environment variable, which ps does not show."`
}

// Target is Flags with its files read.
type Target struct {
	Addrs []string
	// TLS is nil for plain TCP.
	TLS *tls.Config
	// Password is empty if none is to be sent, and User if it is a role's.
	User, Password string
}

// Login is the command with which to log in, if there is a password.
func (t Target) Login() []string {
	if t.User == "" {
		return []string{"AUTH", t.Password}
	}
	return []string{"AUTH", t.User, t.Password}
}

// Target reads the files that the flags name.
func (f *Flags) Target() (Target, error) {
	target, ca := Target{Addrs: f.Addr, User: f.User, Password: f.Password}, f.CA
	for _, addr := range f.Addr {
		if strings.Contains(addr, "@") { // Neither an error nor a name server may learn of a password.
			return Target{}, errors.New("--addr takes a host and a port, with no login: that goes in --user and REGRID_PASSWORD")
		}
		if _, _, err := net.SplitHostPort(addr); err != nil {
			return Target{}, fmt.Errorf("--addr %s: give a host and a port, such as 10.0.0.1:7400", addr)
		}
	}
	if f.User != "" && f.Password == "" {
		return Target{}, errors.New("--user needs that user's password, in REGRID_PASSWORD or --password")
	}
	var err error
	if f.Creds != "" {
		ca = cmp.Or(ca, filepath.Join(f.Creds, creds.CAFile))
		if target.Password == "" {
			target.Password, err = creds.ReadPassword(filepath.Join(f.Creds, creds.AdminFile))
		}
	}
	if err == nil && ca != "" {
		target.TLS, err = trust.ClientTLS(ca)
	}
	return target, err
}

// Carry implements control.Carrier for the operator's calls. A node that is merely
// busy has not refused.
func (t Target) Carry(ctx context.Context, addr, method string, body []byte) ([]byte, error) {
	reply, err := t.Do(ctx, addr, "REGRID", method, string(body))
	switch refusal, ok := errors.AsType[control.Refusal](err); {
	case !ok:
		return reply.Bytes, err
	case bytes.HasPrefix(resp.Unmask([]byte(refusal)), []byte("TRYAGAIN ")):
		return nil, fmt.Errorf("%s is too busy to answer", addr)
	default:
		return nil, control.Refusal(strings.TrimPrefix(string(refusal), "ERR "))
	}
}

// Do runs one command on a connection of its own. An error reply is a control.Refusal.
func (t Target) Do(ctx context.Context, addr string, args ...string) (resp.Value, error) {
	reply, err := t.do(ctx, addr, args)
	if err != nil {
		return resp.Value{}, fmt.Errorf("%s: %w", addr, cmp.Or(ctx.Err(), err))
	}
	return reply, nil
}

func (t Target) do(ctx context.Context, addr string, args []string) (resp.Value, error) {
	conn, err := t.Dial(ctx, addr)
	if err != nil {
		return resp.Value{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	replies := resp.NewReader(conn)
	if t.Password != "" {
		if _, err := exchange(conn, replies, t.Login()...); err != nil {
			return resp.Value{}, err
		}
	}
	return exchange(conn, replies, args...)
}

// Dial opens a connection that has not yet sent its password.
func (t Target) Dial(ctx context.Context, addr string) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: dialTimeout}
	if t.TLS == nil {
		return dialer.DialContext(ctx, "tcp", addr)
	}
	return (&tls.Dialer{NetDialer: dialer, Config: t.TLS}).DialContext(ctx, "tcp", addr)
}

func exchange(conn io.Writer, replies *resp.Reader, args ...string) (resp.Value, error) {
	if _, err := conn.Write(resp.AppendCommand(nil, args...)); err != nil {
		return resp.Value{}, err
	}
	reply, err := replies.Read()
	switch {
	case err != nil:
		return resp.Value{}, fmt.Errorf("no reply (is this a client port, and does it need --creds or --ca?): %w", err)
	case reply.Kind == resp.Error:
		return resp.Value{}, control.Refusal(reply.Bytes)
	}
	return reply, nil
}
