package source

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"os"
	"regexp"
	"time"

	"github.com/gomodule/redigo/redis"
)

const (
	// patience allows for a collection of the largest size.
	patience = time.Minute
	// So many connections are kept for so long, which is less than a server's usual timeout.
	idleConnections, idleTime = 16, 10 * time.Second
)

// Flags say where a source is and how to get in. Embed them in a kong command.
type Flags struct {
	From         *string `env:"-" placeholder:"URL" help:"Copy a running Redis or Valkey, plain or cluster, in place of a file: redis://[USER@]HOST[:PORT][/DB], or rediss:// for TLS."`
	FromPassword string  `placeholder:"PASSWORD" help:"Its password. Prefer the environment variable, which ps does not show."`
	FromCA       string  `name:"from-ca" placeholder:"FILE" help:"Certificates in PEM by which to trust it, in place of the system's."`
	FromCert     string  `and:"from-cert" placeholder:"FILE" help:"A client certificate in PEM, if it asks for one."`
	FromKey      string  `and:"from-cert" placeholder:"FILE" help:"That certificate's key."`
}

var urlForm = regexp.MustCompile(`^rediss?://[^/?#]+(/\d{0,9})?$`)

// url quotes nothing of a bad one in its error, since any part may be the password.
func (f *Flags) url() (*url.URL, error) {
	u, err := url.Parse(*f.From)
	if err != nil || !urlForm.MatchString(*f.From) || u.Hostname() == "" {
		return nil, errors.New("--from must be redis://[USER@]HOST[:PORT][/DB], or rediss:// for TLS; a password goes in REGRID_FROM_PASSWORD, or percent-encoded in the URL")
	}
	if _, has := u.User.Password(); !has && f.FromPassword != "" {
		u.User = url.UserPassword(u.User.Username(), f.FromPassword)
	}
	if u.Scheme == "redis" && f.FromCA+f.FromCert != "" {
		return nil, errors.New("--from-ca and --from-cert need a URL that starts with rediss://")
	}
	return u, nil
}

func (f *Flags) tlsConfig(host string) (*tls.Config, error) {
	config := &tls.Config{ServerName: host}
	if f.FromCA != "" {
		text, err := os.ReadFile(f.FromCA)
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("--from-ca: %w", cmp.Or(err, errors.New("the file has no certificate in PEM")))
		}
	}
	if f.FromCert != "" {
		pair, err := tls.LoadX509KeyPair(f.FromCert, f.FromKey)
		if config.Certificates = []tls.Certificate{pair}; err != nil {
			return nil, fmt.Errorf("--from-cert and --from-key: %w", err)
		}
	}
	return config, nil
}

// node is one server.
type node struct {
	addr string
	pool redis.Pool
	// info is from before the first read.
	info info
	// slots is what a cluster's node has said that it owns.
	slots string
}

// newNode takes all but the address from the URL. Its connections last until ctx ends.
func newNode(ctx context.Context, addr string, u url.URL, config *tls.Config) *node {
	u.Host = addr
	return &node{addr: addr, pool: redis.Pool{MaxIdle: idleConnections, IdleTimeout: idleTime, Dial: func() (redis.Conn, error) {
		conn, err := redis.DialURLContext(ctx, u.String(), redis.DialTLSConfig(config), redis.DialReadTimeout(patience), redis.DialWriteTimeout(patience))
		if quoting, ok := errors.AsType[*url.Error](err); ok {
			return nil, quoting.Err
		} else if err == nil {
			context.AfterFunc(ctx, func() { conn.Close() })
		}
		return conn, err
	}}}
}

func (n *node) do(name string, args ...any) (any, error) {
	conn := n.pool.Get()
	defer conn.Close()
	return conn.Do(name, args...)
}

func (n *node) failed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the source %s: %w", n.addr, err)
}
