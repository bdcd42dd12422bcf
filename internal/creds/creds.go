// Package creds makes and loads a cluster's credentials: a private certificate
// authority, one certificate that all nodes share, and passwords for each role.
//
// Holding the node key is what makes a process a member of the cluster. Clients
// get only the authority's certificate and a password.
package creds

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"path/filepath"

	"github.com/regrid/regrid/internal/trust"
)

// The files of a credentials directory.
const (
	CAFile       = "ca.pem"
	caKeyFile    = "ca.key"
	nodeCertFile = "node.pem"
	nodeKeyFile  = "node.key"
	ReaderFile   = "reader.password"
	WriterFile   = "writer.password"
	AdminFile    = "admin.password"
)

// Bundle is what a node needs in order to listen beyond loopback.
type Bundle struct {
	Passwords Passwords
	Expiry    Expiry

	authority *x509.CertPool
	node      tls.Certificate
}

// Load reads a directory that Create wrote.
func Load(dir string) (*Bundle, error) {
	authority, err := trust.LoadAuthority(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	node, err := loadKeyPair(filepath.Join(dir, nodeCertFile), filepath.Join(dir, nodeKeyFile))
	if err != nil {
		return nil, fmt.Errorf("node certificate in %s: %w", dir, err)
	}
	var chains [][]*x509.Certificate
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth} { // a node is both
		chains, err = node.Leaf.Verify(x509.VerifyOptions{Roots: authority, DNSName: trust.NodeName, KeyUsages: []x509.ExtKeyUsage{usage}})
		if err != nil {
			return nil, fmt.Errorf("node certificate in %s: %w", dir, err)
		}
	}
	passwords, err := loadPasswords(dir)
	if err != nil {
		return nil, err
	}
	return &Bundle{Passwords: passwords, Expiry: expiryOf(chains), authority: authority, node: node}, nil
}

// ServerTLS is for the client and HTTP ports, where a password says who calls.
func (b *Bundle) ServerTLS() *tls.Config {
	return &tls.Config{Certificates: []tls.Certificate{b.node}, MinVersion: tls.VersionTLS12}
}

// PeerTLS is for both ends of a connection between nodes.
func (b *Bundle) PeerTLS() *tls.Config {
	return &tls.Config{
		Certificates:                []tls.Certificate{b.node},
		RootCAs:                     b.authority,
		ClientCAs:                   b.authority,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ServerName:                  trust.NodeName,
		MinVersion:                  tls.VersionTLS13,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func loadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, certErr := trust.ReadText(certFile)
	key, keyErr := trust.ReadText(keyFile)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}
