// Package source reads the keys of a running Redis or Valkey, plain or cluster. It never writes there.
package source

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/regrid/regrid/internal/glob"
)

const (
	// replyPatience allows for a collection of the largest size.
	replyPatience = time.Minute
	pageKeys      = 500
	// clockTolerance is how far a copy may move an expiry.
	clockTolerance = 2 * time.Second
)

// Flags say where a source is and how to get in. Embed them in a kong command.
type Flags struct {
	From         *string `env:"-" placeholder:"URL" help:"Copy a running Redis or Valkey, plain or cluster, in place of a file: redis://[USER@]HOST[:PORT][/DB], or rediss:// for TLS."`
	FromPassword string  `placeholder:"PASSWORD" help:"Its password. Prefer the environment variable, which ps does not show."`
	FromCA       string  `name:"from-ca" placeholder:"FILE" help:"Certificates in PEM by which to trust it, in place of the system's."`
	FromCert     string  `and:"from-cert" placeholder:"FILE" help:"A client certificate in PEM, if it asks for one."`
	FromKey      string  `and:"from-cert" placeholder:"FILE" help:"That certificate's key."`
}

// options quotes nothing of a bad URL in its error, since any part of one may be the password.
func (f *Flags) options() (*redis.Options, error) {
	options, err := redis.ParseURL(*f.From)
	if err != nil || options.Network != "tcp" || strings.ContainsAny(*f.From, "?#") || !strings.Contains(*f.From, "://") {
		return nil, errors.New("--from must be redis://[USER@]HOST[:PORT][/DB], or rediss:// for TLS; a password goes in REGRID_FROM_PASSWORD, or percent-encoded in the URL")
	}
	options.Password = cmp.Or(options.Password, f.FromPassword)
	if options.Username != "" && options.Password == "" {
		return nil, errors.New("--from names a user, whose password must be in REGRID_FROM_PASSWORD; in the URL a password follows a colon, as in redis://:PASSWORD@HOST")
	}
	// Nothing is tried again, since a server that has restarted gives its cursors another meaning.
	options.Protocol, options.MaxRetries, options.ReadTimeout, options.PoolTimeout = 2, -1, replyPatience, 10*replyPatience
	return options, f.secure(options.TLSConfig)
}

func (f *Flags) secure(config *tls.Config) error {
	if config == nil && f.FromCA+f.FromCert != "" {
		return errors.New("--from-ca and --from-cert need a URL that starts with rediss://")
	}
	if f.FromCA != "" {
		text, err := os.ReadFile(f.FromCA)
		if config.RootCAs = x509.NewCertPool(); !config.RootCAs.AppendCertsFromPEM(text) {
			return fmt.Errorf("--from-ca: %w", cmp.Or(err, errors.New("the file has no certificate in PEM")))
		}
	}
	if f.FromCert != "" {
		pair, err := tls.LoadX509KeyPair(f.FromCert, f.FromKey)
		if config.Certificates = []tls.Certificate{pair}; err != nil {
			return fmt.Errorf("--from-cert and --from-key: %w", err)
		}
	}
	return nil
}

// Redis is a server, or the primaries of a cluster.
type Redis struct {
	// Keys is how many it had when it was opened.
	Keys  int64
	nodes []*node
	// room is for the bytes of the values that are being read or used.
	room *semaphore.Weighted
}

type node struct {
	*redis.Client
	// slots is what a cluster's node has said that it owns.
	slots string
}

func (n *node) failed(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the source %s: %w", n.Options().Addr, err)
}

// Open finds a source's nodes. Its connections last until ctx ends.
func Open(ctx context.Context, flags *Flags) (*Redis, error) {
	logging.Disable()
	options, err := flags.options()
	if err != nil {
		return nil, err
	}
	connect := func(addr string) *node {
		own := *options
		own.Addr = addr
		n := &node{Client: redis.NewClient(&own)}
		context.AfterFunc(ctx, func() { n.Close() })
		return n
	}
	first := connect(options.Addr)
	if err := first.Ping(ctx).Err(); err != nil {
		return nil, fmt.Errorf("%w (check its address, whether it needs rediss://, and REGRID_FROM_PASSWORD)", first.failed(err))
	}
	if first.Do(ctx, "REG.FLOOR", "").Err() == nil {
		return nil, first.failed(errors.New(`it is regrid, whose versions and leases need "regrid export"`))
	}
	r := &Redis{room: semaphore.NewWeighted(bytesInFlight)}
	if r.nodes, err = primaries(ctx, first, connect); err != nil {
		return nil, err
	}
	for _, n := range r.nodes {
		r.Keys += n.DBSize(ctx).Val() // This is only for progress.
	}
	return r, nil
}

// CheckClocks fails if the source's deadlines would mean other moments by another clock, which gives Unix milliseconds.
func (r *Redis) CheckClocks(ctx context.Context, other func(context.Context) (int64, error)) error {
	for _, n := range r.nodes {
		began := time.Now()
		theirs, err := n.Time(ctx).Result()
		if err != nil {
			return n.failed(err)
		}
		ours, err := other(ctx)
		if err != nil {
			return err
		}
		if gap := theirs.Sub(time.UnixMilli(ours)).Abs(); gap > clockTolerance+time.Since(began) {
			return n.failed(fmt.Errorf("its clock is %v from the cluster's, which would move every expiry; correct one of them", gap.Round(time.Second)))
		}
	}
	return nil
}

// Page is some of a node's keys.
type Page struct {
	Keys []string
	node *node
	room *semaphore.Weighted
}

// Scan sends each key with the prefix that exists throughout, at least once, from several goroutines.
func (r *Redis) Scan(ctx context.Context, prefix string, send func(Page) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, n := range r.nodes {
		group.Go(func() error {
			conn := n.Conn() // A pool would replace a broken connection unseen.
			defer conn.Close()
			for cursor := uint64(0); ; {
				keys, next, err := conn.Scan(ctx, cursor, glob.Escape(prefix)+"*", pageKeys).Result()
				if err != nil {
					return n.failed(err)
				}
				if err := send(Page{keys, n, r.room}); err != nil || next == 0 {
					return err
				}
				cursor = next
			}
		})
	}
	return group.Wait()
}
