// Package creds makes and loads a cluster's credentials: a private certificate
// authority, one certificate that all nodes share, passwords for each role, and users.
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

	"github.com/regrid/regrid/internal/acl"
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
	MetricsFile  = "metrics.password"
	UsersFile    = "users.acl"
)

// Bundle is what a node needs in order to listen beyond loopback.
type Bundle struct {
	Users  *acl.Users
	Expiry Expiry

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
	chains, err := verifyNode(node, authority)
	if err != nil {
		return nil, fmt.Errorf("node certificate in %s: %w", dir, err)
	}
	users, err := loadUsers(dir)
	if err != nil {
		return nil, err
	}
	return &Bundle{Users: users, Expiry: expiryOf(chains), authority: authority, node: node}, nil
}

// verifyNode checks a node's own certificate as its peers will, at both ends of a connection.
// Those of intermediate authorities follow it in its file.
func verifyNode(node tls.Certificate, authority *x509.CertPool) (chains [][]*x509.Certificate, err error) {
	intermediates := x509.NewCertPool()
	for _, der := range node.Certificate[1:] {
		intermediate, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		intermediates.AddCert(intermediate)
	}
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth, x509.ExtKeyUsageServerAuth} {
		chains, err = node.Leaf.Verify(x509.VerifyOptions{
			Roots: authority, Intermediates: intermediates, DNSName: trust.NodeName, KeyUsages: []x509.ExtKeyUsage{usage},
		})
		if err != nil {
			return nil, fmt.Errorf("%w (it needs the DNS name %s, the uses serverAuth and clientAuth, and any intermediates after it in %s)",
				err, trust.NodeName, nodeCertFile)
		}
	}
	return chains, nil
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
		VerifyConnection:            requireNode,
	}
}

// requireNode makes the end that accepts check the name too. By itself it would take any
// certificate of the authority, and a company's authority signs those of every service.
func requireNode(state tls.ConnectionState) error {
	return state.PeerCertificates[0].VerifyHostname(trust.NodeName) // both ends have demanded one by now
}

func loadKeyPair(certFile, keyFile string) (tls.Certificate, error) {
	cert, certErr := trust.ReadText(certFile)
	key, keyErr := trust.ReadText(keyFile)
	if err := cmp.Or(certErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(cert, key)
}
