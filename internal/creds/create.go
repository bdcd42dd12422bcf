//go:build unix

package creds

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
	"time"

	"github.com/google/renameio/v2"

	"github.com/regrid/regrid/internal/dirsync"
	"github.com/regrid/regrid/internal/trust"
)

const (
	// lifetime is long because an expired certificate stops the whole cluster.
	lifetime = 10 * 365 * 24 * time.Hour
	// backdate lets a node whose clock is behind use fresh credentials.
	backdate = 24 * time.Hour
)

// hostName does not end in a number, which would be a mistyped address.
var hostName = regexp.MustCompile(`^(\*\.)?([\w-]+\.)*\d*[a-zA-Z_-][\w-]*$`)

// Create writes new credentials to dir, which must be empty or missing. The node
// certificate is valid for loopback and for hosts, which are names or addresses.
func Create(dir string, hosts []string) error {
	node, err := nodeTemplate(hosts)
	if err != nil {
		return err
	}
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty; credentials are never overwritten", dir)
	}
	if err := dirsync.Make(dir); err != nil {
		return err
	}
	for _, file := range roleFiles {
		if err := writeFile(filepath.Join(dir, file.name), []byte(rand.Text()+"\n"), 0o600); err != nil {
			return err
		}
	}
	if err := issue(authorityTemplate(), nil, filepath.Join(dir, CAFile), filepath.Join(dir, caKeyFile)); err != nil {
		return err
	}
	return issueNode(dir, node)
}

// Renew replaces the node certificate in dir with one for hosts, or if there are
// none for the same hosts. Nodes with the old one and the new one accept each other.
func Renew(dir string, hosts []string) error {
	node, err := nodeTemplate(hosts)
	if err != nil {
		return err
	}
	if len(hosts) == 0 {
		old, err := loadCertificate(filepath.Join(dir, nodeCertFile))
		if err != nil {
			return fmt.Errorf("%w; name the hosts again with --hosts", err)
		}
		node.DNSNames, node.IPAddresses = old.DNSNames, old.IPAddresses
	}
	return issueNode(dir, node)
}

func loadCertificate(file string) (*x509.Certificate, error) {
	text, err := trust.ReadText(file)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM certificate", file)
	}
	return x509.ParseCertificate(block.Bytes)
}

// loadAuthority finds the certificate that goes with the key. During a change of authority the file has two.
func loadAuthority(dir string) (authority tls.Certificate, err error) {
	certs, certErr := trust.ReadText(filepath.Join(dir, CAFile))
	key, keyErr := trust.ReadText(filepath.Join(dir, caKeyFile))
	if err := cmp.Or(certErr, keyErr); err != nil {
		return authority, err
	}
	authority, err = tls.X509KeyPair(certs, key) // which tries only the first
	for block, rest := pem.Decode(certs); err != nil && block != nil; block, rest = pem.Decode(rest) {
		authority, err = tls.X509KeyPair(pem.EncodeToMemory(block), key)
	}
	return authority, err
}

func issueNode(dir string, node *x509.Certificate) error {
	authority, err := loadAuthority(dir)
	if err != nil {
		return fmt.Errorf("certificate authority in %s: %w", dir, err)
	}
	return issue(node, &authority, filepath.Join(dir, nodeCertFile), filepath.Join(dir, nodeKeyFile))
}

func authorityTemplate() *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: "regrid authority " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		IsCA:                  true,
		BasicConstraintsValid: true,
		MaxPathLenZero:        true,
	}
}

func nodeTemplate(hosts []string) (*x509.Certificate, error) {
	node := &x509.Certificate{
		Subject:     pkix.Name{CommonName: trust.NodeName},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	for _, host := range append([]string{trust.NodeName, "localhost", "127.0.0.1", "::1"}, hosts...) {
		switch ip := net.ParseIP(host); {
		case ip != nil:
			node.IPAddresses = append(node.IPAddresses, ip)
		case hostName.MatchString(host):
			node.DNSNames = append(node.DNSNames, host)
		default:
			return nil, fmt.Errorf("%q is neither a host name nor an IP address (give no port)", host)
		}
	}
	return node, nil
}

// issue writes a new key and its certificate, self-signed if signer is nil.
func issue(template *x509.Certificate, signer *tls.Certificate, certFile, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdate), time.Now().Add(lifetime)
	certDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writeFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600); err != nil {
		return err
	}
	return writeFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), 0o644)
}

// writeFile leaves the whole of the new file or of the old one after a power cut.
func writeFile(path string, data []byte, mode os.FileMode) error {
	dir := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(dir), renameio.WithPermissions(mode), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	// A node must still be able to read the file. Only a member may keep its group, and only root another's ownership.
	if old, err := os.Stat(path); err == nil {
		owner := old.Sys().(*syscall.Stat_t)
		for _, err := range []error{file.Chown(-1, int(owner.Gid)), file.Chown(int(owner.Uid), -1)} {
			if err != nil && !errors.Is(err, os.ErrPermission) {
				return err
			}
		}
	}
	if _, err := file.Write(data); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return dirsync.Sync(dir) // renameio syncs only the file
}
