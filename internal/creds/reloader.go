package creds

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/regrid/regrid/internal/acl"
)

const (
	lookEvery = 2 * time.Second
	warnEvery = time.Hour
)

// Reloader holds a running node's credentials, and replaces them when their files change.
// Open connections keep their certificates. It is safe for concurrent use.
type Reloader struct {
	dir   string
	log   *slog.Logger
	state atomic.Pointer[loaded]
	users *acl.Directory

	// These belong to Run. seen is the files as of the last look, and tried as of the last load.
	seen, tried fingerprint
	warnedAt    time.Time
}

type loaded struct {
	*Bundle
	// refusal says why the files were not taken in its place, if they were not.
	refusal error
}

type fingerprint [sha256.Size]byte

// NewReloader loads a directory.
func NewReloader(dir string, log *slog.Logger) (*Reloader, error) {
	r := &Reloader{dir: dir, log: log, tried: fingerprintOf(dir)}
	bundle, err := Load(dir)
	if err != nil {
		return nil, err
	}
	r.state.Store(&loaded{Bundle: bundle})
	r.users = acl.NewDirectory(bundle.Users)
	return r, nil
}

func fingerprintOf(dir string) fingerprint {
	hash := sha256.New()
	for _, file := range []string{CAFile, nodeCertFile, nodeKeyFile, ReaderFile, WriterFile, AdminFile, MetricsFile, UsersFile} {
		text, err := os.ReadFile(filepath.Join(dir, file))
		fmt.Fprintf(hash, "%q %v\n", text, err)
	}
	return fingerprint(hash.Sum(nil))
}

// Run reloads at each signal, and when the files have changed, until ctx ends.
func (r *Reloader) Run(ctx context.Context, signals <-chan os.Signal) {
	looks := time.Tick(lookEvery)
	for {
		r.warn()
		select {
		case <-ctx.Done():
			return
		case <-signals:
			r.reload("signal", true)
		case <-looks:
			r.look()
		}
	}
}

// look reloads once the files have been the same at two looks in a row, since they may be half
// written. It goes on trying files that were refused, as a certificate may become valid with
// time.
func (r *Reloader) look() {
	before := r.seen
	r.seen = fingerprintOf(r.dir)
	if changed := r.seen != r.tried; r.seen == before && (changed || r.Refusal() != nil) {
		r.reload("change", changed)
	}
}

func (r *Reloader) reload(cause string, logRefusal bool) {
	r.tried = fingerprintOf(r.dir)
	bundle, err := Load(r.dir)
	if err != nil {
		r.state.Store(&loaded{r.state.Load().Bundle, err})
		if logRefusal {
			r.log.Error("kept the old credentials, since the new ones cannot be used", "cause", cause, "error", err)
		}
		return
	}
	r.state.Store(&loaded{Bundle: bundle})
	r.warnedAt = time.Time{}
	r.users.Replace(bundle.Users)
	r.log.Info("reloaded the credentials", "cause", cause, "expires", bundle.Expiry.At, "logins", bundle.Users.String())
}

func (r *Reloader) warn() {
	if e := r.Expiry(); e.Near() && time.Since(r.warnedAt) >= warnEvery {
		r.warnedAt = time.Now()
		r.log.Warn("a certificate is near its end or past it, when no client or node can connect", "file", filepath.Join(r.dir, e.File), "expires", e.At)
	}
}

// Expiry is that of the certificates in use.
func (r *Reloader) Expiry() Expiry { return r.state.Load().Expiry }

// Refusal returns why the files on disk are not the credentials in use, or nil.
func (r *Reloader) Refusal() error { return r.state.Load().refusal }

// Users always holds the latest users and passwords.
func (r *Reloader) Users() *acl.Directory { return r.users }

// ServerTLS is that of a Bundle, but always shows the latest certificate.
func (r *Reloader) ServerTLS() *tls.Config {
	config := r.state.Load().ServerTLS()
	config.Certificates = nil
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &r.state.Load().node, nil }
	return config
}

// PeerTLS is for one new connection.
func (r *Reloader) PeerTLS() *tls.Config { return r.state.Load().PeerTLS() }
