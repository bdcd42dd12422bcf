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
)

const (
	lookEvery = 2 * time.Second
	warnEvery = time.Hour
)

// Keeper holds a running node's credentials, and replaces them when their files change.
// Connections that are open go on as they are. It is safe for concurrent use.
type Keeper struct {
	dir   string
	log   *slog.Logger
	state atomic.Pointer[kept]

	// These belong to Run. seen is the files as of the last look, and tried as of the last load.
	seen, tried fingerprint
	warnedAt    time.Time
}

type kept struct {
	*Bundle
	// refusal says why the files were not taken in its place, if they were not.
	refusal error
}

type fingerprint [sha256.Size]byte

// Keep loads a directory.
func Keep(dir string, log *slog.Logger) (*Keeper, error) {
	k := &Keeper{dir: dir, log: log, tried: fingerprintOf(dir)}
	bundle, err := Load(dir)
	if err != nil {
		return nil, err
	}
	k.state.Store(&kept{Bundle: bundle})
	return k, nil
}

func fingerprintOf(dir string) fingerprint {
	hash := sha256.New()
	for _, file := range []string{CAFile, nodeCertFile, nodeKeyFile, ReaderFile, WriterFile, AdminFile} {
		text, err := os.ReadFile(filepath.Join(dir, file))
		fmt.Fprintf(hash, "%q %v\n", text, err)
	}
	return fingerprint(hash.Sum(nil))
}

// Run reloads at each signal, and when the files have changed, until ctx ends.
func (k *Keeper) Run(ctx context.Context, signals <-chan os.Signal) {
	looks := time.Tick(lookEvery)
	for {
		k.warn()
		select {
		case <-ctx.Done():
			return
		case <-signals:
			k.reload("signal", true)
		case <-looks:
			k.look()
		}
	}
}

// look waits for the files to be the same twice, since they may be half written. It goes
// on trying those that were refused, as a certificate may become valid with time.
func (k *Keeper) look() {
	before := k.seen
	k.seen = fingerprintOf(k.dir)
	if changed := k.seen != k.tried; k.seen == before && (changed || k.Refusal() != nil) {
		k.reload("change", changed)
	}
}

func (k *Keeper) reload(cause string, logRefusal bool) {
	k.tried = fingerprintOf(k.dir)
	bundle, err := Load(k.dir)
	if err != nil {
		k.state.Store(&kept{k.state.Load().Bundle, err})
		if logRefusal {
			k.log.Error("kept the old credentials, since the new ones cannot be used", "cause", cause, "error", err)
		}
		return
	}
	k.state.Store(&kept{Bundle: bundle})
	k.warnedAt = time.Time{}
	p := bundle.Passwords
	k.log.Info("reloaded the credentials", "cause", cause, "expires", bundle.Expiry.At,
		"reader_passwords", len(p.Reader), "writer_passwords", len(p.Writer), "admin_passwords", len(p.Admin))
}

func (k *Keeper) warn() {
	if e := k.Expiry(); e.Near() && time.Since(k.warnedAt) >= warnEvery {
		k.warnedAt = time.Now()
		k.log.Warn("a certificate is near its end or past it, when no client or node can connect", "file", filepath.Join(k.dir, e.File), "expires", e.At)
	}
}

// Expiry is that of the certificates in use.
func (k *Keeper) Expiry() Expiry { return k.state.Load().Expiry }

// Refusal returns why the files on disk are not the credentials in use, or nil.
func (k *Keeper) Refusal() error { return k.state.Load().refusal }

// Authenticate goes by the latest passwords.
func (k *Keeper) Authenticate(user, password string) Role {
	return k.state.Load().Passwords.Authenticate(user, password)
}

// ServerTLS is that of a Bundle, but always shows the latest certificate.
func (k *Keeper) ServerTLS() *tls.Config {
	config := k.state.Load().ServerTLS()
	config.Certificates = nil
	config.GetCertificate = func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &k.state.Load().node, nil }
	return config
}

// PeerTLS is for one new connection.
func (k *Keeper) PeerTLS() *tls.Config { return k.state.Load().PeerTLS() }
