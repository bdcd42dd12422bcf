package creds

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// accept returns what the peer port makes of a caller with the certificate.
func accept(t *testing.T, node *Bundle, certificate tls.Certificate) error {
	near, far := net.Pipe()
	defer near.Close()
	caller := node.PeerTLS()
	caller.Certificates = []tls.Certificate{certificate}
	go func() {
		defer far.Close()
		_, _ = tls.Client(far, caller).Read(make([]byte, 1)) // the other end's verdict is what counts
	}()
	return tls.Server(near, node.PeerTLS()).HandshakeContext(t.Context())
}

// sign writes a certificate and its key to NAME.pem and NAME.key.
func sign(t *testing.T, template *x509.Certificate, signer *tls.Certificate, dir, name string) tls.Certificate {
	certFile, keyFile := filepath.Join(dir, name+".pem"), filepath.Join(dir, name+".key")
	must(t, issue(template, signer, certFile, keyFile))
	pair, err := loadKeyPair(certFile, keyFile)
	must(t, err)
	return pair
}

// A company's authority has intermediates, and signs the certificates of all its services.
func TestACompanysAuthority(t *testing.T) {
	dir, _ := create(t)
	rootTemplate := authorityTemplate()
	rootTemplate.MaxPathLen, rootTemplate.MaxPathLenZero = 1, false
	root := sign(t, rootTemplate, nil, dir, "ca")
	intermediate := sign(t, authorityTemplate(), &root, dir, "intermediate")
	template, err := nodeTemplate(nil)
	must(t, err)
	sign(t, template, &intermediate, dir, "node")
	if _, err := Load(dir); err == nil || !strings.Contains(err.Error(), "intermediates") {
		t.Errorf("without the intermediate: %v", err)
	}

	leaf, err := os.ReadFile(filepath.Join(dir, nodeCertFile))
	must(t, err)
	rest, err := os.ReadFile(filepath.Join(dir, "intermediate.pem"))
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, nodeCertFile), append(leaf, rest...), 0o600))
	node, err := Load(dir)
	must(t, err)
	must(t, accept(t, node, node.node))

	template.DNSNames = []string{"billing.example.com"} // its common name is still a node's
	if err := accept(t, node, sign(t, template, &root, dir, "billing")); err == nil || !strings.Contains(err.Error(), "billing.example.com") {
		t.Errorf("another service's certificate: %v", err)
	}
}
